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
	"github.com/meshvault/meshvault/internal/site/keeper"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/pin"
	"github.com/meshvault/meshvault/internal/site/roster"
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
	errLessToRead    = errors.New("other sites have more of the snapshot, or more nodes are up")
)

// Reuse asks whether the old data under a snapshot has rotted.
type Reuse struct {
	// Snapshot is nil if Proof is of files.
	Snapshot *record.Snapshot
	Base     record.ID
	// LastOld, unless zero, is the last pack from before the backup began. Later ones may be the backup's own.
	LastOld packtable.Number
	// Key, unless zero, is that of the backup's pin.
	Key record.Key
	// Proof, if the snapshot has one, can save a walk of its tree.
	Proof *Proof
	// OnlyIfSmall is for a look ahead, on which no confirmation rests. It reads nothing if there is more than one step's worth.
	OnlyIfSmall bool
	// whileOpen is for a look ahead that reads only if there is more, and only while the pin is open.
	whileOpen bool
	// sound, if set, is a snapshot that has just been checked. It takes the place of one that another site lists.
	sound *catalog.Entry
}

// CheckRot is CheckReuse for all of a listed snapshot that is not in another, which may be zero and has just passed this check.
func (g *Gate) CheckRot(ctx context.Context, e, sound *catalog.Entry) error {
	return g.CheckReuse(ctx, Reuse{Snapshot: &e.Snapshot, sound: sound})
}

// CheckReuse looks for silent rot in the old data that a snapshot reuses, unless that has three spares, or another site
// lists it: rot then costs only a fetch. It fails with Busy once the site's log has what it found, so a new Check allows for that.
func (g *Gate) CheckReuse(ctx context.Context, u Reuse) error {
	_, err := g.newRotCheck(u).check(ctx, g.store.Health.View())
	return err
}

// rotCheck is the look for rot under one snapshot.
type rotCheck struct {
	*Gate
	Reuse
	root  chunk.Name
	began time.Time
	// copied is the snapshot whose data needs no look, or zero.
	copied catalog.Entry
	// nodes are those on which spares count, or nil if none do.
	nodes  *roster.View
	unread *store.Unread
	rotten error
}

func (g *Gate) newRotCheck(u Reuse) *rotCheck { return &rotCheck{Gate: g, Reuse: u, began: time.Now()} }

// check returns what it has passed over for its spares on some nodes. A second call reads nothing again that the nodes remember.
func (c *rotCheck) check(ctx context.Context, nodes *roster.View) (*store.Unread, error) {
	if miniature.Enabled() || c.Snapshot == nil && len(c.Proof.old) == 0 { // Even a lone miniature stands for one of several sites.
		return nil, nil
	}
	if c.nodes = nodes; c.Snapshot != nil {
		c.root, c.copied = c.Snapshot.Root, c.copiedElsewhere(ctx, c.Reuse, false)
		ctx = store.Expecting(ctx, c.root)
	}
	for {
		if err := c.run(ctx); errors.Is(err, errTooMuchReused) {
			return nil, nil
		} else if !errors.Is(err, errLessToRead) {
			return c.unread, cmp.Or(err, c.rotten)
		}
	}
}

func (c *rotCheck) newInspection() *store.Inspection {
	in := c.store.Lenient.NewInspection(c.LastOld)
	in.Unread = c.unread
	if c.Snapshot != nil {
		// A pack that the host uses already may have chunks of the base, which collection has moved there.
		in.Own = func(r kv.Reader, p *packtable.Pack) bool {
			return pin.Wrote(r, c.Key, p) && !packtable.Uses(r, packtable.HostOf(c.Snapshot.Host), p.Number)
		}
	}
	return in
}

// exempt returns a tree whose chunks need no look, and whether another site has that. all says that the rest needs none either.
func (c *rotCheck) exempt() (tree chunk.Name, copied, all bool) {
	c.unread = c.store.Health.NewUnread(c.nodes)
	p := c.Proof
	if p == nil {
		return c.copied.Snapshot.Root, true, false
	}
	switch {
	case p.Trusted == "" || p.Base == c.copied.ID:
		tree, copied = c.copied.Snapshot.Root, true
	case c.unread.TakeHost(p.Trusted):
		c.group.Look(func(r kv.Reader) { tree, _ = c.rules.Catalog.Snapshots.Tree(r, p.Base) })
	default:
		return c.copied.Snapshot.Root, true, false
	}
	return tree, copied, !slices.ContainsFunc(p.Packs, c.newInspection().Concerns)
}

// run checks all that is not exempt. It fails with errLessToRead once it has found that more is.
func (c *rotCheck) run(ctx context.Context) error {
	exempt, copied, all := c.exempt()
	if all {
		return nil
	}
	in, since, small := c.newInspection(), keeper.Moment{Time: c.began}, true
	err := c.eachReused(ctx, c.Proof, exempt, c.root, func(names []chunk.Name, replaced map[chunk.Name]bool) error {
		if !copied {
			replaced = nil
		}
		if err := in.Add(ctx, names, replaced); err != nil || in.Bytes() <= c.inspectedAtOnce {
			return err
		}
		// So much takes long to read. Any read since the backup began will do, so that backups can share them.
		c.group.Look(func(r kv.Reader) { since.Position = pin.Began(r, c.Key) })
		if c.OnlyIfSmall || c.whileOpen && since.Position == 0 {
			return errTooMuchReused
		}
		if c.findBetterCopy(ctx) || c.findMoreNodes(ctx) {
			return errLessToRead
		}
		err := in.RunSince(ctx, since)
		in, small = c.newInspection(), false
		if rpc.CodeOf(err) == rpc.Busy { // It goes on, so that one more try allows for all the rot.
			c.rotten, err = err, nil
		}
		return err
	})
	if err != nil || small && c.whileOpen {
		return err
	}
	if small && in.Bytes() <= mostAuthenticated {
		in.Authenticate(ctx)
	}
	return in.RunSince(ctx, since)
}

// findMoreNodes is called before each large read, since a node may have returned, or been slow for only a moment.
func (c *rotCheck) findMoreNodes(ctx context.Context) bool {
	counting := func(v *roster.View) int { return len(v.Where(func(n *roster.Node) bool { return n.Counts(0) })) }
	if c.nodes == nil || counting(c.store.Health.View()) <= counting(c.nodes) {
		return false
	}
	v, err := c.store.Health.Witnesses(ctx, func(*roster.View) bool { return true })
	more := err == nil && counting(v) > counting(c.nodes)
	if more {
		c.nodes = v
	}
	return more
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
// Only keepers count, since any other site drops its copy on the word of this one.
func (g *Gate) copiedElsewhere(ctx context.Context, u Reuse, orSilent bool) (found catalog.Entry) {
	if u.sound != nil {
		return *u.sound
	}
	counted := g.counted(ctx) // This comes first, so that the catalog is no older.
	g.group.Look(func(r kv.Reader) {
		c, ruled := g.rules.Catalog, catalog.Ruled(r)
		var keepers []string
		if ruled {
			keepers = c.Mesh.Keepers(r, u.Snapshot.Host)
		}
		copied := func(e *catalog.Entry) bool {
			others := slices.DeleteFunc(slices.Clone(e.Sites), func(site string) bool { return site == c.Site || ruled && !slices.Contains(keepers, site) })
			return e.Visible() && (counted.Any(others) || orSilent && len(others) >= silentCopies)
		}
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
