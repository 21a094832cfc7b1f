package shard

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func startOnDisk(t *testing.T) *node {
	t.Parallel()
	n := startWith(t, Config{FS: vfs.Default, Dir: t.TempDir()})
	if !n.volumes.watch.active() {
		t.Skip("the kernel has no inotify instance to spare")
	}
	return n
}

func TestOthersChangesAreReportedAndTheNodesOwnAreNot(t *testing.T) {
	for name, harm := range map[string]func(path string) error{
		"overwritten": func(path string) error {
			f, err := os.OpenFile(path, os.O_WRONLY, 0)
			if err == nil {
				_, _ = f.WriteAt([]byte("x"), 200)
				err = f.Close()
			}
			return err
		},
		"cut short":     func(path string) error { return os.Truncate(path, 100) },
		"deleted":       os.Remove,
		"moved":         func(path string) error { return os.Rename(path, path+".old") },
		"folder gone":   func(path string) error { return os.RemoveAll(filepath.Dir(path)) },
		"contents gone": func(path string) error { return os.RemoveAll(filepath.Dir(filepath.Dir(path))) },
	} {
		t.Run(name, func(t *testing.T) {
			n := startOnDisk(t)
			n.touched()
			shard := n.put(10_000)
			n.drop(n.put(10_000))
			check(t, n.Reclaim(t.Context(), true))
			if names, regrouped := n.touched(); len(names) > 0 || regrouped {
				t.Fatalf("the node doubts its own work: %v", names)
			}
			path, _ := n.locate(shard)
			check(t, harm(path))
			names, regrouped := n.touched()
			if _, listed := n.listed()[shard]; !slices.Contains(names, shard) && (listed || !regrouped) {
				t.Fatal("the harm went unnoticed")
			}
			delete(n.held, shard)
			n.put(10_000)
			n.expectAll()
		})
	}
}

func TestAChangeThroughAHardLinkIsFoundWithinAnHour(t *testing.T) {
	n := startOnDisk(t)
	shard, link := n.put(10_000), filepath.Join(t.TempDir(), "link")
	n.touched()
	path, _ := n.locate(shard)
	check(t, os.Link(path, link))
	check(t, os.Truncate(link, 100))
	n.volumes.watch.trustedSince = time.Now().Add(-time.Hour)
	names, _, err := n.Touched(false)
	check(t, err)
	if !slices.Equal(names, []Name{shard}) {
		t.Fatalf("doubted %v", names)
	}
}

func TestAChangeIsNotHiddenByTheNodesNextWriteOrByARestart(t *testing.T) {
	n := startOnDisk(t)
	shard := n.put(10_000)
	path, _ := n.locate(shard)
	check(t, os.Truncate(path, 100))
	n.put(10_000)
	n.restartOn(vfs.Default)
	if names, _ := n.touched(); !slices.Equal(names, []Name{shard}) {
		t.Fatalf("doubted %v", names)
	}
}

func TestHolesFreeSpaceAndDontStopAScan(t *testing.T) {
	n := startOnDisk(t)
	first, middle := n.put(1<<20), n.put(1<<20)
	name, data := n.newShard(3 << 20)
	check(t, n.Put(name, labelOf(data), data, Handling{Cold: true}))
	n.held[name] = data
	n.drop(middle)
	check(t, n.Reclaim(t.Context(), true))
	path, _ := n.locate(first)
	var stat syscall.Stat_t
	check(t, syscall.Stat(path, &stat))
	if len(n.volumes.noHoles) == 0 && stat.Blocks*512 > 4<<20+100_000 {
		t.Fatalf("the volume takes %d bytes", stat.Blocks*512)
	}
	check(t, n.Close())
	check(t, os.RemoveAll(filepath.Join(n.config.Dir, mapDir)))
	n.open()
	n.expectAll()
}

func TestAFolderThatHasJustGoneDoesNotEndTheWatch(t *testing.T) {
	n := startOnDisk(t)
	check(t, n.volumes.watch.add(filepath.Join(n.config.Dir, "gone")))
	expect(t, "watching", n.volumes.watch.active(), true)
}

func TestAHistoryThatWasSetAsideKeepsTheShardsThatTheNodeDrops(t *testing.T) {
	n := startWith(t, Config{FS: vfs.Default, Dir: t.TempDir()})
	abandoned := n.put(100_000)
	n.put(1 << 20)
	before := maps.Clone(n.held)
	n.startAfresh()
	n.drop(abandoned)
	check(t, n.Reclaim(t.Context(), true))
	n.expectAll()
	old := startWith(t, Config{FS: vfs.Default, Dir: n.aside()})
	old.held = before
	old.expectAll()
}
