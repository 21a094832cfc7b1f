package consensus

import (
	"testing"
	"time"
)

func TestANodeIsDownWhileItsProbeIsOverdue(t *testing.T) {
	now := time.Now()
	for due, up := range map[time.Time]bool{{}: true, now.Add(time.Hour): true, now.Add(-time.Millisecond): false} {
		p := &peers{watches: map[string]*watch{"a": {last: hello{Run: 1}, due: due}}}
		if _, got := p.at("a"); got != up || p.lost(Member{Addr: "a", Run: 1}) == up {
			t.Errorf("with a probe due at %v, up is %v", due, got)
		}
	}
}

func TestAFollowersClockGoesByWhatProbesSayOfItsLeader(t *testing.T) {
	leading := hello{Run: 1, Stage: stage{Leads: true}}
	for name, c := range map[string]struct {
		watch watch
		want  int
	}{
		"it answers":         {watch{last: leading}, 16 / speedUp},
		"it has stood down":  {watch{last: hello{Run: 1}}, 16},
		"it is yet to reply": {watch{}, 16},
		"it is gone":         {watch{last: leading, failed: true}, 16 * speedUp},
		"it has restarted":   {watch{last: hello{Run: 2, Stage: leading.Stage}}, 16 * speedUp},
	} {
		p, got := &peers{watches: map[string]*watch{"a": &c.watch}}, 0
		for beat := range 16 {
			got += p.ticks(Member{Addr: "a", Run: 1}, beat)
		}
		if got != c.want {
			t.Errorf("%s: 16 beats made %d ticks, want %d", name, got, c.want)
		}
	}
}
