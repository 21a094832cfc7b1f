package gate

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/miniature"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/store"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

// journal/rot.md has the reasons for these limits, which are in the bytes of store.Inspection.
const (
	// inspectedAtOnce is the reused data that the nodes check on their disks in one step. It bounds a commit's memory.
	inspectedAtOnce = 2 << 30
	// mostAuthenticated is the most that is also read and authenticated.
	mostAuthenticated = 96 << 20
	// mostCandidates bounds the search of a dataset for a snapshot that another site lists.
	mostCandidates = 256
	// silentCopies is how many sites that are out of reach stand for one that answers. Any one of them may have been destroyed.
	silentCopies = 2
)

var (
	errTooMuchReused = errors.New("the snapshot reuses too much to check now")
	errBetterCopy    = errors.New("other sites have more of the snapshot")
)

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
	c := &rotCheck{Gate: g, Reuse: u, began: time.Now()}
	if u.Snapshot != nil {
		c.root, c.copied = u.Snapshot.Root, g.copiedElsewhere(ctx, u, false)
		ctx = store.Expecting(ctx, c.root)
	}
	for {
		if err := c.run(ctx); errors.Is(err, errTooMuchReused) {
			return nil
		} else if !errors.Is(err, errBetterCopy) {
			return cmp.Or(err, c.rotten)
		}
	}
}

// rotCheck is one CheckReuse under way.
type rotCheck struct {
	*Gate
	Reuse
	root  chunk.Name
	began time.Time
	// copied is the snapshot whose data needs no look, or zero.
	copied catalog.Entry
	rotten error
}

// run checks all that c.copied lacks. It fails with errBetterCopy once it has found a later snapshot for that.
func (c *rotCheck) run(ctx context.Context) error {
	in := c.store.Lenient.NewInspection(c.LastOld)
	if p := c.Proof; p != nil && p.Base == c.copied.ID && !slices.ContainsFunc(p.Packs, in.Concerns) {
		return nil
	}
	small := true
	err := c.eachReused(ctx, c.Proof, c.copied.Snapshot.Root, c.root, func(names []chunk.Name, replaced map[chunk.Name]bool) error {
		if err := in.Add(ctx, names, replaced); err != nil || in.Bytes() <= c.inspectedAtOnce {
			return err
		}
		if c.OnlyIfSmall {
			return errTooMuchReused
		}
		if c.findBetterCopy(ctx) {
			return errBetterCopy
		}
		err := in.RunSince(ctx, c.began)
		in, small = c.store.Lenient.NewInspection(c.LastOld), false
		if rpc.CodeOf(err) == rpc.Busy { // It goes on, so that one more try allows for all the rot.
			c.rotten, err = err, nil
		}
		return err
	})
	if err != nil {
		return err
	}
	if small && in.Bytes() <= mostAuthenticated {
		in.Authenticate(ctx)
	}
	return in.RunSince(ctx, c.began)
}

// findBetterCopy is called before each large read, since a link may have returned. Silent sites count too for so much data.
func (c *rotCheck) findBetterCopy(ctx context.Context) bool {
	if c.Snapshot == nil {
		return false
	}
	e := c.copiedElsewhere(ctx, c.Reuse, true)
	better := e.Listed() && (!c.copied.Listed() || e.Snapshot.Order > c.copied.Snapshot.Order)
	if better {
		c.copied = e
	}
	return better
}

// copiedElsewhere returns the base, or else the job's newest snapshot, that both this site and one that counts list.
// With orSilent, silentCopies other sites will do instead. None frees a snapshot while this site shows it.
func (g *Gate) copiedElsewhere(ctx context.Context, u Reuse, orSilent bool) (found catalog.Entry) {
	counted := g.counted(ctx) // This comes first, so that the catalog is no older.
	copied := func(e *catalog.Entry) bool {
		others := len(e.Sites)
		if slices.Contains(e.Sites, g.rules.Catalog.Site) {
			others--
		}
		return e.Visible() && (counted.Any(e.Sites) || orSilent && others >= silentCopies)
	}
	g.group.Look(func(r kv.Reader) {
		if base, _ := g.rules.Catalog.Snapshots.Lookup(r, u.Base); copied(&base) {
			found = base
			return
		}
		candidates := 0
		for e := range g.rules.Catalog.Snapshots.Dataset(r, u.Snapshot.Host, u.Snapshot.Dataset) {
			if copied(&e) && e.Snapshot.Job() == u.Snapshot.Job() {
				found = e
				return
			}
			if candidates++; candidates == mostCandidates || len(counted) == 0 && !orSilent {
				return
			}
		}
	})
	return found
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
