package front

import (
	"cmp"
	"context"
	"slices"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

const (
	// maxSpots is how many spots are counted apart. Any others count as one.
	maxSpots = 1 << 16
	// maxAwaited is how many snapshots a job keeps for files that went missing during a doubt, and how many for ruined ones.
	maxAwaited = 4
)

// assessAway spares the snapshot from before a doubt that s ends, if s lacks too much of it. Files that are merely
// missing, as on a share that is not mounted, begin no doubt. But they may be those that caused one, and come back.
// The doubt itself does end, so that the next one keeps a snapshot with all that has been written since.
func (f *front) assessAway(ctx context.Context, s *record.Snapshot, p past) error {
	var awaited, ruined spares
	for _, k := range p.awaited {
		if !endangers(s, &k.Snapshot) || f.isRuined(ctx, s, p, k) {
			k.stake = float64(k.doubted) // The start of an attack counts for more than its course.
			ruined.add(k)
		} else {
			awaited.add(k)
		}
	}
	ends := func(before []*catalog.Entry, backups uint32) {
		for _, e := range before {
			if endangers(s, &e.Snapshot) {
				awaited.add(spare{Entry: e, doubted: backups + 1})
			}
		}
	}
	if last := p.newest(isSpoiling); last != nil && !isSpoiling(s) {
		ends(p.intact, last.Snapshot.Spoiling)
	}
	if last := p.newest(isUnusual); last != nil && !isUnusual(s) {
		ends(p.steady, last.Snapshot.Renewal.Unusual)
	}
	for i, k := range awaited {
		awaited[i].stake = f.awayShare(ctx, s, k)
	}
	if k, needed := f.guardOfNewer(ctx, s, p, slices.Concat(awaited, ruined)); needed {
		ruined.add(k)
	}
	s.Spares = slices.Concat(s.Spares, awaited.records(maxAwaited), ruined.records(maxAwaited))
	return context.Cause(ctx)
}

// guardOfNewer returns the last snapshot. Though in doubt itself, it is needed if s may have ruined files that are newer than those kept so far.
func (f *front) guardOfNewer(ctx context.Context, s *record.Snapshot, p past, spared spares) (k spare, needed bool) {
	last := p.newest(func(was *record.Snapshot) bool { return isSound(was) && (s.Shrunken || !was.Shrunken) })
	if last == nil || !endangers(s, &last.Snapshot) {
		return k, false
	}
	if isSpoiling(&last.Snapshot) && len(p.intact) > 0 {
		kept := newestKept(p.intact[0], spared)
		needed = kept.ID != last.ID && f.spoilsNewer(ctx, s, p, last, kept)
	}
	if !needed && isUnusual(&last.Snapshot) && len(p.steady) > 0 {
		kept := newestKept(p.steady[0], spared)
		needed = kept.ID != last.ID && f.echoesNewer(ctx, last.Snapshot.Root, s.Root, kept.Snapshot.Root, p.third(last))
	}
	k = spare{Entry: last, doubted: 1, stake: 1}
	return k, needed && f.isRuined(ctx, s, p, k)
}

// newestKept returns the newest of the snapshot that a doubt keeps and those that are spared.
func newestKept(kept *catalog.Entry, spared spares) *catalog.Entry {
	for _, k := range spared {
		if k.stake > 0 && k.Snapshot.Compare(&kept.Snapshot) > 0 {
			kept = k.Entry
		}
	}
	return kept
}

// isRuined reports whether s would be in doubt beside a spared snapshot, as when the files have come back
// encrypted, or if that can't be told. It flags s if they add up to a rewrite.
func (f *front) isRuined(ctx context.Context, s *record.Snapshot, p past, k spare) bool {
	beside := *s
	beside.Spoiling = 0
	allowed := allowanceOf(s, &k.Snapshot, amountOf(s.Renewal.Usual), k.doubted)
	gone, err := f.replaced(ctx, allowed, s.Root, p.third(k.Entry))
	if !allowed.covers(gone) {
		beside.Renewal.Unusual = k.doubted
	}
	if err == nil {
		err = f.assessSince(ctx, &beside, k.Entry, k.doubted, routineOf(&beside, p, k.Entry))
	}
	s.Rewritten, s.Unproven = beside.Rewritten, beside.Unproven
	return err != nil || !allowed.covers(gone) || isSpoiling(&beside)
}

// awayShare returns the share of a snapshot that s lacks, beyond what the slowest rewrite would have taken.
// If that can't be counted, it is all.
func (f *front) awayShare(ctx context.Context, s *record.Snapshot, k spare) (share float64) {
	was := &k.Snapshot
	for _, anywhere := range []chunk.Name{{}, s.Root} {
		lacks, err := f.missing(ctx, was.Root, s.Root, anywhere)
		if err != nil {
			return 1
		}
		if share = lacks.shareOf(amount{float64(was.Files), float64(was.Bytes)}) - leastLoss(s, was, k.doubted); share <= 0 {
			return 0
		}
	}
	return share
}

// spot is the files of a folder that two trees have, or else those in its subfolders that only one has.
type spot struct {
	// folder is its Tree in the old one.
	folder chunk.Name
	below  bool
}

// spotOf returns that of a file of the old tree or the new one, unless the other has its path too.
func spotOf(file *manifest.Versions, isNew bool) (found spot, ok bool) {
	for at := file; at.Folder != nil; at = at.Folder {
		if namesake(at) != nil {
			continue
		}
		folder := at.Folder.Entry
		if isNew {
			folder = cmp.Or(namesake(at.Folder), folder)
		}
		found, ok = spot{folder.Tree, at != file}, true
	}
	return found, ok
}

// missing estimates the content of old that has left its spot in root, with no new file in its place there,
// and is not in the tree at anywhere. Going by spots, no growth or rotation elsewhere hides it.
func (f *front) missing(ctx context.Context, old, root, anywhere chunk.Name) (lacks amount, err error) {
	moved := newTreeSet(f.Store.Nodes(), anywhere, f.Scratch)
	defer moved.close()
	gone := map[spot]amount{}
	err = f.diffChunks(ctx, root, old, func(item manifest.Item) error {
		at, left := spotOf(item.File, false)
		if !left {
			return nil
		}
		if has, err := moved.has(ctx, item.Name); has || err != nil {
			return err
		}
		there, known := gone[at]
		if !known && len(gone) >= maxSpots {
			at, there = spot{}, gone[spot{}]
		}
		there.add(item)
		gone[at] = there
		return nil
	})
	if err != nil || len(gone) == 0 {
		return lacks, err
	}
	err = f.diffChunks(ctx, old, root, func(item manifest.Item) error {
		at, came := spotOf(item.File, true)
		if there, known := gone[at]; came && known && item.Offset == 0 {
			gone[at] = there.beyond(amount{1, there.bytes / max(1, there.files)})
		}
		return nil
	})
	for _, there := range gone {
		lacks = lacks.plus(there)
	}
	return lacks, err
}
