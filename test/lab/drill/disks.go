package drill

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/meshvault/meshvault/test/lab/checker"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

// eachFolder returns a function that applies f to every folder of some nodes.
func eachFolder(f func(dir string) error) func(...*mesh.Node) error {
	return func(nodes ...*mesh.Node) (err error) {
		for _, node := range nodes {
			for _, dir := range node.Folders() {
				err = errors.Join(err, f(dir))
			}
		}
		return err
	}
}

func (l *lane) emptyDisk(ctx context.Context) error {
	node := l.victim(ctx)
	return l.take(ctx, l.restart(on(node, checker.NodeDown), l.outage(), eachFolder(l.disks.RemoveAll), node))
}

func (l *lane) destroySite(ctx context.Context) error {
	return l.destroySiteAnd(ctx, func() error { return nil })
}

// destroySiteAnd calls meanwhile before the site is rebuilt.
func (l *lane) destroySiteAnd(ctx context.Context, meanwhile func() error) error {
	if slices.Contains(l.Faults, addSite) {
		// Sites that were not founded together can't find each other if all are empty, and a lone one refuses to start.
		if l.unborn.Load() != nil && len(l.sites) == 2 || !l.destroying.TryLock() {
			return nil
		}
		defer l.destroying.Unlock()
	}
	s := l.restart(wholeSite(checker.SiteWiped), l.outage(), func(nodes ...*mesh.Node) error {
		return errors.Join(eachFolder(l.disks.RemoveAll)(nodes...), meanwhile())
	}, l.site.Nodes...)
	s.Rebuilt = true
	if start := s.undo; !slices.Contains(l.site.Nodes, l.founders[0]) {
		s.undo = func() error { return errors.Join(l.refound(ctx), start()) }
	}
	return l.take(ctx, s)
}

// refound gives a removed founder's name to the newest node, as the runbook has
// it: empty nodes can't know of the removal, and would wait for that founder. It names every node.
func (l *lane) refound(ctx context.Context) error {
	l.kit.Lock()
	defer l.kit.Unlock()
	replacement := l.site.Nodes[len(l.site.Nodes)-1]
	replacement.Name, l.founders[0] = l.founders[0].Name, replacement
	args := []string{"kit", "rebuild-site", l.site.Name, "--kit", l.mesh.Kit}
	for _, node := range l.site.Nodes {
		args = append(args, node.Name+"="+node.Address)
	}
	return l.site.Ask(ctx, nil, args...)
}

func (l *lane) oldDisk(ctx context.Context) error {
	node := l.victim(ctx)
	return l.revert(ctx, on(node, checker.NodeDown), on(node, checker.NodeDown), node)
}

func (l *lane) rollBack(ctx context.Context) error {
	l.aim(ctx)
	return l.revert(ctx, wholeSite(checker.SiteDown), wholeSite(checker.SiteWiped), l.site.Nodes...)
}

// revert copies the nodes' disks, lets them run on, and then puts the copies
// back. It copies while they are paused, as a virtual machine's snapshot would:
// a restart would warn them, and the copy would not fork their logs.
func (l *lane) revert(ctx context.Context, copying, reverting checker.Event, nodes ...*mesh.Node) error {
	reverting.Since = l.history.Now()
	s := freeze(copying, 500*time.Millisecond, nodes...) // Writes under way end in that time.
	resume := s.undo
	s.prepares, s.undo = true, func() error {
		err := eachFolder(func(dir string) error { return l.disks.Copy(dir, aside(dir)) })(nodes...)
		return errors.Join(err, resume())
	}
	if err := l.take(ctx, s); err != nil {
		return err
	}
	sleep(ctx, between(l.rng, time.Second, cmp.Or(l.OldestCopy, 5*time.Second)))
	return l.take(ctx, l.restart(reverting, l.outage(), eachFolder(l.putBack), nodes...))
}

// aside is where a copy of a folder is kept.
func aside(dir string) string { return dir + ".aside" }

func (l *lane) putBack(dir string) error {
	return errors.Join(l.disks.RemoveAll(dir), l.disks.Rename(aside(dir), dir))
}

// loseDisk has a node come back with one of its disks empty.
func (l *lane) loseDisk(ctx context.Context) error {
	node := l.victim(ctx)
	dir := pick(l.rng, node.Disks)
	erase := func(...*mesh.Node) error { return errors.Join(l.disks.RemoveAll(dir), l.disks.Mkdir(dir)) }
	return l.take(ctx, l.restart(on(node, checker.NodeDown), l.outage(), erase, node))
}

// loseRack empties every disk of one rack, which has at most two nodes. A healthy site survives that.
func (l *lane) loseRack(ctx context.Context) error {
	l.disturbing.Lock()
	defer l.disturbing.Unlock()
	l.writing.Lock() // What is written while a node is slow has only one spare at first.
	defer l.writing.Unlock()
	if err := l.take(ctx, step{prepares: true, strike: func() error { return nil }}); err != nil {
		return err
	}
	return l.take(ctx, l.restart(wholeSite(checker.SiteDown), l.outage(), eachFolder(l.disks.RemoveAll), l.rack()...))
}

// absentDisks starts a site with the shards of most nodes out of sight, as when volumes
// are not mounted. Nodes may refuse to start. Once the folders are back, nothing may be lost.
func (l *lane) absentDisks(ctx context.Context) error {
	var folders []string
	for _, i := range l.rng.Perm(len(l.site.Nodes))[l.rng.IntN(len(l.site.Nodes)/2+1):] {
		folders = append(folders, l.site.Nodes[i].ShardFolders()...)
	}
	s := l.restart(wholeSite(checker.DisksAway), l.outage()+3*time.Second, nil, l.site.Nodes...)
	stop := s.strike
	s.strike = func() error {
		l.unmounted.Store(l.site.Name, true)
		err := stop()
		for _, dir := range folders {
			err = errors.Join(err, l.disks.Rename(dir, aside(dir)))
		}
		return errors.Join(err, l.start(l.site.Nodes...))
	}
	s.undo = func() (err error) {
		each(l.site.Nodes, (*mesh.Node).Kill)
		for _, dir := range folders {
			err = errors.Join(err, l.putBack(dir))
		}
		l.unmounted.Delete(l.site.Name)
		return errors.Join(err, l.start(l.site.Nodes...))
	}
	return l.take(ctx, s)
}

func (l *lane) rot(ctx context.Context) error { return l.spoilNode(ctx, l.decay) }

func (l *lane) rotSite(ctx context.Context) error { return l.spoilSite(ctx, l.decay) }

// harm damages a file, or spares it.
type harm func(rng *rand.Rand, f File) error

// decay removes the file, cuts it short, spares it or flips bits.
func (l *lane) decay(rng *rand.Rand, f File) error {
	switch throw, at := rng.IntN(10), rng.Int64N(f.Size); throw {
	case 0:
		return l.disks.RemoveAll(f.Path)
	case 1:
		return l.disks.Truncate(f.Path, at)
	case 2, 3, 4:
		return nil
	}
	return scatter(rng, f, l.disks.Flip)
}

// scatter damages a file in one place, and in one more for each 256 KiB.
func scatter(rng *rand.Rand, f File, damage func(path string, at int64) error) (err error) {
	for range 1 + f.Size>>18 {
		err = cmp.Or(err, damage(f.Path, rng.Int64N(f.Size)))
	}
	return err
}

func (l *lane) spoilNode(ctx context.Context, damage harm) error {
	node := pick(l.rng, l.site.Nodes)
	return l.take(ctx, l.spoil(ctx, on(node, checker.NodeHurt), damage, node))
}

// spoilSite spoils more than parity can mend, once other sites have everything.
func (l *lane) spoilSite(ctx context.Context, damage harm) error {
	return l.onceCopied(ctx, func() step { return l.spoil(ctx, wholeSite(checker.SiteWiped), damage, l.site.Nodes...) })
}

// rotAndEmptyDisk has bits flip on all of a site's nodes but one, which then comes back empty.
func (l *lane) rotAndEmptyDisk(ctx context.Context) error {
	l.unaided.Store(true)
	defer l.unaided.Store(false)
	return l.onceCopied(ctx, func() step {
		e := wholeSite(checker.SiteWiped)
		rot := l.spoil(ctx, e, l.flipPages, l.site.Nodes[1:]...)
		empty := l.restart(e, rot.hold, eachFolder(l.disks.RemoveAll), l.site.Nodes[0])
		both := rot
		both.strike = func() error { return errors.Join(rot.strike(), empty.strike()) }
		both.undo = func() error {
			err := empty.undo()
			sleep(ctx, 10*time.Second) // for the node to join, since a check can conclude nothing before
			return errors.Join(err, rot.undo())
		}
		return both
	})
}

// flipPages damages each page of a file but its first, so that different nodes lose the same pages.
func (l *lane) flipPages(_ *rand.Rand, f File) (err error) {
	for at := int64(4<<10 + 100); at < f.Size && err == nil; at += 4 << 10 {
		err = l.disks.Flip(f.Path, at)
	}
	return err
}

// onceCopied takes a step while nothing is written, and other sites have everything.
func (l *lane) onceCopied(ctx context.Context, next func() step) error {
	l.disturbing.Lock()
	defer l.disturbing.Unlock()
	l.writing.Lock()
	defer l.writing.Unlock()
	if err := l.quietly(ctx, func() {}); err != nil {
		return err
	}
	if err := l.take(ctx, next()); err != nil {
		return err
	}
	return l.quietly(ctx, func() {})
}

// spoil returns the step that damages most shard files of running nodes. It
// ends with a check, since no site can be asked to heal what it hasn't read.
func (l *lane) spoil(ctx context.Context, e checker.Event, damage harm, nodes ...*mesh.Node) step {
	rng := l.stream(int(l.rng.Uint32())) // The number of files is not the seed's to decide.
	return step{
		Event: e,
		hold:  l.outage(),
		strike: func() error {
			for _, f := range l.shardFiles(nodes...) {
				if err := damage(rng, f); err != nil && !errors.Is(err, fs.ErrNotExist) {
					return err
				}
			}
			return nil
		},
		undo: func() error {
			if l.Simulator != nil && l.does("gc") && !oneIn(rng, 4) {
				l.gc(ctx, l.site.Name) // It is the first to meet the damage.
			}
			l.check(ctx, l.site.Name, true)
			return nil
		},
	}
}

// shardFiles lists the files in which nodes keep their shares of the data. A running node may remove any meanwhile.
func (s *saboteur) shardFiles(nodes ...*mesh.Node) (files []File) {
	for _, node := range nodes {
		for _, dir := range node.ShardFolders() {
			files = append(files, slices.DeleteFunc(s.disks.Files(dir), func(f File) bool { return f.Size == 0 })...)
		}
	}
	return files
}
