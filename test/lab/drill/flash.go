package drill

import (
	"context"
	"errors"
	"time"

	"github.com/meshvault/meshvault/test/lab/checker"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

// loseFlash stops a site under load, by a power cut if that can be had, and takes every node's data folder.
// A simulation may take two nodes' disks too. The site must keep all that it has confirmed or listed.
func (l *lane) loseFlash(ctx context.Context) error {
	l.disturbing.Lock()
	defer l.disturbing.Unlock()
	if err := l.take(ctx, step{prepares: true, strike: func() error { return nil }}); err != nil {
		return err
	}
	var diskless []*mesh.Node
	if l.Simulator != nil && oneIn(l.rng, 3) { // A real machine may be so busy that a commit does without one node.
		for _, i := range l.rng.Perm(len(l.site.Nodes))[:2] {
			diskless = append(diskless, l.site.Nodes[i])
		}
	}
	l.aim(ctx)
	return l.take(ctx, l.losingFlash(diskless...))
}

// losingFlash returns the step of loseFlash, which takes some nodes' disks too.
func (l *lane) losingFlash(diskless ...*mesh.Node) step {
	s := l.restart(wholeSite(checker.SiteDown), l.outage(), func(nodes ...*mesh.Node) (err error) {
		for _, node := range nodes {
			err = errors.Join(err, l.disks.RemoveAll(node.DataDir))
		}
		return errors.Join(err, eachFolder(l.disks.RemoveAll)(diskless...))
	}, l.site.Nodes...)
	s.FlashLost = true
	if kill := s.strike; l.Simulator != nil {
		s.strike = func() error {
			err := l.checkAlive(l.site.Nodes...)
			for _, node := range l.site.Nodes {
				err = errors.Join(err, l.Simulator.PowerCut(node))
			}
			return errors.Join(err, kill())
		}
	}
	return s
}

// StrandFlash is the fault in which disks stop taking shards under load, and every data folder is lost before they work again.
const StrandFlash = "strand-flash"

func (l *lane) strandFlash(ctx context.Context) error {
	l.disturbing.Lock()
	defer l.disturbing.Unlock()
	if err := l.take(ctx, step{prepares: true, strike: func() error { return nil }}); err != nil {
		return err
	}
	var nodes []*mesh.Node
	for _, i := range l.rng.Perm(len(l.site.Nodes))[l.rng.IntN(len(l.site.Nodes)-1):] {
		nodes = append(nodes, l.site.Nodes[i])
	}
	fault, lasts := pick(l.rng, l.diskFaults()), l.outage()+l.outage()+time.Second
	onDisks := func(begins bool) (err error) {
		for _, node := range nodes {
			for _, dir := range node.Disks {
				err = errors.Join(err, fault(dir, begins))
			}
		}
		return err
	}
	s := l.losingFlash()
	lose := s.strike
	s.strike = func() error {
		l.aim(ctx)
		l.stranded.Store(l.site.Name, true)
		defer l.stranded.Delete(l.site.Name)
		err := onDisks(true)
		sleep(ctx, lasts)
		return errors.Join(err, lose(), onDisks(false))
	}
	return l.take(ctx, s)
}

// diskFaults begin or end the ways in which a disk takes no shards and loses none: it is read-only, missing or full.
func (l *lane) diskFaults() []func(dir string, begins bool) error {
	return []func(string, bool) error{
		func(dir string, begins bool) error {
			l.Simulator.Protect(dir, begins)
			return nil
		},
		func(dir string, begins bool) error {
			if begins {
				return l.disks.Rename(dir, aside(dir))
			}
			return l.putBack(dir)
		},
		func(dir string, begins bool) error {
			if begins {
				return l.Simulator.Limit(dir, 0)
			}
			return l.Simulator.Limit(dir, roomy)
		},
	}
}
