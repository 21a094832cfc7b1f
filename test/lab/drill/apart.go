package drill

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/meshvault/meshvault/test/lab/checker"
)

// The faults that bring a bucket of their own. Each verifies it at once, before a later wipe can excuse a loss.
const (
	WriteApart  = "write-apart"
	LoseBacklog = "lose-backlog"
)

// spreadBucket returns a new bucket once every site shows its objects.
func (l *lane) spreadBucket(ctx context.Context, objects int) (*repository, error) {
	var doors map[string]*door
	var err error
	if !l.eventually(ctx, func() bool {
		doors, err = openDoors(ctx, l.mesh)
		return err == nil
	}) {
		return nil, err
	}
	r := &repository{workload: l.workload, doors: doors, name: fmt.Sprint(l.current, "-", len(l.buckets)), locking: oneIn(l.rng, 2)}
	l.buckets = append(l.buckets, r)
	written := 0
	if !l.eventually(ctx, func() bool {
		first := r.listObjects(ctx, l.sites[0]).Objects
		if written++; len(first) < objects {
			r.put(ctx, l.sites[0], fmt.Sprint("shared/", written), fmt.Append(nil, r.name, written), false)
			return false
		}
		return !slices.ContainsFunc(l.sites, func(site string) bool { return !slices.Equal(r.listObjects(ctx, site).Objects, first) })
	}) {
		r.verify(ctx) // This records why.
		return nil, errors.New("a new bucket has not reached every site")
	}
	return r, nil
}

// writeApart cuts a site off, and has every site delete one object of a bucket and put another.
func (l *lane) writeApart(ctx context.Context) error {
	r, err := l.spreadBucket(ctx, len(l.sites))
	if err != nil {
		return err
	}
	alone, shared := l.rng.IntN(len(l.sites)), r.listObjects(ctx, l.sites[0]).Objects
	err = l.take(ctx, step{
		Event: checker.Event{Effect: checker.Isolated, Site: l.sites[alone]},
		strike: func() error {
			l.network.Partition(alone)
			for i, site := range l.sites[:min(len(shared), len(l.sites))] {
				r.remove(ctx, site, shared[i])
				r.put(ctx, site, "from/"+site, fmt.Append(nil, r.name, site), false)
				r.listObjects(ctx, site)
			}
			return nil
		},
		hold: l.outage(),
		undo: func() error { l.network.Heal(); return nil },
	})
	r.verify(ctx)
	return err
}

// loseBacklog has a cut-off site take many objects, and destroys it once another site shows the first of them.
func (l *lane) loseBacklog(ctx context.Context) error {
	const objects, size, gap, rate = 24, 512 << 10, 250 * time.Millisecond, "20Mbit"
	r, err := l.spreadBucket(ctx, 1)
	if err != nil {
		return err
	}
	order := l.rng.Perm(len(l.all))
	lost, witness := l.all[order[0]], l.all[order[1]].site
	name, before := lost.site.Name, len(r.listObjects(ctx, witness.Name).Objects)
	err = l.take(ctx, step{
		Event:    checker.Event{Effect: checker.Isolated, Site: name},
		prepares: true,
		strike: func() error {
			if err := l.insist(ctx, witness, "limit", "set", name, rate); err != nil {
				return err
			}
			l.network.Partition(lost.site.Index)
			for i := 0; i < objects && sleep(ctx, gap); i++ {
				r.put(ctx, name, fmt.Sprint("log/", l.rng.Uint64()), noise(l.rng, size), false)
			}
			return nil
		},
		undo: func() error { l.network.Heal(); return nil },
	})
	if err != nil {
		return err
	}
	l.eventually(ctx, func() bool { return len(r.listObjects(ctx, witness.Name).Objects) > before })
	lost.current = l.current
	err = lost.destroySiteAnd(ctx, func() error { return l.insist(ctx, witness, "limit", "remove", name) })
	r.verify(ctx)
	return err
}
