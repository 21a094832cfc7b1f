//go:build linux

package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
)

// machine runs one node and, at the first site, a share of the hosts. The first machine is also the operator.
type machine struct {
	*administrator
	index, site int
	node        *node
	crowd       crowd
	meter       meter
	// spoke is when the night began or progress was last shown, in Unix seconds.
	spoke atomic.Int64
	// violations are those that need not stop the run.
	violations error
}

func newMachine(p *plan, o *options, index int) (m *machine, err error) {
	m = &machine{index: index, site: min(index/p.Nodes, 1)}
	if m.node, err = newNode(p, o, m.site, index-m.site*p.Nodes); err != nil {
		return nil, err
	}
	m.administrator, err = newAdministrator(p, o)
	return m, err
}

// dayOf returns the length of the nodes' day. It is a real one until snapshots expire, and if nights follow with no pause.
func (m *machine) dayOf(night int) time.Duration {
	if night < m.Keep || m.day == 0 {
		return 24 * time.Hour
	}
	return m.day
}

// progress shows a line a minute during a long night.
func (m *machine) progress(format string, args ...any) {
	if now := time.Now().Unix(); now-m.spoke.Load() >= 60 {
		m.spoke.Store(now)
		log.Printf("machine %d: %s", m.index, fmt.Sprintf(format, args...))
	}
}

// play goes on from the first night that some machine has not finished.
func (m *machine) play(ctx context.Context, out io.Writer) (err error) {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	defer func() { err = cmp.Or(context.Cause(ctx), err) }()
	go m.node.failOnCrash(ctx, fail)
	defer m.disconnect()
	m.connectAll()
	night, err := m.resume(ctx)
	if err != nil {
		return err
	}
	var o *operator
	if m.index == 0 {
		if o, err = newOperator(ctx, m, out, night); err != nil {
			return err
		}
	}
	for ; night <= m.until; night++ {
		if err := m.playNight(ctx, night, o); err != nil {
			return fmt.Errorf("machine %d, night %d: %w", m.index, night, err)
		}
	}
	return nil
}

// resume starts the node and the hosts, and returns the night to play next.
func (m *machine) resume(ctx context.Context) (night int, err error) {
	if err := m.node.configure(m.kit); err != nil {
		return 0, err
	}
	if m.site == 0 {
		began := time.Now()
		if err := errors.Join(m.node.start(m.dayOf(0), m.options), m.enrol()); err != nil {
			return 0, err
		}
		if err := m.post(ctx, "phases", began); err != nil {
			return 0, err
		}
		if m.only >= 0 {
			log.Printf("machine %d: its first commit came after %.1f s", m.index, time.Since(began).Seconds())
		}
	}
	for night = m.Fill; ; night++ {
		notes, err := m.posted(ctx, 0, topicOf(night, "end"))
		if err != nil {
			return 0, err
		}
		if len(notes) < len(m.Addresses) {
			break
		}
	}
	var replays errgroup.Group
	replays.SetLimit(runtime.GOMAXPROCS(0))
	for _, h := range m.crowd.hosts { // The first night would otherwise be timed with this.
		replays.Go(func() error { return h.replay(m.firstStep(night)) })
	}
	if err := replays.Wait(); err != nil {
		return 0, err
	}
	_, err = m.takeReading(ctx)
	return night, err
}

// playNight plays a night and the day after it. o is nil on all machines but the first.
func (m *machine) playNight(ctx context.Context, night int, o *operator) error {
	m.spoke.Store(time.Now().Unix())
	if m.site == 1 && m.away.has(night) {
		m.node.end(syscall.SIGTERM)
	} else if err := m.node.restartFor(m.dayOf(night), m.options); err != nil {
		return err
	}
	if o != nil {
		if err := o.openNight(ctx, night); err != nil {
			return err
		}
	}
	if _, err := m.await(ctx, 0, topicOf(night, "start"), 1); err != nil {
		return err
	}
	if m.site == 0 {
		tally, err := m.backUp(ctx, night)
		if err == nil {
			err = m.post(ctx, topicOf(night, "backups"), tally)
		}
		if err != nil {
			return err
		}
	}
	if o != nil {
		if err := o.spendDay(ctx); err != nil {
			return err
		}
	}
	if _, err := m.await(ctx, 0, topicOf(night, "evening"), 1); err != nil {
		return err
	}
	reading, err := m.takeReading(ctx)
	if err == nil {
		err = m.post(ctx, topicOf(night, "end"), reading)
	}
	if err == nil && o != nil {
		return o.closeNight(ctx)
	} else if err == nil { // No node may stop before the others of its site have been read.
		_, err = m.await(ctx, 0, topicOf(night, "end"), len(m.Addresses))
	}
	return err
}
