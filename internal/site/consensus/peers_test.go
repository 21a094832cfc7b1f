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
