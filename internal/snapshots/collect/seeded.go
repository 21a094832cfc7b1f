package collect

import (
	"context"
	"time"

	"github.com/meshvault/meshvault/internal/clock"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

// seededKey leads to the site's seeding, once it has taken in a disk.
const seededKey = "x1e"

// seeding bounds the snapshots of which seed disks may have brought parts: those that were
// pending at the last import, and those of which the site heard later but that were older.
type seeding struct {
	Through uint64 // a catalog.Entry's Seq
	Time    time.Time
}

var recordSeeding = consensus.Change("collect.seeding", func(tx kv.Tx, s *seeding) error {
	old, _ := kv.Load[seeding](tx, []byte(seededKey))
	s.Through = max(s.Through, old.Through)
	if old.Time.After(s.Time) {
		s.Time = old.Time
	}
	kv.Store(tx, []byte(seededKey), s)
	return nil
})

func (c *Collector) beginSeeding(ctx context.Context, _ *rpc.Empty) (*rpc.Empty, error) {
	s := &seeding{Time: clock.Now()}
	if err := c.Group.Read(ctx, func(r kv.Reader) error {
		s.Through = c.Catalog.LastPending(r)
		return nil
	}); err != nil {
		return nil, err
	}
	return recordSeeding.Propose(ctx, c.Group, s)
}

// mayBeSeeded reports whether the rest of a pending snapshot may be on a disk that has yet to come.
func mayBeSeeded(r kv.Reader, e catalog.Entry) bool {
	s, seeded := kv.Load[seeding](r, []byte(seededKey))
	return seeded && (e.Seq <= s.Through || e.Snapshot.Time.Before(s.Time))
}
