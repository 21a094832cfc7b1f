package consensus

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/meshvault/meshvault/internal/wait"
)

const (
	// A node is idle once nothing has been proposed or applied, and no node has come or gone, for idleAfter.
	idleAfter = 2 * time.Second
	// idleBeat is then the time between heartbeats, and idleProbe that between probes to and from the leader.
	idleBeat, idleProbe = 500 * time.Millisecond, time.Second
	// idleRest is the longest that Rest then waits.
	idleRest = 2 * time.Second
)

// activity tells whether the node is idle. Waking a process costs more than most
// of what its loops do, so on an idle node they wake seldom, and all at once.
type activity struct {
	began time.Time
	// latest is the time from began to the last stir.
	latest atomic.Int64
	woke   signal
}

func (a *activity) stir() {
	now := time.Since(a.began)
	if before := time.Duration(a.latest.Swap(int64(now))); now-before > idleAfter/2 {
		a.woke.fire()
	}
}

func (a *activity) idle() bool { return time.Since(a.began)-time.Duration(a.latest.Load()) > idleAfter }

// pause returns how long a loop should wait, and what should end that wait early.
func (a *activity) pause(busy, idle time.Duration) (time.Duration, <-chan struct{}) {
	woke := a.woke.next()
	if !a.idle() || idle <= busy {
		return busy - time.Since(a.began)%busy, nil // So that a node's loops share a wake-up.
	}
	// By the wall clock, so that the other nodes' calls arrive while this one is awake.
	return idle - time.Duration(time.Now().UnixNano())%idle, woke
}

// Rest is the pause of a loop that watches the site's state or its nodes. It waits
// for up to d. On an idle node it waits for up to two seconds, or until either of those
// changes. It reports whether ctx is still live.
func (g *Group) Rest(ctx context.Context, d time.Duration) bool {
	d, woke := g.activity.pause(d, idleRest)
	return wait.Nap(ctx, d, woke)
}

// Idle reports whether the site's state and its nodes have been as they are for some seconds.
func (g *Group) Idle() bool { return g.activity.idle() }

// Wake ends the node's idleness, for something that the log and the probes don't show.
func (g *Group) Wake() { g.activity.stir() }
