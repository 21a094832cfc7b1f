package consensus

import (
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/rpc"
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

func TestOnlyTheLossesOfOneWholeOutageAreForgiven(t *testing.T) {
	ago := func(seconds int) time.Time { return time.Now().Add(-time.Duration(seconds) * time.Second) }
	for name, c := range map[string]struct {
		answered, suspected, returned time.Time
		forgiven                      bool
	}{
		"an outage":                    {ago(12), ago(11), time.Time{}, true},
		"the second in a minute":       {ago(12), ago(11), ago(40), true},
		"a link that comes and goes":   {ago(12), ago(11), ago(14), false},
		"one that was suspect before":  {ago(12), ago(20), time.Time{}, false},
		"one that loses a few packets": {ago(2), ago(1), time.Time{}, false},
	} {
		w := &watch{last: hello{Run: 1}, failed: true, answered: c.answered, returned: c.returned, link: suspicion{raised: true, since: c.suspected}}
		if (&peers{mux: new(rpc.Mux)}).noteReturn("a", w); w.link.raised == c.forgiven {
			t.Errorf("%s: the link is suspect: %t", name, w.link.raised)
		}
	}
}
