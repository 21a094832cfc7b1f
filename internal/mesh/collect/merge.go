package collect

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"meshvault/internal/format/chunk"
	"meshvault/internal/site/kv"
	"meshvault/internal/site/packtable"
	"meshvault/internal/site/store"
)

const (
	// A quiet site merges once it has fewPacks new ones, in batches of quietBatch.
	fewPacks, quietBatch = 256, 1024
	// busyBatch is both for a site that is not quiet. It is large, because each
	// batch makes the gate repeat the checks that are under way.
	busyBatch = 1 << 16
	// busyRest is how many times Timing.Quiet a site rests after a failure, or between such batches.
	busyRest = 10
	// orderFill is how many full packs an order makes, and smallFill the fill under which a pack is merged.
	orderFill, smallFill = 4, 0.5
	// fullLeans is the packs that a full one leans on. Each read of a patch looks at all their rows.
	fullLeans = 128
)

// merger joins the packs that writers, who can't wait to fill them, have left
// small. It keeps every chunk, so it needs no marks and its cost follows the new
// data alone. It lives in the leader's memory: a new leader reads the table again.
type merger struct {
	*Collector
	// done is the last pack that needs no further look.
	done packtable.Number
	// active is when a pin was last open, and ended when a batch last did.
	active, ended time.Time
	failed        bool
}

// part is a pack that is to be merged.
type part struct {
	pack packtable.Number
	fill float64
}

// due returns the size of the batch to merge now, or zero.
func (m *merger) due(now time.Time) (batch int) {
	busy := m.busy.Load()
	if busy {
		m.active = now
	}
	quiet, rested := !busy && now.Sub(m.active) >= m.Timing.Quiet, now.Sub(m.ended) >= busyRest*m.Timing.Quiet
	least, batch := busyBatch, busyBatch
	if quiet {
		least, batch = fewPacks, quietBatch
	}
	if !rested && (m.failed || !quiet) || m.crowded() || !m.Store.Sound() {
		return 0
	}
	m.Group.Look(func(r kv.Reader) {
		next := packtable.Page(packtable.After(r, m.done+uint64(least)-1), 1)
		if len(next) == 0 || next[0].Added > oldestPin(r, math.MaxUint64) {
			batch = 0
		}
	})
	return batch
}

// merge does one batch. If stop ends first, what it has not dropped is pardoned.
func (m *merger) merge(ctx, stop context.Context, batch int) {
	began := time.Now()
	groups, upTo, err := m.gather(stop, batch)
	var merged int
	var copied uint64
	if err == nil && len(groups) > 0 {
		merged, copied, err = m.join(ctx, stop, groups, batch == quietBatch)
		m.Log.Info("merged small packs", "packs", merged, "copied_bytes", copied, "seconds", time.Since(began).Seconds())
	}
	if m.ended, m.failed = time.Now(), err != nil && stop.Err() == nil && !errors.Is(err, errGaveWay); m.failed {
		m.Log.Info("small packs will be merged later", "reason", err)
	}
	if err == nil {
		m.done = upTo
	}
}

// gather returns about batch small packs, as the work of one order each, and the last pack
// that it looked at. It stops at those that a running backup may have written.
func (m *merger) gather(ctx context.Context, batch int) (groups [][]packtable.Number, upTo packtable.Number, err error) {
	var blocks, patches []part
	upTo = m.done
	for more := true; more && len(blocks)+len(patches) < batch; {
		var numbers []packtable.Number
		began := time.Now()
		m.Group.Look(func(r kv.Reader) {
			horizon, page := oldestPin(r, math.MaxUint64), packtable.Page(packtable.After(r, upTo), orderPacks)
			page = slices.DeleteFunc(page, func(p *packtable.Pack) bool { return p.Added > horizon })
			more = len(page) == orderPacks
			for _, p := range page {
				if upTo = p.Number; fill(p, 0) < smallFill && p.Condemned == 0 && packtable.LastLeaner(r, p.Number) == 0 {
					numbers = append(numbers, p.Number)
				}
			}
		})
		packs, err := m.trailers(ctx, numbers)
		if m.rest(ctx, yield*time.Since(began)); err != nil || ctx.Err() != nil {
			return nil, 0, errors.Join(err, ctx.Err())
		}
		for _, c := range packs {
			if p := (part{c.Number, fill(c.Pack, c.plain())}); p.fill < smallFill && c.Leans == nil {
				blocks = append(blocks, p)
			} else if p.fill < smallFill {
				patches = append(patches, p)
			}
		}
	}
	return append(grouped(blocks), grouped(patches)...), upTo, nil
}

// fill says how near a pack is to the first limit that it would meet.
func fill(p *packtable.Pack, plain uint64) float64 {
	return max(store.Fill(p, plain), float64(p.Chunks)/orderChunks, float64(len(p.Leans))/fullLeans)
}

// grouped keeps the order in which packs were written, and so keeps a file's chunks together.
func grouped(parts []part) (groups [][]packtable.Number) {
	total := math.Inf(1)
	for _, p := range parts {
		if total += p.fill; total > orderFill || len(groups[len(groups)-1]) == quietBatch {
			groups, total = append(groups, nil), p.fill
		}
		groups[len(groups)-1] = append(groups[len(groups)-1], p.pack)
	}
	return slices.DeleteFunc(groups, func(g []packtable.Number) bool { return len(g) == 1 })
}

var errGaveWay = errors.New("the site has other work, or little room")

// join condemns the packs, and then copies and drops them a wave at a time.
func (m *merger) join(ctx, stop context.Context, groups [][]packtable.Number, giveWay bool) (merged int, copied uint64, err error) {
	k, err := m.hire(stop, merging)
	if err != nil {
		return 0, 0, err
	}
	defer k.dismiss(ctx)
	all := slices.Concat(groups...)
	defer func() {
		left := slices.DeleteFunc(all, func(n packtable.Number) bool { return m.Store.Pack(n) == nil })
		err = errors.Join(m.Store.Pardon(ctx, left, m.Group.Applied()), err)
	}()
	m.reached(stop, stepCondemn)
	sentence, err := m.Store.Condemn(ctx, all)
	if err != nil {
		return 0, 0, err
	}
	// Nothing comes to lean on a condemned pack, but something may have just done so.
	var leanedOn []packtable.Number
	m.Group.Look(func(r kv.Reader) {
		leanedOn = slices.DeleteFunc(slices.Clone(all), func(n packtable.Number) bool { return packtable.LastLeaner(r, n) == 0 })
	})
	if err := m.Store.Pardon(ctx, leanedOn, sentence); err != nil {
		return 0, 0, err
	}
	for wave := range slices.Chunk(groups, lanes*len(k.Workers)) {
		if m.reached(stop, stepCopy); m.crowded() || giveWay && m.busy.Load() {
			return merged, copied, errGaveWay
		}
		if err := spread(stop, k, doMerge, slices.Values(wave), func(_ []packtable.Number, bytes *uint64) { copied += *bytes }); err != nil {
			return merged, copied, err
		}
		m.reached(stop, stepDrop)
		emptied := slices.Concat(wave...)
		if _, err := m.Store.Drop(ctx, emptied, sentence); err != nil {
			return merged, copied, err
		}
		merged += len(emptied)
	}
	return merged, copied, nil
}

var doMerge = orderMethod[[]packtable.Number, uint64]("merge")

// copyAll makes all chunks of condemned packs durable in other packs.
func (t *task) copyAll(ctx context.Context, packs []packtable.Number) (*uint64, error) {
	defer t.pace(ctx, time.Now())
	copied, err := t.Store.Rewrite(ctx, packs, func(chunk.Name) bool { return true })
	return &copied, err
}
