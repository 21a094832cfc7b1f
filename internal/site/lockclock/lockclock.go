// Package lockclock tells a site when a lock has ended.
//
// A lock has a date and a length. It ends at a site once the site's clock has passed the date,
// and the site has run for that length since it got the lock. No clock, here or where the lock was set, can hurry the second.
// The price is that a lock lasts longer by the time that it took to arrive, and by the time for which the site was stopped.
package lockclock

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/meshvault/meshvault/internal/clock"
	"github.com/meshvault/meshvault/internal/site/consensus"
)

// Reading is what a site's clock showed when the site had run for some time.
type Reading struct {
	Clock   time.Time
	Running time.Duration
}

// Source gives the time of day, and a time of which only differences count and that nobody can set.
type Source func() (wall, steady time.Time)

// System is the Source of a real node.
func System() (wall, steady time.Time) { return clock.Now().Round(0), time.Now() }

// Clock is one node's. It gives readings while the node leads.
type Clock struct {
	Source Source
	term   atomic.Pointer[term]
}

type term struct {
	ctx   context.Context
	began time.Time
	ran   time.Duration
}

// Lead counts on from a running time that the site has recorded, until ctx ends.
func (c *Clock) Lead(ctx context.Context, ran time.Duration) {
	_, steady := c.Source()
	c.term.Store(&term{ctx, steady, ran})
}

// HasCountedSince reports whether this node's present lead began before the site had run for some time.
func (c *Clock) HasCountedSince(ran time.Duration) bool {
	t := c.term.Load()
	return t != nil && t.ran < ran
}

// Now returns the present reading, or consensus.ErrNotLeading.
func (c *Clock) Now() (Reading, error) {
	t := c.term.Load()
	if t == nil || t.ctx.Err() != nil {
		return Reading{}, consensus.ErrNotLeading
	}
	wall, steady := c.Source()
	return Reading{wall, t.ran + steady.Sub(t.began)}, nil
}
