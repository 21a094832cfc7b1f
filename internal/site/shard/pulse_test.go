package shard

import (
	"errors"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/meshvault/meshvault/internal/format/pack"
)

// failUnder fails some kinds of operation on the volumes under a path.
func (n *node) failUnder(path string, err error, kinds ...errorfs.OpKind) {
	n.setFault(func(op errorfs.Op) error {
		for _, kind := range kinds {
			if op.Kind == kind && strings.HasPrefix(op.Path, path) && strings.HasSuffix(op.Path, volumeSuffix) {
				return err
			}
		}
		return nil
	})
}

func (n *node) problemOf(path string) string {
	for _, d := range n.Disks() {
		if d.Path == path {
			return d.Problem
		}
	}
	return ""
}

// A file system that has shut down still describes its files, but opens none.
func TestADeadFileSystemIsFoundWhileNobodyUsesIt(t *testing.T) {
	n, _ := filled(t)
	n.failUnder("/disks/a", syscall.EIO, errorfs.OpOpen)
	for _, d := range n.disks.all() {
		d.tryReading()
	}
	n.touched()
	expect(t, "the dead disk", n.stateOf("/disks/a"), Failed)
	expect(t, "the other", n.stateOf("/disks/b"), Working)
	expect(t, "listed", len(n.listed()), 3)
	n.setFault(nil)
	n.touched()
	n.expectAll()
}

func TestShardsThatFailForAnUnknownReasonAreDoubtedButNeverGone(t *testing.T) {
	n := start(t, vfs.NewMem())
	name := n.put(40 * PageSize)
	n.failUnder("/data/shards", syscall.ESTALE, errorfs.OpFileReadAt)
	n.disks.all()[0].tryReading()
	names, _ := n.touched()
	expect(t, "doubted", len(names), 1)
	expect(t, "unknown", errors.Is(n.read(name).Err, syscall.ESTALE), true)
}

func TestADiskWhoseFilesWereCutShortHasNotFailed(t *testing.T) {
	n := start(t, vfs.NewMem())
	path, _ := n.locate(n.put(40 * PageSize))
	n.rewrite(path, func(file []byte) []byte { return file[:100] })
	n.disks.all()[0].tryReading()
	n.touched()
	expect(t, "state", n.stateOf("/data/shards"), Working)
}

func TestAFileThatCannotBeOpenedIsRottenOrElseReported(t *testing.T) {
	n := start(t, vfs.NewMem())
	name := n.put(10_000)
	n.restartOn(n.config.FS) // so that the next goes to another volume
	n.put(10_000)
	path, _ := n.locate(name)
	n.failUnder(path, syscall.EIO, errorfs.OpOpen)
	if r := n.read(name); r.Err != nil || len(r.Rotten) != 3 {
		t.Fatalf("rotten: %v (%v)", r.Rotten, r.Err)
	}
	n.failUnder(path, syscall.EACCES, errorfs.OpOpen)
	if r := n.read(name); r.Err == nil {
		t.Fatalf("got %+v", r)
	}
	n.touched()
	expect(t, "reported", n.stateOf("/data/shards") == Working && strings.Contains(n.problemOf("/data/shards"), "cannot be read"), true)
	n.setFault(nil)
	n.disks.all()[0].tryReading()
	expect(t, "the problem afterwards", n.problemOf("/data/shards"), "")
}

// holdUp returns a file system on which one kind of operation under a path hangs, from hang until release.
func holdUp(path string, kind errorfs.OpKind) (fs vfs.FS, hang, release func()) {
	var gate sync.RWMutex
	return errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == kind && strings.HasPrefix(op.Path, path) {
			gate.RLock()
			defer gate.RUnlock()
		}
		return nil
	})), gate.Lock, gate.Unlock
}

func TestADiskWhoseWritesHangIsReadButNotWaitedFor(t *testing.T) {
	fs, hang, release := holdUp("/disks/a", errorfs.OpFileWriteAt)
	n := start(t, fs, "/disks/a")
	a, old := n.disks.all()[0], n.put(10_000)
	check(t, n.settle())
	hang()
	ended := make(chan error)
	for range 3 {
		name, data := n.newShard(10_000)
		go func() { ended <- n.Put(name, labelOf(data), data, Handling{Background: true}) }()
	}
	for !a.writes.hangs() {
		a.writes.beat()
	}
	expect(t, "state", n.stateOf("/disks/a"), Failing)
	expect(t, "the node takes shards", n.Space().Takes(1, true), false)
	expect(t, "a move gives up", errors.Is(a.change(t.Context(), false, func() error { return nil }), errHung), true)
	n.touched()
	n.expectRanges(old, pack.Range{Length: 10_000})
	release()
	for range 3 {
		if err := <-ended; err != nil && !errors.Is(err, ErrFull) {
			t.Fatal(err)
		}
	}
	expect(t, "state afterwards", n.stateOf("/disks/a"), Working)
}

func TestADiskWhoseReadsHangStopsCounting(t *testing.T) {
	fs, hang, release := holdUp("/data/shards", errorfs.OpFileReadAt)
	n := start(t, fs)
	n.put(10_000)
	d := n.disks.all()[0]
	hang()
	var pulse sync.WaitGroup
	pulse.Go(d.tryReading)
	for !d.reads.hangs() {
		d.reads.beat()
	}
	n.touched()
	expect(t, "state", n.stateOf("/data/shards"), Failed)
	expect(t, "listed", len(n.listed()), 0)
	release()
	pulse.Wait()
	n.touched()
	n.expectAll()
}

// moveWith has a mover do all that it can.
func (n *node) moveWith(m *mover) {
	for {
		n.lastPut.Store(0)
		runs, _, err := m.plan(m.s.disks.rooms())
		check(n.t, err)
		if len(runs) == 0 {
			return
		}
		for _, run := range runs {
			check(n.t, m.move(n.t.(*testing.T).Context(), run, choose(n.disks.rooms(), sizeOfRun(run)), true))
		}
	}
}

func TestADiskWithDamageDrainsOnceThatIsRebuilt(t *testing.T) {
	for _, rotten := range []bool{true, false} {
		n := start(t, vfs.NewMem(), "/disks/a")
		name := n.put(10_000)
		check(t, n.settle())
		n.restartOn(n.config.FS) // so that the next goes to another volume
		n.put(10_000)
		check(t, n.settle())
		if path, offset := n.locate(name); rotten {
			n.rewrite(path, func(file []byte) []byte { file[offset]++; return file })
		} else {
			n.failUnder(path, syscall.EACCES, errorfs.OpOpen)
		}
		check(t, errors.Join(n.Registry.AddDisk("/disks/b"), n.Registry.RemoveDisk("/disks/a")))
		m := &mover{s: n.Store}
		n.moveWith(m)
		expect(t, "left", n.disks.at("/disks/a").used(), FileSize(10_000))
		n.drop(name)
		n.moveWith(m)
		expect(t, "left after the repair", n.disks.at("/disks/a").used(), 0)
		n.expectAll()
	}
}

// On a mount that has stalled, every operation hangs, whichever of them the node meets first.
func TestADiskWhoseMountHasStalledStopsCounting(t *testing.T) {
	for _, first := range []errorfs.OpKind{errorfs.OpStat, errorfs.OpList, errorfs.OpGetDiskUsage} {
		var armed, stalled atomic.Bool
		met, released := make(chan struct{}), make(chan struct{})
		n := start(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if !strings.HasPrefix(op.Path, "/disks/a") {
				return nil
			}
			if op.Kind == first && armed.CompareAndSwap(true, false) {
				stalled.Store(true)
				close(met)
			}
			if stalled.Load() {
				<-released
			}
			return nil
		})), "/disks/a", "/disks/b")
		for range 6 {
			n.put(10_000)
			check(t, n.settle())
		}
		n.touched()
		a := n.disks.at("/disks/a")
		armed.Store(true)
		var work sync.WaitGroup
		work.Go(func() {
			n.Space()
			_, _, _ = n.Touched(true)
		})
		<-met
		work.Go(a.tryReading)
		for !a.reads.hangs() {
			a.reads.beat()
		}
		n.touched()
		expect(t, "state", n.stateOf("/disks/a"), Failed)
		expect(t, "listed", len(n.listed()), 3)
		n.put(10_000)
		check(t, n.Registry.RemoveDisk("/disks/a"))
		expect(t, "adding it fails", errors.Is(n.Registry.AddDisk("/disks/a"), errHung), true)
		close(released)
		work.Wait()
		for a.reads.hangs() {
			runtime.Gosched()
		}
		n.touched()
		n.expectAll()
	}
}

func TestANodeStartsBesideAMountThatHasStalled(t *testing.T) {
	for _, beforeOpen := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			var stalled atomic.Bool
			released := make(chan struct{})
			n := start(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
				if stalled.Load() && strings.HasPrefix(op.Path, "/disks/a") {
					<-released
				}
				return nil
			})), "/disks/a", "/disks/b")
			for range 6 {
				n.put(10_000)
				check(t, n.settle())
			}
			check(t, n.Close())
			stalled.Store(beforeOpen)
			n.Store = must(Open(n.config))(t)
			stalled.Store(true)
			check(t, n.Load(t.Context(), lineage))
			n.touched()
			expect(t, "state", n.stateOf("/disks/a"), Failed)
			expect(t, "listed", len(n.listed()), 3)
			n.put(10_000)
			close(released)
			synctest.Wait()
			n.touched()
			expect(t, "state afterwards", n.stateOf("/disks/a"), Working)
			n.expectAll()
		})
	}
}
