package surplus

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/wait"
)

// Unnoticed rot at one keeper costs a fetch from another. But a host's only keeper has nowhere to fetch
// from once the asker has dropped its copy. So it first looks for rot, as it would before it confirmed a backup.

// vettedLife is how long such a look counts. It may take hours, so the asker comes back for the result.
const vettedLife = 10 * time.Minute

// vetter is the leader's list of snapshots to look at.
type vetter struct {
	wake chan struct{}

	mu sync.Mutex
	// wanted are those of the latest questions, in their order.
	wanted []record.ID
	sound  map[record.ID]time.Time
}

// sift returns those of the snapshots that have been found sound, and has the others looked at.
func (v *vetter) sift(ids []record.ID) (sound []record.ID) {
	v.mu.Lock()
	defer v.mu.Unlock()
	maps.DeleteFunc(v.sound, func(_ record.ID, at time.Time) bool { return time.Since(at) > vettedLife })
	for _, id := range ids {
		if _, is := v.sound[id]; is {
			sound = append(sound, id)
		} else if len(v.wanted) < 2*batch && !slices.Contains(v.wanted, id) {
			v.wanted = append(v.wanted, id)
			wait.Wake(v.wake)
		}
	}
	return sound
}

// first returns the snapshot to look at, or false. It stays wanted until end.
func (v *vetter) first() (id record.ID, found bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if len(v.wanted) == 0 {
		return id, false
	}
	return v.wanted[0], true
}

func (v *vetter) end(sound bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if sound {
		v.sound[v.wanted[0]] = time.Now()
	}
	v.wanted = v.wanted[1:]
}

// vet looks at the wanted snapshots until ctx ends. Each is checked as its difference from the last, if that is of its dataset.
func (s *Service) vet(ctx context.Context) {
	var last catalog.Entry
	for ctx.Err() == nil {
		id, found := s.vetter.first()
		if !found {
			last = catalog.Entry{}
			wait.Nap(ctx, time.Hour, s.vetter.wake)
			continue
		}
		var e catalog.Entry
		s.config.Group.Look(func(r kv.Reader) {
			e, _ = s.config.Catalog.Snapshots.Lookup(r, id)
			last, _ = s.config.Catalog.Snapshots.Lookup(r, last.ID)
		})
		if !last.Listed() || last.Snapshot.Host != e.Snapshot.Host || last.Snapshot.Dataset != e.Snapshot.Dataset {
			last = catalog.Entry{}
		}
		sound := e.Visible() && s.config.CheckRot(ctx, &e, &last) == nil // The site's log has what it has found.
		if last = (catalog.Entry{}); sound {
			last = e
		}
		s.vetter.end(sound)
	}
}

// vetted leaves out of some shown snapshots those of which this site is the only keeper, until they have been found sound.
func (s *Service) vetted(r kv.Reader, shown []record.ID) []record.ID {
	c := s.config.Catalog
	placed := c.Mesh.Placement(r)
	var shared, alone []record.ID
	for _, id := range shown {
		if e, _ := c.Snapshots.Lookup(r, id); len(placed.Keepers(e.Snapshot.Host)) > 1 {
			shared = append(shared, id)
		} else {
			alone = append(alone, id)
		}
	}
	return append(shared, s.vetter.sift(alone)...)
}
