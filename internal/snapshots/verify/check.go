package verify

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/treewalk"
	"github.com/meshvault/meshvault/internal/wait"
)

// lossBatch bounds the snapshots that one command names.
const lossBatch = 128

// inspection is a look at listed snapshots.
type inspection struct {
	walkOrder
	// only, if set, chooses the snapshots to look at.
	only func(kv.Reader, *catalog.Entry) bool
	// beforeHiding, if set, is called when chunks prove to be in no pack at all.
	beforeHiding func() error

	snapshots int
	read      uint64
	found     map[record.ID]casualties
}

// inspect hides each snapshot that is not whole. If a node stops, the others go on from what they remember.
func (v *Verifier) inspect(ctx context.Context, in *inspection) error {
	in.Session, in.found = rand.Uint64(), map[record.ID]casualties{}
	defer v.forgetAll(ctx, in.Session)
	return treewalk.Retry(ctx, func() error { return v.tryInspect(ctx, in) })
}

// tryInspect goes on until it finds nothing broken, because a backup may have built on what it has hidden.
func (v *Verifier) tryInspect(ctx context.Context, in *inspection) error {
	if _, err := v.Group.Barrier(ctx); err != nil {
		return err
	}
	in.snapshots = 0
	for seen := map[record.ID]bool{}; ; {
		var roots []treewalk.Root
		v.Group.Look(func(r kv.Reader) {
			for e, root := range treewalk.RootsOf(v.Catalog.Snapshots.Dataset(r, "", "")) {
				if !root.Listed || seen[root.ID] || in.only != nil && !in.only(r, e) {
					continue
				}
				roots = append(roots, root)
				seen[root.ID] = true
				if e.Visible() {
					in.snapshots++
				}
			}
		})
		in.Pass++
		result, err := v.walkAll(ctx, roots, in.walkOrder)
		in.read += result.Read
		if err != nil || len(result.Broken) == 0 {
			return err
		}
		if err := v.hide(ctx, in, roots, result); err != nil {
			return err
		}
	}
}

func (v *Verifier) hide(ctx context.Context, in *inspection, roots []treewalk.Root, result *walkResult) error {
	if result.Absent {
		v.Repair.SearchDropped()
	}
	if result.Absent && in.beforeHiding != nil {
		if err := in.beforeHiding(); err != nil {
			return err
		}
	}
	var lost []loss
	for _, root := range roots {
		if files, broken := result.Broken[root.Tree]; broken {
			lost = append(lost, loss{root.ID, files.seal(v.Sealer)})
			in.found[root.ID] = files
		}
	}
	v.Log.Error("snapshots have lost data, and are hidden until it is fetched again", "snapshots", len(lost), "first", lost[0].ID.Short())
	command := unlist(v.Catalog)
	if v.Store.Health.AllPresent(ctx) {
		command = giveUp(v.Catalog)
	}
	for batch := range slices.Chunk(lost, lossBatch) {
		if _, err := command.Propose(ctx, v.Group, &batch); err != nil {
			return err
		}
	}
	return nil
}

// sharedChecks runs one check at a time, which answers all who asked before it began.
type sharedChecks struct {
	rounds wait.Rounds
	last   atomic.Pointer[api.CheckResponse]
}

func (v *Verifier) check(ctx context.Context, req *api.CheckRequest) (*api.CheckResponse, error) {
	shared := &v.quickChecks
	if req.ReadData {
		shared = &v.fullChecks
	}
	var own *api.CheckResponse
	err := shared.rounds.Do(ctx, func() (err error) {
		if own, err = v.runCheck(ctx, req); err == nil {
			shared.last.Store(own)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return cmp.Or(own, shared.last.Load()), nil
}

func (v *Verifier) runCheck(ctx context.Context, req *api.CheckRequest) (*api.CheckResponse, error) {
	resp, in := &api.CheckResponse{}, inspection{walkOrder: walkOrder{Depth: readWeak}}
	if req.ReadData {
		in.Depth = readAll
		if err := treewalk.Retry(ctx, func() error {
			scrubbed, err := v.Repair.Scrub(ctx)
			resp.BadShards, resp.SkippedNodes = resp.BadShards+scrubbed.Bad, scrubbed.Skipped
			return err
		}); err != nil {
			return nil, err
		}
	}
	if err := v.inspect(ctx, &in); err != nil {
		return nil, err
	}
	resp.Snapshots, resp.ReadBytes = in.snapshots, in.read
	v.Group.Look(func(r kv.Reader) {
		resp.Damage = v.describeLosses(r, in.found, func(e *catalog.Entry) bool {
			if _, news := in.found[e.ID]; !news && e.LostInTrash() && !e.Refetched() {
				resp.LostInTrash++ // To forget a snapshot is how an operator accepts its loss.
				return false
			}
			return !e.Expired() || e.Undeletable
		})
	})
	return resp, nil
}
