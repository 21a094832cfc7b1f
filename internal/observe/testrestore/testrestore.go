// Package testrestore proves that backups can be restored. The sites take turns
// to read the newest snapshot of each dataset's jobs, and record the outcome in the catalog.
package testrestore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/clock"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/mesh/gossip"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/store"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/settings"
)

const (
	recordTopic = "test-restore/1/record" // host/dataset -> api.TestRecord
	// scheduledBytes is about the most content that a scheduled test reads.
	scheduledBytes = 1 << 30
	// batchBytes is how much is read at once. A batch lies together, so a sample takes or leaves it whole.
	batchBytes, batchChunks = 8 << 20, 4096
)

// Config is what a node's tester is built from.
type Config struct {
	Catalog *catalog.Snapshots
	Group   *consensus.Group
	Gossip  *gossip.Gossip
	// Chunks is the site's store, and Idle how long it has had no other work.
	Chunks chunk.Source
	Idle   func() time.Duration
	Mux    *rpc.Mux
	Log    *slog.Logger
}

// Tester is one node's part.
type Tester struct{ Config }

// New serves operators on config.Mux. Run makes the scheduled tests.
func New(config Config) *Tester {
	t := &Tester{config}
	api.TestRestoreNow.Handle(t.Mux, gossip.WithCatalog(t.Gossip, t.testNow))
	api.ScheduleTestRestores.Handle(t.Mux, gossip.Changing(t.Gossip, gossip.WithCatalog(t.Gossip, t.setSchedule)))
	return t
}

func recordKey(name catalog.DatasetName) string { return name.Host + "/" + name.Dataset }

// Record returns what is known of a dataset's test restores.
func Record(r kv.Reader, name catalog.DatasetName) (record api.TestRecord) {
	if setting, ok := settings.Get(r, recordTopic, recordKey(name)); ok && kv.Unmarshal(setting.Value, &record) != nil {
		return api.TestRecord{}
	}
	if record.Failed != nil { // Earlier releases stored the path.
		record.Failed = withoutPath(*record.Failed)
	}
	return record
}

// withoutPath returns a result that is fit for the catalog and the node's log, which viewers and data disks show.
func withoutPath(result api.TestRestore) *api.TestRestore {
	switch quote := strings.IndexByte(result.Problem, '"'); {
	case quote == 0:
		result.Problem = "a folder can't be listed"
	case quote > 0:
		result.Problem = "part of a file is lost"
	}
	return &result
}

// newest returns the dataset's newest snapshot that this site can restore. Its holders take turns to test the dataset.
func (t *Tester) newest(r kv.Reader, name catalog.DatasetName) (catalog.Entry, bool) {
	for e := range t.Catalog.Dataset(r, name.Host, name.Dataset) {
		if e.Visible() {
			return e, true
		}
	}
	return catalog.Entry{}, false
}

func (t *Tester) testNow(ctx context.Context, req *api.TestRestoreRequest) (*[]api.TestRestore, error) {
	var datasets [][]catalog.Entry
	var notKept error
	t.Group.Look(func(r kv.Reader) {
		notKept = t.Catalog.Mesh.MustKeep(r, req.Host)
		for name := range t.Catalog.Datasets(r, catalog.DatasetName{Host: req.Host}) {
			if name.Host != req.Host {
				break
			}
			if jobs := t.Catalog.Jobs(r, name); len(jobs) > 0 && !jobs[0].Snapshot.OfBucket() && (req.Dataset == "" || req.Dataset == name.Dataset) {
				datasets = append(datasets, jobs)
			}
		}
	})
	listsAny := func(jobs []catalog.Entry) bool {
		return slices.ContainsFunc(jobs, func(e catalog.Entry) bool { return e.Listed() })
	}
	if notKept != nil && !slices.ContainsFunc(datasets, listsAny) {
		return nil, notKept
	}
	if len(datasets) == 0 {
		return nil, rpc.Errorf(rpc.NotFound, "site %s lists no such snapshot; `meshvault snapshots` shows what it has", t.Catalog.Site)
	}
	var all []api.TestRestore
	for _, jobs := range datasets {
		results, err := t.test(ctx, jobs, math.MaxUint64)
		if err != nil {
			return nil, err
		}
		all = append(all, results...)
	}
	return &all, nil
}

func onItsWay(e catalog.Entry) bool { return !e.Listed() && !e.Lost() }

// test reads the newest snapshot of each of a dataset's jobs, and records the outcome. One that the site
// does not have whole is a problem, but is recorded as a failure only if no other site has it either.
func (t *Tester) test(ctx context.Context, jobs []catalog.Entry, budget uint64) (results []api.TestRestore, err error) {
	var failed *api.TestRestore
	awaited := false
	for i := range jobs {
		e := &jobs[i]
		result, err := t.read(ctx, e, budget)
		if err != nil {
			return nil, err
		}
		results = append(results, result)
		if result.AtOthers {
			awaited = true
		} else if result.Problem != "" {
			recorded := withoutPath(result)
			failed = cmp.Or(failed, recorded)
			t.Log.Error("a test restore failed", "snapshot", e.ID.Short(), "host", result.Host, "problem", recorded.Problem)
		}
	}
	name, record := catalog.DatasetName{Host: results[0].Host, Dataset: results[0].Dataset}, api.TestRecord{Passed: &results[0]}
	if failed != nil {
		t.Group.Look(func(r kv.Reader) { record = Record(r, name) })
		record.Failed = failed
	} else if awaited {
		return results, nil
	}
	return results, t.Gossip.Set(ctx, recordTopic, recordKey(name), kv.Encode(record))
}

// read reads a snapshot's tree and about budget bytes of its content. An
// error is no verdict: nodes were away, or the snapshot has expired.
func (t *Tester) read(ctx context.Context, e *catalog.Entry, budget uint64) (api.TestRestore, error) {
	s := &e.Snapshot
	result := api.TestRestore{Host: s.Host, Dataset: s.Dataset, Snapshot: e.ID, Site: t.Catalog.Site, Time: clock.Now().UTC().Truncate(time.Second), Omitted: s.Omitted}
	switch {
	case e.Lost():
		result.Problem = "no site has the whole of it"
		return result, nil
	case !e.Listed():
		return atOthers(result, e), nil
	}
	read := reading{chunks: t.Chunks, share: float64(budget) / float64(max(s.Bytes, 1))}
	err := read.tree(store.Expecting(ctx, s.Root), s.Root) // A miss has the site hide the snapshot and fetch it again.
	result.ReadBytes, result.Sampled = read.bytes, read.skipped
	damage, found := errors.AsType[damageError](err)
	if !found {
		return result, err
	}
	var now catalog.Entry
	t.Group.Look(func(r kv.Reader) { now, _ = t.Catalog.Lookup(r, e.ID) })
	return afterMiss(result, damage, &now)
}

// afterMiss returns the result of a read that has missed something, given the snapshot's state by then. A copy that has gone is not damaged.
func afterMiss(result api.TestRestore, damage damageError, now *catalog.Entry) (api.TestRestore, error) {
	switch {
	case now.State == catalog.StateUnknown || now.Expired():
		return result, rpc.Errorf(rpc.Conflict, "snapshot %s expired while it was being tested", result.Snapshot.Short())
	case now.Elsewhere() && now.AtOthers():
		return atOthers(result, now), nil
	}
	result.Problem = fmt.Sprintf("%.500s", damage)
	return result, nil
}

func atOthers(result api.TestRestore, e *catalog.Entry) api.TestRestore {
	result.Problem, result.AtOthers = "it is whole only at "+strings.Join(e.Sites, ", "), true
	return result
}

// damageError says what a restore would have missed. It quotes the path, which withoutPath goes by.
type damageError string

func (e damageError) Error() string { return string(e) }

// reading reads a share of a tree's content, in batches.
type reading struct {
	chunks chunk.Source
	share  float64

	extents []manifest.Extent
	paths   []*manifest.Path
	pending uint64

	bytes   uint64
	skipped bool
}

func (r *reading) tree(ctx context.Context, root chunk.Name) error {
	err := manifest.Walk(ctx, r.chunks, "/", manifest.Root(root), manifest.OpenAll, func(e manifest.Event) error {
		if e.Kind == manifest.Fault {
			return damageError(fmt.Sprintf("%q can't be listed: %v", e.Path, e.Err))
		}
		for _, extent := range e.Extents {
			if extent.Hole() {
				continue
			}
			r.extents = append(r.extents, extent)
			r.paths = append(r.paths, e.Path)
			r.pending += extent.Size
			if r.pending >= batchBytes || len(r.extents) == batchChunks {
				if err := r.flush(ctx); err != nil {
					return err
				}
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	return r.flush(ctx)
}

func (r *reading) flush(ctx context.Context) error {
	extents, paths := r.extents, r.paths
	r.extents, r.paths, r.pending = nil, nil, 0
	if len(extents) == 0 {
		return nil
	}
	if r.bytes > 0 && rand.Float64() >= r.share {
		r.skipped = true
		return nil
	}
	names := make([]chunk.Name, len(extents))
	for i, extent := range extents {
		names[i] = extent.Name
	}
	found, err := r.chunks.Get(ctx, names)
	if err != nil {
		return err
	}
	for i, data := range found {
		if uint64(len(data)) != extents[i].Size || chunk.Sum(data) != names[i] {
			return damageError(fmt.Sprintf("part of %q is lost", paths[i]))
		}
		r.bytes += extents[i].Size
	}
	return nil
}
