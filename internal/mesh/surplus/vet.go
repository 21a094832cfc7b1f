package surplus

import (
	"cmp"
	"context"
	"hash/crc32"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/wait"
)

// Unnoticed rot at one keeper costs a fetch from another, but the asker's copy may be the last sound one.
// So one of a host's keepers first looks for rot, as it would before it confirmed a backup.

// vettedLife is how long such a look counts. It may take hours, so the asker comes back for the result.
const vettedLife = 10 * time.Minute

// vetLanes is how many looks run at once, each at another dataset. So one huge snapshot does not hold up all the small ones.
const vetLanes = 2

// look is a snapshot that is wanted.
type look struct {
	id      record.ID
	dataset catalog.DatasetName
	// staying, unless zero, is a later snapshot that the asker keeps. What that has needs no look yet.
	staying record.ID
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
		} else if len(v.wanted) < 2*batch && !slices.ContainsFunc(v.wanted, func(other look) bool { return other.id == l.id }) {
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
			last, _ = s.config.Catalog.Snapshots.Lookup(r, cmp.Or(l.staying, last.ID))
		})
		if !last.Listed() || last.Snapshot.Host != e.Snapshot.Host || last.Snapshot.Dataset != e.Snapshot.Dataset {
			last = catalog.Entry{}
		}
		sound := e.Visible() && s.config.CheckRot(ctx, &e, &last) == nil // The site's log has what it has found.
		if last = (catalog.Entry{}); sound && l.staying.IsZero() {
			last = e
		}
		s.vetter.end(l, sound)
	}
}

// vetted leaves out of some shown snapshots those at which this site must look, until they have been found sound.
func (s *Service) vetted(r kv.Reader, shown []record.ID) []record.ID {
	c := s.config.Catalog
	placed, asked := c.Mesh.Placement(r), map[record.ID]bool{}
	for _, id := range shown {
		asked[id] = true
	}
	var others []record.ID
	var looks []look
	for _, id := range shown {
		e, _ := c.Snapshots.Lookup(r, id)
		l, keepers := look{id: id, dataset: catalog.DatasetName{Host: e.Snapshot.Host, Dataset: e.Snapshot.Dataset}}, placed.Keepers(e.Snapshot.Host)
		switch {
		case len(keepers) < 2:
			looks = append(looks, l)
		case keepers[crc32.ChecksumIEEE([]byte(e.Snapshot.Host))%uint32(len(keepers))] == c.Site:
			l.staying = s.staying(r, &e, keepers, asked)
			looks = append(looks, l)
		default:
			others = append(others, id)
		}
	}
	return append(others, s.vetter.sift(looks)...)
}

// stayingSearch bounds the snapshots that staying looks at.
const stayingSearch = 16

// staying returns a later snapshot of e's job that is not asked about, and that every site with a surplus copy of e lists. It may return zero.
// A branch drops one snapshot of a job each night, and a look at all of that would read the host's whole data each night.
func (s *Service) staying(r kv.Reader, e *catalog.Entry, keepers []string, asked map[record.ID]bool) record.ID {
	looked := 0
	for later := range s.config.Catalog.Snapshots.Dataset(r, e.Snapshot.Host, e.Snapshot.Dataset) {
		if looked++; later.ID == e.ID || looked > stayingSearch {
			break
		}
		lacks := func(site string) bool { return !slices.Contains(keepers, site) && !slices.Contains(later.Sites, site) }
		if later.Visible() && !asked[later.ID] && later.Snapshot.Job() == e.Snapshot.Job() && !slices.ContainsFunc(e.Sites, lacks) {
			return later.ID
		}
	}
	return record.ID{}
}
