package retention

import (
	"slices"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
)

func TestImportedHistoryIsKeptByItsDates(t *testing.T) {
	for _, policy := range []api.Policy{
		{Keep: counts{api.Last: 2}},
		{Keep: counts{api.Daily: 3, api.Weekly: 3, api.Monthly: 6}},
		{Within: spans{api.Last: "5d"}},
	} {
		want := kept(nights(70).judged(time.UTC, 0, policy))
		for _, imported := range []int{1, 40, 69, 70} {
			h := nights(70)
			for i := range h[:imported] { // They arrived last of all.
				h[i].Snapshot.Imported, h[i].Snapshot.Order, h[i].Ancestors, h[i].Arrived = true, 0, nil, 70*day
			}
			if imported < len(h) {
				h[imported].Ancestors = nil
			}
			if got := kept(h.judged(time.UTC, 0, policy)); !slices.Equal(got, want) {
				t.Errorf("with %d nights imported, %+v keeps %v, want %v", imported, policy, got, want)
			}
		}
	}
}
