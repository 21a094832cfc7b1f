package replicate

import (
	"bytes"
	"context"
	"iter"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/schedule"
	"github.com/meshvault/meshvault/internal/site/kv"
)

// objectBases finds the delta bases of the missing chunks of a bucket's objects. A diff
// compares a new key only with those beside it, and last night's object lies under another date.
type objectBases struct {
	ctx   context.Context
	nodes chunk.Source
	// root is the tree of the base, or zero if there are no objects to look in.
	root chunk.Name

	// file is the last object that had a missing chunk. next yields its extents that are not yet passed.
	file *manifest.Versions
	next func() (alignedExtent, bool)
	end  func()
}

type alignedExtent struct {
	offset         uint64
	like           []chunk.Name
	inBase, edited bool
}

func (r *Replicator) newObjectBases(ctx context.Context, o *settleOrder) *objectBases {
	b := &objectBases{ctx: ctx, nodes: r.Store.Lenient.Nodes(), end: func() {}}
	if o.Bucket {
		r.Group.Look(func(state kv.Reader) { b.root, _ = r.Catalog.Snapshots.Tree(state, o.Base) })
	}
	return b
}

func (b *objectBases) stop() { b.end() }

// hint gives the next item of a diff its bases, and reports whether its object's base has that very chunk.
// It reads nothing for an object that the site has all of.
func (b *objectBases) hint(item *manifest.Item, held bool) (inBase bool) {
	if b.root.IsZero() || item.Node || held && item.File != b.file {
		return false
	}
	if item.File != b.file {
		b.follow(item.File)
	}
	for x, ok := b.next(); ok; x, ok = b.next() {
		if x.offset == item.Offset {
			item.Like, item.Edited = x.like, x.edited
			return x.inBase
		}
	}
	return false
}

func (b *objectBases) follow(file *manifest.Versions) {
	b.stop()
	key, _, _ := manifest.ParseKeyName(file.Name)
	old := manifest.SimilarObject(b.ctx, b.nodes, b.root, key, file.Size)
	if b.file, file.Name = file, key; old != nil { // The key's ending tells whether it is compressed.
		old.Name, _, _ = manifest.ParseKeyName(old.Name)
		file.Old = []*manifest.Entry{old}
	}
	b.next, b.end = iter.Pull(func(yield func(alignedExtent) bool) {
		if old == nil {
			return
		}
		aligner := manifest.AlignWith(b.ctx, b.nodes, old)
		for x, err := range manifest.Extents(b.ctx, b.nodes, file.Entry, 0, file.Size) {
			if err != nil { // That only costs bytes.
				return
			}
			if like, inBase := aligner.Align(x.Extent); !yield(alignedExtent{x.Offset, like, inBase, !aligner.Adrift()}) {
				return
			}
		}
	})
}

// objectsSuffix ends the keys under which objects are offered. No commit has such a key.
const objectsSuffix = "objects"

// NewObjectsKey returns a key for Offer, for chunks that the next seal of any bucket may need.
func NewObjectsKey() record.Key {
	key := record.NewKey()
	copy(key[len(key)-len(objectsSuffix):], objectsSuffix)
	return key
}

// relyOnObjects has a seal's check wait until the objects that have arrived are in the index. It would otherwise ask for them again.
func (c *claims) relyOnObjects(t *schedule.Transfer) {
	for _, open := range c.open {
		for _, a := range open {
			if bytes.HasSuffix(a.run[:], []byte(objectsSuffix)) {
				c.rely(t, a)
			}
		}
	}
}
