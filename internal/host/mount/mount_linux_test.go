package mount

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	mt "github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
	"github.com/meshvault/meshvault/internal/format/record"
)

func serve(t *testing.T, f *inodeEvictor, store chunk.Source, snapshots ...record.Snapshot) string {
	ctx, stop := context.WithCancel(t.Context())
	ready, ended, dir := make(chan struct{}), make(chan error, 1), t.TempDir()
	go func() {
		ended <- serveWith(ctx, Config{
			Dir: dir, Source: func(record.ID) chunk.Source { return store },
			Snapshots: func(context.Context) iter.Seq2[api.SnapshotInfo, error] {
				return func(yield func(api.SnapshotInfo, error) bool) {
					for _, s := range snapshots {
						yield(api.SnapshotInfo{ID: s.ID(), Snapshot: s}, nil)
					}
				}
			},
			Latest: func(context.Context, *Scope) (*api.SnapshotInfo, error) {
				newest := slices.MaxFunc(snapshots, func(a, b record.Snapshot) int { return newSnapshot(&a).compare(newSnapshot(&b)) })
				return &api.SnapshotInfo{ID: newest.ID(), Snapshot: newest}, nil
			},
			Ready: func() { close(ready) }, Warn: func(error) {},
		}, f)
	}()
	t.Cleanup(stop)
	select {
	case err := <-ended:
		t.Skip("no FUSE here:", err)
	case <-ready:
	}
	// The mount must go although it is still in use.
	busy, err := os.Open(dir)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		defer busy.Close()
		err := <-ended
		if left, readErr := os.ReadDir(dir); err != nil || readErr != nil || len(left) > 0 {
			t.Errorf("still mounted: %v, %v", err, readErr)
		}
	})
	return dir
}

// The readers are other processes, as they are for users.
func TestOrdinaryToolsOnAMount(t *testing.T) {
	hard := mt.File("one ", "two", 3).With(func(e *manifest.Entry) { e.Link, e.Links, e.Mode, e.UID = 1, 2, 0o4640, 77 })
	tree := mt.Tree{
		"/a": hard, "/d/b": hard, "/link": mt.Symlink("d/b"), "/lost": mt.File("lost"), "/broken/f": mt.File("broken"),
		"/omitted": mt.File().With(func(e *manifest.Entry) { e.Omitted = "locked" }),
		"/unread":  mt.Dir().With(func(e *manifest.Entry) { e.Omitted = "locked" }), "/unread/some": mt.File(),
		"/missing": mt.File().With(func(e *manifest.Entry) { e.Type, e.Omitted = manifest.Unknown, "gone" }),
	}
	for i := range 3000 {
		tree[fmt.Sprint("/many/", i)] = mt.File(fmt.Sprint(i))
	}
	store := chunk.Map{}
	// The older snapshot's clock was years ahead.
	older := record.Snapshot{Host: "web", Dataset: "a/b", Order: 1, Time: time.Unix(4e9, 0), Root: mt.Tree{"/a": mt.File("old")}.Build(store)}
	newer := record.Snapshot{Host: "web", Dataset: "a/b", Order: 2, Time: time.Unix(2e9, 0), Root: tree.Build(store), Tags: []string{"t"}}
	delete(store, chunk.Sum([]byte("lost")))
	delete(store, mt.Tree{"/f": mt.File("broken")}.Build(store))
	dir := serve(t, newInodeEvictor(keptNodes), store, newer, older)

	for script, want := range map[string]string{
		"tr '\\0' _ < link":                                                                    "one two___",
		"stat -c '%a %u %h %s %Y' a":                                                           "4640 77 2 10 1000000000",
		"test a -ef d/b && echo same":                                                          "same",
		"ls -l many | wc -l; cat many/2999":                                                    "3001\n2999",
		"cat lost omitted 2>&1 | grep -c Input/output":                                         "2",
		"ls broken 2>&1 | grep -c Input/output":                                                "1",
		"ls unread 2>&1 | grep -cE 'Input/output|some'":                                        "2",
		"cat missing unread/x 2>&1 | grep -c Input/output":                                     "2",
		"touch new 2>&1 | grep -c Read-only":                                                   "1",
		"cd $M; ls hosts/web | wc -l; cat tags/t/latest/many/5 datasets/web/a_b/latest/many/6": "3\n56",
		"cat $M/ids/" + older.ID().String() + "/a $M/ids/" + older.ID().Short() + "/a":         "oldold",
	} {
		cmd := exec.Command("sh", "-c", "cd $M/snapshots/latest && "+script)
		cmd.Env = append(os.Environ(), "LC_ALL=C", "M="+dir)
		if out, err := cmd.CombinedOutput(); strings.TrimSpace(string(out)) != want {
			t.Errorf("%s: got %q, %v", script, out, err)
		}
	}
	if _, err := os.Stat(dir + "/snapshots/latest/none"); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("a missing name: %v", err)
	}
}

func TestAMountForgetsWhatIsNotInUse(t *testing.T) {
	hard := mt.File("hard").With(func(e *manifest.Entry) { e.Link, e.Links = 1, 2 })
	tree := mt.Tree{"/home/deep/f": mt.File("f"), "/held": mt.File("held"), "/a": hard, "/z": hard}
	for i := range 3000 {
		tree[fmt.Sprint("/flat/", i)], tree[fmt.Sprint("/folders/", i, "/f")] = mt.File("x"), mt.File("y")
	}
	store := chunk.Map{}
	snapshot := record.Snapshot{Host: "web", Root: tree.Build(store)}
	for _, byName := range []bool{false, true} {
		t.Run(fmt.Sprint("byName=", byName), func(t *testing.T) {
			f := newInodeEvictor(100)
			f.byName = byName
			dir := serve(t, f, store, snapshot)
			// The shell's folder and its open file are the oldest, and must go on working.
			cmd := exec.Command("sh", "-c", `cd $M/home/deep && exec 3<$M/held && tar cf - -C $M . | tar xOf - | wc -c &&
				cat - f <&3 && test $M/a -ef $M/z && basename "$(env pwd -P)"`)
			cmd.Env = append(os.Environ(), "M="+dir+"/snapshots/latest")
			if out, err := cmd.CombinedOutput(); string(out) != "6009\nheldfdeep\n" {
				t.Errorf("got %q, %v", out, err)
			}
			remembered := func() int { return len(older(nil, f.root, math.MaxInt64)) }
			for deadline := time.Now().Add(2 * time.Minute); remembered() > 1000; time.Sleep(10 * time.Millisecond) {
				if time.Now().After(deadline) {
					t.Fatalf("the kernel still remembers %d of 9,000 entries", remembered())
				}
			}
		})
	}
}

// Files are put into the kernel's cache while other readers are asking for them.
func TestReadersOfTheSameFilesAllGetThem(t *testing.T) {
	const readers = 16
	tree := mt.Tree{}
	var want strings.Builder
	for i := range 600 {
		content := strings.Repeat(fmt.Sprint(i, " "), i%7*i)
		tree[fmt.Sprintf("/%d/%03d", i/100, i)] = mt.File()
		if content != "" {
			tree[fmt.Sprintf("/%d/%03d", i/100, i)] = mt.File(content)
		}
		want.WriteString(content)
	}
	store := chunk.Map{}
	dir := serve(t, newInodeEvictor(keptNodes), store, record.Snapshot{Host: "web", Root: tree.Build(store)})
	var group sync.WaitGroup
	for range readers {
		group.Go(func() {
			cmd := exec.Command("sh", "-c", `cd "$0"/snapshots/latest && cat */*`, dir)
			if out, err := cmd.CombinedOutput(); err != nil || string(out) != want.String() {
				t.Errorf("got %d bytes that are not the files' %d: %v", len(out), want.Len(), err)
			}
		})
	}
	group.Wait()
}

// gated answers only once open is closed, and says on asked that it waits.
type gated struct {
	chunk.Map
	asked, open chan struct{}
}

func (g gated) Get(ctx context.Context, names []chunk.Name) ([][]byte, error) {
	select {
	case g.asked <- struct{}{}:
	default:
	}
	select {
	case <-g.open:
	case <-ctx.Done():
	}
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	return g.Map.Get(ctx, names)
}

func TestOnlyAFatalSignalEndsAWait(t *testing.T) {
	for _, signal := range []syscall.Signal{syscall.SIGUSR1, syscall.SIGTERM} {
		src := gated{chunk.Map{}, make(chan struct{}, 1), make(chan struct{})}
		dir := serve(t, newInodeEvictor(keptNodes), src, record.Snapshot{Host: "web", Root: mt.Tree{"/f": mt.File("f")}.Build(src.Map)})
		cmd := exec.Command("sh", "-c", `trap : USR1; test -f "$0"/snapshots/latest/f`, dir)
		if err := cmd.Start(); err != nil {
			t.Fatal(err)
		}
		<-src.asked
		if err := cmd.Process.Signal(signal); err != nil {
			t.Fatal(err)
		}
		if signal == syscall.SIGUSR1 {
			time.Sleep(300 * time.Millisecond) // for the interrupt to arrive, which must change nothing
			close(src.open)
		}
		if err := cmd.Wait(); (err == nil) != (signal == syscall.SIGUSR1) {
			t.Errorf("after %v: %v", signal, err)
		}
	}
}

func TestAKeyListAndUnknownFieldsAreServedAsFiles(t *testing.T) {
	store := chunk.Map{}
	keys := record.Snapshot{Host: "keys", Order: 1, Root: mt.KeyList(store, map[string]string{"": "a", "..": "b", "../x": "c", "/": "d"})}
	later := record.Snapshot{Host: "later", Order: 2, Root: mt.Tree{"/f": mt.File("e").With(func(e *manifest.Entry) { e.Extra = "\x40\x02hi" })}.Build(store)}
	dir := serve(t, newInodeEvictor(keptNodes), store, keys, later)
	read := exec.CommandContext(t.Context(), "sh", "-c", `find "$0/hosts" -type f -exec grep -h . {} + | sort | xargs`, dir)
	if out, err := read.CombinedOutput(); string(out) != "a b c d e\n" {
		t.Errorf("the mount holds %q: %v", out, err)
	}
}
