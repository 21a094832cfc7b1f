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
	all := []look{{record.ID{1}, huge}, {record.ID{2}, huge}, {record.ID{3}, small}, {record.ID{4}, small}}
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
