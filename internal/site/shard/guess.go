package shard

import (
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/budget"
	"github.com/meshvault/meshvault/internal/format/pack"
)

// A spindle that seeks for a restore also reads the shards beside the wanted one. They were written at the same
// time, so the same restore wants them later, or else those of other hosts do. Each is a guess, which saves a seek
// if it is right. See journal/aged-restores.md.
const (
	// seekBytes is what a spindle could read in the time of one seek.
	seekBytes = 1600 << 10
	// A spindle guesses only while longQueue requests wait. Until then a quick answer matters more than its rate.
	longQueue = 12
	// Guesses that have not come true may amount to debtEighths of the windows' memory. Of those, forgivenRate a second are written off, which is 1% of the disk's time.
	debtEighths, forgivenRate = 3, spindleRate / 100
)

// debt is the bytes that a disk has read on a guess. A right guess pays back its bytes, and a seek's worth.
type debt struct {
	bytes int64
	since time.Time
}

// add returns the new amount.
func (d *debt) add(bytes int64) int64 {
	now := time.Now()
	d.bytes = max(d.bytes-int64(now.Sub(d.since).Seconds()*forgivenRate), 0)
	d.bytes, d.since = max(d.bytes+bytes, 0), now
	return d.bytes
}

// debts keeps small shards apart from large ones, so that what guesses save among the first is not lost among the second.
// windows.mu guards it.
type debts struct{ small, large debt }

func (d *debts) beside(w *window) *debt {
	if w.part.Length < denseStride {
		return &d.small
	}
	return &d.large
}

// guessAround returns w and the windows that one operation should read with it, in the order in which they lie.
func (rd *reader) guessAround(d *disk, w *window) []*window {
	ws, account, run := &rd.windows, d.debts.beside(w), []*window{w}
	ws.mu.Lock()
	solvent := account.add(0) < rd.cfg.Memory.Room(budget.Windows)*debtEighths/8
	ws.mu.Unlock()
	if !solvent || d.queue.length() < longQueue {
		return run
	}
	before, after := rd.neighbours(w)
	slices.Reverse(before)
	ws.mu.Lock()
	defer ws.mu.Unlock()
	all := w.span()
	for _, side := range [][]*window{after, before} {
		for _, guess := range side {
			wider := span{min(all.from, guess.span().from), max(all.to, guess.span().to)}
			if wider.pages().size() > sectionSize || wider.size()-all.size()-guess.span().size() > seekBytes {
				break
			}
			if len(ws.held[guess.section]) == 0 {
				guess.guessed, ws.held[guess.section] = account, []*window{guess}
				all, run = wider, append(run, guess)
			}
		}
	}
	account.add(all.size() - w.span().size())
	slices.SortFunc(run, func(a, b *window) int { return comparePlaces(a.at, b.at) })
	return run
}

// neighbours returns a window for each whole shard near w that a restore would have to seek for.
func (rd *reader) neighbours(w *window) (before, after []*window) {
	near, _ := rd.volumes.locations.residentsIn(w.at.Volume, span{max(w.span().to-sectionSize, 0), w.span().from + sectionSize}, sectionSize/PageSize) // The map reports its own faults.
	for _, r := range near {
		found, _ := rd.volumes.locations.find(r.name)
		if found == nil || r.name == w.name || found.Dropped != 0 || found.Label.Index >= found.Label.Code.Data {
			continue
		}
		whole := pack.Range{Length: r.size}
		if first := pieces([]pack.Range{{Length: 1}}, rd.volumes.liveCopies(found), 0)[0]; !first.home {
			continue // Flash has it.
		}
		at := place{Volume: r.at.Volume, Offset: r.at.Offset + dataOffset(r.size)}
		guess := &window{name: r.name, part: whole, content: wasRead, at: at, section: at, ready: make(chan struct{}), readers: 1}
		if at.Offset < w.at.Offset {
			before = append(before, guess)
		} else {
			after = append(after, guess)
		}
	}
	return before, after
}
