package front

import (
	"context"
	"errors"
	"slices"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

const (
	// leeway is how many times its usual amount a backup may replace.
	leeway = 2
	// excused is the most backups whose leeway adds up. Otherwise a nightly dump would in time excuse any loss beside it.
	excused = 8
	// drift is the share by which one backup can change what is usual.
	drift = 1.0 / 16
	// rounds is how often content must be replaced to be taken for rotating. Ransomware replaces it once.
	rounds = 3
	// crowd is how many changed files of a class are read, which finds the share of them that the slowest rewrite takes in a day.
	crowd = 1024
)

// assessRenewal covers the content that can't be judged, since it does not compress and so looks the same edited,
// replaced or encrypted. It goes by no format or size. Once a job replaces more of it than usual, at a pace that
// adds up to a rewrite, retention keeps the last snapshot from before. It flags nothing.
func (f *front) assessRenewal(ctx context.Context, s *record.Snapshot, p past) error {
	last := p.newest(func(was *record.Snapshot) bool { return s.Shrunken || !was.Shrunken })
	if last == nil {
		return nil
	}
	s.Renewal.Usual = last.Snapshot.Renewal.Usual
	for _, steady := range p.steady {
		if !endangers(s, &steady.Snapshot) {
			continue
		}
		renewal, err := f.renewalSince(ctx, s, p, steady, last)
		// Trouble with an old snapshot must cost neither it nor the new one.
		if err != nil {
			renewal = last.Snapshot.Renewal
			renewal.Unusual++
		}
		if s.Renewal = renewal; renewal.Unusual > 0 {
			break
		}
	}
	return context.Cause(ctx)
}

// renewalSince compares s with a steady snapshot, and with the last one.
func (f *front) renewalSince(ctx context.Context, s *record.Snapshot, p past, steady, last *catalog.Entry) (record.Renewal, error) {
	was, before := &steady.Snapshot, last.Snapshot.Renewal
	usual, backups := amountOf(before.Usual), before.Unusual+1
	nightly := allowanceOf(s, &last.Snapshot, usual, 1)
	step, err := f.replaced(ctx, nightly, s.Root, p.third(last))
	allowed, total := nightly, step
	if err == nil && steady.ID != last.ID {
		allowed = allowanceOf(s, was, usual, backups)
		total, err = f.replaced(ctx, allowed, s.Root, p.third(steady))
	}
	if err != nil {
		return before, err
	}
	if last.Snapshot.Turnover.Backups() == 0 || last.Snapshot.MadeBy == (record.Job{}) { // Nothing says yet what is usual.
		usual, total.all = step.all, amount{}
	}
	if allowed.covers(total) {
		return record.Renewal{Usual: step.all.atMost(usual.times(1 + drift)).atLeast(usual.times(1 - drift)).volume()}, nil
	}
	excess := amountOf(before.Excess).plus(step.all.beyond(usual.times(leeway)))
	if excess.files >= rounds*total.all.files {
		total.all.files = 0
	}
	if excess.bytes >= rounds*total.all.bytes {
		total.all.bytes = 0
	}
	if allowed.covers(total) {
		return record.Renewal{Usual: step.all.atLeast(usual).volume()}, nil
	}
	return record.Renewal{Unusual: backups, Usual: usual.volume(), Excess: excess.volume()}, nil
}

// replacement is content that does not compress, and has given way to other data.
type replacement struct {
	// once is the part that did so under its own name or with its own size, and not as a dump does. That is never usual.
	all, once amount
}

// allowance is how much of a snapshot may be replaced: what is usual, and a share of its content besides.
type allowance struct {
	of *record.Snapshot
	amount
	share float64
}

// allowanceOf returns how much of was may have been replaced by s, so many backups later.
func allowanceOf(s, was *record.Snapshot, usual amount, backups uint32) allowance {
	return allowance{of: was, amount: usual.times(leeway * float64(min(backups, excused))), share: leastLoss(s, was, backups)}
}

func (a allowance) covers(r replacement) bool {
	return a.isSlow(r.all.beyond(a.amount)) && a.isSlow(r.once)
}

func (a allowance) isSlow(lost amount) bool {
	return lost.shareOf(amount{float64(a.of.Files), float64(a.of.Bytes)}) <= a.share
}

// replaced estimates the replacement of a snapshot's content in the tree at root.
// Looking for what has moved means reading the whole tree, so it does that only if more is gone than is allowed.
func (f *front) replaced(ctx context.Context, allowed allowance, root chunk.Name, third thirdTree) (gone replacement, err error) {
	old := allowed.of.Root
	var sized echo
	for _, anywhere := range []chunk.Name{{}, root} {
		changed := &changeSample{more: crowd - sampleSize}
		if err = f.addChanges(ctx, changed, root, old, anywhere); err != nil || allowed.isSlow(changed.amount()) {
			return replacement{}, err
		}
		if anywhere.IsZero() {
			if sized, err = f.echoOf(ctx, old, root, third); err != nil {
				return replacement{}, err
			}
		}
		if gone, err = f.lostDense(ctx, changed, third, sized); err == nil {
			gone.all, err = f.madeUp(ctx, gone.all, old, root)
		}
		if err != nil || allowed.covers(gone) {
			break
		}
	}
	return gone, err
}

// madeUp returns the part of what is gone from old for which root has gained half as many bytes. The rest was merely deleted.
func (f *front) madeUp(ctx context.Context, gone amount, old, root chunk.Name) (amount, error) {
	if gone.bytes == 0 {
		return gone, nil
	}
	var come amount
	err := f.diffChunks(ctx, old, root, func(item manifest.Item) error {
		if come.add(item); 2*come.bytes >= gone.bytes {
			return errEnough
		}
		return nil
	})
	if errors.Is(err, errEnough) {
		return gone, nil
	}
	return gone.times(2 * come.bytes / gone.bytes), err
}

// isDense reports whether the chunk does not compress, and not just because it is short.
func (f *fate) isDense() bool { return f.Size >= slightOverhead && f.packed > compressible }

// lostDense estimates how much of a change does not compress, and is no mere edit.
func (f *front) lostDense(ctx context.Context, changed *changeSample, third thirdTree, sized echo) (lost replacement, err error) {
	for _, s := range append(changed.firsts[:], changed.rest) {
		var seen, gone, once amount
		for items := range slices.Chunk(s.items, sampleSize) {
			fates, err := (&sample{items: items}).fates(ctx, f.Store)
			if err != nil {
				return lost, err
			}
			for _, fate := range fates {
				if seen.add(fate.Item); !fate.isDense() || fate.survives() {
					continue
				}
				gone.add(fate.Item)
				if now := namesake(fate.File); now == nil && sized.repeats(fate.File.Entry) ||
					now != nil && couldHold(fate.File.Entry, now) && !f.isRenewed(ctx, fate.File, now, third) {
					once.add(fate.Item)
				}
			}
		}
		lost = replacement{lost.all.plus(s.part(gone, seen)), lost.once.plus(s.part(once, seen))}
	}
	return lost, nil
}
