package client

import (
	"context"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/wait"
)

// distant is the round trip beyond which the slow start of a connection is worth avoiding.
const distant = 30 * time.Millisecond

// Distant reports whether the site has turned out to be far away.
func (s *Site) Distant() bool { return s.Distance() > 0 }

// Distance returns the round trip to a Distant site, and zero for any other.
func (s *Site) Distance() (least time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, n := range s.nodes {
		if roundTrip := s.rpc.RoundTrip(n.addr); roundTrip > 0 && (least == 0 || roundTrip < least) {
			least = roundTrip
		}
	}
	if least < distant {
		return 0
	}
	return least
}

// near is the round trip within which a site is taken to be on the host's LAN.
const near = 3 * time.Millisecond

// Near reports whether the site has turned out to be on the host's LAN.
func (s *Site) Near() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.ContainsFunc(s.nodes, func(n *node) bool {
		roundTrip := s.rpc.RoundTrip(n.addr)
		return roundTrip > 0 && roundTrip < near
	})
}

const (
	// fastRate is the bytes a second that several cores can compress. A line of 1 Gbit/s is well below it.
	fastRate = 400e6
	// fewRates may all be low by chance, while connections are new.
	fewRates = 3
)

// Fast reports whether the line is so quick that compression would only delay the bytes.
// A LAN is taken to be, until a few large requests have crossed it.
func (s *Site) Fast() bool {
	s.mu.Lock()
	slow := s.measured >= fewRates && s.rate < fastRate
	s.mu.Unlock()
	return !slow && s.Near()
}

func (s *Site) noteRate(rate uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.rate, s.measured = max(s.rate, rate), s.measured+1
}

// Widen opens about as many connections as there will be calls at once, as soon
// as the first one shows the site to be distant. It doesn't wait, and only the first call counts.
func (s *Site) Widen(ctx context.Context, calls int) {
	if s.widened.Swap(true) {
		return
	}
	go func() {
		for deadline := time.Now().Add(s.Timing.FirstContact); !s.rpc.Connected(); {
			if time.Now().After(deadline) || !wait.Sleep(ctx, distant/4) {
				return
			}
		}
		if !wait.Sleep(ctx, time.Millisecond) || !s.Distant() {
			return
		}
		for range calls {
			n := s.pick("", nil)
			go func() {
				defer s.release(n)
				s.rpc.Preconnect(ctx, n.addr)
			}()
		}
	}()
}
