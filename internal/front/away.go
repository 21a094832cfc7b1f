package front

import (
	"cmp"
	"context"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/record"
)

// maxSpots is how many spots are counted apart. Any others count as one.
const maxSpots = 1 << 16

// isAway reports whether s lacks too much of was to end a doubt that began after that, so many backups ago.
// Files that are merely missing, as on a share that is not mounted, begin no doubt. But they may be those that
// caused one, and come back, so they count as if they were ruined. So they do if they can't be counted.
func (f *front) isAway(ctx context.Context, s, was *record.Snapshot, backups uint32) bool {
	slow := allowance{of: was, share: leastLoss(s, was, backups)}
	for _, anywhere := range []chunk.Name{{}, s.Root} {
		if lacks, err := f.missing(ctx, was.Root, s.Root, anywhere); err == nil && slow.isSlow(lacks) {
			return false
		}
	}
	return true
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
