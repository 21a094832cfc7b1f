package gossip

import (
	"context"
	"log/slog"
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
		p := &peer{Gossip: &Gossip{}, link: NewLink(""), rtt: 100 * time.Millisecond}
		short := p.timeout(maxBytesInFlight)
		p.doublings = maxDoublings
		p.relax(result{exchange: &Exchange{Bytes: c.bytes}, took: c.took})
		if got := p.timeout(maxBytesInFlight); (got == short) != c.short {
			t.Errorf("after it carried %s, the timeout is %v", name, got)
		}
	}
}

func TestContactOutlastsLateAnswersOnlyWhileTheLinkIsStrained(t *testing.T) {
	for _, c := range []struct {
		silence      time.Duration
		strained, up bool
	}{{10 * time.Second, false, false}, {10 * time.Second, true, true}, {2 * time.Minute, true, false}} {
		g := &Gossip{
			config:   Config{Log: slog.New(slog.DiscardHandler), Strained: func(string) bool { return c.strained }},
			contacts: map[string]Contact{"b": {Site: "b", Up: true, LastHeard: time.Now().Add(-c.silence)}},
		}
		(&peer{Gossip: g, name: "b"}).missed(t.Context(), context.DeadlineExceeded)
		if up := g.Contacts()[0].Up; up != c.up {
			t.Errorf("%+v: up is %v", c, up)
		}
	}
}
