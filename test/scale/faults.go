//go:build linux

package main

import (
	"context"
	"syscall"
	"time"

	"github.com/meshvault/meshvault/internal/wait"
)

// notice is how long the machines get to learn of a kill. Their clocks must agree to within --down.
const notice = 2 * time.Second

// kill is the first machine's note that nodes are to die.
type kill struct {
	At time.Time
	// Node is empty for all of the first site's.
	Node string
}

// suffer carries out this machine's part in the night's fault, if it has one. The first machine announces
// that once peak is closed. It returns the seconds from restarting the node until this machine has made a commit.
func (m *machine) suffer(ctx context.Context, night int, peak <-chan struct{}) (float64, error) {
	if night != m.killNode && night != m.killSite {
		return 0, nil
	}
	if m.index == 0 {
		var order kill
		if night != m.killSite {
			status, err := m.status(ctx, 0)
			if err != nil {
				return 0, err
			}
			order.Node = status.Leader
		}
		<-peak
		order.At = time.Now().Add(notice)
		if err := m.post(ctx, topicOf(night, "kill"), order); err != nil {
			return 0, err
		}
	}
	orders, err := gather[kill](ctx, m, topicOf(night, "kill"), 1)
	if err != nil || orders[0].Node != "" && orders[0].Node != m.node.name {
		return 0, err
	}
	untilKill, cancel := context.WithDeadline(ctx, orders[0].At)
	defer cancel()
	_ = m.readCounters(untilKill) // At worst the night's counts lack this node's so far.
	<-untilKill.Done()
	m.node.end(syscall.SIGKILL)
	if !wait.Sleep(ctx, m.down) {
		return 0, context.Cause(ctx)
	}
	began := time.Now()
	if err := m.node.start(m.dayOf(night), m.options); err != nil {
		return 0, err
	}
	err = m.post(ctx, topicOf(night, "return"), began)
	return time.Since(began).Seconds(), err
}
