package replicate

import (
	"testing"

	"meshvault/internal/format/segment"
	"meshvault/internal/mesh/schedule"
)

func TestAnOfferFromASiteThatSeemsOutOfReachIsKeptUntilAHealWouldHaveBeenNoticed(t *testing.T) {
	d := &director{queue: schedule.New[segment.ID](1), jobs: map[segment.ID]*job{}}
	j := d.add(segment.ID{1}, want{Size: 1}, schedule.Fresh, new(schedule.Flow))
	d.held(j, source{Site: "returning"})
	if d.keepServed(nil, j.added.Add(sweepEvery)); len(d.jobs) != 1 {
		t.Fatal("the offer was dropped at the first sweep")
	}
	if d.keepServed(nil, j.added.Add(newsKept)); len(d.jobs) != 0 {
		t.Error("the offer is kept though its site stays out of reach")
	}
}
