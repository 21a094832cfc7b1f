package front_test

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/host/backup"
	"github.com/meshvault/meshvault/internal/host/cache"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/sample"
)

// A job has folders of ten small files, one large file, and some earlier snapshots.
type job struct{ files, largeFile, snapshots int }

// The same change must cost about the same in a job with thirty times the files, bytes or history.
func TestWorkFollowsTheChange(t *testing.T) {
	small := job{1000, 2 << 20, 2}.measure(t)
	for _, what := range []string{
		"host: calls", "commit: calls", "commit: index lookups", "commit: bytes read of shards",
		"detector: manifest nodes", "receiver: calls", "receiver: index lookups",
	} {
		if small["edit, "+what] == 0 {
			t.Errorf("the test no longer counts %q", what)
		}
	}
	for name, larger := range map[string]job{"files": {30_000, 2 << 20, 2}, "bytes": {1000, 60 << 20, 2}, "history": {1000, 2 << 20, 60}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			got := larger.measure(t)
			for _, what := range slices.Sorted(maps.Keys(got)) {
				t.Logf("%s: %d, and %d in the small job", what, got[what], small[what])
				if limit := 2*small[what] + slack(what); got[what] > limit {
					t.Errorf("%s grew from %d to %d, past %d", what, small[what], got[what], limit)
				}
			}
		})
	}
}

// slack allows for a manifest that is one level deeper, for a node that shares its block with more
// others, and for a host that finds its line slow and so sends its edits as patches.
func slack(what string) int {
	if strings.HasPrefix(what, "move, detector: bytes") { // No files lie around a moved folder, so it takes one more path to count some.
		return 2 * slack("bytes")
	}
	if strings.Contains(what, "bytes") {
		return 256 << 10
	}
	return 16
}

// measure builds the job's history at two sites. It then counts the work of a backup with no change, of one with
// an edit of a small and of a large file, and of one with a deep folder moved to the top.
// Each count is the least of three, since a busy machine makes nodes repeat calls.
func (j job) measure(t *testing.T) counts {
	w := startCounted(t)
	for i := range j.files {
		w.writeSmallFile(i, 0)
	}
	w.writeAt("large", sample.Noise(1, j.largeFile), 0)
	time.Sleep(clockTick)
	for night := range j.snapshots {
		w.writeSmallFile(night*16, 1)
		w.awaitVerdict(w.backup())
	}

	var least counts
	for round := range 3 {
		all := counts{}
		w.emptyCaches()
		w.countBackup(all, "no change")
		w.writeSmallFile(155+300*round, 2)
		w.writeAt("large", []byte("edited"), int64(1+round)<<19)
		time.Sleep(clockTick)
		w.countBackup(all, "edit")
		all["edit, "+hostReads] -= j.largeFile // Only reading a file tells where it was edited.
		meshtest.Must(t, os.Rename(filepath.Join(w.dir, fmt.Sprintf("%d/9/%d", (j.files-1)/1000, 7+round)), filepath.Join(w.dir, fmt.Sprint("moved", round))))
		w.emptyCaches()
		time.Sleep(clockTick)
		w.countBackup(all, "move")
		if round == 0 {
			least = all
		}
		for what := range least {
			least[what] = min(least[what], all[what])
		}
	}
	return least
}

const (
	hostReads = "host: bytes read of files"
	// clockTick is how old a file must be for a backup to trust its times, or else the next reads it again.
	clockTick = 30 * time.Millisecond
)

func (w *countedWorld) countBackup(into counts, change string) {
	w.take()
	letJudge := w.holdDetectors()
	id := w.backup()
	letJudge()
	w.awaitVerdict(id)
	for what, n := range w.take() {
		into[change+", "+what] = n
	}
}

// A countedWorld is one host's real folder, and two sites whose work is counted.
type countedWorld struct {
	*counter
	t             *testing.T
	sites         []*meshtest.Site
	host          host
	dir, cacheDir string
}

func startCounted(t *testing.T) *countedWorld {
	w := &countedWorld{t: t, dir: t.TempDir(), cacheDir: t.TempDir(), counter: newCounter()}
	m, sites := meshtest.Start(t, meshtest.Options{Sites: 2, Setup: func(s *meshtest.Site, n *meshtest.Node) {
		serve(s, n, n.Meter, anyName)
		w.watch(s, n)
	}})
	w.sites, w.host = sites, hostAt(t, m, sites[0])
	return w
}

const smallFileSize = 100

func (w *countedWorld) writeSmallFile(i, version int) {
	w.writeAt(fmt.Sprintf("%d/%d/%d/%d", i/1000, i/100%10, i/10%10, i%10), sample.Noise(3*i+version+2, smallFileSize+version), 0)
}

func (w *countedWorld) writeAt(name string, data []byte, offset int64) {
	path := filepath.Join(w.dir, name)
	meshtest.Must(w.t, os.MkdirAll(filepath.Dir(path), 0o700))
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	meshtest.Must(w.t, err)
	_, err = f.WriteAt(data, offset)
	meshtest.Must(w.t, err)
	meshtest.Must(w.t, f.Close())
}

// backup returns once both sites list the snapshot.
func (w *countedWorld) backup() record.ID {
	c, err := cache.Open(w.cacheDir, "web", "files")
	meshtest.Must(w.t, err)
	b, err := backup.Prepare(backup.Options{Host: "web", Dataset: "files", Sources: []backup.Source{{Path: w.dir, As: "/data"}}, Cache: c, TrustTimes: true})
	meshtest.Must(w.t, err)
	saved, err := b.Run(w.t.Context(), w.host.Site)
	meshtest.Must(w.t, err)
	w.add(hostReads, int(saved.Read.Load()))
	for _, s := range w.sites {
		s.AwaitListed(&meshtest.Snapshot{ID: saved.Snapshot.ID}, len(w.sites))
	}
	return saved.Snapshot.ID
}

func (w *countedWorld) awaitVerdict(id record.ID) {
	w.sites[1].Eventually("the verdict", func() bool {
		e, _ := w.sites[1].Lookup(id)
		return e.Verdict.Judged
	})
}

// emptyCaches restarts each node in turn, since a walk of cached manifests would make no calls.
func (w *countedWorld) emptyCaches() {
	for _, s := range w.sites {
		for i := range s.Nodes {
			s.Restart(i)
			s.Settle()
		}
	}
	// Once a backup of another dataset has gone round, the sites are in contact again.
	w.sites[0].AwaitListed(&meshtest.Snapshot{ID: w.host.backup("probe", 1).ID}, len(w.sites))
}
