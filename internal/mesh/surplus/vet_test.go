package surplus

import (
	"slices"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

func TestALongLookHoldsUpOnlyItsOwnDataset(t *testing.T) {
	v := &vetter{wake: make(chan struct{}, 1), sound: map[record.ID]time.Time{}}
	huge, small := catalog.DatasetName{Host: "huge"}, catalog.DatasetName{Host: "small"}
	all := []look{
		{id: record.ID{1}, dataset: huge}, {id: record.ID{2}, dataset: huge}, {id: record.ID{3}, dataset: small}, {id: record.ID{4}, dataset: small},
	}
	v.sift(all)
	long, _ := v.next()
	for l, found := v.next(); found; l, found = v.next() {
		v.end(l, true)
	}
	if sound := v.sift(all); !slices.Equal(sound, []record.ID{{3}, {4}}) {
		t.Errorf("beside the long look, %v were found sound", sound)
	}
	v.end(long, false)
	if l, _ := v.next(); l != all[1] {
		t.Errorf("after it came %v", l)
	}
}
