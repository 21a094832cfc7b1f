package front

import (
	"context"
	"hash/maphash"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/meshvault/meshvault/internal/buffer"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/rpc"
)

const (
	// treeSetBatch is how many manifest nodes are opened at once.
	treeSetBatch = 512
	// treeSetBudget bounds the names that a node remembers for hosts' reads, beyond the tree in use.
	treeSetBudget = 8 << 20
	treeSetLife   = time.Minute
	// treeSetInMemory is how many names of file data a treeSet holds, in some 20 MB, before it moves them to a file.
	treeSetInMemory = 1 << 19
)

// treeSet answers whether a tree holds a name. It reads only as much of the tree
// as it must, starting below the nodes that were last asked about, so a reader
// who follows the tree down pays only for what it visits.
type treeSet struct {
	nodes chunk.Source
	// dir is where its files go.
	dir   string
	limit int
	// seed is secret, so a host can't find a name that passes for another.
	seed maphash.Seed
	size atomic.Int64
	// holed says that a node was lost, so the answers may be wrong once it is repaired.
	holed atomic.Bool

	mu    sync.Mutex
	marks map[uint64]mark
	// data counts the marks of file data, and filed has the earlier ones, the oldest first.
	data  int
	filed []*fingerprintSet
	// asked and waiting hold every node that is marked closed, and perhaps others.
	asked, waiting []chunk.Name
}

// mark says what a name is in the tree. File data that happens to look like a node is never opened.
type mark uint8

const (
	unknown mark = iota
	data
	closed
	opened
)

// newTreeSet returns the treeSet of the tree at root, which is empty if root is zero.
func newTreeSet(nodes chunk.Source, root chunk.Name, dir string) *treeSet {
	r := &treeSet{nodes: nodes, dir: dir, limit: treeSetInMemory, seed: maphash.MakeSeed(), marks: map[uint64]mark{}}
	if !root.IsZero() {
		r.add(manifest.Ref{Name: root, Node: true})
	}
	return r
}

func (r *treeSet) key(name chunk.Name) uint64 { return maphash.Comparable(r.seed, name) }

func (r *treeSet) add(ref manifest.Ref) {
	switch key := r.key(ref.Name); {
	case ref.Node && r.marks[key] < closed:
		r.marks[key] = closed
		r.waiting = append(r.waiting, ref.Name)
	case r.marks[key] == unknown:
		r.marks[key], r.data = data, r.data+1
	}
}

func (r *treeSet) has(ctx context.Context, name chunk.Name) (bool, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.marks[r.key(name)] == unknown {
		for _, set := range slices.Backward(r.filed) {
			if has, err := set.has(name); has || err != nil {
				return has, err
			}
		}
	}
	for r.marks[r.key(name)] == unknown {
		r.file()
		from := &r.asked
		if len(r.asked) == 0 {
			from = &r.waiting
		}
		if len(*from) == 0 {
			return false, nil
		}
		n := min(len(*from), treeSetBatch)
		if err := r.open(ctx, (*from)[:n]); err != nil {
			return false, err
		}
		*from = (*from)[n:]
	}
	if r.marks[r.key(name)] == closed && len(r.asked) < len(r.marks) {
		r.asked = append(r.asked, name)
	}
	return true, nil
}

// file moves the marks of file data to a file, if they are too many.
func (r *treeSet) file() {
	if r.data < r.limit {
		return
	}
	set := &fingerprintSet{seed: r.seed, dir: r.dir}
	for key, m := range r.marks {
		if m == data {
			set.fingerprints = append(set.fingerprints, key)
		}
	}
	if set.spill() != nil || set.seal() != nil {
		set.close()
		r.limit *= 2 // A full disk must not stop a restore.
		return
	}
	maps.DeleteFunc(r.marks, func(_ uint64, m mark) bool { return m == data })
	set.fingerprints, set.buffer = nil, nil
	r.filed = append(r.filed, set)
	r.data = 0
}

// close frees the files at once. Those of a treeSet that is only dropped go with it.
func (r *treeSet) close() {
	for _, set := range r.filed {
		set.close()
	}
}

func (r *treeSet) open(ctx context.Context, names []chunk.Name) error {
	names = slices.DeleteFunc(slices.Clone(names), func(name chunk.Name) bool { return r.marks[r.key(name)] != closed })
	nodes, err := r.nodes.Get(ctx, names)
	if err != nil {
		return err
	}
	for i, node := range nodes {
		r.marks[r.key(names[i])] = opened
		if node == nil {
			r.holed.Store(true)
			continue // lost, so nobody can learn from it what lies below
		}
		refs, err := manifest.Children(node)
		if err != nil {
			return rpc.Errorf(rpc.Internal, "node %s of a listed snapshot: %w", names[i], err)
		}
		for _, ref := range refs {
			r.add(ref)
		}
	}
	r.size.Store(int64(len(r.marks) + min(len(r.filed), 1)*r.limit))
	return nil
}

// treeSets caches a treeSet for each of the trees that hosts are reading.
type treeSets struct {
	mu     sync.Mutex
	byRoot map[chunk.Name]*cachedTreeSet
	swept  time.Time
}

type cachedTreeSet struct {
	*treeSet
	used time.Time
}

func (c *treeSets) of(nodes chunk.Source, root chunk.Name, dir string) *treeSet {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now()
	if now.Sub(c.swept) > time.Second {
		c.sweep(now, root)
	}
	k := c.byRoot[root]
	if k == nil || k.holed.Load() {
		k = &cachedTreeSet{treeSet: newTreeSet(nodes, root, dir)}
		c.byRoot[root] = k
	}
	k.used = now
	return k.treeSet
}

func (c *treeSets) sweep(now time.Time, inUse chunk.Name) {
	kept, total := map[chunk.Name]*cachedTreeSet{}, int64(0)
	for root, k := range c.byRoot {
		if size := k.size.Load(); root == inUse || now.Sub(k.used) < treeSetLife && total+size <= buffer.Budget[int64](treeSetBudget) {
			kept[root], total = k, total+size
		}
	}
	c.byRoot, c.swept = kept, now
}
