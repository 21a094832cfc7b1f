package collect

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/treewalk"
	"github.com/meshvault/meshvault/internal/snapshots/verify"
)

// marker marks the roots of one collection.
type marker struct {
	*coordinator
	*stopwatch
	progress
	// stale says that the marks were taken over, and some are of snapshots that have since been freed or dropped.
	stale bool
	// shielded are the snapshots whose chunks can't be told, with their hosts. lostParts are such parts of uploads, by the names of their lists.
	shielded, lostParts map[record.ID]packtable.Host
	// lostUnsealed is the report on a list of Config.Unsealed that is lost. keepsAll says that its chunks may be in any pack.
	lostUnsealed string
	keepsAll     bool
	obstacles
}

// obstacles is what keeps a mark or a sweep from ending.
type obstacles struct {
	// blocked are the snapshots whose chunks must be kept, and can't be told.
	blocked []record.ID
	// holders are the sites that have their manifests, in order. keepers are those of them that may have only remains.
	holders, keepers []string
	// behind says that an operator could not wait for so many.
	behind bool
	// unheard are the sites that were asked for manifest nodes, and may have more than they gave.
	unheard []string
}

func newMarker(k *coordinator, w *stopwatch) *marker {
	return &marker{coordinator: k, stopwatch: w, progress: newProgress(), shielded: map[record.ID]packtable.Host{}, lostParts: map[record.ID]packtable.Host{}}
}

// resumeMarks goes on with the marks of an unfinished collection, or else begins anew.
// It begins anew too if those marks would have much garbage copied, or with exact any. With exact it takes every step again.
// Marks that an earlier leader began for the same requests are exact enough.
func (c *Collector) resumeMarks(ctx context.Context, w *stopwatch, exact bool, asked []uint64) (*marker, error) {
	if k := c.takeOver(ctx); k != nil {
		m := newMarker(k, w)
		earlier, err := send(ctx, k, k.active()[0], doRecall, rpc.Empty{})
		if err != nil {
			return nil, err
		}
		if len(asked) > 0 && !slices.ContainsFunc(asked, func(id uint64) bool { return id == 0 || !slices.Contains(earlier.Asked, id) }) {
			exact = false
		}
		if exact {
			earlier.Halt = halt{}
		}
		m.add(earlier)
		freed := 0
		c.Group.Look(func(r kv.Reader) {
			for id := range m.Snapshots {
				if !c.Catalog.Snapshots.IsRoot(r, id) {
					freed++
				}
			}
		})
		if m.stale = freed > 0; !m.stale || !exact && 100*freed <= wastePercent*len(m.Snapshots) {
			c.Log.Info("collection goes on with the marks that it has", "snapshots", len(m.Snapshots), "nodes", len(k.active()))
			return m, nil
		}
	}
	k, err := c.openSessions(ctx)
	m := newMarker(k, w)
	if err == nil && len(asked) > 0 {
		err = m.tellAll(ctx, progress{Asked: asked})
	}
	return m, err
}

// mark marks each snapshot that the catalog holds, as of one position that is
// no earlier than the call. It shows that state to also.
func (m *marker) mark(ctx context.Context, also func(kv.Reader, consensus.Position)) error {
	if _, err := m.Group.Barrier(ctx); err != nil {
		return err
	}
	var cohorts []*cohort
	var unsealed []unsealedRef
	m.Group.View(func(r kv.Reader, at consensus.Position) {
		cohorts = m.cohorts(r)
		if m.Halt.Began == 0 {
			m.Halt.Began, m.Halt.Through = at, m.Catalog.Snapshots.LastPending(r)
		}
		m.leaveNewcomers(r, cohorts[0])
		unsealed = m.unsealedIn(r)
		also(r, at)
	})
	if err := m.markUnsealed(ctx, unsealed); err != nil {
		return err
	}
	for _, c := range cohorts {
		if err := m.markCohort(ctx, c); err != nil {
			return err
		}
		if len(m.blocked) > 0 {
			return m.tellAll(ctx, progress{Halt: m.Halt})
		}
	}
	return m.recordShields(ctx)
}

// leaveNewcomers takes out of a cohort the snapshots that have become pending since this mark began, and that
// another site can supply. The sweep covers them, with those that come after it.
func (m *marker) leaveNewcomers(r kv.Reader, c *cohort) {
	newcomers := map[record.ID]bool{}
	for e := range m.Catalog.Snapshots.Pending(r, m.Halt.Through) {
		newcomers[e.ID] = !e.Lost() && !verify.WasDamaged(r, e.ID)
	}
	c.roots = slices.DeleteFunc(c.roots, func(root treewalk.Root) bool { return newcomers[root.ID] && !root.Listed })
}

// cohorts returns the unmarked roots outside the trash, and then the trash, beginning
// with what waits for the most sites. In that order, the chunks that a cohort is
// the first to mark are those that its sites hold back.
func (m *marker) cohorts(r kv.Reader) []*cohort {
	unexpired, bySites, waiting := &cohort{mark: kept, bases: map[record.ID]chunk.Name{}}, map[string]*cohort{}, map[record.ID]*cohort{}
	for t := range m.Catalog.Trash.All(r, 0) {
		key := strings.Join(t.WaitingFor, "\x00")
		if bySites[key] == nil {
			bySites[key] = &cohort{mark: trashed, waitingFor: t.WaitingFor}
		}
		waiting[t.ID] = bySites[key]
	}
	var newer []treewalk.Root // than any root of their dataset that is marked, listed and unexpired
	for e, root := range treewalk.RootsOf(m.Catalog.Snapshots.Outlines(r)) {
		if e.Elsewhere() { // To mark it, the site would fetch its manifest.
			continue
		}
		c := cmp.Or(waiting[root.ID], unexpired)
		if !m.Snapshots[root.ID] {
			c.roots = append(c.roots, root)
			if c == unexpired && len(m.Snapshots) > 0 {
				newer = append(newer, root)
			}
		} else if c == unexpired && root.Listed {
			for _, n := range newer {
				if n.SharesDataset(root) {
					c.bases[n.ID] = root.Tree
				}
			}
			newer = newer[:0]
		}
	}
	trash := slices.SortedFunc(maps.Values(bySites), func(a, b *cohort) int {
		return cmp.Or(cmp.Compare(len(b.waitingFor), len(a.waitingFor)), slices.Compare(a.waitingFor, b.waitingFor))
	})
	return append([]*cohort{unexpired}, trash...)
}

func (m *marker) markCohort(ctx context.Context, c *cohort) error {
	partial, err := m.markRoots(ctx, c, c.roots, nil)
	if err != nil || len(partial) == 0 {
		return err
	}
	if partial, err = m.markLacking(ctx, c, partial); err != nil {
		return err
	}
	var arrived []treewalk.Root // since the walk passed them
	m.Group.Look(func(r kv.Reader) {
		lookup := m.Catalog.Snapshots.Lookups(r)
		for _, root := range partial {
			e, known := lookup(root.ID)
			if e.Listed() {
				root.Listed = true
				arrived = append(arrived, root)
			} else if known && (needsManifest(r, e) && !m.shield(r, e) || m.awaitsRemains(e)) {
				m.block(e)
			}
		}
	})
	_, err = m.markRoots(ctx, c, arrived, nil)
	return err
}

// markLacking marks roots whose manifests are at other sites, and returns those that it could not. A site that has room stores
// the manifests, as it soon would anyway. One that has none only reads them, since it may need this collection to get any.
// Neither asks for those of the trash. Both read what other sites have left of a snapshot that no site lists.
func (m *marker) markLacking(ctx context.Context, c *cohort, partial []treewalk.Root) ([]treewalk.Root, error) {
	var sites, holders []string
	var trash, offered []treewalk.Root
	damaged := map[record.ID]bool{}
	m.Group.View(func(r kv.Reader, _ consensus.Position) {
		lookup := m.Catalog.Snapshots.Lookups(r)
		partial = slices.DeleteFunc(partial, func(root treewalk.Root) bool {
			e, known := lookup(root.ID)
			if !known || e.Expired() || e.Elsewhere() {
				trash = append(trash, root)
				return true
			}
			damaged[root.ID] = len(e.Damaged) > 0
			if sites, holders = union(sites, e.Damaged), union(holders, e.Holders); len(e.Holders) > 0 {
				offered = append(offered, root)
			}
			return false
		})
		c.link(r, m.Catalog.Snapshots, partial, func(base record.ID) bool { return m.Snapshots[base] })
	})
	if !m.needsRoom() {
		deadline, marking := m.deadline(m.Store.Table.Summary().Bytes), m.turnTo(stepFetch)
		m.awaitManifests(ctx, c, offered, deadline)
		m.turnTo(marking)
	}
	var near, far []treewalk.Root
	if m.needsRoom() { // The manifests may have taken the last of it.
		sites, far = union(sites, holders), partial
	} else {
		near = slices.DeleteFunc(slices.Clone(partial), func(root treewalk.Root) bool { return damaged[root.ID] })
		if others, awaited := m.partAwaited(near); m.blockFor(awaited) { // Another walk would only find them absent again.
			near = others
		}
		far = slices.DeleteFunc(partial, func(root treewalk.Root) bool { return !damaged[root.ID] })
	}
	near, err := m.markRoots(ctx, c, near, nil)
	if err != nil {
		return nil, err
	}
	far, err = m.markRoots(ctx, c, far, sites)
	return slices.Concat(near, far, trash), err
}

// blockFor halts the mark for those of the roots that another site can still supply, and reports whether there are any.
func (m *marker) blockFor(roots []treewalk.Root) (blocked bool) {
	m.Group.Look(func(r kv.Reader) {
		lookup := m.Catalog.Snapshots.Lookups(r)
		for _, root := range roots {
			if e, _ := lookup(root.ID); e.Pending() && !e.Lost() {
				m.block(e)
				blocked = true
			}
		}
	})
	return blocked
}

// markRoots marks some of a cohort's roots, and returns those that lack part of their manifest. None is listed.
// It reads the nodes that are not here from those sites.
func (m *marker) markRoots(ctx context.Context, c *cohort, roots []treewalk.Root, sites []string) ([]treewalk.Root, error) {
	var mu sync.Mutex
	workers, pass := m.active(), rand.Uint32()|1
	err := treewalk.Spread(ctx, workers, treewalk.Batches(roots, len(workers)), func(ctx context.Context, w worker, batch []treewalk.Root) error {
		done, unheard, err := m.markBatch(ctx, w, c, batch, pass, sites)
		mu.Lock()
		defer mu.Unlock()
		m.unheard = union(m.unheard, unheard)
		m.add(&done)
		return err
	})
	if err != nil {
		return nil, err
	}
	partial := slices.DeleteFunc(slices.Clone(roots), func(root treewalk.Root) bool { return m.Snapshots[root.ID] })
	for _, root := range partial {
		if root.Listed {
			err := fmt.Errorf("part of the manifest of snapshot %s can't be read, so nothing was freed", root.ID.Short())
			return nil, errors.Join(err, m.Store.Table.ReportMiss(ctx, root.Tree))
		}
	}
	return partial, nil
}

// markBatch has one worker walk a batch. It tells all workers before, and after.
func (m *marker) markBatch(ctx context.Context, w worker, c *cohort, batch []treewalk.Root, pass treewalk.Pass, sites []string) (_ progress, unheard []string, _ error) {
	p := newProgress()
	for _, root := range batch {
		p.Snapshots[root.ID] = false
	}
	if err := m.tellAll(ctx, p); err != nil {
		return p, nil, err
	}
	var fresh uint64
	broken, err := c.walk(batch, pass, sites, func(o walkOrder) (map[chunk.Name]bool, error) {
		result, err := send(ctx, m.coordinator, w, doWalk, o)
		if err != nil {
			return nil, err
		}
		fresh, unheard = fresh+result.Fresh, union(unheard, result.Unheard)
		return result.Broken, nil
	})
	if err != nil {
		return p, nil, err
	}
	for _, root := range batch {
		p.Snapshots[root.ID] = !broken[root.Tree]
	}
	if c.mark == trashed {
		p.Trash = fresh
	}
	for _, site := range c.waitingFor {
		p.Held[site] = fresh
	}
	return p, unheard, m.tellAll(ctx, p)
}

func (m *marker) tellAll(ctx context.Context, p progress) error {
	var g errgroup.Group
	for _, w := range m.active() {
		g.Go(func() error {
			_, err := send(ctx, m.coordinator, w, doNote, p)
			return err
		})
	}
	return g.Wait()
}

// needsManifest reports whether the collection can't go on without all of an unlisted
// snapshot's manifest. If it does go on, the chunks that only the missing part names are freed.
func needsManifest(r kv.Reader, e catalog.Entry) bool {
	switch e.State {
	case catalog.StateTrashed, catalog.StateAbsent, catalog.StateRefetched, catalog.StateSalvaged, catalog.StateElsewhere, catalog.StateExpiredElsewhere:
		return false // If it is ever wanted, it is fetched from a site that lists it.
	case catalog.StateUnknown, catalog.StatePending, catalog.StateVisible:
	}
	if e.Lost() && !verify.WasDamaged(r, e.ID) && !mayBeSeeded(r, e) {
		return false // It was never whole here, its sites are retired or have lost it, and no disks are bringing it.
	}
	return true // Either a site has it and will be back, or what is left here is all there is.
}

// unheardKeepers returns the sites that keep the remains of a snapshot, and have not shown all that they may have of its manifest.
func (o *obstacles) unheardKeepers(e catalog.Entry) []string {
	return slices.DeleteFunc(slices.Clone(e.Damaged), func(site string) bool { return !slices.Contains(o.unheard, site) })
}

// awaitsRemains reports whether this site can't tell yet if it has the last copy of a chunk that would mend a snapshot elsewhere.
func (o *obstacles) awaitsRemains(e catalog.Entry) bool {
	return len(o.unheardKeepers(e)) > 0 && !e.Elsewhere()
}

func (o *obstacles) block(e catalog.Entry) {
	o.keepers = union(o.keepers, o.unheardKeepers(e))
	o.blocked, o.holders = append(o.blocked, e.ID), union(o.holders, union(e.Sites, o.keepers))
}

// union returns the sites of two lists, in order. It is never nil.
func union(a, b []string) []string {
	all := append(append([]string{}, a...), b...)
	slices.Sort(all)
	return slices.Compact(all)
}
