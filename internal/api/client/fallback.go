package client

import (
	"context"
	"time"

	"github.com/meshvault/meshvault/internal/wait"
)

// A site has headStart to accept a connection before its fallbacks are dialled, and is
// left once one of those has been waiting for lastChance. That keeps a distant site
// that comes first in the profile, and loses about a second to a dead one.
const headStart, lastChance = 300 * time.Millisecond, 500 * time.Millisecond

// raceFallbacks returns a channel that is closed if the site turns out to accept
// no connection while one of its fallbacks does. It looks until ctx ends.
func (s *Site) raceFallbacks(ctx context.Context) <-chan struct{} {
	fallbacks := s.AbleFallbacks(ctx)
	if len(fallbacks) == 0 || s.rpc.Connected() {
		return nil
	}
	bypassed := make(chan struct{})
	go func() {
		if !wait.Sleep(ctx, headStart) || s.rpc.Connected() {
			return
		}
		began, accepted := time.Now(), make(chan struct{}, 1)
		s.dialAll(ctx, func() {})
		for _, other := range fallbacks {
			other.dialAll(ctx, func() { wait.Wake(accepted) })
		}
		// If the fallback was slow too, so is this host's line, or its name service.
		if wait.Nap(ctx, s.Timing.FirstContact, accepted) && wait.Sleep(ctx, lastChance+time.Since(began)) && !s.rpc.Connected() {
			close(bypassed)
		}
	}()
	return bypassed
}

// dialAll calls accepted for each node that accepts a connection. It doesn't wait.
func (s *Site) dialAll(ctx context.Context, accepted func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, n := range s.nodes {
		go func() {
			if s.rpc.Accepts(ctx, n.addr) {
				accepted()
			}
		}()
	}
}
