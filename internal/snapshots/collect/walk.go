package collect

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/site/pace"
	"github.com/meshvault/meshvault/internal/snapshots/treewalk"
)

// walkOrder has a worker mark trees. It takes the short cuts that the order allows, and walks in full where one fails.
type walkOrder struct {
	// Listed are expected to be whole, and Trees may not be.
	Listed, Trees []chunk.Name
	Changes       []change
	Mark          mark
	Pass          treewalk.Pass
	// Sites are asked for the nodes that this one lacks.
	Sites []string
	// Chunks are marked too.
	Chunks []chunk.Name `cbor:",omitempty"`
}

// change is a tree, and a similar one. Only what the tree adds is visited.
type change struct {
	_          struct{} `cbor:",toarray"`
	Base, Tree chunk.Name
}

type walkResult struct {
	// Broken has the trees that lack part of their manifest.
	Broken map[chunk.Name]bool
	// Fresh is the plain bytes that the walk was the first to mark.
	Fresh uint64
	// Unheard are those of the order's sites that may have more of the Broken trees.
	Unheard []string `cbor:",omitzero"`
}

var doWalk = orderMethod[walkOrder, walkResult]("walk")

// walk reads past the cache of nodes, so that it notices one that is lost.
func (t *task) walk(ctx context.Context, o walkOrder) (result *walkResult, err error) {
	if len(o.Chunks) > 0 {
		if _, err := t.raise(ctx, o.Chunks, o.Mark); err != nil {
			return nil, err
		}
	}
	result = &walkResult{}
	source, layout := t.Store.nodes(o.Sites)
	r := &raiser{raise: func(names []chunk.Name) ([]mark, error) { return t.raise(ctx, names, o.Mark) }}
	r.rounds.SetLimit(raisesAtOnce)
	defer func() { _ = r.rounds.Wait() }() // Only a walk that has failed leaves any.
	w := &treewalk.Walker{Source: source, Memo: t.session.memo, Pass: o.Pass, Pacer: t.session.pacer, Visit: r.visit, Flush: r.flush}
	if result.Broken, err = o.follow(ctx, w, layout); err != nil {
		return nil, err
	}
	err = r.flush(ctx)
	result.Fresh, result.Unheard = r.fresh.Load(), source.Unheard()
	return result, err
}

// raisesAtOnce is how many rounds of calls a walk has under way. Each waits for the slowest node.
const raisesAtOnce = 4

// raiser marks what a walk visits, while the walk goes on.
type raiser struct {
	// raise lasts as long as the walk, and so outlives the context of a visit.
	raise func([]chunk.Name) ([]mark, error)
	// visited gathers a batch, since a small tree has few names at each level.
	visited []manifest.Ref
	rounds  errgroup.Group
	failed  atomic.Bool
	fresh   atomic.Uint64
}

func (r *raiser) visit(_ context.Context, refs []manifest.Ref) (map[chunk.Name]bool, error) {
	if r.failed.Load() {
		return nil, r.rounds.Wait()
	}
	if r.visited = append(r.visited, refs...); len(r.visited) >= markBatch {
		r.start()
	}
	return nil, nil
}

func (r *raiser) start() {
	batch := r.visited
	r.visited = nil
	r.rounds.Go(func() error {
		was, err := r.raise(treewalk.Names(batch))
		if err != nil {
			r.failed.Store(true)
			return err
		}
		var fresh uint64
		for i, m := range was {
			if m == unmarked {
				fresh += batch[i].Size
			}
		}
		r.fresh.Add(fresh)
		return nil
	})
}

// flush returns once all that was visited is marked. After a round has failed, it always fails.
func (r *raiser) flush(context.Context) error {
	if len(r.visited) > 0 {
		r.start()
	}
	return r.rounds.Wait()
}

// follow has a walker visit the order's trees, and returns those that lack part of their manifest.
func (o walkOrder) follow(ctx context.Context, w *treewalk.Walker, layout treewalk.Layout) (map[chunk.Name]bool, error) {
	if whole, err := w.InDiskOrder(ctx, layout, o.Listed); err != nil {
		return nil, err
	} else if !whole {
		o.Trees = append(o.Trees, o.Listed...)
	}
	for changes := range slices.Chunk(o.Changes, changesAtOnce) {
		failed, err := o.visitChanges(ctx, w, changes)
		if err != nil {
			return nil, err
		}
		o.Trees = append(o.Trees, failed...)
	}
	return w.Broken(ctx, o.Trees)
}

// changeLanes is how many changes an order follows side by side. Each level of a tree costs a read from a disk, or from another site.
const changeLanes = 8

// visitChanges returns the trees that must be walked in full.
func (o walkOrder) visitChanges(ctx context.Context, w *treewalk.Walker, changes []change) (failed []chunk.Name, _ error) {
	source, err := readTops(ctx, w.Source, changes)
	if err != nil {
		return nil, err
	}
	var mu sync.Mutex
	visit := func(ctx context.Context, refs []manifest.Ref) error {
		w.Pacer.Spend(ctx, len(refs), pace.PerName)
		mu.Lock()
		defer mu.Unlock()
		_, err := w.Visit(ctx, refs)
		return err
	}
	lanes, ctx := errgroup.WithContext(ctx)
	lanes.SetLimit(changeLanes)
	for _, c := range changes {
		lanes.Go(func() error {
			err := visitChange(ctx, source, c, visit)
			if !errors.Is(err, errAbsent) && !errors.Is(err, manifest.ErrInvalid) {
				return err
			}
			mu.Lock()
			defer mu.Unlock()
			failed = append(failed, c.Tree)
			return nil
		})
	}
	err = lanes.Wait()
	return failed, err
}

// changesAtOnce is how many changes have their top nodes read together. A top node brings the others of its block,
// which are most of a small change. And the proof that one is absent takes a turn of the site's log, for any number of them.
const changesAtOnce = 64

// tops is a source that has read the top nodes of some changes. Those that are absent are nil.
type tops struct {
	read chunk.Map
	rest chunk.Source
}

func readTops(ctx context.Context, source chunk.Source, changes []change) (tops, error) {
	t := tops{chunk.Map{}, source}
	for _, c := range changes {
		t.read[c.Base], t.read[c.Tree] = nil, nil
	}
	names := slices.SortedFunc(maps.Keys(t.read), chunk.Name.Compare)
	nodes, err := source.Get(ctx, names)
	for i, node := range nodes {
		t.read[names[i]] = node
	}
	return t, err
}

// Get implements chunk.Source.
func (t tops) Get(ctx context.Context, names []chunk.Name) ([][]byte, error) {
	for _, name := range names {
		if _, read := t.read[name]; !read {
			return t.rest.Get(ctx, names)
		}
	}
	return t.read.Get(ctx, names)
}

var errAbsent = errors.New("a manifest node is absent")

// visitChange visits what a tree adds to its base.
func visitChange(ctx context.Context, source chunk.Source, c change, visit func(context.Context, []manifest.Ref) error) error {
	var refs []manifest.Ref
	flush := func() error {
		err := visit(ctx, refs)
		refs = refs[:0]
		return err
	}
	err := manifest.Diff(ctx, source, c.Base, c.Tree, func(item manifest.Item) error {
		if item.Absent {
			return errAbsent
		}
		if refs = append(refs, item.Ref); len(refs) < markBatch {
			return nil
		}
		return flush()
	})
	if err != nil {
		return err
	}
	return flush()
}
