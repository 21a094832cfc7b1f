package invariant

import (
	"context"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/buckets/journal"
	"github.com/meshvault/meshvault/internal/buckets/tree"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/trust"
	"github.com/meshvault/meshvault/test/lab/checker"
)

// buckets is what a site shows of its buckets.
type buckets struct {
	heads map[bucket.ID]journal.Head
	// unsealed has the numbers of the writes in each bucket's journal.
	unsealed map[bucket.ID][]record.Dot
	// needed are the chunks and subtrees of those writes, and of the parts of uploads.
	needed []manifest.Ref
}

func (s *site) readBuckets(r kv.Reader) *buckets {
	b := &buckets{heads: map[bucket.ID]journal.Head{}, unsealed: map[bucket.ID][]record.Dot{}}
	for id, h := range journal.Heads(r, "") {
		b.heads[id] = h
		for w := range journal.EncryptedWrites(r, id, h.SealedPage, h.LastPage) {
			b.unsealed[id] = append(b.unsealed[id], w.Number)
		}
	}
	for ref := range journal.New(nil, s.catalog, nil, trust.Sealer{}).Roots(r) {
		b.needed = append(b.needed, ref)
	}
	return b
}

func (w *Watcher) below(ref manifest.Ref) []chunk.Name {
	if ref.Node {
		return w.tree(ref.Name)
	}
	return []chunk.Name{ref.Name}
}

// judgeBucketLoss demands that a site drops no chunk of a bucket that it shows, sealed or not.
func (w *Watcher) judgeBucketLoss(s *site, gone map[chunk.Name]consensus.Position, deed string) {
	needed := slices.Clip(s.buckets.needed)
	for _, h := range s.buckets.heads {
		needed = append(needed, manifest.Ref{Name: h.State.Root, Node: true})
	}
	for _, ref := range needed {
		for _, name := range w.below(ref) {
			if _, lost := gone[name]; lost {
				w.Violate(checker.Kept, "%s %s its last copy of chunk %.16s of a write to a bucket", s.name(), deed, name)
			}
		}
	}
}

// judgeBuckets judges a change to a site's buckets.
func (w *Watcher) judgeBuckets(s *site, before *buckets) {
	spared := func(n packtable.Number) bool { return w.hasSpare(s, n, time.Time{}) }
	for _, ref := range s.buckets.needed {
		if slices.Contains(before.needed, ref) || before.shows(ref.Name) {
			continue
		}
		for _, name := range w.below(ref) {
			if !slices.ContainsFunc(s.holders[name], spared) {
				w.Violate(checker.Saved, "%s has no spare of chunk %.16s of a write to a bucket that it has just confirmed", s.name(), name)
			}
		}
	}
	for id, was := range before.heads {
		now, had := s.buckets.heads[id].State.Writes, was.State.Writes.Vector()
		for _, write := range slices.Concat(was.State.Writes.Heads, before.unsealed[id]) {
			had[write.Log] = write.Seq
			if !now.Vector().Has(write) && !slices.Contains(s.buckets.unsealed[id], write) && !w.includes(s.buckets.heads[id].State, write) {
				w.Violate(checker.Saved, "%s no longer shows write %v to bucket %s", s.name(), write, id.Name)
			}
		}
		if len(s.buckets.unsealed[id]) > 0 && !now.Within(had) {
			w.Violate(checker.Siblings, "%s has put writes to bucket %s before some of its own that were made apart from them, with no merge", s.name(), id.Name)
		}
	}
}

// judgeSealRelease demands that a site lets go of a seal only while it offers one that has all its writes.
func (w *Watcher) judgeSealRelease(s *site, e *catalog.Entry) {
	for _, other := range s.snapshots {
		if other.ID != e.ID && other.Visible() && datasetOf(&other.Snapshot) == datasetOf(&e.Snapshot) && w.covers(other.Snapshot.Root, e.Snapshot.Root) {
			return
		}
	}
	w.Violate(checker.Kept, "%s has released seal %.16s, and offers none that covers it", s.name(), e.ID)
}

// showsWritesOf reports whether a site shows all the writes of a seal to its clients.
func (w *Watcher) showsWritesOf(s *site, e *catalog.Entry) bool {
	name, _ := record.BucketOf(e.Snapshot.Dataset)
	return s.buckets != nil && w.covers(s.buckets.heads[bucket.ID{Owner: e.Snapshot.Host, Name: name}].State.Root, e.Snapshot.Root)
}

// covers reports whether one tree of a bucket has all the writes of another. It reads their whole vectors, where the sites go by the records.
func (w *Watcher) covers(top, root chunk.Name) bool {
	has, err := tree.State{Root: top}.Vector(context.Background(), chunk.Map(w.Contents.nodes))
	needs, otherErr := tree.State{Root: root}.Vector(context.Background(), chunk.Map(w.Contents.nodes))
	return err == nil && otherErr == nil && has.Covers(needs)
}

func (b *buckets) shows(root chunk.Name) bool {
	for _, h := range b.heads {
		if h.State.Root == root {
			return true
		}
	}
	return false
}

// includes looks for a write in the whole vector of a bucket's tree.
func (w *Watcher) includes(state tree.State, write record.Dot) bool {
	v, err := state.Vector(context.Background(), chunk.Map(w.Contents.nodes))
	return err == nil && v.Has(write)
}
