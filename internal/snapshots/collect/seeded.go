package collect

import (
	"context"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/clock"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

// seededPrefix and the name of a set of seed disks lead to its seeding.
const seededPrefix = "x1e"

// seeding is a set of disks that has come in parts. It concerns the snapshots that were
// pending at its last import, and those of which the site heard later but that were older.
type seeding struct {
	api.SeedSet
	Through uint64 // a catalog.Entry's Seq
	Time    time.Time
}

var recordSeeding = consensus.Change("collect.seeding", func(tx kv.Tx, s *seeding) error {
	key := []byte(seededPrefix + s.Name)
	old, _ := kv.Load[seeding](tx, key)
	s.Taken = slices.Compact(slices.Sorted(slices.Values(slices.Concat(old.Taken, s.Taken))))
	s.Through = max(s.Through, old.Through)
	if old.Time.After(s.Time) {
		s.Time = old.Time
	}
	kv.Store(tx, key, s)
	return nil
})

func (c *Collector) noteSeeding(ctx context.Context, set *api.SeedSet) (*rpc.Empty, error) {
	s := &seeding{SeedSet: *set, Time: clock.Now()}
	if err := c.Group.Read(ctx, func(r kv.Reader) error {
		s.Through = c.Catalog.Snapshots.LastPending(r)
		return nil
	}); err != nil {
		return nil, err
	}
	return recordSeeding.Propose(ctx, c.Group, s)
}

// mayBeSeeded reports whether the rest of a pending snapshot may be on a disk that has yet to come.
func mayBeSeeded(r kv.Reader, e catalog.Entry) bool {
	for _, value := range kv.Prefix(r, []byte(seededPrefix)) {
		if s := kv.Decode[seeding](value); !s.Complete() && (e.Seq <= s.Through || e.Snapshot.Time.Before(s.Time)) {
			return true
		}
	}
	return false
}
