package replicate

import (
	"slices"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/format/segment"
)

func TestABodyIsUnwantedOnceItIsStoredHereAndEverySiteHoldsIt(t *testing.T) {
	h, now := holders{listening: []string{"a", "b", "c"}}, time.Now()
	early, late, wanted := segment.ID{1}, segment.ID{2}, segment.ID{3}
	for _, site := range h.listening {
		h.note(now, early, site, 0)
	}
	for _, id := range []segment.ID{late, wanted} {
		h.note(now, id, "a", 7)
		h.note(now, id, "b", 0)
	}
	if got := h.takeUnwanted(7); got != nil {
		t.Fatalf("%v went too soon", got)
	}
	h.note(now, early, "a", 7)
	h.note(now, late, "c", 0)
	if got := h.takeUnwanted(7); !slices.Equal(got, []segment.ID{early, late}) || h.takeUnwanted(7) != nil {
		t.Errorf("got %v", got)
	}
	h.note(now.Add(2*bodyLife), early, "a", 0)
	if len(h.byID) != 1 {
		t.Errorf("%d segments are followed", len(h.byID))
	}
}
