package front

import (
	"context"
	"errors"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

// Less than fewFiles and fewBytes is replaced by any ordinary edit.
const (
	fewFiles = 10
	fewBytes = 1 << 20
)

func isSlight(s *record.Snapshot) bool { return s.Files < fewFiles && s.Bytes < fewBytes }

var (
	errUnreadable = errors.New("the site lacks part of a snapshot")
	errEnough     = errors.New("enough has been counted")
)

// loss is what a tree lacks of a snapshot's content, and has neither moved nor edited.
type loss struct {
	// share is of the bytes or of the files, whichever is more.
	share float64
	// noise means that what is lost compresses, and what the tree has in its place doesn't.
	// legible means that both do.
	noise, legible bool
	// hollow means that the tree has under half as much content as is lost.
	hollow bool
	// unknown means that the site can't read the snapshot.
	unknown bool
}

// isSudden reports a large loss that a job's churn does not account for.
func (l loss) isSudden(usual record.Churn) bool {
	return l.share >= much && !usual.Explains(l.share, 1)
}

// lossOf compares the tree at root with old. Unless much has changed, its work grows with the change alone.
func (f *front) lossOf(ctx context.Context, old *catalog.Entry, root chunk.Name) (loss, error) {
	was := &old.Snapshot
	if isSlight(was) {
		return loss{}, nil
	}
	if !old.Listed {
		return loss{unknown: true}, nil
	}
	// Looking for what has moved means reading the whole tree, so the first pass does without.
	l, err := f.measure(ctx, was, root, chunk.Name{})
	if err == nil && (l.share >= nearlyAll || l.noise || l.isSudden(was.Churn)) {
		l, err = f.measure(ctx, was, root, root)
	}
	if err != nil { // Trouble with an old snapshot must not cost the new one.
		return loss{unknown: true}, context.Cause(ctx)
	}
	return l, nil
}

// measure finds what the tree at root has lost of was, apart from the chunks of the tree at anywhere.
func (f *front) measure(ctx context.Context, was *record.Snapshot, root, anywhere chunk.Name) (l loss, err error) {
	changed, err := f.changes(ctx, root, was.Root, anywhere)
	if err != nil {
		return l, err
	}
	most := changed.amount()
	all, err := f.content(ctx, was.Root, most.bytes/notable)
	if errors.Is(err, errEnough) {
		all, err = amount{float64(was.Files), max(all.bytes, float64(was.Bytes))}, nil
	}
	if l.share = most.shareOf(all); l.share < notable || err != nil {
		return l, err
	}
	lost, examples, err := changed.lost(ctx, f.Store)
	if l.share = lost.shareOf(all); l.share < notable || err != nil {
		return l, err
	}
	if l.share >= nearlyAll {
		if _, err := f.content(ctx, root, lost.bytes/2); !errors.Is(err, errEnough) {
			l.hollow = true
			return l, err
		}
	}
	l.noise, l.legible, err = f.turnedToNoise(ctx, examples, was.Root, root)
	return l, err
}

// content counts that of a tree, and stops with errEnough once it has so many bytes.
func (f *front) content(ctx context.Context, root chunk.Name, enough float64) (all amount, err error) {
	if enough == 0 {
		return all, errEnough
	}
	err = f.diffChunks(ctx, chunk.Name{}, root, func(item manifest.Item) error {
		if all.add(item); all.bytes > enough {
			return errEnough
		}
		return nil
	})
	return all, err
}

// changes finds the chunks of target that are neither in base, as far as Diff can tell, nor in anywhere, even zipped.
func (f *front) changes(ctx context.Context, base, target, anywhere chunk.Name) (*changeSample, error) {
	changed := &changeSample{}
	return changed, f.addChanges(ctx, changed, base, target, anywhere)
}

func (f *front) addChanges(ctx context.Context, changed *changeSample, base, target, anywhere chunk.Name) error {
	var zipped map[chunk.Name]bool
	if !anywhere.IsZero() {
		var err error
		if zipped, err = f.zipped(ctx, target, anywhere); err != nil {
			return err
		}
	}
	moved := newTreeSet(f.Store.Nodes(), anywhere, f.Scratch)
	defer moved.close()
	return f.diffHeirs(ctx, base, target, func(item manifest.Item) error {
		// A file's only chunk ends where the file does, so that it ends like the old one proves nothing.
		if item.Edited && item.Size < item.File.Size || zipped[contentOf(item.File.Entry)] {
			return nil
		}
		has, err := moved.has(ctx, item.Name)
		if !has {
			changed.add(item)
		}
		return err
	})
}

func (f *front) diffChunks(ctx context.Context, base, target chunk.Name, visit func(manifest.Item) error) error {
	return manifest.Diff(ctx, f.Store.Nodes(), base, target, func(item manifest.Item) error {
		switch {
		case item.Absent:
			return errUnreadable
		case item.Node:
			return nil
		}
		return visit(item)
	})
}

// turnedToNoise reports whether the lost chunks compress, and what root has in their place doesn't, or does too.
func (f *front) turnedToNoise(ctx context.Context, lost []chunk.Chunk, old, root chunk.Name) (noise, legible bool, err error) {
	if compressedShare(lost) > compressible {
		return false, false, nil
	}
	changed, err := f.changes(ctx, old, root, chunk.Name{})
	if err != nil {
		return false, false, err
	}
	gained, err := changed.read(ctx, f.Store)
	share := compressedShare(gained)
	return share > incompressible, share > 0 && share <= compressible, err
}
