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

// vetLanes is how many looks run at once, each at another dataset. So one huge snapshot does not hold up all the small ones.
const vetLanes = 2

// look is a snapshot that is wanted.
type look struct {
	id      record.ID
	dataset catalog.DatasetName
}

// vetter is the leader's list of snapshots to look at.
type vetter struct {
	wake chan struct{}

	mu sync.Mutex
	// wanted are those of the latest questions, in their order.
	wanted []look
	// running are those of them that a lane has taken.
	running []look
	sound   map[record.ID]time.Time
}

// sift returns those of the snapshots that have been found sound, and has the others looked at.
func (v *vetter) sift(looks []look) (sound []record.ID) {
	v.mu.Lock()
	defer v.mu.Unlock()
	maps.DeleteFunc(v.sound, func(_ record.ID, at time.Time) bool { return time.Since(at) > vettedLife })
	for _, l := range looks {
		if _, is := v.sound[l.id]; is {
			sound = append(sound, l.id)
		} else if len(v.wanted) < 2*batch && !slices.Contains(v.wanted, l) {
			v.wanted = append(v.wanted, l)
			wait.Wake(v.wake)
		}
	}
	return sound
}

// next returns the first snapshot of a dataset that no lane is at, or false. It stays wanted until end.
func (v *vetter) next() (look, bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	for _, l := range v.wanted {
		if !slices.ContainsFunc(v.running, func(other look) bool { return other.dataset == l.dataset }) {
			v.running = append(v.running, l)
			wait.Wake(v.wake) // There may be more, for another lane.
			return l, true
		}
	}
	return look{}, false
}

func (v *vetter) end(l look, sound bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if sound {
		v.sound[l.id] = time.Now()
	}
	ended := func(other look) bool { return other == l }
	v.wanted, v.running = slices.DeleteFunc(v.wanted, ended), slices.DeleteFunc(v.running, ended)
}

// vet is one lane. It looks at the wanted snapshots until ctx ends. Each is checked as its difference from the last, if that is of its dataset.
func (s *Service) vet(ctx context.Context) {
	var last catalog.Entry
	for ctx.Err() == nil {
		l, found := s.vetter.next()
		if !found {
			last = catalog.Entry{}
			wait.Nap(ctx, time.Hour, s.vetter.wake)
			continue
		}
		var e catalog.Entry
		s.config.Group.Look(func(r kv.Reader) {
			e, _ = s.config.Catalog.Snapshots.Lookup(r, l.id)
			last, _ = s.config.Catalog.Snapshots.Lookup(r, last.ID)
		})
		if !last.Listed() || last.Snapshot.Host != e.Snapshot.Host || last.Snapshot.Dataset != e.Snapshot.Dataset {
			last = catalog.Entry{}
		}
		sound := e.Visible() && s.config.CheckRot(ctx, &e, &last) == nil // The site's log has what it has found.
		if last = (catalog.Entry{}); sound {
			last = e
		}
		s.vetter.end(l, sound)
	}
}

// vetted leaves out of some shown snapshots those of which this site is the only keeper, until they have been found sound.
func (s *Service) vetted(r kv.Reader, shown []record.ID) []record.ID {
	c := s.config.Catalog
	placed := c.Mesh.Placement(r)
	var shared []record.ID
	var alone []look
	for _, id := range shown {
		if e, _ := c.Snapshots.Lookup(r, id); len(placed.Keepers(e.Snapshot.Host)) > 1 {
			shared = append(shared, id)
		} else {
			alone = append(alone, look{id, catalog.DatasetName{Host: e.Snapshot.Host, Dataset: e.Snapshot.Dataset}})
		}
	}
	return append(shared, s.vetter.sift(alone)...)
}
