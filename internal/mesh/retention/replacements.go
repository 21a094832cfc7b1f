package retention

import (
	"cmp"
	"context"
	"slices"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

// replacement is a snapshot that the site lacks, and one of those that a policy would let go for it.
type replacement struct {
	catalog.Replacement
	// gain estimates the bytes that go, less those that come.
	gain int64
}

// Replacements returns the ways in which a full site can make room. If it fetches a Successor, a policy
// lets go of that ID and of at least as many bytes as came, by estimate. Those that gain most
// come first, and those whose gain the catalog can't tell last.
func (t *Retention) Replacements(ctx context.Context) (best []catalog.Replacement, err error) {
	now, err := t.meshTime(ctx)
	if err != nil {
		return nil, err
	}
	c, lacking := t.config.Catalog, map[catalog.DatasetName]bool{}
	var p *planner
	err = t.config.Group.Read(ctx, func(r kv.Reader) (err error) {
		if t.mayApply(r) != nil {
			return nil
		}
		for e := range c.Snapshots.Pending(r, 0) {
			lacking[catalog.DatasetName{Host: e.Snapshot.Host, Dataset: e.Snapshot.Dataset}] = true
		}
		p, err = t.planner(r, &api.PlanRequest{}, now)
		return err
	})
	if err != nil || p == nil {
		return nil, err
	}
	p.jobs, p.members = &t.jobs, []string{c.Site} // Any other site that lacks a replacement comes to the same choice.
	var all []replacement
	for name := range lacking {
		covering := p.covering(name)
		if len(covering) == 0 || ctx.Err() != nil {
			continue
		}
		var entries []catalog.Entry
		var added map[record.ID]uint64
		t.config.Group.Look(func(r kv.Reader) {
			entries, added = slices.Collect(c.Snapshots.Dataset(r, name.Host, name.Dataset)), addedBy(r, name.Host)
		})
		for _, series := range p.byJob(entries) {
			all = append(all, p.replacements(covering, series, added)...)
		}
	}
	slices.SortFunc(all, func(a, b replacement) int {
		return cmp.Or(cmp.Compare(b.gain, a.gain), a.Successor.Compare(b.Successor))
	})
	for _, r := range all {
		best = append(best, r.Replacement)
	}
	return best, ctx.Err()
}

// replacements tries two of a job's snapshots that the site lacks: the newest, which takes
// the place of most, and the oldest, which brings least. If neither frees anything, the floor may keep
// the snapshot that would have gone, so it tries the oldest two. added has what each backup stored.
func (p *planner) replacements(policies []*policy, series []member, added map[record.ID]uint64) (found []replacement) {
	var lacking []int
	for i, e := range series {
		if !e.Listed && !e.Expired && !e.Lost() {
			lacking = append(lacking, i)
		}
	}
	if len(lacking) == 0 {
		return nil
	}
	anyway := p.displaced(policies, series)
	// try plans as if the site had fetched some snapshots. It also returns the place of the largest that goes, or zero.
	try := func(fetched ...int) (r replacement, displaced map[record.ID]bool, largest int) {
		with := slices.Clone(series)
		r.Successor = series[fetched[0]].ID
		for _, i := range fetched {
			r.gain -= brings(with[i:], added)
			with[i].Listed, with[i].Sites = true, p.members
		}
		displaced, r.Brings = p.displaced(policies, with), uint64(-r.gain)
		for j := 1; j < len(series); j++ {
			if e := &series[j]; displaced[e.ID] && !anyway[e.ID] {
				r.ID, r.gain = e.ID, r.gain+holdsAlone(e, &series[j-1], added)
				r.Goes = append(r.Goes, e.ID)
				if largest == 0 || added[e.ID] >= added[series[largest].ID] {
					largest = j
				}
			}
		}
		return r, displaced, largest
	}
	for _, i := range slices.Compact([]int{lacking[0], lacking[len(lacking)-1]}) {
		r, displaced, largest := try(i, i)
		brought := r.Brings
		if largest == 0 {
			continue
		}
		if r.gain < 0 {
			// A snapshot that added little may have taken over much, or may only compress well. Its manifest tells which.
			e := &series[largest]
			r.ID, r.Beside = e.ID, series[nextKept(series, largest, i, displaced)].ID
			switch size := uint64(bytesOf(e.Snapshot.Bytes)); {
			case added[e.ID] >= brought:
				r.Alone = uint64(float64(size) * float64(brought) / float64(added[e.ID]))
			case len(e.Snapshot.Parents) > 0 && size >= brought:
				// What it took over was paid for by a snapshot that may be gone. It is worth the risk only if most of it goes.
				r.Alone = max(brought, size/2)
			default:
				continue
			}
		}
		found = append(found, r)
	}
	if n := len(lacking); len(found) == 0 && n >= 2 {
		if r, _, largest := try(lacking[n-1], lacking[n-2]); largest > 0 && r.gain >= 0 {
			return []replacement{r}
		}
	}
	if unsure := func(r replacement) bool { return r.gain < 0 }; len(found) > 1 && unsure(found[0]) != unsure(found[1]) {
		return slices.DeleteFunc(found, unsure)
	}
	return found
}

// nextKept returns the place of the nearest later snapshot than that at from which the site will have, once it has that at fetched.
func nextKept(series []member, from, fetched int, displaced map[record.ID]bool) int {
	for j := from - 1; j > fetched; j-- {
		if e := &series[j]; e.Visible() && !displaced[e.ID] {
			return j
		}
	}
	return fetched
}

func (p *planner) displaced(policies []*policy, series []member) map[record.ID]bool {
	ids := map[record.ID]bool{}
	for _, v := range p.decisions(p.planJobs(policies, series)) {
		ids[v.ID] = !v.Keep
	}
	return ids
}

// brings estimates what the first of a series adds to the nearest earlier one that the site lists.
func brings(series []member, added map[record.ID]uint64) int64 {
	var sum uint64
	for i := 0; i < len(series) && !series[i].Listed; i++ {
		sum += added[series[i].ID]
	}
	return bytesOf(min(sum, series[0].Snapshot.Bytes))
}

// holdsAlone estimates what a snapshot has that the next one does not: all but what that one took over.
func holdsAlone(e, next *member, added map[record.ID]uint64) int64 {
	inherited := next.Snapshot.Bytes - min(added[next.ID], next.Snapshot.Bytes)
	return bytesOf(e.Snapshot.Bytes - min(inherited, e.Snapshot.Bytes))
}

// bytesOf bounds a size, which a sparse file can make absurd, so that sums of them don't overflow.
func bytesOf(size uint64) int64 { return int64(min(size, 1<<48)) }
