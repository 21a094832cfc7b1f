package replicate

import (
	"context"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/schedule"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/formats"
	"github.com/meshvault/meshvault/internal/snapshots/gate"
	"github.com/meshvault/meshvault/internal/wait"
)

// A batch takes the steps of a transfer for hundreds of snapshots at once: a check, a plan,
// a check, the segments, and a check that lists them. See journal/batches-of-snapshots.md.

const (
	// A site has up to batchesPerNode batches of each class under way for each node, and mostBatches in all.
	batchesPerNode, mostBatches = 4, 32
	// vainChecks is how many checks in a row may list nothing: one lacks the manifests, and one the chunks.
	vainChecks = 2
	// mostOvertaken is how often a collection, a failure or the freeing of a snapshot may void a batch's proofs.
	mostOvertaken = 3
	// A batch that has listed some snapshots ends after longestBatch, so that the rest may join others that suit their holders.
	longestBatch = 10 * time.Second
	// holdersEvery is how often a batch that waits for its links looks for further holders.
	holdersEvery = 500 * time.Millisecond
)

// batchFetch is the fetching of a schedule.Batch.
type batchFetch struct {
	*director
	*schedule.Batch
	// outcomes has the snapshots that are listed or unwanted, and those that must go alone.
	outcomes map[record.ID]schedule.Outcome
}

// chain is snapshots of one job, of which each resembles the one before it, and the first resembles base.
type chain struct {
	base      catalog.Entry
	snapshots []catalog.Entry
	// next, unless zero, is the tree of a listed snapshot that resembles the last.
	next chunk.Name
}

// mayBatch reports whether all nodes and sites know batches.
func mayBatch(r kv.Reader) bool { return formats.BetweenSites(r) >= 7 }

// startBatches needs the director's mutex.
func (d *director) startBatches() {
	most := 0
	d.Group.Look(func(r kv.Reader) {
		if mayBatch(r) && !d.full {
			most = min(batchesPerNode*len(consensus.MembersOf(r)), mostBatches)
		}
	})
	d.queue.LimitBatches(most)
	for next := d.queue.NextBatch(time.Now()); next != nil; next = d.queue.NextBatch(time.Now()) {
		d.noteWork(time.Now()) // The work may have come since the last tick.
		b := &batchFetch{director: d, Batch: next, outcomes: map[record.ID]schedule.Outcome{}}
		d.wg.Go(func() {
			defer wait.Wake(d.wake)
			began := time.Now()
			unfinished, err := b.run()
			left := b.chains()
			d.Log.Debug("fetched a batch", "runs", len(b.Runs), "ended", len(b.outcomes), "chains_left", len(left), "took", time.Since(began), "error", err)
			b.end(left, unfinished)
		})
	}
}

// run ends when all are listed, the rest gets no further, or it has run for long and is unfinished.
func (b *batchFetch) run() (unfinished bool, _ error) {
	began := time.Now()
	ctx, stop := wait.Unless(b.ctx, time.Second, b.isFull)
	defer stop()
	for vain, overtaken, failed := 0, 0, false; ; {
		chains := b.chains()
		if len(chains) == 0 {
			return false, nil
		}
		found, err := b.check(ctx, chains)
		listed := false
		if err == nil {
			listed, err = b.list(ctx, chains, found.Chains)
		}
		if (gate.MayRetry(err) || rpc.CodeOf(err) == rpc.NotFound) && overtaken < mostOvertaken {
			overtaken++
			continue
		}
		if err != nil {
			return false, err
		}
		plan := planOfChains(chains, found.Chains)
		lacks := plan != nil || len(found.Wants) > 0
		if vain++; listed {
			vain = 0
		}
		if failed || vain > vainChecks || !lacks && !listed {
			return false, nil
		}
		if listed && time.Since(began) > longestBatch {
			return true, nil
		}
		failed = lacks && !b.fetch(ctx, chains, found.Wants, plan)
	}
}

// chains returns the snapshots that the site still fetches, and notes the outcomes of the others.
func (b *batchFetch) chains() (chains []chain) {
	var holders []*peer
	if p := b.Peers.get(b.Holders[0]); p != nil {
		holders = append(holders, p)
	}
	for _, run := range b.Runs {
		b.Group.Look(func(r kv.Reader) {
			var lacked []catalog.Entry
			lookup := b.Catalog.Snapshots.Lookups(r)
			for _, t := range run {
				if _, ended := b.outcomes[t.ID]; ended {
					continue
				}
				switch e, _ := lookup(t.ID); {
				case e.Listed():
					b.outcomes[t.ID] = schedule.Over
				case !e.Fetched():
					b.outcomes[t.ID] = schedule.Unwanted
				default:
					lacked = append(lacked, e)
				}
			}
			if len(lacked) == 0 {
				return
			}
			if c := b.chainOf(r, lacked, holders); c.base.Listed() || lacked[0].Snapshot.Bytes < minCandidateBytes {
				chains = append(chains, c)
			} else { // Alone, it may borrow another dataset's bases.
				b.giveUp(c, schedule.Again)
			}
		})
	}
	return chains
}

// chainOf leads from a run's older listed neighbour to its newer, or backwards from the newer if there is no other. The run comes oldest first.
func (b *batchFetch) chainOf(r kv.Reader, run []catalog.Entry, holders []*peer) chain {
	first, last := view{Entry: run[0], holders: holders}, view{Entry: run[len(run)-1], holders: holders}
	older, _ := b.Catalog.Snapshots.Neighbours(r, &first.Entry)
	_, newer := b.Catalog.Snapshots.Neighbours(r, &last.Entry)
	before, after := first.nearest(older), last.nearest(newer)
	if before.Listed() || !after.Listed() {
		return chain{before, run, after.Snapshot.Root}
	}
	slices.Reverse(run)
	return chain{base: after, snapshots: run}
}

// check has a node put the chains before the gate.
func (b *batchFetch) check(ctx context.Context, chains []chain) (*settleResult, error) {
	order := &settleOrder{Chains: make([]gate.Chain, len(chains)), After: b.Group.Committed(), Room: b.Room}
	for i, c := range chains {
		order.Chains[i].Base, order.Chains[i].Next = c.base.ID, c.next
		order.Hosts = append(order.Hosts, c.snapshots[0].Snapshot.Host)
		for _, e := range c.snapshots {
			order.Chains[i].Trees = append(order.Chains[i].Trees, e.Snapshot.Root)
		}
	}
	// That node unpacks the batch's first segments, and so has most of what the gate will read.
	return consensus.CallMember(ctx, b.Group, b.Client, b.anyNode(int(b.Runs[0][0].Backup[0])), doSettle, order)
}

// list reports whether a check has proved anything, and lists that.
func (b *batchFetch) list(ctx context.Context, chains []chain, found []chainResult) (bool, error) {
	var proven []gate.ProvenChain
	for i, f := range found {
		if f.Proof != nil {
			proven = append(proven, gate.ProvenChain{IDs: idsOf(chains[i].snapshots[:f.Proof.Whole()]), Proof: f.Proof})
		}
	}
	if len(proven) == 0 {
		return false, nil
	}
	return true, b.Gate.ListChains(ctx, proven...)
}

func idsOf(entries []catalog.Entry) (ids []record.ID) {
	for _, e := range entries {
		ids = append(ids, e.ID)
	}
	return ids
}

// planOfChains returns the plan of the manifests that a check has missed, or nil.
func planOfChains(chains []chain, found []chainResult) *schedule.Plan {
	var plan schedule.Plan
	for i, f := range found {
		if f.Described == nil {
			continue
		}
		c, base := chains[i], chains[i].base
		if *f.Described > 0 {
			base = c.snapshots[*f.Described-1]
		}
		plan.Chains = append(plan.Chains, schedule.Chain{Base: base.Snapshot.Root, Snapshots: idsOf(c.snapshots[*f.Described:])})
	}
	if plan.Chains == nil {
		return nil
	}
	return &plan
}

// fetch returns when the segments are durable. It reports false if some have been given up.
func (b *batchFetch) fetch(ctx context.Context, chains []chain, wants []want, plan *schedule.Plan) bool {
	b.mu.Lock()
	t, done := b.queue.BatchErrand(b.Batch, scheduled(wants, 0), plan)
	b.mu.Unlock()
	for holders, waiting := b.Holders, true; waiting; {
		if more := b.moreHolders(chains, holders); more != nil {
			b.mu.Lock()
			holders = slices.Concat(holders, more)
			b.queue.Holders(t, holders)
			b.mu.Unlock()
		}
		wait.Wake(b.wake)
		select {
		case <-done:
			waiting = false
		case <-ctx.Done():
			waiting = false
		case <-time.After(holdersEvery):
		}
	}
	b.mu.Lock()
	b.queue.EndErrand(t)
	arriving, failures := b.claims.demand(t), t.Failures
	b.mu.Unlock()
	wait.Wake(b.wake)
	return awaitAttempts(ctx, arriving) && failures == 0
}

// moreHolders returns the further sites that list all of the chains, or nil.
func (b *batchFetch) moreHolders(chains []chain, known []string) (more []string) {
	b.Group.Look(func(r kv.Reader) {
		lookup := b.Catalog.Snapshots.Lookups(r)
		first, _ := lookup(chains[0].snapshots[0].ID)
		for _, site := range first.Holders {
			lacks := func(was catalog.Entry) bool { e, _ := lookup(was.ID); return !slices.Contains(e.Holders, site) }
			if !slices.Contains(known, site) && !slices.ContainsFunc(chains, func(c chain) bool { return slices.ContainsFunc(c.snapshots, lacks) }) {
				more = append(more, site)
			}
		}
	})
	return more
}

// end has the first snapshot of each chain that is left go alone, since the rest may only have waited for it.
// If the batch has listed nothing, they all do. If it is unfinished, none does.
func (b *batchFetch) end(left []chain, unfinished bool) {
	rest := schedule.Failed
	for _, outcome := range b.outcomes {
		if outcome == schedule.Over {
			rest = schedule.Again
		}
	}
	holders := map[record.ID][]string{}
	for _, c := range left {
		if b.giveUp(c, rest); unfinished {
			b.outcomes[c.snapshots[0].ID] = schedule.Again
		}
		for _, e := range c.snapshots {
			holders[e.ID] = e.Holders
		}
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, t := range slices.Concat(b.Runs...) {
		if sites, isLeft := holders[t.ID]; isLeft {
			b.queue.Holders(t, sites)
		}
	}
	b.queue.EndBatch(time.Now(), b.Batch, b.outcomes)
}

// giveUp has a chain's first snapshot go alone.
func (b *batchFetch) giveUp(c chain, rest schedule.Outcome) {
	for _, e := range c.snapshots {
		b.outcomes[e.ID] = rest
	}
	b.outcomes[c.snapshots[0].ID] = schedule.Failed
}

// oneOfEachHost returns snapshots by which a holder can tell whether the site may have all of a batch, or nil for none.
func oneOfEachHost(b *schedule.Batch) (ids []record.ID) {
	if b == nil {
		return nil
	}
	seen := map[string]bool{}
	for _, run := range b.Runs {
		if host := run[0].Dataset.Host; !seen[host] {
			ids, seen[host] = append(ids, run[0].ID), true
		}
	}
	return ids
}
