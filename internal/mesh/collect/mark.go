package collect

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"meshvault/internal/format/record"
	"meshvault/internal/mesh/catalog"
	"meshvault/internal/site/consensus"
	"meshvault/internal/site/kv"
)

// manifestFetches is how many manifests are fetched at once, to hide the WAN's round trips.
const manifestFetches = 32

// marker marks the roots of one collection.
type marker struct {
	*crew
	*stopwatch
	// marked has the snapshots that are marked to the last chunk, and asked those
	// whose manifests have been asked for.
	marked, asked map[record.ID]bool
	// held is, for each site, the bytes that only snapshots which wait for it refer to.
	held map[string]uint64
	// blocked are the snapshots whose chunks must be kept, and can't be told.
	blocked []record.ID
	// holders are the sites that have their manifests.
	holders map[string]bool
	// behind says that they are so many that they were not asked for.
	behind bool
}

func newMarker(k *crew, w *stopwatch) *marker {
	return &marker{
		crew: k, stopwatch: w, marked: map[record.ID]bool{}, asked: map[record.ID]bool{},
		held: map[string]uint64{}, holders: map[string]bool{},
	}
}

// cohort is the roots that wait for the same sites. Those outside the trash wait for none.
type cohort struct {
	waitingFor []string
	roots      []root
}

// mark marks each snapshot that the catalog holds, as of one position that is
// no earlier than the call. It shows that state to also.
func (m *marker) mark(ctx context.Context, also func(kv.Reader, consensus.Position)) error {
	if _, err := m.Group.Barrier(ctx); err != nil {
		return err
	}
	var cohorts []*cohort
	m.Group.View(func(r kv.Reader, at consensus.Position) {
		cohorts = m.unmarked(r)
		also(r, at)
	})
	for _, c := range cohorts {
		if err := m.markCohort(ctx, c); err != nil || len(m.blocked) > 0 {
			return err
		}
	}
	return nil
}

// unmarked returns the roots outside the trash, and then the trash, beginning
// with what waits for the most sites. In that order, the chunks that a cohort is
// the first to mark are those that its sites hold back.
func (m *marker) unmarked(r kv.Reader) []*cohort {
	kept, bySites, waiting := &cohort{}, map[string]*cohort{}, map[record.ID]*cohort{}
	for t := range m.Catalog.Trash(r, 0, nil) {
		key := strings.Join(t.WaitingFor, "\x00")
		if bySites[key] == nil {
			bySites[key] = &cohort{waitingFor: t.WaitingFor}
		}
		waiting[t.ID] = bySites[key]
	}
	for _, root := range rootsOf(m.Catalog.Dataset(r, "", "")) {
		if c := cmp.Or(waiting[root.id], kept); !m.marked[root.id] {
			c.roots = append(c.roots, root)
		}
	}
	trash := slices.SortedFunc(maps.Values(bySites), func(a, b *cohort) int {
		return cmp.Or(cmp.Compare(len(b.waitingFor), len(a.waitingFor)), slices.Compare(a.waitingFor, b.waitingFor))
	})
	return append([]*cohort{kept}, trash...)
}

func (m *marker) markCohort(ctx context.Context, c *cohort) error {
	partial, err := m.markRoots(ctx, c.roots, c.waitingFor)
	if err != nil || len(partial) == 0 {
		return err
	}
	if m.yieldToBacklog(partial) {
		return nil
	}
	m.fetchManifests(ctx, partial)
	if partial, err = m.markRoots(ctx, partial, c.waitingFor); err != nil {
		return err
	}
	var arrived []root // since the walk passed them
	m.Group.Look(func(r kv.Reader) {
		for _, root := range partial {
			e, known := m.Catalog.Lookup(r, root.id)
			if root.listed = e.Listed; root.listed {
				arrived = append(arrived, root)
			} else if known && needsManifest(r, e) {
				m.block(e)
			}
		}
	})
	_, err = m.markRoots(ctx, arrived, c.waitingFor)
	return err
}

// yieldToBacklog blocks the collection, and says so, if the site is far behind
// and has room. Fetching so many manifests would only repeat the work of catching up.
func (m *marker) yieldToBacklog(partial []root) bool {
	if len(partial) < m.backlog || m.crowded() {
		return false
	}
	var coming []catalog.Entry
	m.Group.Look(func(r kv.Reader) {
		for _, root := range partial {
			if e, known := m.Catalog.Lookup(r, root.id); known && !e.Listed && needsManifest(r, e) {
				coming = append(coming, e)
			}
		}
	})
	if m.behind = len(coming) >= m.backlog; m.behind {
		for _, e := range coming {
			m.block(e)
		}
	}
	return m.behind
}

// markRoots returns the roots that lack part of their manifest. None is listed.
func (m *marker) markRoots(ctx context.Context, roots []root, waitingFor []string) (partial []root, err error) {
	result, err := m.walk(ctx, roots)
	if err != nil {
		return nil, err
	}
	for _, site := range waitingFor {
		m.held[site] += result.Fresh
	}
	for _, root := range roots {
		switch {
		case !result.lacks(root):
			m.marked[root.id] = true
		case root.listed:
			err := fmt.Errorf("part of the manifest of snapshot %s can't be read, so nothing was freed", root.id.Short())
			return nil, errors.Join(err, m.Store.ReportMiss(ctx, root.tree))
		default:
			partial = append(partial, root)
		}
	}
	return partial, nil
}

func (m *marker) fetchManifests(ctx context.Context, roots []root) {
	defer m.turnTo(m.turnTo(stepFetch))
	var g errgroup.Group
	g.SetLimit(manifestFetches)
	for _, root := range roots {
		if !m.asked[root.id] {
			m.asked[root.id] = true
			g.Go(func() error { return m.FetchManifest(ctx, root.id) })
		}
	}
	if err := g.Wait(); err != nil { // The next walk finds which are still missing.
		m.Log.Info("collection could not fetch every manifest", "error", err)
	}
}

// needsManifest reports whether the collection can't go on without all of an unlisted
// snapshot's manifest. If it does go on, the chunks that only the missing part names are freed.
func needsManifest(r kv.Reader, e catalog.Entry) bool {
	switch {
	case e.Expired:
		return false // If it is ever undeleted, it is fetched from a site that lists it.
	case e.Lost() && !wasDamaged(r, e.ID):
		return false // It was never whole here, and its sites are retired or have lost it.
	}
	return true // Either a site has it and will be back, or what is left here is all there is.
}

func (m *marker) block(e catalog.Entry) {
	m.blocked = append(m.blocked, e.ID)
	for _, site := range e.Sites {
		m.holders[site] = true
	}
}
