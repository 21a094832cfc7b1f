package gate

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/miniature"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/store"
)

// journal/rot.md has the reasons for these limits, which are in the bytes of store.Inspection.
const (
	// inspectedAtOnce is the reused data that the nodes check on their disks in one step. It bounds a commit's memory.
	inspectedAtOnce = 2 << 30
	// mostAuthenticated is the most that is also read and authenticated.
	mostAuthenticated = 96 << 20
	// mostCandidates bounds the search of a dataset for a snapshot that another site lists.
	mostCandidates = 256
)

var errTooMuchReused = errors.New("the snapshot reuses too much to check now")

// Reuse asks whether the old data under a snapshot has rotted.
type Reuse struct {
	// Snapshot is nil if Proof is of files.
	Snapshot *record.Snapshot
	Base     record.ID
	// LastOld, unless zero, is the last pack from before the backup began. Later ones may be the backup's own.
	LastOld packtable.Number
	// Proof, if the snapshot has one, can save a walk of its tree.
	Proof *Proof
	// OnlyIfSmall is for a look ahead, on which no confirmation rests. It reads nothing if there is more than one step's worth.
	OnlyIfSmall bool
}

// CheckReuse looks for silent rot in the old data that a snapshot reuses, unless another site lists that data: rot
// then costs only a fetch. It fails with Busy once the site's log has what it found, so a new Check allows for that.
func (g *Gate) CheckReuse(ctx context.Context, u Reuse) error {
	if miniature.Enabled() { // Even a lone site then stands for one of several.
		return nil
	}
	var copiedID record.ID
	var root, copiedRoot chunk.Name
	if u.Snapshot != nil {
		copiedID, copiedRoot = g.copiedElsewhere(ctx, u)
		root, ctx = u.Snapshot.Root, store.Expecting(ctx, u.Snapshot.Root)
	}
	in := g.store.Lenient.NewInspection(u.LastOld)
	if p := u.Proof; p != nil && p.Base == copiedID && !slices.ContainsFunc(p.Packs, in.Concerns) {
		return nil
	}
	var rotten error
	small := true
	err := g.eachReused(ctx, u.Proof, copiedRoot, root, func(names []chunk.Name, replaced map[chunk.Name]bool) error {
		if err := in.Add(ctx, names, replaced); err != nil || in.Bytes() <= g.inspectedAtOnce {
			return err
		}
		if u.OnlyIfSmall {
			return errTooMuchReused
		}
		err := in.Run(ctx)
		in, small = g.store.Lenient.NewInspection(u.LastOld), false
		if rpc.CodeOf(err) == rpc.Busy { // It goes on, so that one more try allows for all the rot.
			rotten, err = err, nil
		}
		return err
	})
	switch {
	case errors.Is(err, errTooMuchReused):
		return nil
	case err != nil:
		return err
	case small && in.Bytes() <= mostAuthenticated:
		in.Authenticate(ctx)
	}
	return cmp.Or(in.Run(ctx), rotten)
}

// copiedElsewhere returns the base, or else the job's newest snapshot, that both this site and one that counts list.
func (g *Gate) copiedElsewhere(ctx context.Context, u Reuse) (id record.ID, root chunk.Name) {
	counted := g.counted(ctx) // This comes first, so that the catalog is no older.
	g.group.Look(func(r kv.Reader) {
		if base, _ := g.rules.Catalog.Snapshots.Lookup(r, u.Base); base.Visible() && counted.Any(base.Sites) {
			id, root = base.ID, base.Snapshot.Root
			return
		}
		candidates := 0
		for e := range g.rules.Catalog.Snapshots.Dataset(r, u.Snapshot.Host, u.Snapshot.Dataset) {
			if e.Visible() && counted.Any(e.Sites) && e.Snapshot.Job() == u.Snapshot.Job() {
				id, root = e.ID, e.Snapshot.Root
				return
			}
			if candidates++; candidates == mostCandidates || len(counted) == 0 {
				return
			}
		}
	})
	return id, root
}

// eachReused gives add, in batches, what the tree at root has, and the one at copied lacks.
func (g *Gate) eachReused(ctx context.Context, proof *Proof, copied, root chunk.Name, add func(names []chunk.Name, replaced map[chunk.Name]bool) error) error {
	var names []chunk.Name
	replaced := map[chunk.Name]bool{} // These chunks of copied are the usual bases of the patches among names.
	flush := func() error {
		err := add(names, replaced)
		names = names[:0]
		clear(replaced)
		return err
	}
	err := g.eachChanged(ctx, proof, copied, root, func(item changed) error {
		for _, name := range item.like {
			replaced[name] = true
		}
		if names = append(names, item.name); len(names) < lookupBatch {
			return nil
		}
		return flush()
	})
	if err != nil {
		return err
	}
	return flush()
}
