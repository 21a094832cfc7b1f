package collect

import (
	"context"
	"slices"
	"time"

	"meshvault/internal/api"
	"meshvault/internal/format/chunk"
	"meshvault/internal/format/record"
	"meshvault/internal/mesh/catalog"
	"meshvault/internal/site/consensus"
	"meshvault/internal/site/kv"
	"meshvault/internal/site/packtable"
)

const (
	// lossBatch bounds the snapshots that one command names.
	lossBatch = 128
	// tidyEvery is how often the records of damage that has been repaired are deleted.
	tidyEvery = 30 * time.Second
)

// inspection is a look at listed snapshots.
type inspection struct {
	snapshots int
	read      uint64
	found     map[record.ID]casualties
	// only, if set, chooses the snapshots to look at.
	only func(kv.Reader, *catalog.Entry) bool
	// beforeHiding, if set, is called when chunks prove to be in no pack at all.
	beforeHiding func() error
}

// inspect unlists each snapshot that is not whole. Meanwhile a backup may have
// built on one of them, so it then looks at what has been listed since.
func (c *Collector) inspect(ctx context.Context, p purpose, in *inspection) error {
	if _, err := c.Group.Barrier(ctx); err != nil {
		return err
	}
	k, err := c.hire(ctx, p)
	if err != nil {
		return err
	}
	defer k.dismiss(ctx)
	in.snapshots = 0
	for seen := map[record.ID]bool{}; ; {
		var roots []root
		c.Group.Look(func(r kv.Reader) {
			for e, root := range rootsOf(c.Catalog.Dataset(r, "", "")) {
				if root.listed && !seen[root.id] && (in.only == nil || in.only(r, e)) {
					if roots, seen[root.id] = append(roots, root), true; e.Visible() {
						in.snapshots++
					}
				}
			}
		})
		result, err := k.walk(ctx, roots)
		if in.read += result.Read; err != nil || len(result.Broken) == 0 {
			return err
		}
		if result.Absent && in.beforeHiding != nil {
			if err := in.beforeHiding(); err != nil {
				return err
			}
		}
		var lost []loss
		for _, root := range roots {
			if result.lacks(root) {
				lost, in.found[root.id] = append(lost, loss{root.id, result.Broken[root.tree]}), result.Broken[root.tree]
			}
		}
		c.Log.Error("snapshots have lost data, and are hidden until it is fetched again", "snapshots", len(lost), "first", lost[0].ID.Short())
		for batch := range slices.Chunk(lost, lossBatch) {
			if _, err := unlist(c.Catalog).Propose(ctx, c.Group, &batch); err != nil {
				return err
			}
		}
	}
}

func (t *term) check(ctx context.Context, req *api.CheckRequest) (*api.CheckResponse, error) {
	select {
	case t.checks <- struct{}{}:
		defer func() { <-t.checks }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	resp, p := &api.CheckResponse{}, checking
	if req.ReadData {
		p = reading
		if err := persist(ctx, func() error {
			scrubbed, err := t.Repair.Scrub(ctx)
			resp.BadShards, resp.SkippedNodes = resp.BadShards+scrubbed.Bad, scrubbed.Skipped
			return err
		}); err != nil {
			return nil, err
		}
	}
	in := inspection{found: map[record.ID]casualties{}}
	if err := persist(ctx, func() error { return t.inspect(ctx, p, &in) }); err != nil {
		return nil, err
	}
	resp.Snapshots, resp.ReadBytes = in.snapshots, in.read
	t.Group.Look(func(r kv.Reader) { resp.Damage = t.describeLosses(r, in.found) })
	return resp, nil
}

// watchDamage audits the snapshots whenever a pack has been declared damaged, or a read has missed a chunk.
func (t *term) watchDamage(ctx context.Context) {
	for tidied, pause := time.Now(), tick; t.Group.Rest(ctx, pause); {
		var summary packtable.Summary
		var err error
		if summary, pause = t.Store.Summary(), tick; summary.Unaudited > 0 {
			err = t.audit(ctx)
		} else if time.Since(tidied) > tidyEvery {
			tidied, err = time.Now(), t.tidy(ctx)
		}
		if err != nil && ctx.Err() == nil {
			t.Log.Warn("the audit of damage will try again", "error", err)
			pause = 8 * tick
		}
	}
}

// audit hides the snapshots that the recorded damage and misses have broken.
func (t *term) audit(ctx context.Context) error {
	if _, err := t.Group.Barrier(ctx); err != nil {
		return err
	}
	var upTo consensus.Position
	var missed map[chunk.Name]bool
	var damaged, anyHost bool
	t.Group.View(func(r kv.Reader, at consensus.Position) {
		upTo, missed = at, packtable.Misses(r)
		for d := range packtable.Damaged(r) {
			damaged, anyHost = true, anyHost || !d.Tracked
		}
	})
	if len(missed) > 0 {
		in := inspection{found: map[record.ID]casualties{}, only: func(_ kv.Reader, e *catalog.Entry) bool { return missed[e.Snapshot.Root] }}
		if !damaged {
			// A loss that no damaged pack explains may have hit any snapshot. Until the
			// next audit has looked at them all, this record keeps the gate from trusting them.
			in.beforeHiding = func() error { return t.Store.ReportMiss(ctx, chunk.Name{}) }
		}
		if err := t.inspect(ctx, checking, &in); err != nil {
			return err
		}
	}
	if damaged || missed[chunk.Name{}] {
		in := inspection{found: map[record.ID]casualties{}}
		if !anyHost && !missed[chunk.Name{}] {
			in.only = func(r kv.Reader, e *catalog.Entry) bool {
				return packtable.UsesAny(r, packtable.HostOf(e.Snapshot.Host))
			}
		}
		if err := t.inspect(ctx, auditing, &in); err != nil {
			return err
		}
	}
	return t.Store.Audited(ctx, upTo)
}

func (t *term) tidy(ctx context.Context) error {
	var ids []record.ID
	t.Group.Look(func(r kv.Reader) {
		for _, l := range losses(r) {
			if healed(t.Catalog, r, l.ID) {
				ids = append(ids, l.ID)
			}
		}
	})
	for batch := range slices.Chunk(ids, lossBatch) {
		if _, err := forgetDamage(t.Catalog).Propose(ctx, t.Group, &batch); err != nil {
			return err
		}
	}
	return nil
}
