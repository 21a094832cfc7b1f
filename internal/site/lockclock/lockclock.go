// Package lockclock decides when a lock has ended: only once the site's clock and its running time both say so.
//
// The site's leader records what its clock shows beside how long the site has run. A lock that was set at some time is
// timed from the last such reading before that time. So no clock that jumps ahead afterwards can end the lock.
// The price is that a lock lasts longer by the time for which the site was stopped, and that
// a site times the whole length of a lock that is older than the site itself.
package lockclock

import (
	"context"
	"encoding/binary"
	"time"

	"github.com/meshvault/meshvault/internal/clock"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/wait"
)

const (
	readings = "lr" // + the clock's second -> Reading

	// The leader looks at its clock every lookEvery. It records a reading if the clock has moved by more than
	// tolerance against the running time, and otherwise every recordEvery.
	lookEvery, tolerance, recordEvery = time.Minute, 2 * time.Second, 24 * time.Hour
)

// Reading is what a site's clock showed when the site had run for some time.
type Reading struct {
	Clock   time.Time
	Running time.Duration
}

func key(second int64) []byte {
	return binary.BigEndian.AppendUint64([]byte(readings), uint64(max(second, 0)))
}

// Command is what the site's Raft group must know to apply.
var Command = consensus.Change("lockclock.read", func(tx kv.Tx, now *Reading) error {
	kv.Store(tx, key(now.Clock.Unix()), now)
	return nil
})

// Passed returns the latest time that has certainly passed, for a lock that was set at or after since.
func (now Reading) Passed(r kv.Reader, since time.Time) time.Time {
	from := Reading{Clock: since}
	for _, value := range r.ScanBack(key(0), key(since.Unix()+1)) {
		from = kv.Decode[Reading](value)
		break
	}
	if counted := from.Clock.Add(now.Running - from.Running); counted.Before(now.Clock) {
		return counted
	}
	return now.Clock
}

// Source gives the time of day, and a time of which only differences count and that nobody can set.
type Source func() (wall, steady time.Time)

// System is the Source of a real node.
func System() (wall, steady time.Time) { return clock.Now().Round(0), time.Now() }

// Clock gives readings during one leader's term.
type Clock struct {
	source Source
	began  time.Time
	first  Reading
}

// Start returns the clock of a new leader, whose site has run for at least so long.
func Start(source Source, ran time.Duration) *Clock {
	wall, steady := source()
	return &Clock{source, steady, Reading{wall, ran}}
}

// Now returns the present reading.
func (c *Clock) Now() Reading {
	wall, steady := c.source()
	return Reading{wall, c.first.Running + steady.Sub(c.began)}
}

// Record records the first reading, and then others as they are due, until ctx ends.
func (c *Clock) Record(ctx context.Context, group *consensus.Group) {
	var last Reading
	for now := c.first; ; now = c.Now() {
		ran := now.Running - last.Running
		if ran >= recordEvery || now.Clock.Add(-ran).Sub(last.Clock).Abs() > tolerance {
			if _, err := Command.Propose(ctx, group, &now); err == nil {
				last = now
			}
		}
		if !wait.Sleep(ctx, lookEvery) {
			return
		}
	}
}
