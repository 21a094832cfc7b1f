package retention

import (
	"slices"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
)

func TestASnapshotThatArrivedAfterItsChildGivesWayToIt(t *testing.T) {
	h := nights(3)
	h[2].Ancestors, h[2].Snapshot.Parents = nil, []record.ID{h[1].ID}
	if got := kept(h.judged(time.UTC, 0, api.Policy{Keep: map[api.Period]int{api.Last: 1}})); !slices.Equal(got, []int{2}) {
		t.Fatalf("kept nights %v", got)
	}
}
