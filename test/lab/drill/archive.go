package drill

import (
	"context"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/meshvault/meshvault/test/lab/checker"
)

// Archives is the operation that exports snapshots, and restores them with only the kit. It runs only when named.
const Archives = "archives"

// archivist adds snapshots from any site to one archive. The sites may since have freed or lost those that it restores.
type archivist struct {
	*workload
	rng      *rand.Rand
	dir, kit string
	exported []checker.Snapshot
}

func (w *workload) archivists(kit string) []actor {
	if !w.does(Archives) {
		return nil
	}
	a := &archivist{workload: w, rng: w.stream(courierStream + 1), dir: filepath.Join(w.scratch, "archive"), kit: kit}
	return []actor{{a.rng, 100 * time.Millisecond, time.Second, a.move}}
}

func (a *archivist) move(ctx context.Context) error {
	// What follows depends on replies, so it must not draw from the archivist's own stream.
	rng := rand.New(rand.NewPCG(a.rng.Uint64(), 0))
	if a.export(ctx, rng); len(a.exported) == 0 {
		return nil
	}
	offline := []string{"--from", a.dir, "--kit", a.kit}
	if oneIn(rng, 4) {
		a.do(ctx, request{Event: checker.Event{Kind: checker.ReadArchive}, args: append([]string{"check"}, offline...)})
	}
	s := pick(rng, a.exported)
	t := a.treeOf(s)
	if t == nil {
		return nil // The checker objects to the listing.
	}
	target, err := os.MkdirTemp(a.scratch, "")
	if err != nil {
		return err
	}
	a.do(ctx, request{
		Event:   checker.Event{Kind: checker.ReadArchive, ID: s.ID},
		args:    append([]string{"restore", a.full(s.ID) + ":" + t.dir, "--target", target}, offline...),
		inspect: func(e *checker.Event) { e.Digest, e.Files = a.digest(target) },
	})
	return os.RemoveAll(target)
}

// export is killed one time in three.
func (a *archivist) export(ctx context.Context, rng *rand.Rand) {
	a.writing.RLock()
	defer a.writing.RUnlock()
	site := pick(rng, a.sites)
	listed := a.list(ctx, site, pick(rng, a.datasets).host)
	if len(listed) == 0 {
		return
	}
	s := pick(rng, listed)
	r := request{Event: checker.Event{Kind: checker.Archive, Site: site, ID: s.ID}, args: []string{"export", a.full(s.ID), "--to", a.dir}}
	if oneIn(rng, 3) {
		r.breakOff = between(rng, time.Millisecond, 100*time.Millisecond)
	}
	if e := a.do(ctx, r); e.OK() {
		a.exported = append(a.exported, s)
	}
}
