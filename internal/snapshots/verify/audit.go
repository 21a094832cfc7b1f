package verify

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/wait"
)

const (
	// tidyEvery is how often the records of damage that has been repaired are deleted.
	tidyEvery = 30 * time.Second
	// lookEvery is how often the leader looks for damage, and retryAfter its pause after a failed audit.
	lookEvery, retryAfter = 250 * time.Millisecond, 2 * time.Second
)

// watchDamage audits the snapshots whenever a pack has been declared damaged, or a read has missed a chunk.
func (v *Verifier) watchDamage(ctx context.Context) {
	for tidied, hoped, traced := time.Now(), time.Now(), (time.Time{}); v.Group.Rest(ctx, lookEvery); {
		var err error
		switch {
		case v.Store.Table.Summary().Unaudited > 0:
			err = v.audit(ctx)
		case time.Since(traced) > retryAfter && v.looks(needsRetracing):
			if traced = time.Now(); v.looks(mayRetrace) {
				_, err = retrace(v.Catalog).Propose(ctx, v.Group, &rpc.Empty{})
			}
		case time.Since(tidied) > tidyEvery:
			tidied, err = time.Now(), v.tidy(ctx)
		case time.Since(hoped) > retryAfter:
			err, hoped = v.reportFinalLosses(ctx), time.Now()
		}
		if err != nil && ctx.Err() == nil {
			v.Log.Warn("the audit of damage will try again", "error", err)
			wait.Sleep(ctx, retryAfter)
		}
	}
}

// audit hides the snapshots that the recorded damage and misses have broken.
func (v *Verifier) audit(ctx context.Context) error {
	if _, err := v.Group.Barrier(ctx); err != nil {
		return err
	}
	var upTo consensus.Position
	var missed map[chunk.Name]bool
	var damaged, anyHost bool
	v.Group.View(func(r kv.Reader, at consensus.Position) {
		upTo, missed = at, packtable.Misses(r)
		for d := range packtable.Damaged(r) {
			damaged, anyHost = true, anyHost || !d.Tracked
		}
	})
	var failure error // Nodes that are away may keep the first walk from ending, and not the second.
	if len(missed) > 0 {
		in := inspection{walkOrder: walkOrder{Depth: readWeak, Urgent: true}}
		in.only = func(_ kv.Reader, e *catalog.Entry) bool { return missed[e.Snapshot.Root] }
		if !damaged {
			// A loss that no damaged pack explains may have hit any snapshot. Until the
			// next audit has looked at them all, this record keeps the gate from trusting them.
			in.beforeHiding = func() error { return v.Store.Table.ReportMiss(ctx, chunk.Name{}) }
		}
		failure = v.inspect(ctx, &in)
	}
	if damaged || missed[chunk.Name{}] {
		in := inspection{walkOrder: walkOrder{Depth: lookUp, Urgent: true}}
		if !anyHost && !missed[chunk.Name{}] {
			in.only = func(r kv.Reader, e *catalog.Entry) bool {
				return packtable.UsesAny(r, packtable.HostOf(e.Snapshot.Host))
			}
		}
		failure = errors.Join(failure, v.inspect(ctx, &in))
	}
	if failure != nil {
		return failure
	}
	return v.Store.Table.Audited(ctx, upTo)
}

func (v *Verifier) tidy(ctx context.Context) error {
	var ids []record.ID
	v.Group.Look(func(r kv.Reader) {
		for _, l := range losses(r) {
			if healed(v.Catalog, r, l.ID) {
				ids = append(ids, l.ID)
			}
		}
	})
	for batch := range slices.Chunk(ids, lossBatch) {
		if _, err := forgetDamage(v.Catalog).Propose(ctx, v.Group, &batch); err != nil {
			return err
		}
	}
	return nil
}
