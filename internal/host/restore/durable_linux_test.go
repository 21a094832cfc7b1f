package restore

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	mt "github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
)

// How XFS_IOC_GOINGDOWN stops a file system. Neither way writes the content of files.
const (
	afterJournal  = 1
	beforeJournal = 2
)

// onXFS puts the target on a disk of its own. cut drops what has not reached that disk, and reboot mounts it again.
func onXFS(t *testing.T, f *fixture) (cut func(how int), reboot func()) {
	image, disk := filepath.Join(t.TempDir(), "image"), t.TempDir()
	f.must(os.WriteFile(image, nil, 0o600))
	f.must(os.Truncate(image, 320<<20))
	if out, err := exec.Command("sh", "-c", `mkfs.xfs -q "$0" && mount -o loop "$0" "$1"`, image, disk).CombinedOutput(); err != nil {
		t.Skipf("a disk needs privileges and mkfs.xfs: %s", out)
	}
	t.Cleanup(func() { f.must(unix.Unmount(disk, unix.MNT_DETACH)) })
	f.opts.Target = disk
	return func(how int) {
			const goingDown = 0x8004587d
			top, err := os.Open(disk)
			f.must(err)
			defer top.Close()
			f.must(unix.IoctlSetPointerInt(int(top.Fd()), goingDown, how))
		}, func() {
			// From a copy, since another test's mount namespace may keep the stopped file system alive.
			f.must(unix.Unmount(disk, unix.MNT_DETACH))
			f.must(exec.Command("sh", "-c", `cp "$0" "$0.after" && mount -o loop,nouuid "$0.after" "$1"`, image, disk).Run())
		}
}

func version(text string, files int) mt.Tree {
	tree := mt.Tree{}
	for i := range files {
		tree[fmt.Sprint("/d/", i)] = mt.File(strings.Repeat(fmt.Sprint(text, i), 100))
	}
	return tree
}

func TestAFinishedRestoreSurvivesAPowerCut(t *testing.T) {
	f := newFixture(t)
	cut, reboot := onXFS(t, f)
	tree := version("new", 2*batchItems)
	tree["/link"] = mt.Symlink("d")
	f.restore(tree)
	cut(beforeJournal)
	reboot()
	f.holds(tree)
}

func TestASmallRestoreSurvivesAPowerCutAndFlushesOnlyIfItMust(t *testing.T) {
	folders, links := mt.Tree{}, mt.Tree{"/f": mt.File("new"), "/link": mt.Symlink("f")}
	for i := range 100 {
		folders[fmt.Sprint("/", i)] = mt.Dir()
	}
	for name, c := range map[string]struct {
		before, tree mt.Tree
		flushes      uint64
	}{
		"files":        {nil, version("new", fewFiles), 0},
		"many files":   {nil, version("new", 2*batchItems), 0},
		"symlink":      {nil, links, 0},
		"folders":      {nil, folders, 0},
		"again":        {links, links, 0},
		"deletions":    {version("new", 20), version("new", 10), 0},
		"many entries": {nil, version("new", fewEntries), 1},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			cut, reboot := onXFS(t, f)
			f.opts.Target = filepath.Join(f.opts.Target, "new", "target")
			if c.before != nil {
				f.restore(c.before)
				f.opts.Delete = true
			}
			f.load(c.tree)
			r := &restorer{Options: f.opts, src: f.src, tally: &Tally{}}
			f.must(r.run(t.Context()))
			cut(beforeJournal)
			reboot()
			f.holds(c.tree)
			for path := range c.tree { // holds overlooks empty folders.
				_, err := os.Lstat(f.path(path))
				f.must(err)
			}
			var flushes uint64
			for _, s := range r.fileSystems {
				flushes += s.begun.Load()
			}
			if flushes != c.flushes {
				t.Errorf("%d flushes of the whole file system, want %d", flushes, c.flushes)
			}
		})
	}
}

func TestAPowerCutLeavesEachFileOldOrNew(t *testing.T) {
	t.Run("with flushes", func(t *testing.T) { cutMidway(t, fewEntries+1) })
	t.Run("with syncs", func(t *testing.T) { cutMidway(t, 0) })
}

func cutMidway(t *testing.T, entries int64) {
	f := newFixture(t)
	cut, reboot := onXFS(t, f)
	before, after := version("old", batchItems), version("new", 3*batchItems)
	f.restore(before)
	f.must(exec.Command("sync", "-f", f.opts.Target).Run())
	f.load(after)
	placed := 0
	f.opts.Report = func(Outcome) {
		if placed++; placed == 2*batchItems {
			cut(afterJournal)
		}
	}
	var tally Tally
	r := &restorer{Options: f.opts, tally: &tally}
	begin := sync.OnceFunc(func() { // The walk's first read comes before any file.
		for _, s := range r.fileSystems {
			s.entries.Store(entries)
		}
	})
	r.src = sourceFunc(func(ctx context.Context, names []chunk.Name) ([][]byte, error) {
		begin()
		return f.src.Get(ctx, names)
	})
	if err := r.run(t.Context()); err == nil && tally.Summary().Failed == 0 {
		t.Error("the restore succeeded")
	}
	reboot()
	got, renewed := f.contents(f.opts.Target), 0
	for path, item := range after {
		text, exists := got[path]
		if old, existed := before[path]; text == item.Text() {
			renewed++
		} else if exists != existed || text != old.Text() {
			t.Fatalf("%s is neither version: %.20q", path, text)
		}
	}
	if renewed < batchItems {
		t.Errorf("only %d files were new at the cut", renewed)
	}
}

// slowDisk takes that long for every flush.
type slowDisk time.Duration

func (d slowDisk) Flush() error { time.Sleep(time.Duration(d)); return nil }

func (slowDisk) SyncInodes() (bool, error) { return false, nil }

func (slowDisk) Close() {}

func TestSlowFlushesTakeABoundedShareOfARestore(t *testing.T) {
	const batches, work = 1000, time.Second
	for flush, want := range map[time.Duration]uint64{slowFlush / 10: batches, time.Minute: 3} {
		synctest.Test(t, func(t *testing.T) {
			s := &fileSystem{dir: slowDisk(flush)}
			for range batches {
				time.Sleep(work)
				if _, err := s.shareFlush(); err != nil {
					t.Fatal(err)
				}
			}
			if got := s.begun.Load(); got != want {
				t.Errorf("%d flushes of %v, want %d", got, flush, want)
			}
		})
	}
}

func TestASecondRestoreLeavesTheTemporaryFilesOfARunningOne(t *testing.T) {
	first, second := newFixture(t), newFixture(t)
	second.opts.Target = first.opts.Target
	tree := mt.Tree{"/a": mt.File("small"), "/big": mt.File(big("a")...)}
	first.load(tree)
	second.load(tree)
	var once sync.Once
	first.src = pausing{first.store, big("a")[99].(string), func() {
		once.Do(func() {
			for _, err := os.Stat(first.path("a")); err != nil || len(marksIn(first, first.opts.Target)) == 0; _, err = os.Stat(first.path("a")) {
				time.Sleep(time.Millisecond)
			}
			_, _ = second.pass(t.Context(), Run)
		})
	}}
	first.run()
	second.expect(Failed, "/big")
	first.holds(tree)
}

// pausing calls pause before it gives out one chunk.
type pausing struct {
	chunk.Source
	at    string
	pause func()
}

func (s pausing) Get(ctx context.Context, names []chunk.Name) ([][]byte, error) {
	if slices.Contains(names, chunk.Sum([]byte(s.at))) {
		s.pause()
	}
	return s.Source.Get(ctx, names)
}

func TestAFolderThatTheTargetShowsTwice(t *testing.T) {
	f := newFixture(t)
	f.restore(mt.Tree{"/a/f": mt.File("old"), "/b": mt.Dir()})
	if err := unix.Mount(f.path("a"), f.path("b"), "", unix.MS_BIND, ""); err != nil {
		t.Skip("a bind mount needs privileges:", err)
	}
	defer func() { f.must(unix.Unmount(f.path("b"), unix.MNT_DETACH)) }()
	tree := mt.Tree{"/a/f": mt.File("new"), "/b/f": mt.File("new")}
	for i := range fewFiles {
		tree[fmt.Sprint("/a/", i)], tree[fmt.Sprint("/b/", i)] = mt.File("more"), mt.File("more")
	}
	f.restore(tree)
	f.holds(tree)
}

func TestSpecialFilesAndNewFoldersSurviveAPowerCut(t *testing.T) {
	special := mt.Tree{"/fifo": mt.File().With(func(e *manifest.Entry) { e.Type = manifest.FIFO })}
	for i := range 100 {
		special[fmt.Sprint("/links/", i)] = mt.Symlink(strings.Repeat("x", 1+i))
	}
	for name, c := range map[string]struct {
		features, target string
		tree             mt.Tree
		overlay          bool
	}{
		"special files":                {"^has_journal", "", special, false},
		"special files with a journal": {"has_journal", "", special, false},
		"special files on an overlay":  {"^has_journal", "upper", special, true},
		"folders above the target":     {"^has_journal", "three/new/levels", version("new", 1), false},
	} {
		t.Run(name, func(t *testing.T) {
			f, image, disk := newFixture(t), filepath.Join(t.TempDir(), "image"), t.TempDir()
			const format = `truncate -s 32M "$0" && mkfs.ext4 -q -b 4096 -O "$2" "$0" && mount -o loop "$0" "$1"`
			if out, err := exec.Command("sh", "-c", format, image, disk, c.features).CombinedOutput(); err != nil {
				t.Skipf("a disk needs privileges: %s", out)
			}
			t.Cleanup(func() { f.must(unix.Unmount(disk, unix.MNT_DETACH)) })
			f.opts.Target = filepath.Join(disk, c.target)
			if c.overlay {
				const mount = `cd "$0" && mkdir lower upper work && mount -t overlay -o lowerdir=lower,upperdir=upper,workdir=work overlay upper && sync -f .`
				f.must(exec.Command("sh", "-c", mount, disk).Run())
			}
			f.load(c.tree)
			r := &restorer{Options: f.opts, src: f.src, tally: &Tally{}}
			f.must(r.run(t.Context()))
			// A copy of the device has what a power cut would leave.
			const reboot = `cp "$0" "$0.after" && umount -l "$1" && { e2fsck -fy "$0.after"; mount -o loop "$0.after" "$1"; }`
			f.must(exec.Command("sh", "-c", reboot, image, disk).Run())
			for path := range c.tree {
				_, err := os.Lstat(f.path(path))
				f.must(err)
			}
			_, err := f.pass(t.Context(), Verify)
			f.must(err)
			f.expect(Failed)
			for _, s := range r.fileSystems {
				if flushes := s.begun.Load(); flushes != 0 && !c.overlay {
					t.Errorf("%d flushes of the whole file system", flushes)
				}
			}
		})
	}
}

func TestDeletionsOnAnOverlaySurviveAPowerCut(t *testing.T) {
	f, image, disk := newFixture(t), filepath.Join(t.TempDir(), "image"), t.TempDir()
	const format = `truncate -s 32M "$0" && mkfs.ext4 -q -b 4096 -O ^has_journal "$0" && mount -o loop "$0" "$1"`
	if out, err := exec.Command("sh", "-c", format, image, disk).CombinedOutput(); err != nil {
		t.Skipf("a disk needs privileges: %s", out)
	}
	t.Cleanup(func() { f.must(unix.Unmount(disk, unix.MNT_DETACH)) })
	const overlay = `cd "$1" && mount -t overlay -o lowerdir=lower,upperdir=upper,workdir=work overlay merged`
	f.opts.Target = filepath.Join(disk, "lower")
	f.load(version("new", 1))
	f.run()
	// The hundred files keep the deletion's inode out of the block that the sync of its folder writes.
	const fill = `cd "$1" && mkdir upper work merged lower/d/extra && touch lower/d/extra/file && ` + overlay +
		` && touch merged/d $(seq 100) && sync -f .`
	f.must(exec.Command("sh", "-c", fill, image, disk).Run())
	f.opts.Target, f.opts.Delete, f.opts.TrustMounts = filepath.Join(disk, "merged"), true, true
	f.run()
	f.expect(Deleted, "/d/extra", "/d/extra/file")
	// A copy of the device has what a power cut would leave.
	const reboot = `cp "$0" "$0.after" && umount -l "$1" && { e2fsck -fy "$0.after"; mount -o loop "$0.after" "$1"; } && ` + overlay
	f.must(exec.Command("sh", "-c", reboot, image, disk).Run())
	if _, err := os.Lstat(filepath.Join(f.opts.Target, "d", "extra")); !os.IsNotExist(err) {
		t.Errorf("the deleted folder is back: %v", err)
	}
}
