package shard

import (
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// filled starts a node with shards on each of two disks.
func filled(t *testing.T) (*node, vfs.FS) {
	fs := vfs.NewMem()
	n := start(t, fs, "/disks/a", "/disks/b")
	for range 6 {
		n.put(10_000)
		check(t, n.settle())
	}
	n.touched()
	return n, fs
}

func TestAMissingDiskIsNeitherMadeAgainNorForgotten(t *testing.T) {
	for _, restart := range []bool{false, true} {
		n, fs := filled(t)
		check(t, fs.Rename("/disks/a", "/away"))
		if restart {
			n.restartOn(fs)
		}
		_, regrouped := n.touched()
		expect(t, "regrouped", regrouped, true)
		expect(t, "state", n.stateOf("/disks/a"), Missing)
		expect(t, "listed", len(n.listed()), 3)
		n.put(10_000)
		check(t, n.settle())
		if _, err := fs.Stat("/disks/a"); err == nil {
			t.Fatal("the folder was made again")
		}
		check(t, fs.Rename("/away", "/disks/a"))
		names, regrouped := n.touched()
		expect(t, "regrouped on its return", regrouped && len(names) == 0, true)
		n.expectAll()
	}
}

// vanishing loses disk a just after its label has been seen, once that is armed.
type vanishing struct {
	vfs.FS
	armed atomic.Bool
}

func (v *vanishing) Stat(name string) (vfs.FileInfo, error) {
	info, err := v.FS.Stat(name)
	if v.PathDir(name) == "/disks/a" && v.armed.CompareAndSwap(true, false) {
		err = v.Rename("/disks/a", "/away")
	}
	return info, err
}

func TestADiskThatGoesWhileItIsLookedAtIsNotMadeAgain(t *testing.T) {
	n, files := filled(t)
	fs := &vanishing{FS: files}
	n.restartOn(fs)
	n.touched()
	fs.armed.Store(true)
	n.touched()
	n.touched()
	expect(t, "state", n.stateOf("/disks/a"), Missing)
	if _, err := files.Stat("/disks/a"); err == nil {
		t.Fatal("the folder was made again")
	}
}

func TestAnEmptyFolderIsUsedOnlyOnceItIsAdopted(t *testing.T) {
	n, fs := filled(t)
	check(t, fs.RemoveAll("/disks/a"))
	check(t, fs.MkdirAll("/disks/a", 0o700))
	n.restartOn(fs)
	n.put(10_000)
	check(t, n.settle())
	expect(t, "state", n.stateOf("/disks/a"), Empty)
	expect(t, "entries", len(must(fs.List("/disks/a"))(t)), 0)
	check(t, n.Registry.Adopt())
	expect(t, "state", n.stateOf("/disks/a"), Working)
}

func TestAnotherNodesDiskIsRefused(t *testing.T) {
	_, fs := filled(t)
	check(t, fs.MkdirAll("/other", 0o700))
	if _, err := Open(Config{FS: fs, Dir: "/other", Disks: []string{"/disks/b"}, Owner: "you"}); err == nil || !strings.Contains(err.Error(), "another node") {
		t.Fatalf("got %v", err)
	}
}

func TestDisksMayChangePlaces(t *testing.T) {
	n, fs := filled(t)
	check(t, fs.Rename("/disks/a", "/disks/c"))
	n.config.Disks = []string{"/disks/c", "/disks/b"}
	n.restartOn(fs)
	n.touched()
	n.expectAll()
	expect(t, "the old path", n.stateOf("/disks/a"), "")
}

func TestADiskIsAddedAndAnotherRemovedWhileTheNodeRuns(t *testing.T) {
	n, fs := filled(t)
	check(t, n.Registry.AddDisk("/disks/c"))
	check(t, n.Registry.RemoveDisk("/disks/a"))
	check(t, n.settle())
	check(t, fs.RemoveAll("/disks/a"))
	n.config.Disks = []string{"/disks/b"}
	n.restartOn(fs)
	n.touched()
	n.expectAll()
	expect(t, "the added disk", n.stateOf("/disks/c"), Working)
	expect(t, "the removed disk", n.stateOf("/disks/a"), "")
}

func TestShardsLeaveTheDataFolderOnceThereAreDisks(t *testing.T) {
	fs := vfs.NewMem()
	n := start(t, fs)
	n.put(10_000)
	n.config.Disks = []string{"/disks/a"}
	n.restartOn(fs)
	check(t, n.settle())
	n.touched()
	if _, err := fs.Stat("/data/shards"); err == nil {
		t.Fatal("the old folder is still there")
	}
	n.config.Disks = nil // An operator forgets the flag.
	n.restartOn(fs)
	n.expectAll()
}

func TestASiteThatFormsAfreshLeavesTheOldVolumesAlone(t *testing.T) {
	n, fs := filled(t)
	check(t, n.Close())
	check(t, fs.MkdirAll("/empty", 0o700))
	afresh := must(Open(Config{FS: fs, Dir: "/empty", Disks: n.config.Disks, Owner: "me"}))(t)
	check(t, afresh.Load(t.Context(), lineage+1))
	check(t, afresh.Reclaim(t.Context(), true))
	if d := afresh.Disks()[0]; d.Used != 0 || !strings.Contains(d.Problem, "earlier life") || !strings.Contains(d.Problem, "delete it") {
		t.Fatalf("got %+v", d)
	}
	check(t, afresh.Close())
	n.open()
	n.expectAll()
}

func TestACopyOfANodeLeavesTheOriginalsDisksAlone(t *testing.T) {
	for _, disks := range [][]string{nil, {"/disks/a"}} {
		fs := vfs.NewMem()
		n := start(t, fs, disks...)
		name := n.put(10_000)
		check(t, n.settle())
		n.restartOn(fs)
		copied := Config{FS: fs, Dir: "/copy/data", Owner: "me"}
		must(vfs.Clone(fs, fs, "/data", copied.Dir))(t)
		if disks != nil {
			copied.Disks = []string{"/copy/a"}
			must(vfs.Clone(fs, fs, disks[0], "/copy/a"))(t)
		}
		n.put(10_000)
		check(t, n.settle())

		twin := startWith(t, copied)
		twin.touched()
		expect(t, "the copy's shards", len(twin.listed()), 1)
		twin.drop(name)
		check(t, twin.Reclaim(t.Context(), true))
		expect(t, "the copy's disks", len(twin.disks.all()), 1)
		n.expectAll()
	}
}

func TestANewDiskThatCannotBeWrittenToSaysSo(t *testing.T) {
	n, fs := filled(t)
	check(t, errors.Join(fs.RemoveAll("/disks/a"), fs.MkdirAll("/disks/a", 0o700)))
	n.restartOn(fs)
	n.setFault(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpMkdirAll {
			return syscall.EACCES
		}
		return nil
	})
	expect(t, "refused", n.Registry.Adopt() != nil, true)
	n.touched()
	expect(t, "reported", strings.Contains(n.problemOf("/disks/a"), "cannot write"), true)
	n.setFault(nil)
	check(t, n.Registry.Adopt())
	expect(t, "state", n.stateOf("/disks/a"), Working)
}

func TestANewDiskInPlaceOfOneThatWasRemovedIsUsed(t *testing.T) {
	n, fs := filled(t)
	check(t, errors.Join(n.Registry.RemoveDisk("/disks/a"), n.settle(), n.Registry.Adopt()))
	expect(t, "the old disk", n.stateOf("/disks/a"), Draining)
	check(t, errors.Join(fs.RemoveAll("/disks/a"), fs.MkdirAll("/disks/a", 0o700)))
	n.restartOn(fs)
	check(t, n.Registry.Adopt())
	n.restartOn(fs)
	expect(t, "the new disk", n.stateOf("/disks/a"), Working)
}

func TestWithTheListOfDisksLostNoneIsTakenForNew(t *testing.T) {
	for _, harm := range []func(*node){
		func(n *node) { check(t, n.fs.Remove("/data/disks.json")) },
		func(n *node) { n.rewrite("/data/disks.json", func(text []byte) []byte { return text[:20] }) },
	} {
		n, fs := filled(t)
		harm(n)
		check(t, fs.Rename("/disks/a", "/away"))
		n.restartOn(fs)
		expect(t, "without its folder", n.stateOf("/disks/a"), Missing)
		check(t, fs.MkdirAll("/disks/a", 0o700))
		n.touched()
		check(t, n.Registry.Adopt())
		expect(t, "with an empty folder", n.stateOf("/disks/a"), Missing)
		check(t, errors.Join(fs.Remove("/disks/a"), fs.Rename("/away", "/disks/a")))
		n.touched()
		n.expectAll()
	}
}

func TestALackOfOpenFilesDiscardsNeitherTheMapNorTheListOfDisks(t *testing.T) {
	for _, path := range []string{"/data/disks.json", "/data/shardmap/", "/disks/a/"} {
		n, fs := filled(t)
		check(t, n.Close())
		cfg := n.config
		cfg.FS = errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpRemoveAll {
				t.Errorf("%s is deleted", op.Path)
			}
			if (op.Kind == errorfs.OpOpen || op.Kind == errorfs.OpList) && strings.HasPrefix(op.Path, path) {
				return syscall.EMFILE
			}
			return nil
		}))
		s, err := Open(cfg)
		if err == nil {
			err = errors.Join(s.Load(t.Context(), lineage), s.Close())
		}
		expect(t, path+" stops the start", errors.Is(err, syscall.EMFILE), true)
		n.open()
		n.expectAll()
	}
}

func TestADiskThatWasAddedStaysAnAdditionOnceItIsGiven(t *testing.T) {
	n := start(t, vfs.NewMem())
	check(t, n.Registry.AddDisk("/disks/a"))
	n.config.Disks = []string{"/disks/a"}
	n.restartOn(n.config.FS)
	expect(t, "the first disk", n.stateOf("/data/shards"), Working)
}

func TestWithTheDataFolderLostADiskThatIsNotMountedIsNotMade(t *testing.T) {
	n, fs := filled(t)
	check(t, errors.Join(n.Close(), fs.RemoveAll("/data"), fs.MkdirAll("/data", 0o700), fs.Rename("/disks/a", "/away")))
	n.config.Disks = append(n.config.Disks, "/disks/new")
	n.config.Mounts = map[string]string{"/disks/a": "/disks/a", "/disks/new": "/"}
	n.open()
	check(t, n.Registry.Adopt())
	expect(t, "the disk that is not mounted", n.stateOf("/disks/a"), Missing)
	expect(t, "a new one where the last was mounted", n.stateOf("/disks/new"), Working)
	if _, err := fs.Stat("/disks/a"); err == nil {
		t.Fatal("the folder was made")
	}
	check(t, fs.Rename("/away", "/disks/a"))
	n.touched()
	n.expectAll()
}

func TestADiskDrainsAlthoughWritesNeverPause(t *testing.T) {
	n := start(t, vfs.NewMem(), "/disks/a")
	n.put(10_000)
	check(t, n.settle())
	check(t, errors.Join(n.Registry.AddDisk("/disks/b"), n.Registry.RemoveDisk("/disks/a")))
	n.lastPut.Store(time.Now().Add(time.Hour).UnixNano())
	m := &mover{s: n.Store, emptied: time.Now().Add(-2 * lingering)}
	runs, _, err := m.plan(m.s.disks.rooms())
	check(t, err)
	expect(t, "runs that are due", len(runs), 1)
}

func TestWithNoNoteOfMountsAnEmptyFolderBesideAUsedDiskIsNotTakenForNew(t *testing.T) {
	n, fs := filled(t)
	check(t, errors.Join(n.Close(), fs.RemoveAll("/data"), fs.MkdirAll("/data", 0o700), fs.Rename("/disks/a", "/away")))
	n.open()
	n.put(10_000)
	check(t, n.settle())
	n.restartOn(fs)
	expect(t, "the folder", n.stateOf("/disks/a"), Empty)
	expect(t, "its entries", len(must(fs.List("/disks/a"))(t)), 0)
	check(t, errors.Join(fs.RemoveAll("/disks/a"), fs.Rename("/away", "/disks/a")))
	n.touched()
	n.expectAll()
}

func TestADrainedDiskThatIsTakenOutIsNotMissing(t *testing.T) {
	for drained, want := range map[bool]State{true: "", false: Missing} {
		n, fs := filled(t)
		check(t, n.Registry.RemoveDisk("/disks/a"))
		if drained {
			check(t, n.settle())
		}
		check(t, fs.Rename("/disks/a", "/away"))
		n.touched()
		expect(t, "the disk", n.stateOf("/disks/a"), want)
		n.restartOn(fs)
		n.touched()
		expect(t, "the disk after a restart", n.stateOf("/disks/a"), want)
		check(t, fs.Rename("/away", "/disks/a"))
		n.touched()
		expect(t, "the disk once it is back", n.stateOf("/disks/a"), Draining)
	}
}
