package tree_test

import (
	"fmt"
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/buckets/tree"
	"github.com/meshvault/meshvault/internal/buckets/tree/treetest"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/s3/checksum"
)

var (
	epoch = time.Unix(1.8e9, 0).UTC()
	id    = bucket.ID{Owner: "host", Name: "bucket"}
)

// site numbers writes in one log.
type site struct{ last record.Dot }

func (s *site) number() record.Dot {
	s.last.Seq++
	return s.last
}

func twoSites(n *treetest.Nodes, settings bucket.Settings) (a, b *site, created tree.State) {
	a, b = &site{record.Dot{Log: 0xa}}, &site{record.Dot{Log: 0xb}}
	return a, b, n.Apply(tree.State{}, tree.Write{Number: a.number(), Create: epoch, Settings: &settings})
}

// largest has every field set, and as much in each as S3's rules allow.
func largest() *bucket.Version {
	return &bucket.Version{
		Key: strings.Repeat("/.\x00é", 204), ID: strings.Repeat("f", 64), Null: true, Modified: epoch, UploadID: strings.Repeat("u", 64),
		Lock: bucket.Lock{LegalHold: true, Retention: bucket.Retention{Mode: bucket.Governance, Until: epoch.Add(time.Hour + time.Nanosecond)}},
		Object: bucket.Object{
			Size: 5, ETag: "etag-2", Checksum: checksum.Sum{Algorithm: checksum.SHA256, Digest: "\xff\xfe", Parts: 2},
			Headers: map[string]string{"x-amz-meta-a": "\xff", "b": strings.Repeat("x", 8<<10)},
			Layout:  bucket.Layout{Parts: 10_000, Runs: slices.Repeat([]bucket.Run{{Count: 39, Size: 5 << 30}}, 256)},
		},
	}
}

func TestAVersionAndAStateComeBackAsTheyWereStored(t *testing.T) {
	n, v := treetest.NewNodes(), largest()
	settings := bucket.Settings{Versioning: bucket.Enabled, Locking: true, Default: bucket.DefaultRetention{Mode: bucket.Compliance, Days: 3}}
	a, _, s := twoSites(n, settings)
	s = n.Apply(s, tree.Write{Number: a.number(), Add: v, Content: treetest.Content(v)})
	seal, err := record.DecodeSnapshot(new(s.Seal(id)).Encode())
	if err != nil {
		t.Fatal(err)
	}
	if got := n.Done(tree.StateOf(&seal)); !reflect.DeepEqual(got, s) || got.Info() != (bucket.Info{Created: epoch, Settings: settings}) {
		t.Errorf("the record has %+v, and not %+v", got, s)
	}
	if got := n.Versions(s); !reflect.DeepEqual(got, []bucket.Version{*v}) {
		t.Errorf("the tree has %+v", got)
	}
	if got := seal.ID().String(); got != "4c6878e1fa7bad343efe96d0e82762acfe29855a5cbb12f464c40892805b33e5" {
		t.Errorf("the stored format has changed: the seal is %s", got)
	}
}

func TestWritesThatDoNotFitTheStateAreRefused(t *testing.T) {
	n := treetest.NewNodes()
	a, _, s := twoSites(n, bucket.Settings{})
	for name, w := range map[string]tree.Write{
		"a number twice":      treetest.Put(record.Dot{Log: a.last.Log, Seq: 1}, "key"),
		"a missing version":   {Number: a.number(), Remove: largest()},
		"a lock on nothing":   {Number: a.number(), Relock: largest()},
		"content of its size": {Number: a.number(), Add: largest()},
	} {
		if _, err := tree.Apply(t.Context(), n, s, []tree.Write{w}, n.Emit); err == nil {
			t.Errorf("%s was taken", name)
		}
	}
}

func TestAMissingNodeIsAnErrorAndNoEnd(t *testing.T) {
	n := treetest.NewNodes()
	a, _, s := twoSites(n, bucket.Settings{})
	s = fill(n, a, s, 1000)
	lacking := treetest.NewNodes() // It gets only the nodes on the way to the first key.
	s = lacking.Done(tree.Apply(t.Context(), n, s, []tree.Write{treetest.Put(a.number(), "!")}, lacking.Emit))
	var items int
	var last error
	for _, last = range s.Versions(t.Context(), lacking, "", "") {
		items++
	}
	if items < 2 || last == nil {
		t.Errorf("the list ended after %d items, with %v", items, last)
	}
}

func TestARecordDoesNotGrowWithTheNumberOfLogs(t *testing.T) {
	n := treetest.NewNodes()
	a, b, first := twoSites(n, bucket.Settings{})
	put := treetest.Put(a.number(), "deleted")
	first = n.Apply(first, put)
	s := n.Apply(first, tree.Write{Number: a.number(), Remove: put.Add})
	for log := range record.Log(3650) { // an election a day for ten years
		s = n.Apply(s, tree.Write{Number: record.Dot{Log: (log + 1) * 0x9e3779b97f4a7c15, Seq: 1e6}, Settings: &bucket.Settings{}})
	}
	if size := len(new(s.Seal(id)).Encode()); size > 600 {
		t.Errorf("the record has %d bytes", size)
	}

	// A site returns with the state of ten years ago, and a write of its own.
	returned := n.Apply(first, treetest.Put(b.number(), "new"))
	merged, _ := n.Merge(s, returned)
	if shown := n.Versions(merged); len(shown) != 1 || shown[0].Key != "new" || !merged.Covers(s) || !merged.Covers(returned) {
		t.Errorf("the merge shows %+v", shown)
	}
	if merged, clash := n.Merge(s, first); s.Covers(first) || clash || merged.Root != s.Root || !merged.Covers(first) {
		t.Errorf("a merge with a state that is only older gave %+v, clash %t", merged, clash)
	}
}

func TestSettingsThatWereMadeApart(t *testing.T) {
	n := treetest.NewNodes()
	locking := bucket.Settings{Versioning: bucket.Enabled, Locking: true}
	a, b, s := twoSites(n, bucket.Settings{Versioning: bucket.Enabled})
	s, _ = n.Merge(
		n.Apply(s, tree.Write{Number: a.number(), Settings: &locking}),
		n.Apply(s, tree.Write{Number: b.number(), Settings: &bucket.Settings{Versioning: bucket.Suspended}}))
	if s.Info().Settings != locking {
		t.Fatalf("locking and suspending give %+v", s.Info())
	}

	put := treetest.Put(b.number(), "key")
	put.Add.Null, put.Add.Lock.LegalHold = false, true
	written, removed := n.Apply(s, put), n.Apply(s, tree.Write{Number: a.number(), RemoveBucket: true})
	again := n.Apply(removed, tree.Write{Number: a.number(), Create: epoch.Add(time.Hour)})
	if removed.Exists() || !again.Exists() || again.Info() != (bucket.Info{Created: epoch.Add(time.Hour)}) {
		t.Errorf("removed %+v, and made again %+v", removed, again)
	}
	for _, other := range []tree.State{removed, again} {
		merged, _ := n.Merge(other, written)
		emptied := n.Apply(merged, tree.Write{Number: a.number(), Remove: put.Add})
		for _, s := range []tree.State{merged, emptied} {
			if !s.Exists() || s.Info().Settings != locking {
				t.Errorf("after a locked object was written apart, the bucket is %+v", s)
			}
		}
	}
}

func TestRemovedVersionsStayUntilAPointHasThem(t *testing.T) {
	n := treetest.NewNodes()
	a, _, s := twoSites(n, bucket.Settings{})
	first, second, other := treetest.Put(a.number(), "key"), treetest.Put(a.number(), "key"), treetest.Put(a.number(), "other")
	second.Remove = first.Add
	point := n.Apply(s, first, second, other)
	s = n.Apply(point, tree.Write{Number: a.number(), Remove: other.Add})
	keeps := func(s tree.State, want ...tree.Write) {
		t.Helper()
		got := n.WithRemoved(s)
		if !slices.EqualFunc(got, want, func(v bucket.Version, w tree.Write) bool { return v.ID == w.Add.ID && !v.Null }) ||
			s.Totals != (tree.Totals{Versions: 1, Objects: 1, Bytes: 4096, Removed: int64(len(want) - 1), RemovedBytes: int64(len(want)-1) * 4096}) {
			t.Errorf("%+v keeps %+v", s.Totals, got)
		}
	}
	keeps(s, second, first, other)
	keeps(n.Done(tree.Empty(t.Context(), n, s, point)), second, other)
}

// fill adds objects whose keys look random.
func fill(n *treetest.Nodes, at *site, s tree.State, objects int) tree.State {
	var writes []tree.Write
	for i := range objects {
		if writes = append(writes, treetest.Put(at.number(), keyAt(math.MaxUint64/uint64(objects)*uint64(i)))); len(writes) == 50_000 || i == objects-1 {
			s, writes = n.Apply(s, writes...), nil
		}
	}
	return s
}

// keyAt returns a key like restic's. They sort as their places do.
func keyAt(place uint64) string {
	return fmt.Sprintf("data/%02x/%016x%s", place>>56, place, chunk.Sum(fmt.Append(nil, place)).String()[:48])
}
