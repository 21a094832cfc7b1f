package choose

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/host/fetch"
	"github.com/meshvault/meshvault/internal/text"
)

// Selection is the snapshots that a request means. Every command that takes many gets them as one, and so must say what becomes of the Undecided.
type Selection struct {
	Sure      []api.SnapshotInfo
	Undecided []Undecided
}

// Undecided is a known snapshot of which no site in reach could tell whether it is meant.
type Undecided struct {
	api.SnapshotInfo
	Why error
}

// Listers returns the sites that may be able to read a snapshot, in the order in which to ask them.
type Listers func(*api.SnapshotInfo) []*client.Site

// Select sorts out a site's list. Where a record does not tell, it reads the manifest at any site that has it.
func Select(ctx context.Context, req api.LatestRequest, list iter.Seq2[api.SnapshotInfo, error], listers Listers) (found Selection, _ error) {
	among, away := &api.Matcher{LatestRequest: &req}, map[*client.Site]error{}
	for info, err := range list {
		if err != nil {
			return Selection{}, err
		}
		match, why := among.Match(&info.Snapshot), api.ErrSourcesUnknown
		switch {
		case match != api.CantTell:
		case !info.Snapshot.NamesHidden():
			match, why = lookAtAny(ctx, among, &info, listers(&info), away)
		case info.Undecided:
			why = errors.New("the site can't read that from its sources, and a viewer may read no files")
		default: // The site has decided for a viewer.
			match = api.Yes
		}
		found.add(match, info, why)
	}
	open := found.Undecided
	found.Undecided = nil
	for _, u := range open { // A later snapshot may have shown the same sources.
		found.add(among.Match(&u.Snapshot), u.SnapshotInfo, u.Why)
	}
	return found, context.Cause(ctx)
}

func (s *Selection) add(match api.Match, info api.SnapshotInfo, why error) {
	switch match {
	case api.Yes:
		s.Sure = append(s.Sure, info)
	case api.CantTell:
		s.Undecided = append(s.Undecided, Undecided{info, why})
	case api.No:
	}
}

// lookAtAny reads a manifest at the first site that serves it. away has the sites that were unreachable, for which each snapshot would wait again.
func lookAtAny(ctx context.Context, among *api.Matcher, info *api.SnapshotInfo, sites []*client.Site, away map[*client.Site]error) (_ api.Match, why error) {
	for _, site := range sites {
		err := away[site]
		if err == nil {
			var match api.Match
			if match, err = among.Look(ctx, fetch.Source(site, info.ID), &info.Snapshot); err == nil {
				return match, api.ErrSourcesUnknown
			}
		}
		if why = cmp.Or(why, err); errors.Is(err, client.ErrUnreachable) {
			away[site] = err
		}
	}
	return api.CantTell, why
}

// All returns the snapshots that are not ruled out.
func (s Selection) All() []api.SnapshotInfo {
	all := slices.Clone(s.Sure)
	for _, u := range s.Undecided {
		all = append(all, u.SnapshotInfo)
	}
	return all
}

// Err names the Undecided. It is nil if there are none.
func (s Selection) Err() error {
	const mostNamed = 10
	var each []error
	for i := range s.Undecided[:min(mostNamed, len(s.Undecided))] {
		each = append(each, api.Undecided(&s.Undecided[i].SnapshotInfo, s.Undecided[i].Why))
	}
	if more := len(s.Undecided) - len(each); more > 0 {
		each = append(each, fmt.Errorf("nor can that be told of another %s", text.Count(more, "snapshot")))
	}
	return errors.Join(each...)
}

var errPlaceUnknown = errors.New("it does, but newer ones may too, and then --latest leaves it out")

// Newest keeps the last n of each dataset, or of each machine of a cloned one, or all if n is zero.
// It puts each dataset's together, oldest first.
// A match that newer undecided snapshots could push out is undecided too.
func (s Selection) Newest(n uint) (kept Selection) {
	all := slices.Clone(s.Undecided)
	for _, info := range s.Sure {
		all = append(all, Undecided{SnapshotInfo: info})
	}
	slices.SortFunc(all, func(a, b Undecided) int {
		return cmp.Or(ByDataset(&a.SnapshotInfo, &b.SnapshotInfo), a.Compare(&b.SnapshotInfo))
	})
	// These count the newer snapshots of the dataset, under zero, and of each of its machines if it is cloned.
	var sure, possible map[record.Machine]uint
	cloned := false
	for i, one := range slices.Backward(all) {
		if i+1 == len(all) || ByDataset(&one.SnapshotInfo, &all[i+1].SnapshotInfo) != 0 {
			sure, possible, cloned = map[record.Machine]uint{}, map[record.Machine]uint{}, n > 0 && lastIsCloned(all[:i+1])
		}
		var own record.Machine
		if cloned {
			own = one.Snapshot.Machine
		}
		switch {
		case n > 0 && sure[own] >= n:
		case one.Why == nil && (n == 0 || possible[own] < n):
			kept.add(api.Yes, one.SnapshotInfo, nil)
		default:
			kept.add(api.CantTell, one.SnapshotInfo, cmp.Or(one.Why, errPlaceUnknown))
		}
		for _, under := range slices.Compact([]record.Machine{0, own}) {
			if possible[under]++; one.Why == nil {
				sure[under]++
			}
		}
	}
	slices.Reverse(kept.Sure)
	slices.Reverse(kept.Undecided)
	return kept
}

// NewestInReach is Newest, with the last n of those that are not away too. A snapshot that is away may never come, so it pushes no other out.
// passed are those of the Newest that are away.
func (s Selection) NewestInReach(n uint, away func(api.SnapshotInfo) bool) (kept Selection, passed []api.SnapshotInfo) {
	if kept = s.Newest(n); n == 0 {
		return kept, nil
	}
	if passed = slices.DeleteFunc(kept.All(), func(info api.SnapshotInfo) bool { return !away(info) }); len(passed) == 0 {
		return kept, nil
	}
	near := Selection{
		Sure:      slices.DeleteFunc(slices.Clone(s.Sure), away),
		Undecided: slices.DeleteFunc(slices.Clone(s.Undecided), func(u Undecided) bool { return away(u.SnapshotInfo) }),
	}.Newest(n)
	taken := map[record.ID]bool{}
	repeated := func(info api.SnapshotInfo) (was bool) {
		was, taken[info.ID] = taken[info.ID], true
		return was
	}
	kept.Sure = slices.DeleteFunc(append(kept.Sure, near.Sure...), repeated)
	kept.Undecided = slices.DeleteFunc(append(kept.Undecided, near.Undecided...), func(u Undecided) bool { return repeated(u.SnapshotInfo) })
	return kept.Newest(0), passed
}

// lastIsCloned reports whether the dataset at the end of a sorted list is cloned.
func lastIsCloned(list []Undecided) bool {
	return record.Cloned(func(yield func(*record.Snapshot) bool) {
		for i := len(list) - 1; i >= 0 && ByDataset(&list[i].SnapshotInfo, &list[len(list)-1].SnapshotInfo) == 0; i-- {
			if !yield(&list[i].Snapshot) {
				return
			}
		}
	})
}

// ByDataset orders snapshots by host and dataset.
func ByDataset(a, b *api.SnapshotInfo) int {
	return cmp.Or(cmp.Compare(a.Snapshot.Host, b.Snapshot.Host), cmp.Compare(a.Snapshot.Dataset, b.Snapshot.Dataset))
}
