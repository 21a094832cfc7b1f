package journal

import (
	"sync"

	"github.com/meshvault/meshvault/internal/buckets/tree"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/recent"
	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/site/kv"
)

// keptOverlays is how many of a bucket's overlays a node keeps, for readers whose states differ a little.
const keptOverlays = 4

// overlay is what some of a bucket's pages change in its tree. It never changes.
//
// It is derived, and only in memory. As rows of the state, each write would cost
// every node two more, and each read would step over the rows that seals have deleted.
type overlay struct {
	after, upTo uint64
	versions    layer[tree.Item]
}

// overlays are those that a node has made lately.
type overlays struct {
	mu      sync.Mutex
	buckets recent.Map[bucket.ID, *history]
}

// history has the last overlays of one bucket, which share most of their memory.
type history struct {
	mu   sync.Mutex
	kept []overlay
}

// overlay returns the caller's own copy of what a bucket's pages change.
func (j *Journal) overlay(r kv.Reader, id bucket.ID, h *Head) layer[tree.Item] {
	if h.IsSealed() {
		return layer[tree.Item]{}
	}
	o := &j.overlays
	o.mu.Lock()
	past, known := o.buckets.Get(id)
	if !known {
		past = &history{}
	}
	o.buckets.Put(id, past, h.Backlog.Size)
	o.mu.Unlock()

	past.mu.Lock()
	defer past.mu.Unlock()
	best := overlay{after: h.SealedPage, upTo: h.SealedPage}
	for _, kept := range past.kept {
		if kept.after == best.after && best.upTo < kept.upTo && kept.upTo <= h.LastPage {
			best = kept
		}
	}
	if best.upTo < h.LastPage {
		best.versions = best.versions.clone()
		for w := range j.Writes(r, id, best.upTo, h.LastPage) {
			overwrite(&best.versions, w)
		}
		best.upTo = h.LastPage
		past.kept = append([]overlay{best}, past.kept[:min(len(past.kept), keptOverlays-1)]...)
	}
	return best.versions.clone()
}

func placeOf(v *bucket.Version) bucket.Position { return bucket.Position{Key: v.Key, ID: v.ID} }

// overwrite adds a write to a layer. Its Content is also that of its Relock.
func overwrite(versions *layer[tree.Item], w tree.Write) {
	if w.Remove != nil {
		versions.remove(placeOf(w.Remove))
	}
	if w.Add != nil {
		versions.add(placeOf(w.Add), &tree.Item{Version: *w.Add, Content: w.Content, Lives: []record.Dot{w.Number}})
	}
	if w.Relock != nil {
		versions.set(placeOf(w.Relock), &tree.Item{Version: *w.Relock, Content: w.Content, Lives: []record.Dot{w.Number}})
	}
}
