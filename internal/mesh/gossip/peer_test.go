package gossip

import (
	"testing"
	"time"
)

func TestABusyLinkThatWasOnlyCutGetsItsShortTimeoutBack(t *testing.T) {
	for name, c := range map[string]struct {
		bytes int
		took  time.Duration
		short bool
	}{
		"much, quickly":   {256 << 10, time.Second, true},
		"much, slowly":    {256 << 10, time.Minute, false},
		"little, quickly": {100, 100 * time.Millisecond, false},
	} {
		p := &peer{link: NewLink(nil), rtt: 100 * time.Millisecond}
		short := p.timeout(maxBytesInFlight)
		p.doublings = maxDoublings
		p.relax(result{exchange: &Exchange{Bytes: c.bytes}, took: c.took})
		if got := p.timeout(maxBytesInFlight); (got == short) != c.short {
			t.Errorf("after it carried %s, the timeout is %v", name, got)
		}
	}
}
