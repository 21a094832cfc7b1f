package front

import (
	"context"
	"errors"
	"slices"

	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

const (
	// lookBack is how many of a dataset's snapshots are searched for one of the same sources.
	lookBack = 1024
	// relearn is how many snapshots of version 1 are compared to learn what is usual.
	relearn = 8
	// Less than fewFiles and fewBytes is replaced by any ordinary edit.
	fewFiles = 10
	fewBytes = 1 << 20
	// noiseSample is how many chunks tell whether a snapshot's data compresses.
	noiseSample = 32
)

// past is what a new snapshot is compared with: the unexpired ones of the same sources.
type past struct {
	// recent has the newest first.
	recent []catalog.Entry
	// good is the newest that is not suspect. Without it, the second night of an empty folder would look normal.
	good *catalog.Entry
	// first is the newest that had none before it to be compared with.
	first *catalog.Entry
}

func (f *front) past(r kv.Reader, s *record.Snapshot) (p past) {
	sources, strangers := s.Job(), 0
	for e := range f.Catalog.Dataset(r, s.Host, s.Dataset) {
		was := &e.Snapshot
		if e.Expired {
			continue
		}
		if was.Job() != sources {
			strangers++
			if strangers == lookBack {
				break
			}
			continue
		}
		if len(p.recent) < relearn {
			p.recent = append(p.recent, e)
		}
		if was.Suspect() {
			continue
		}
		if p.good == nil {
			p.good = &e
		}
		if was.Turnover.Backups() == 0 && p.first == nil {
			p.first = &e
		}
		if !was.Turnover.OnlyAtFirst() && (was.Turnover != 0 || len(p.recent) == relearn) {
			break
		}
	}
	return p
}

// changeCounts counts the chunks of files in which a commit differs from its base.
type changeCounts struct {
	base          record.ID
	chunks, bytes uint64
}

func (n *changeCounts) add(item manifest.Item) {
	if !item.Node {
		n.chunks, n.bytes = n.chunks+1, n.bytes+item.Size
	}
}

// assess flags a snapshot that is suddenly far smaller than the last good one, or has
// suddenly lost nearly all of its content, as after ransomware. Retention then keeps that one.
func (f *front) assess(ctx context.Context, s *record.Snapshot, p past, n changeCounts) error {
	if s.Imported { // It follows nothing.
		return nil
	}
	s.Turnover = record.FirstBackup
	if p.good != nil {
		s.Shrunken = s.FarSmaller(&p.good.Snapshot)
	} else { // With nothing to compare it with, only an empty folder or an empty dump is surely wrong.
		s.Shrunken = s.Files <= 1 && s.Bytes == 0
	}
	if len(p.recent) == 0 {
		return nil
	}
	last := &p.recent[0]
	if s.Shrunken { // An unmounted disk says nothing of what is usual.
		s.Turnover = max(last.Snapshot.Turnover, record.FirstBackup)
		return nil
	}
	loss := &loss{}
	var err error
	// What is not shrunken has lost nearly everything only if it has much that is new.
	if was := &last.Snapshot; n.base != last.ID || n.bytes >= was.Bytes/4 || n.chunks >= was.Files/4 {
		if loss, err = f.lossOf(ctx, last, s.Root); err != nil {
			return err
		}
	}
	before, err := f.turnover(ctx, p, last, loss.nearlyAll)
	if err != nil {
		return err
	}
	s.Turnover = before.Then(loss.nearlyAll)
	s.Rewritten, err = f.rewritten(ctx, s, p, loss)
	return err
}

// rewritten judges s, given what it has lost of the snapshot before it.
func (f *front) rewritten(ctx context.Context, s *record.Snapshot, p past, loss *loss) (_ bool, err error) {
	// A second backup can't tell what is usual, but a third that changes little shows that the second was not.
	good, inHindsight := p.good, s.Turnover.OnlyAtFirst() && s.Turnover.Backups() > 1
	if inHindsight {
		good = p.first
	}
	if good == nil {
		return false, nil
	}
	if good.ID != p.recent[0].ID {
		if loss, err = f.lossOf(ctx, good, s.Root); err != nil {
			return false, err
		}
	}
	if !good.Listed && p.recent[0].Snapshot.Rewritten { // Nothing shows that it has recovered.
		return true, nil
	}
	if !loss.nearlyAll || inHindsight {
		return loss.nearlyAll, nil
	}
	usual, err := f.turnover(ctx, p, good, true)
	if err != nil || usual.Backups() > 0 {
		return !usual.Usual(), err
	}
	return f.turnedToNoise(ctx, loss.sample, good.Snapshot.Root, s.Root)
}

// turnover returns e's. If e has none, and it matters, it is worked out from the snapshots before.
func (f *front) turnover(ctx context.Context, p past, e *catalog.Entry, matters bool) (record.Turnover, error) {
	t := e.Snapshot.Turnover
	if t != 0 || !matters {
		return t, nil
	}
	var older *catalog.Entry
	for _, next := range slices.Backward(p.recent) {
		if !next.Listed || next.Snapshot.Suspect() {
			continue
		}
		if older != nil {
			loss, err := f.lossOf(ctx, older, next.Snapshot.Root)
			if err != nil {
				return 0, err
			}
			t = t.Then(loss.nearlyAll)
		}
		older = &next
		if next.ID == e.ID {
			break
		}
	}
	return t, nil
}

// loss is what a tree lacks of a snapshot.
type loss struct {
	nearlyAll bool
	sample    []chunk.Name
}

// lossOf finds the content of old that the tree at root has neither moved nor edited.
func (f *front) lossOf(ctx context.Context, old *catalog.Entry, root chunk.Name) (*loss, error) {
	was, l := &old.Snapshot, &loss{}
	if !old.Listed || was.Files < fewFiles && was.Bytes < fewBytes {
		return l, nil
	}
	// Looking for what has moved means reading the whole tree, so the first pass does without.
	for _, anywhere := range []chunk.Name{{}, root} {
		moved := newTreeSet(f.Store.Nodes(), anywhere, f.Scratch)
		var files, bytes uint64
		l.sample = nil
		err := manifest.Diff(ctx, f.Store.Nodes(), root, was.Root, func(item manifest.Item) error {
			if item.Node || item.Edited {
				return nil
			}
			if has, err := moved.has(ctx, item.Name); has || err != nil {
				return err
			}
			bytes += item.Size
			if item.Offset == 0 {
				files++
			}
			if len(l.sample) < noiseSample {
				l.sample = append(l.sample, item.Name)
			}
			return nil
		})
		moved.close()
		l.nearlyAll = bytes >= was.Bytes-was.Bytes/5 && bytes > 0 || was.Files >= fewFiles && files >= was.Files-was.Files/5
		if err != nil || !l.nearlyAll {
			return l, err
		}
	}
	return l, nil
}

var errSampled = errors.New("the sample is complete")

// turnedToNoise reports whether the lost chunks compress, and what root has in their place doesn't.
func (f *front) turnedToNoise(ctx context.Context, lost []chunk.Name, old, root chunk.Name) (bool, error) {
	var gained []chunk.Name
	err := manifest.Diff(ctx, f.Store.Nodes(), old, root, func(item manifest.Item) error {
		if !item.Node {
			gained = append(gained, item.Name)
		}
		if len(gained) == noiseSample {
			return errSampled
		}
		return nil
	})
	if err != nil && !errors.Is(err, errSampled) {
		return false, err
	}
	if was, err := f.compresses(ctx, lost); !was || err != nil {
		return false, err
	}
	is, err := f.compresses(ctx, gained)
	return !is, err
}

func (f *front) compresses(ctx context.Context, names []chunk.Name) (bool, error) {
	found, err := f.Store.Get(ctx, names)
	var chunks []chunk.Chunk
	for i, data := range found {
		if data != nil {
			chunks = append(chunks, chunk.Chunk{Name: names[i], Data: data})
		}
	}
	plain, encoded := 0, 0
	for _, b := range block.Build(chunks) {
		plain, encoded = plain+b.Size(), encoded+len(b.Encoded)
	}
	return encoded < plain-plain/10, err
}

// sameJob returns the snapshot that a backup of these paths should build on. Two jobs may
// share a dataset, and the dataset's newest is then the other's as often as not.
func (f *front) sameJob(r kv.Reader, s *record.Snapshot, preferred record.ID) record.ID {
	if e, _ := f.Catalog.Lookup(r, preferred); e.Listed && !e.Expired && e.Snapshot.Host == s.Host && e.Snapshot.Dataset == s.Dataset {
		return preferred
	}
	for _, e := range f.past(r, s).recent {
		if e.Listed {
			return e.ID
		}
	}
	return record.ID{}
}
