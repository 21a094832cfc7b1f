package detect

import (
	"context"
	"errors"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/record"
)

var errUnreadable = errors.New("the site lacks part of a snapshot")

// trees reads snapshots.
type trees struct{ nodes, chunks chunk.Source }

// Content is counted in two units, and judged in each, so that neither a large file nor a crowd of small ones hides the rest.
const (
	inBytes = iota
	inFiles
	units
)

// difference is what a diff of two snapshots shows.
type difference struct {
	losses [units]loss
	// small means that the job has too few files to be flagged for the share of them that is lost.
	small bool
	// quiet means that little has gone, and little has come.
	quiet bool
}

func (d difference) share() float64 {
	if d.small {
		return d.losses[inBytes].share
	}
	return max(d.losses[inBytes].share, d.losses[inFiles].share)
}

// loss is the content of a snapshot that a later one has neither kept, moved, edited nor compressed.
type loss struct {
	share float64
	// archived is a further share that may be in archives that were not opened.
	archived float64
	// replaced means that at least half as much has come, and hollow that under a quarter has, as when files turn into holes or zeros.
	replaced, hollow bool
	// legible means that most of what has come is no noise, and overwritten that most of what is lost was in files that are no smaller now.
	legible, overwritten bool
	// noisier means that most of what is lost was legible, and that noise has come.
	// encrypted adds that little has come that is legible. Both also hold if the lost files have gained an extension.
	noisier, encrypted bool
	// packed means that most of what is lost was text, and has given way to formatted files, such as archives with a password.
	packed bool
}

// measure finds what now has lost of was. Its work follows what has changed. It reads
// file data only if a notable share has, and then a sample of a fixed size.
func (t trees) measure(ctx context.Context, was, now *record.Snapshot) (d difference, err error) {
	gone, come := newChange(), newChange()
	if was.Root != now.Root { // Otherwise nothing need be read.
		if was, err = t.hideDisplaced(ctx, was); err == nil {
			now, err = t.hideDisplaced(ctx, now)
		}
		if err != nil {
			return d, err
		}
	}
	t.nodes = &inTurn{t.nodes, make(chan struct{}, 1)}
	added, stop := t.diffAhead(ctx, was.Root, now.Root)
	defer stop()
	changed := &trail{nodes: t.nodes, read: map[chunk.Name]bool{}}
	if err := (trees{nodes: changed}).diff(ctx, now.Root, was.Root, func(item manifest.Item) error { gone.add(item); return nil }); err != nil {
		return d, err
	}
	all, err := t.content(ctx, was, gone.by[inBytes].total/much, changed)
	if err != nil {
		return d, err
	}
	match := newMatcher(gone)
	if err := added(func(item manifest.Item) { match.add(come.add(item)) }); err != nil {
		return d, err
	}
	d.quiet, d.small = true, all[inFiles] < fewFiles
	for unit := range units {
		went, came, whole := &gone.by[unit], &come.by[unit], max(1, all[unit])
		d.quiet = d.quiet && (max(went.total, came.total) < notable*whole || d.small && unit == inFiles)
		if d.losses[unit], err = t.lossOf(ctx, went, came, whole); err != nil {
			return d, err
		}
	}
	return d, nil
}

// hideDisplaced returns s without its displaced entries, and makes t read that. They would hide
// an attack that ran during the backup, and blame it on the next.
func (t *trees) hideDisplaced(ctx context.Context, s *record.Snapshot) (_ *record.Snapshot, err error) {
	bare := *s
	bare.Root, t.nodes, err = manifest.WithoutDisplaced(ctx, t.nodes, s.Root)
	return &bare, err
}

func (t trees) lossOf(ctx context.Context, went, came *sample, whole float64) (loss, error) {
	if went.total < notable*whole {
		return loss{share: went.total / whole}, nil
	}
	lost, err := went.estimate(ctx, t.chunks)
	l, most := loss{share: min(1, lost.total()/whole), archived: lost.archived / whole}, half*lost.total()
	if err != nil || l.share < notable {
		return l, err
	}
	gained, err := came.estimate(ctx, t.chunks)
	l.replaced, l.hollow, l.legible = came.total >= most, came.total-gained.zeros < most/2, gained.legible() > gained.noise
	l.overwritten = lost.overwritten > most
	l.noisier = lost.legible() > most && gained.noise-lost.noise > most/2
	l.encrypted = l.noisier && lost.legible()-gained.legible() > most
	if lost.suffixed > most {
		l.noisier, l.encrypted = true, true
	}
	l.packed = lost.text-gained.text > most && gained.formatted-lost.formatted > most
	return l, err
}

// diffAhead begins a diff whose items are needed later. finish visits them, and stop must follow in any case.
func (t trees) diffAhead(ctx context.Context, base, target chunk.Name) (finish func(visit func(manifest.Item)) error, stop func()) {
	const batchItems, batchesAhead = 256, 64 // about 8 MB
	ctx, cancel := context.WithCancel(ctx)
	batches := make(chan []manifest.Item, batchesAhead)
	var err error
	go func() {
		defer close(batches)
		var batch []manifest.Item
		err = t.diff(ctx, base, target, func(item manifest.Item) error {
			if batch = append(batch, item); len(batch) == batchItems {
				batches <- batch
				batch = nil
			}
			return nil
		})
		batches <- batch
	}()
	finish = func(visit func(manifest.Item)) error {
		for batch := range batches {
			for _, item := range batch {
				visit(item)
			}
		}
		return err
	}
	return finish, func() {
		cancel()
		_ = finish(func(manifest.Item) {}) // Nobody needs the rest.
	}
}

// diff visits the chunks of file data that target has and base lacks.
func (t trees) diff(ctx context.Context, base, target chunk.Name, visit func(manifest.Item) error) error {
	return manifest.Diff(ctx, t.nodes, base, target, func(item manifest.Item) error {
		switch {
		case item.Absent:
			return errUnreadable
		case item.Node:
			return nil
		}
		return visit(item)
	})
}
