package collect

import (
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/store"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

const (
	// While other sites make snapshots, a drop waits for the WAN. So emptied packs gather for dropEvery, or up to mostEmptied, whose drop fits in longestPause.
	dropEvery, mostEmptied = time.Minute, 1 << 12
	// longestPause bounds how long the site takes no records from other sites, for the sake of one drop.
	longestPause = 10 * time.Second
	// Each entry of a drop looks at every lost snapshot. So it takes at least one pack for so many of those, which cost about the same.
	lostPerPack = 4
)

// heard describes the pending snapshots that a drop has allowed for.
type heard struct {
	// Through is the last catalog.Entry's Seq.
	Through uint64
	// Lost are those that no site had whole, so that part of their manifests may not have been read.
	Lost []record.ID
}

// coveredDrop is a drop that holds only while the site has heard of nothing more.
type coveredDrop struct {
	Heard heard
	Drop  packtable.Dropping
}

var errOvertaken = rpc.Errorf(rpc.Conflict, "the site has heard of a snapshot since the drop was proven safe")

func dropCommand(c *catalog.Catalog) consensus.Command[coveredDrop, uint64] {
	return consensus.Command[coveredDrop, uint64]{Kind: "collect.drop", Irreversible: true, Apply: func(tx kv.Tx, at consensus.Position, req *coveredDrop) (*uint64, error) {
		lookup := c.Snapshots.Lookups(tx)
		returned := func(id record.ID) bool {
			e, _ := lookup(id)
			return e.Pending() && !e.Lost()
		}
		if overtaken := c.Snapshots.LastPending(tx) != req.Heard.Through || slices.ContainsFunc(req.Heard.Lost, returned); overtaken {
			return nil, errOvertaken
		}
		return packtable.Drop.Apply(tx, at, &req.Drop)
	}}
}

// emptied is a pack that has been proven to hold nothing that its verdict calls live.
type emptied struct {
	proof store.Emptied
	// garbage is what dropping it gives back.
	garbage uint64
}

// drop has it proven that packs hold nothing that is needed, and drops them now or with later ones. It is given what each gives back.
func (u *sweeper) drop(ctx context.Context, garbage map[packtable.Number]uint64) error {
	if err := u.prove(ctx, garbage); err != nil {
		return err
	}
	var quiet bool
	u.Group.Look(func(r kv.Reader) { quiet = u.Catalog.Snapshots.LastPending(r) == u.covered.through })
	if quiet || time.Since(u.dropped) >= dropEvery || len(u.emptied) >= mostEmptied || u.cramped || u.needsRoom() {
		return u.dropEmptied(ctx)
	}
	return nil
}

func (u *sweeper) prove(ctx context.Context, garbage map[packtable.Number]uint64) error {
	u.enter(ctx, stepProve)
	return spread(ctx, u, doProve, slices.Values(u.batches(slices.Sorted(maps.Keys(garbage)))), func(packs []packtable.Number, proofs *[]store.Emptied) {
		u.crowded = u.crowded || len(*proofs) < len(packs)
		for _, p := range *proofs {
			u.emptied[p.Pack] = emptied{p, garbage[p.Pack]}
			delete(u.revived, p.Pack)
		}
	})
}

// batches cuts those of the packs that are still there into the work of one order each.
func (u *sweeper) batches(numbers []packtable.Number) [][]packtable.Number {
	var packs []weight
	for _, n := range numbers {
		if p := u.Store.Table.Pack(n); p != nil {
			packs = append(packs, weight{Pack: n, Chunks: p.Chunks})
		}
	}
	return slices.Collect(orders(slices.Values(packs), orderBytes))
}

// dropEmptied drops the emptied packs. Each attempt first covers the snapshots that came during the one before.
// Once those get no fewer, it makes a last attempt while the site takes no records from other sites.
func (u *sweeper) dropEmptied(ctx context.Context) error {
	if len(u.emptied) == 0 {
		return nil
	}
	defer func() {
		for n, e := range u.emptied {
			if u.Store.Table.Pack(n) == nil {
				u.freed += e.garbage - min(e.garbage, u.growth[n])
			}
		}
		clear(u.emptied)
		u.dropped = time.Now()
	}()
	for before := math.MaxInt; ; {
		came, err := u.tryDrop(ctx)
		if !errors.Is(err, errOvertaken) {
			return err
		}
		if came >= before {
			break
		}
		before = came
	}
	defer u.PauseRecords(ctx, longestPause)()
	if _, err := u.tryDrop(ctx); !errors.Is(err, errOvertaken) {
		return err
	}
	return errWaiting
}

// tryDrop is one attempt. It returns how many snapshots it had to cover.
func (u *sweeper) tryDrop(ctx context.Context) (int, error) {
	claim, came, err := u.cover(ctx)
	if err != nil {
		return 0, err
	}
	again := slices.DeleteFunc(slices.Sorted(maps.Keys(u.emptied)), func(n packtable.Number) bool { return !u.revived[n] })
	for _, batch := range u.batches(again) {
		garbage, err := u.copyAll(ctx, [][]packtable.Number{batch})
		if err != nil {
			return 0, err
		}
		for n := range garbage { // What was copied the first time now looks like garbage too.
			garbage[n] = min(garbage[n], u.emptied[n].garbage)
		}
		if err := u.prove(ctx, garbage); err != nil {
			return 0, err
		}
	}
	var proofs []store.Emptied
	for n, e := range u.emptied {
		if !u.revived[n] && u.Store.Table.Pack(n) != nil {
			proofs = append(proofs, e.proof)
		}
	}
	u.enter(ctx, stepDrop)
	_, err = u.Store.DropBy(ctx, proofs, u.sentence, len(claim.Lost)/lostPerPack, func(ctx context.Context, d *packtable.Dropping) (*uint64, error) {
		return dropCommand(u.Catalog).Propose(ctx, u.Group, &coveredDrop{claim, *d})
	})
	if err == nil && len(proofs) > 0 {
		u.Store.SweepUnless(ctx, false, u.laggards.has)
	}
	return came, err
}
