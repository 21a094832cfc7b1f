package replicate

import (
	"context"
	"encoding/binary"
	"errors"
	"maps"
	"math"
	"reflect"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/buffer"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/format/segment"
	"github.com/meshvault/meshvault/internal/site/store"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

// Room is counted in stored bytes, and a manifest has only plain ones. So a full site reads a snapshot's manifest at another
// site, and if what it lacks seems too much, fetches a sample of that to see how it would be stored. It keeps neither.

const (
	// mostCounted is how many missing chunks are counted one by one, and mostTried how many are fetched as a sample.
	mostCounted, mostTried = 1 << 15, 128
	// needBatch is how many chunks are looked up at once.
	needBatch = 4096
)

// need is what a snapshot would add to the site's packs.
type need struct {
	// bytes is valid if known.
	bytes uint64
	known bool
	// vain is a replacement that has proved to free too little.
	vain catalog.Replacement
	// gains is the site's as of then. It is not measured again before next, which is pause after the last time.
	gains uint64
	next  time.Time
	pause time.Duration
}

// update measures a need, unless that would only repeat the last time.
func (d *director) update(ctx context.Context, n *need, a applicant, fits func(uint64) bool) error {
	began, gains := time.Now(), d.gains()
	if began.Before(n.next) || n.known && gains == n.gains || !a.entitled && reflect.DeepEqual(n.vain, a.replaces) {
		return nil
	}
	pays, err := d.pays(ctx, a.replaces)
	if pays {
		var shared bool // That may end, so it is not in vain.
		shared, err = d.usedByOthers(ctx, a)
		pays = !shared && err == nil
	} else if err == nil {
		n.vain = a.replaces
	}
	if pays {
		n.bytes, err = d.measure(ctx, a.id, fits)
	}
	n.known, n.gains = pays && err == nil, gains
	n.pause = min(max(2*n.pause, leastSearchRest, searchRestFactor*time.Since(began)), max(longestPark, restFactor*time.Since(began)))
	n.next = time.Now().Add(n.pause)
	return err
}

var errEnough = errors.New("the manifests differ by enough")

// pays reports whether a replacement frees as much as it brings.
func (d *director) pays(ctx context.Context, r catalog.Replacement) (bool, error) {
	if r.Beside.IsZero() {
		return true, nil
	}
	old, beside := d.look(r.ID, 0), d.look(r.Beside, 0)
	if !old.Listed() || beside.ID.IsZero() {
		return false, nil
	}
	nodes := &allNodes{d.nodesWith(beside.Holders)}
	var alone uint64
	err := manifest.Diff(ctx, nodes, beside.Snapshot.Root, old.Snapshot.Root, func(item manifest.Item) error {
		if !item.Node {
			alone += item.Size
		}
		if alone >= r.Alone {
			return errEnough
		}
		return nil
	})
	if errors.Is(err, errEnough) {
		return true, nil
	}
	return false, err
}

// allNodes is a source for which an absent node is an error. A diff would take one of its base for a difference.
type allNodes struct{ chunk.Source }

// Get implements chunk.Source.
func (a *allNodes) Get(ctx context.Context, names []chunk.Name) ([][]byte, error) {
	nodes, err := a.Source.Get(ctx, names)
	if err == nil && slices.ContainsFunc(nodes, func(data []byte) bool { return data == nil }) {
		return nil, errNoManifest
	}
	return nodes, err
}

// measure returns the stored bytes that the site lacks of a snapshot, or more if even those fit.
func (d *director) measure(ctx context.Context, id record.ID, fits func(uint64) bool) (uint64, error) {
	v := d.look(id, 0)
	d.chooseBases(&v)
	var sites []string
	for _, p := range v.holders {
		sites = append(sites, p.site)
	}
	nodes := d.nodesWith(sites)
	missing, err := d.missing(ctx, nodes, v.base.Snapshot.Root, v.Snapshot.Root)
	if err != nil {
		return 0, err
	}
	plain, fixed := missing.total()
	fixed += nodes.Moved()
	if plain == 0 || fits(fixed+plain) {
		return fixed + plain, nil
	}
	missing.thin(mostTried)
	err = errNoHolder
	for _, site := range sites {
		var shares map[chunk.Name]float64
		if shares, err = d.tryOut(ctx, site, missing.items); err == nil {
			return fixed + uint64(float64(plain)*missing.mostShare(shares)), nil
		}
	}
	return 0, err
}

// missing returns the files' chunks by which root differs from base, and that the site lacks.
func (d *director) missing(ctx context.Context, nodes chunk.Source, base, root chunk.Name) (*chunkSample, error) {
	missing := &chunkSample{items: map[chunk.Name]manifest.Item{}}
	var batch []manifest.Item
	lookUp := func() error {
		names := make([]chunk.Name, len(batch))
		for i, item := range batch {
			names[i] = item.Name
		}
		presence, err := d.Store.Locator.Have(ctx, names, d.Group.Applied())
		for i, p := range presence {
			if p.State == store.Absent {
				missing.add(batch[i])
			}
		}
		missing.thin(mostCounted)
		batch = batch[:0]
		return err
	}
	err := manifest.Diff(ctx, nodes, base, root, func(item manifest.Item) error {
		if item.Absent {
			return errNoManifest
		}
		if !item.Node {
			batch = append(batch, manifest.Item{Ref: item.Ref, Like: slices.Clone(item.Like)})
		}
		if len(batch) < needBatch {
			return nil
		}
		return lookUp()
	})
	if err != nil {
		return nil, err
	}
	return missing, lookUp()
}

// tryOut fetches chunks as a transfer would, and returns what share of its plain size each would take here.
func (d *director) tryOut(ctx context.Context, site string, items map[chunk.Name]manifest.Item) (map[chunk.Name]float64, error) {
	shares, left := map[chunk.Name]float64{}, len(items)
	var cut segment.Builder
	for _, item := range items {
		cut.Add(item.Name, int(item.Size), item.Like)
		if left--; left > 0 && !isCut(&cut) && cut.Size < d.speedOf(site) {
			continue
		}
		size := cut.Size
		if err := d.trySegment(ctx, site, want{cut.Take(), size}, shares); err != nil {
			return nil, err
		}
	}
	return shares, nil
}

func (d *director) trySegment(ctx context.Context, site string, w want, shares map[chunk.Name]float64) error {
	presence, err := d.Store.Locator.Have(ctx, w.Segment.Bases, d.Group.Applied())
	if err != nil {
		return err
	}
	b := &body{segment: segment.Segment{Names: w.Segment.Names}}
	for i, name := range w.Segment.Bases {
		if presence[i].State != store.Absent {
			b.segment.Bases = append(b.segment.Bases, name)
		}
	}
	err = d.withinCaps(ctx, site, w.Size, func() (int, error) {
		// A later turn has more patience with a holder that is slow to begin.
		reply, err := d.download(ctx, &fetchOrder{want: w, From: source{Site: site, Turn: 2}, Patience: namedPatience}, b.segment)
		if err == nil {
			b = bodyOf(b.segment, reply)
		}
		return len(b.data), err
	})
	if err != nil {
		return err
	}
	defer b.memory.Release()
	var loan buffer.Loan
	defer loan.End()
	blocks, err := d.decode(ctx, b, false, &loan)
	for _, b := range blocks {
		for _, c := range b.Chunks {
			shares[c.Name] = float64(len(b.Encoded)) / float64(max(b.Size(), 1))
		}
	}
	return err
}

// chunkSample stands for a set of chunks in bounded memory. It has all of at least step bytes, and a smaller one with a chance
// in proportion to its size, which then stands for step bytes. The name decides, so a chunk that is added twice counts once.
type chunkSample struct {
	items map[chunk.Name]manifest.Item
	step  float64
}

func (s *chunkSample) takes(item manifest.Item) bool {
	return float64(binary.BigEndian.Uint64(item.Name[:]))/(1<<64)*s.step <= float64(item.Size)
}

func (s *chunkSample) weight(item manifest.Item) float64 { return max(float64(item.Size), s.step) }

func (s *chunkSample) add(item manifest.Item) {
	if s.takes(item) {
		s.items[item.Name] = item
	}
}

// thin leaves at most that many.
func (s *chunkSample) thin(most int) {
	for len(s.items) > most {
		s.step = max(s.step*9/8, 1)
		maps.DeleteFunc(s.items, func(_ chunk.Name, item manifest.Item) bool { return !s.takes(item) })
	}
}

// total returns the set's plain bytes, and what its names take in the packs. It errs upwards.
func (s *chunkSample) total() (plain, names uint64) {
	var bytes, variance, count float64
	for _, item := range s.items {
		w := s.weight(item)
		bytes, variance, count = bytes+w, variance+w*(w-float64(item.Size)), count+w/float64(max(item.Size, 1))
	}
	return uint64(bytes + 2*math.Sqrt(variance)), uint64(count) * chunk.NameSize
}

// mostShare returns the share of its plain size that the set would take, given that of each chunk in the sample.
// It adds twice the standard error.
func (s *chunkSample) mostShare(shares map[chunk.Name]float64) float64 {
	var plain, stored, variance float64
	for name, item := range s.items {
		plain, stored = plain+s.weight(item), stored+s.weight(item)*shares[name]
	}
	mean := stored / plain
	for name, item := range s.items {
		w, off := s.weight(item), shares[name]-mean
		variance += w * (w - float64(item.Size)) * off * off
	}
	return min(mean+2*math.Sqrt(variance)/plain, 1)
}
