package collect

import (
	"context"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/pack"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/snapshots/gate"
	"github.com/meshvault/meshvault/internal/snapshots/treewalk"
	"github.com/meshvault/meshvault/internal/snapshots/verify"
	"github.com/meshvault/meshvault/internal/wait"
)

// The leader looks at the remains every remainsEvery, and rests for remainsRest times as long as a look took.
const remainsEvery, remainsRest = 5 * time.Second, 20

// abandonRemainsForever spares a node that is leaving the wait for a collection, which may be a day away. Nothing can move remains.
func (c *Collector) abandonRemainsForever(ctx context.Context) {
	for rest := remainsEvery; c.Group.Rest(ctx, rest); {
		began := time.Now()
		if c.remainsHoldANode() && c.mayFree() == nil {
			c.dropLostParts(ctx)
			if err := c.abandonRemains(ctx); err != nil && ctx.Err() == nil {
				c.Log.Warn("can't give up the remains of lost packs yet", "error", err)
			}
		}
		rest = max(remainsEvery, wait.Times(remainsRest, began, time.Hour))
	}
}

// remainsHoldANode reports whether a node that is draining or gone has part of a lost pack.
func (c *Collector) remainsHoldANode() (held bool) {
	v := c.Store.Roster.View()
	leaves := func(s packtable.Shard) bool { return !s.Bad && v.Node(s.Node) != nil && !v.Node(s.Node).Stays() }
	c.Group.Look(func(r kv.Reader) {
		for p := range packtable.Remains(r) {
			if held = slices.ContainsFunc(p.Shards, leaves); held {
				return
			}
		}
	})
	return held
}

// abandonRemains has the remains of lost packs deleted, if nothing lacks their chunks. The audit says so
// of snapshots, but does not cover Config.Unsealed. What comes later than this look has passed the gate without them.
func (c *Collector) abandonRemains(ctx context.Context) error {
	var ids []pack.ID
	var unsealed []unsealedRef
	c.Group.View(func(r kv.Reader, _ consensus.Position) {
		if !packtable.HasRemains(r) || packtable.Summarize(r).Unaudited > 0 || !verify.AllHealed(c.Catalog, r) {
			return
		}
		for p := range packtable.Remains(r) {
			ids = append(ids, p.ID)
		}
		unsealed = c.unsealedIn(r)
	})
	if lost, err := c.lacking(ctx, unsealed); err != nil || len(lost) > 0 {
		return nil //nolint:nilerr // If it can't tell, the next look asks again.
	}
	return c.Store.AbandonRemains(ctx, ids)
}

// dropLostParts spares a site the wait for the end of an upload that has lost a part. Such a part may need any older pack of its host, and
// any remains. Its client can send it again. If this fails, as before format 7, the part stays and collection keeps what it may need.
func (c *Collector) dropLostParts(ctx context.Context) {
	var parts []unsealedRef
	c.Group.Look(func(r kv.Reader) {
		if c.DropParts != nil && kv.Format(r) >= 7 && packtable.HasRemains(r) {
			parts = slices.DeleteFunc(c.unsealedIn(r), func(ref unsealedRef) bool { return ref.holder.Uploader == "" })
		}
	})
	lost, err := c.lacking(ctx, parts)
	for holders := range slices.Chunk(lost, orderPacks) {
		if err == nil {
			c.Log.Warn("parts of unfinished uploads are lost, and must be sent again", "count", len(holders), "first", holders[0].Name)
			err = c.DropParts(ctx, holders)
		}
	}
	if err != nil && ctx.Err() == nil {
		c.Log.Warn("can't take lost parts out of their uploads yet", "error", err)
	}
}

// lacking returns the holders of those of refs of which the site is proven to lack a chunk. It fails if it can't tell.
func (c *Collector) lacking(ctx context.Context, refs []unsealedRef) (holders []gate.Holder, _ error) {
	w := &treewalk.Walker{Source: c.Store.ProvenNodes(), Memo: treewalk.NewMemo(), Pass: 1, Pacer: c.sweepPacer}
	w.Visit = func(ctx context.Context, refs []manifest.Ref) (map[chunk.Name]bool, error) {
		return c.Store.Absent(ctx, treewalk.Names(refs))
	}
	for batch := range slices.Chunk(refs, unsealedBatch) {
		var names, nodes []chunk.Name
		for _, ref := range batch {
			if names = append(names, ref.Name); ref.Node {
				nodes = append(nodes, ref.Name)
			}
		}
		absent, err := c.Store.Absent(ctx, names)
		if err != nil {
			return nil, err
		}
		broken, err := w.Broken(ctx, nodes)
		if err != nil {
			return nil, err
		}
		for _, ref := range batch {
			if absent[ref.Name] || broken[ref.Name] {
				holders = append(holders, ref.holder)
			}
		}
	}
	return slices.Compact(holders), nil
}
