package gate

import (
	"context"
	"errors"

	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

// mostAhead bounds the backups that wait at a node for their look ahead. The commits of any others do all the reading.
const mostAhead = 4096

var errMostlyNew = errors.New("most of the snapshot was new")

// ReuseOf returns the Reuse of a backup that keeps all of a listed snapshot.
func ReuseOf(base *catalog.Entry) Reuse {
	return Reuse{Snapshot: &base.Snapshot, Base: base.ID, Proof: &Proof{Root: base.Snapshot.Root, Base: base.ID, Trusted: base.Snapshot.Host}}
}

// begunOn is a backup that has begun, and its base.
type begunOn struct {
	key  record.Key
	base record.ID
}

// Run looks for rot under the large bases of running backups, until ctx ends. The nodes
// remember what they have read, so that the commits need not wait for the disks.
func (g *Gate) Run(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case b := <-g.begun:
			g.lookAhead(ctx, b)
		}
	}
}

// noteBegun has Run consider a backup.
func (g *Gate) noteBegun(key record.Key, base record.ID) {
	if base.IsZero() {
		return
	}
	select {
	case g.begun <- begunOn{key, base}:
	default:
	}
}

func (g *Gate) lookAhead(ctx context.Context, b begunOn) {
	var base catalog.Entry
	g.group.Look(func(r kv.Reader) { base, _ = g.rules.Catalog.Snapshots.Lookup(r, b.base) })
	// Another site in reach may list the base by the time of the commit.
	if !base.Listed() || base.Snapshot.Bytes <= g.inspectedAtOnce || len(g.counted(ctx)) > 0 || g.wasMostlyNew(ctx, &base.Snapshot) {
		return
	}
	u := ReuseOf(&base)
	u.Key, u.whileOpen = b.key, true
	_ = g.CheckReuse(ctx, u) // The site's log has what it found, and the commit reads what it left out.
}

// wasMostlyNew reports whether a snapshot kept under half of its size from its parent. The next one will probably keep as little of it.
func (g *Gate) wasMostlyNew(ctx context.Context, s *record.Snapshot) bool {
	var parent catalog.Entry
	if len(s.Parents) > 0 {
		g.group.Look(func(r kv.Reader) { parent, _ = g.rules.Catalog.Snapshots.Lookup(r, s.Parents[0]) })
	}
	if !parent.Listed() {
		return false
	}
	var added uint64
	err := manifest.Diff(ctx, g.store.Lenient.Nodes(), parent.Snapshot.Root, s.Root, func(item manifest.Item) error {
		if !item.Node {
			added += item.Size
		}
		if added > s.Bytes/2 {
			return errMostlyNew
		}
		return nil
	})
	return errors.Is(err, errMostlyNew)
}
