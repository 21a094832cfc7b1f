package journal

import (
	"fmt"
	"slices"
	"testing"

	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/lockclock"
	"github.com/meshvault/meshvault/internal/trust"
	"github.com/meshvault/meshvault/internal/version"
)

func TestUploadsOfBothFormatsAreListedInOrderAndEnded(t *testing.T) {
	kit, err := trust.NewKit()
	if err != nil {
		t.Fatal(err)
	}
	node, err := kit.Node("a", "a-1")
	if err != nil {
		t.Fatal(err)
	}
	tx, id, j := kv.NewMemory(), bucket.ID{Owner: "db", Name: "repo"}, New(nil, nil, nil, node.Sealer())
	edit := func(e bucket.Edit) {
		d := j.View(t.Context(), tx, id).Draft(lockclock.Reading{})
		d.editUploads(e, manifest.Content{})
		d.outcome.Uploads[0].apply(tx, id)
	}
	var want []bucket.Position
	for i := range 2*stretchSize + 10 {
		if i == 100 {
			kv.Store(tx, []byte(kv.FormatKey), version.Latest)
		}
		u := bucket.Upload{Key: fmt.Sprint("key", i%1000), ID: fmt.Sprint(i), Headers: map[string]string{"h": fmt.Sprint(i)}}
		edit(bucket.Edit{Begin: &u})
		want = append(want, uploadPlace(u))
	}
	slices.SortFunc(want, comparePlaces)
	list := func(from bucket.Position) (got []bucket.Position) {
		for u, err := range j.View(t.Context(), tx, id).Uploads(from.Key, from.ID) {
			if got = append(got, uploadPlace(u)); err != nil || u.Headers["h"] != u.ID {
				t.Fatal(u, err)
			}
		}
		return got
	}
	for _, first := range []int{0, 10, len(want) - 1} {
		if got := list(want[first]); !slices.Equal(got, want[first:]) {
			t.Errorf("from upload %d on, the list has %d, or another order", first, len(got))
		}
	}
	for _, at := range want {
		edit(bucket.Edit{End: j.View(t.Context(), tx, id).Upload(at.Key, at.ID)})
	}
	if left := list(bucket.Position{}); len(left) > 0 {
		t.Errorf("%d uploads are left", len(left))
	}
}

func TestALostPartLeavesItsUploadUnlessItHasBeenSentAgain(t *testing.T) {
	tx, id := kv.NewMemory(), bucket.ID{Owner: "db", Name: "repo"}
	send := func(number int, size int64) {
		was := Load(tx, id)
		h, part := was, Part{Part: bucket.Part{UploadID: "u", Number: number, Size: size}}
		h.apply(tx, id, &outcome{Uploads: []uploadEdit{{AddPart: &part}}})
		h.save(tx, id, &was)
	}
	rows := func() (rows [][]byte) {
		for key, value := range kv.Prefix(tx, []byte(parts)) {
			rows = append(rows, []byte(partRow(key, value)))
		}
		return rows
	}
	send(1, 10)
	send(2, 10)
	lost := rows()
	send(2, 20)
	sentAgain := rows()[1]
	for range 2 {
		if _, err := applyDropParts(tx, 0, &lost); err != nil {
			t.Fatal(err)
		}
	}
	if left := rows(); len(left) != 1 || !slices.Equal(left[0], sentAgain) || Load(tx, id).UploadRows != 1 {
		t.Errorf("%d parts are left, and the head counts %d", len(left), Load(tx, id).UploadRows)
	}
}
