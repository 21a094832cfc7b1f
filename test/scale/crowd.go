//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/meshvault/meshvault/internal/config"
	"github.com/meshvault/meshvault/internal/wait"
)

// crowd is the hosts of one machine.
type crowd struct {
	hosts []*host
	// slow is empty on all machines but the first. commitSlow, unless nil, ends the backup that one of them has open.
	slow       []*host
	commitSlow func() error
}

// tally is what one machine's hosts did in a night.
type tally struct {
	Commits histogram
	// Resent backups were asked for chunks again, and Failed ones ended in an error. All were tried until they succeeded.
	Resent, Failed int
	LastError      string
	Live, Uploaded int64
	// NodeCPU and HostCPU are in seconds.
	NodeCPU, HostCPU float64
	// Recovery is the seconds from restarting a killed node to the next commit of this machine.
	Recovery float64
}

// histogram counts times, in classes that are each histogramStep times the last.
type histogram map[int]int

const histogramStep = 1.02

func (h histogram) add(d time.Duration) {
	h[int(math.Ceil(math.Log(d.Seconds())/math.Log(histogramStep)))]++
}

func (m *machine) enrol() error {
	node, err := config.LoadNode(m.node.path("config/node.toml"))
	for number := 0; number < m.Hosts+slowHosts && err == nil; number++ {
		group, owner := &m.crowd.hosts, number%m.Nodes
		if number >= m.Hosts {
			group, owner = &m.crowd.slow, 0
		}
		if owner == m.index {
			h := &host{plan: m.plan, number: number}
			h.credentials, err = issue(node.Credentials, hostName(number))
			*group = append(*group, h)
		}
	}
	return err
}

// backUp plays this machine's part in a night.
func (m *machine) backUp(ctx context.Context, night int) (*tally, error) {
	t := &tally{Commits: histogram{}}
	nodeCPU, hostCPU := m.node.cpu(), cpuOf(os.Getpid())
	var err error
	if t.Live, err = m.relay(ctx); err != nil {
		return nil, err
	}
	peak := make(chan struct{})
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() (err error) {
		t.Recovery, err = m.suffer(ctx, night, peak)
		return err
	})
	var mu sync.Mutex
	turns, firsts := make(chan struct{}, m.atOnce), make(chan struct{}, m.firsts)
	began := time.Now()
	for i, h := range m.crowd.hosts {
		if night > m.Fill {
			wait.Sleep(ctx, m.night*time.Duration(i)/time.Duration(len(m.crowd.hosts))-time.Since(began))
		}
		if turns <- struct{}{}; i == len(m.crowd.hosts)/3 {
			close(peak)
		}
		m.progress("night %d has reached host %d of %d", night, i+1, len(m.crowd.hosts))
		group.Go(func() (err error) {
			defer func() { <-turns }()
			site, disconnect := m.connect(h.credentials, 0)
			defer disconnect()
			if night == m.Fill { // An earlier phase may have made some of them.
				err = persist(ctx, func() error { return m.locate(ctx, h) })
			}
			for step := max(m.firstStep(night), h.saved); step <= night && err == nil; step++ {
				err = persist(ctx, func() error {
					if step == 0 {
						firsts <- struct{}{}
						defer func() { <-firsts }()
					}
					took, err := h.backUp(ctx, site, step, func() {})
					mu.Lock()
					defer mu.Unlock()
					return t.count(h, step, took, err)
				})
			}
			return err
		})
	}
	err = group.Wait()
	for i := 0; i < len(m.crowd.hosts) && err == nil; i++ {
		t.Live += m.crowd.hosts[i].live()
	}
	for _, h := range slices.Concat(m.crowd.hosts, m.crowd.slow) {
		t.Uploaded += h.uploaded.Swap(0)
	}
	t.NodeCPU = m.node.cpu() - nodeCPU
	if m.index == max(m.only, 0) { // One machine speaks for the process.
		t.HostCPU = cpuOf(os.Getpid()) - hostCPU
	}
	return t, err
}

func (t *tally) count(h *host, step int, commit time.Duration, err error) error {
	switch {
	case errors.Is(err, errSendAgain):
		t.Resent++
	case err != nil:
		err = fmt.Errorf("%s: %w", hostName(h.number), err)
		t.Failed, t.LastError = t.Failed+1, err.Error()
	default:
		if h.saved = step + 1; commit > 0 {
			t.Commits.add(commit)
		}
	}
	return err
}

// relay has one slow host upload a backup, and only then lets the other commit last night's.
// So the site is never without an open backup. It returns the slow hosts' live chunks.
func (m *machine) relay(ctx context.Context) (live int64, err error) {
	c := &m.crowd
	if len(c.slow) == 0 {
		return 0, nil
	}
	if c.commitSlow == nil { // An earlier phase has left its last backup unfinished.
		for _, h := range c.slow {
			if err := persist(ctx, func() error { return m.locate(ctx, h) }); err != nil {
				return 0, err
			}
		}
	}
	slices.Reverse(c.slow)
	h := c.slow[0]
	live = h.live()
	uploaded, proceed, ended := make(chan struct{}), make(chan struct{}), make(chan error, 1)
	linger := sync.OnceFunc(func() {
		close(uploaded)
		select {
		case <-proceed:
		case <-ctx.Done():
		}
	})
	go func() {
		site, disconnect := m.connect(h.credentials, 0)
		defer disconnect()
		ended <- persist(ctx, func() error {
			_, err := h.backUp(ctx, site, h.saved, linger)
			return err
		})
	}()
	select {
	case <-uploaded:
	case err := <-ended:
		return 0, errors.Join(fmt.Errorf("%s could not open a backup", hostName(h.number)), err)
	}
	if c.commitSlow != nil {
		if err := c.commitSlow(); err != nil {
			return 0, err
		}
	}
	c.commitSlow = func() error {
		close(proceed)
		err := <-ended
		h.saved++
		return err
	}
	return live + c.slow[1].live(), nil
}

// locate brings a host to its last snapshot.
func (m *machine) locate(ctx context.Context, h *host) error {
	listed, err := list(ctx, m.sites[0], hostName(h.number), dataset)
	for step := range listed {
		h.saved = max(h.saved, step+1)
	}
	return errors.Join(err, h.replay(h.saved))
}
