package collect

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/keeper"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/rebuild"
	"github.com/meshvault/meshvault/internal/snapshots/treewalk"
	"github.com/meshvault/meshvault/internal/wait"
)

// The gate keeps a verdict true of the snapshots that are listed later. But a snapshot of another site can refer to
// queued garbage long before it is listed. So the sweep covers it: it revives, in the verdicts, each chunk that it needs.

// coverage says which unlisted snapshots the verdicts in the queue cover. A new verdict ends it.
type coverage struct {
	// walked has the snapshots that have been covered, with false if part of the manifest was missing.
	walked map[record.ID]bool
	// through is the last catalog.Entry's Seq at the last look that left nothing to cover.
	through uint64
}

// coverageBy returns the coverage of a mark, unless the queue has verdicts from another.
func (c *Collector) coverageBy(marks map[record.ID]bool, marked consensus.Position) (v coverage) {
	c.Group.View(func(r kv.Reader, _ consensus.Position) {
		for verdict := range packtable.Verdicts(r) {
			if verdict.Marked != marked {
				return
			}
		}
		v.walked = map[record.ID]bool{}
		for e := range c.Catalog.Snapshots.Pending(r, 0) {
			if whole, walked := marks[e.ID]; walked {
				v.walked[e.ID] = whole
			}
		}
	})
	return v
}

// errWaiting ends a sweep that can drop nothing for now. The packs stay in the queue.
var errWaiting = errors.New("the verdicts do not yet cover every snapshot")

// uncovered returns the snapshots that must be covered before a drop, and what that drop may then claim.
func (u *sweeper) uncovered() (todo []catalog.Entry, claim heard, err error) {
	u.Group.View(func(r kv.Reader, _ consensus.Position) {
		if claim.Through = u.Catalog.Snapshots.LastPending(r); claim.Through > u.marked && rebuild.Halfway(r) {
			err = errWaiting // The catalog does not yet say which are pending.
			return
		}
		for e := range u.Catalog.Snapshots.Pending(r, 0) {
			whole, walked := u.covered.walked[e.ID]
			if !whole && e.Lost() {
				claim.Lost = append(claim.Lost, e.ID)
			}
			if !walked || !whole && !e.Lost() {
				todo = append(todo, e)
			}
		}
		if claim.Through > max(u.covered.through, u.marked) { // Some may have expired before they were seen pending.
			for e := range u.Catalog.Trash.Elsewhere(r) {
				if _, walked := u.covered.walked[e.ID]; !walked && !e.Elsewhere() {
					todo = append(todo, e)
				}
			}
		}
	})
	return todo, claim, err
}

// cover makes the verdicts cover the snapshots that the site has heard of. It returns how many it had to walk.
func (u *sweeper) cover(ctx context.Context) (claim heard, count int, err error) {
	todo, claim, err := u.uncovered()
	if err != nil {
		return claim, 0, err
	}
	if len(todo) > 0 {
		u.enter(ctx, stepCover)
		if err := u.walkInTime(ctx, todo); err != nil {
			return claim, 0, err
		}
	}
	if len(u.blocked) > 0 {
		return claim, 0, errWaiting
	}
	u.covered.through = claim.Through
	return claim, len(todo), nil
}

// walkInTime is walkLate, but gives up if an operator waits and the collection is out of patience.
// A backlog can take hours, which the next automatic sweep has.
func (u *sweeper) walkInTime(ctx context.Context, todo []catalog.Entry) error {
	deadline := u.deadline(u.Store.Table.Summary().Bytes)
	limited, stop := wait.Unless(ctx, tick, func() bool { return u.outOfPatience(deadline) })
	defer stop()
	if err := u.walkLate(limited, todo, deadline); err == nil || limited.Err() == nil || ctx.Err() != nil {
		return err
	}
	for _, e := range todo {
		u.block(e)
	}
	u.behind = true
	return errWaiting
}

// walkLate revives what some unlisted snapshots need. It gets their manifests as a mark does.
func (u *sweeper) walkLate(ctx context.Context, todo []catalog.Entry, deadline time.Time) error {
	slices.SortFunc(todo, func(a, b catalog.Entry) int {
		return cmp.Or(cmp.Compare(a.Snapshot.Host, b.Snapshot.Host), cmp.Compare(a.Snapshot.Dataset, b.Snapshot.Dataset), cmp.Compare(b.Snapshot.Order, a.Snapshot.Order))
	})
	c := &cohort{}
	var coming []treewalk.Root
	var sites []string
	for e, root := range treewalk.RootsOf(slices.Values(todo)) {
		if c.roots = append(c.roots, root); !e.Expired() {
			coming, sites = append(coming, root), union(sites, e.Holders)
		}
	}
	u.Group.View(func(r kv.Reader, _ consensus.Position) {
		c.link(r, u.Catalog.Snapshots, c.roots, func(record.ID) bool { return true }) // The mark or the gate has seen to each that is listed.
	})
	if !u.needsRoom() {
		u.awaitManifests(ctx, c, coming, deadline)
	}
	if !u.needsRoom() {
		sites = nil
	}
	for _, e := range todo {
		sites = union(sites, e.Damaged)
	}
	u.unheard = nil
	broken, err := u.revive(ctx, c, sites)
	if err != nil {
		return err
	}
	if u.covered.walked == nil {
		u.covered.walked = map[record.ID]bool{}
	}
	u.Group.Look(func(r kv.Reader) {
		lookup := u.Catalog.Snapshots.Lookups(r)
		for _, root := range c.roots {
			e, known := lookup(root.ID)
			shielded := (e.Lost() || u.Catalog.Snapshots.FencedOut(r, e.Snapshot.Host)) && e.Seq <= u.marked // by the mark, if it had to be
			if broken[root.Tree] && known && !e.Listed() && (needsManifest(r, e) && !shielded || u.awaitsRemains(e)) {
				u.block(e)
			} else {
				u.covered.walked[root.ID] = !broken[root.Tree]
			}
		}
	})
	return nil
}

// revive makes the chunks of a cohort live in every verdict. It returns the trees that lack part of their manifest.
func (u *sweeper) revive(ctx context.Context, c *cohort, sites []string) (map[chunk.Name]bool, error) {
	var mu sync.Mutex
	broken := map[chunk.Name]bool{}
	return broken, treewalk.Spread(ctx, u.workers, treewalk.Batches(c.roots, len(u.workers)), func(ctx context.Context, w consensus.Member, batch []treewalk.Root) error {
		lacking, err := c.walk(batch, rand.Uint32()|1, sites, func(o walkOrder) (map[chunk.Name]bool, error) {
			found, err := assign(ctx, u, w, doFindNeeded, &o)
			if err != nil {
				return nil, err
			}
			mu.Lock()
			u.unheard = union(u.unheard, found.Unheard)
			for _, v := range found.Revivals {
				u.revived[v.Pack] = true
			}
			mu.Unlock()
			for part := range slices.Chunk(found.Revivals, orderPacks) {
				if _, err := packtable.Revive.Propose(ctx, u.Group, &part); err != nil {
					return nil, err
				}
			}
			return found.Broken, nil
		})
		mu.Lock()
		defer mu.Unlock()
		maps.Copy(broken, lacking)
		return err
	})
}

// neededGarbage is what some trees need of the queue's garbage.
type neededGarbage struct {
	Revivals []packtable.Revival
	// Broken has the trees that lack part of their manifest.
	Broken map[chunk.Name]bool
	// Unheard are those of the order's sites that may have more of the Broken trees.
	Unheard []string `cbor:",omitzero"`
}

var doFindNeeded = rpc.Method[walkOrder, neededGarbage]{Path: "/collect/find-needed", Allow: rpc.SiteNodes}

// findNeeded walks trees, and finds through the index those of their chunks that a verdict calls dead.
func (c *Collector) findNeeded(ctx context.Context, o *walkOrder) (*neededGarbage, error) {
	ctx = keeper.InBackground(ctx)
	if _, err := c.Group.Barrier(ctx); err != nil {
		return nil, err
	}
	found := map[packtable.Number]packtable.Bits{}
	source, layout := c.Store.nodes(o.Sites)
	w := &treewalk.Walker{Source: source, Memo: treewalk.NewMemo(), Pass: o.Pass, Pacer: c.sweepPacer}
	w.Visit = func(ctx context.Context, refs []manifest.Ref) (map[chunk.Name]bool, error) {
		return nil, c.findDead(ctx, treewalk.Names(refs), found)
	}
	broken, err := o.follow(ctx, w, layout)
	result := &neededGarbage{Broken: broken, Unheard: source.Unheard()}
	for _, n := range slices.Sorted(maps.Keys(found)) {
		result.Revivals = append(result.Revivals, packtable.Revival{Pack: n, Live: found[n]})
	}
	return result, err
}

// findDead adds to found the entries of queued packs that have one of the names, and are not live.
func (c *Collector) findDead(ctx context.Context, names []chunk.Name, found map[packtable.Number]packtable.Bits) error {
	copies, err := c.Store.Index.Lookup(ctx, names, c.Store.Table.Summary().Last)
	if err != nil {
		return err
	}
	wanted, verdicts := map[chunk.Name]bool{}, map[packtable.Number]*packtable.Verdict{}
	c.Group.View(func(r kv.Reader, _ consensus.Position) {
		for i, name := range names {
			for _, at := range copies[i] {
				if _, read := verdicts[at.Pack]; !read {
					verdicts[at.Pack] = packtable.VerdictOn(r, at.Pack)
				}
				wanted[name] = true
			}
		}
	})
	maps.DeleteFunc(verdicts, func(_ packtable.Number, v *packtable.Verdict) bool { return v == nil })
	for numbers := range slices.Chunk(slices.Sorted(maps.Keys(verdicts)), orderPacks) {
		packs, err := c.Store.Table.Contents(ctx, numbers)
		if err != nil {
			return err
		}
		if len(packs) < len(numbers) {
			return errLeftQueue
		}
		for _, p := range packs {
			for i, e := range p.Entries {
				if wanted[e.Name] && !verdicts[p.Number].Live.Has(i) {
					found[p.Number] = found[p.Number].With(i)
				}
			}
		}
	}
	return nil
}
