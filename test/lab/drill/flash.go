package drill

import (
	"context"
	"errors"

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
	return l.take(ctx, s)
}
