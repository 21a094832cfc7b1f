package nameset

import (
	"context"
	"hash/maphash"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/meshvault/meshvault/internal/budget"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/rpc"
)

const (
	// treeBatch is how many manifest nodes are opened at once.
	treeBatch = 512
	// nameBytes is about what a Tree takes for a name.
	nameBytes = 40
	treeLife  = time.Minute
	// treeInMemory is how many names of file data a Tree holds, in some 20 MB, before it moves them to a file.
	treeInMemory = 1 << 19
)

// Tree answers whether a tree holds a name. It reads only as much of the tree
// as it must, starting below the nodes that were last asked about, so a reader
// who follows the tree down pays only for what it visits.
type Tree struct {
	nodes chunk.Source
	*progress
}

// progress is what has been read of a tree. Readers share it through a Cache, each with its own source of nodes.
type progress struct {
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
	filed []*Set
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

// NewTree returns the Tree of the tree at root, which is empty if root is zero.
func NewTree(nodes chunk.Source, root chunk.Name, dir string) *Tree {
	r := &Tree{nodes, &progress{dir: dir, limit: treeInMemory, seed: maphash.MakeSeed(), marks: map[uint64]mark{}}}
	if !root.IsZero() {
		r.add(manifest.Ref{Name: root, Node: true})
	}
	return r
}

func (r *Tree) key(name chunk.Name) uint64 { return maphash.Comparable(r.seed, name) }

func (r *Tree) add(ref manifest.Ref) {
	switch key := r.key(ref.Name); {
	case ref.Node && r.marks[key] < closed:
		r.marks[key] = closed
		r.waiting = append(r.waiting, ref.Name)
	case r.marks[key] == unknown:
		r.marks[key], r.data = data, r.data+1
	}
}

// Has reports whether the tree holds a chunk or node of that name.
func (r *Tree) Has(ctx context.Context, name chunk.Name) (bool, error) {
	return r.search(ctx, name, true)
}

// HasNear is Has that looks only below the nodes that it has been asked about, and so may miss a name.
func (r *Tree) HasNear(ctx context.Context, name chunk.Name) (bool, error) {
	return r.search(ctx, name, false)
}

func (r *Tree) search(ctx context.Context, name chunk.Name, everywhere bool) (bool, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.marks[r.key(name)] == unknown {
		for _, set := range slices.Backward(r.filed) {
			if has, err := set.Has(name); has || err != nil {
				return has, err
			}
		}
	}
	for r.marks[r.key(name)] == unknown {
		r.file()
		from := &r.asked
		if len(r.asked) == 0 && everywhere {
			from = &r.waiting
		}
		if len(*from) == 0 {
			return false, nil
		}
		n := min(len(*from), treeBatch)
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
func (r *Tree) file() {
	if r.data < r.limit {
		return
	}
	set := &Set{seed: r.seed, dir: r.dir}
	for key, m := range r.marks {
		if m == data {
			set.fingerprints = append(set.fingerprints, key)
		}
	}
	if set.spill() != nil || set.Seal() != nil {
		set.Close()
		r.limit *= 2 // A full disk must not stop a restore.
		return
	}
	maps.DeleteFunc(r.marks, func(_ uint64, m mark) bool { return m == data })
	set.fingerprints, set.buffer = nil, nil
	r.filed = append(r.filed, set)
	r.data = 0
}

// Close frees the files at once. Those of a Tree that is only dropped go with it.
func (r *Tree) Close() {
	for _, set := range r.filed {
		set.Close()
	}
}

func (r *Tree) open(ctx context.Context, names []chunk.Name) error {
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

// Cache keeps a Tree for each of the trees that hosts are reading. The zero value is ready.
type Cache struct {
	memory *budget.Budget

	mu     sync.Mutex
	byRoot map[chunk.Name]*cachedTree
	swept  time.Time
}

// NewCache returns a Cache that keeps to its room in a budget, but for the tree in use.
func NewCache(memory *budget.Budget) *Cache {
	c := &Cache{memory: memory}
	memory.OnShort(budget.Trees, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.sweep(time.Now(), chunk.Name{})
	})
	return c
}

type cachedTree struct {
	*progress
	used time.Time
}

// Of is NewTree, but goes on from what others have read of the same tree.
func (c *Cache) Of(nodes chunk.Source, root chunk.Name, dir string) *Tree {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now()
	if now.Sub(c.swept) > time.Second {
		c.sweep(now, root)
	}
	k := c.byRoot[root]
	if k == nil || k.holed.Load() {
		k = &cachedTree{progress: NewTree(nodes, root, dir).progress}
		c.byRoot[root] = k
	}
	k.used = now
	return &Tree{nodes, k.progress}
}

func (c *Cache) sweep(now time.Time, inUse chunk.Name) {
	kept, total := map[chunk.Name]*cachedTree{}, int64(0)
	room := c.memory.Room(budget.Trees)
	for root, k := range c.byRoot {
		if size := k.size.Load() * nameBytes; root == inUse || now.Sub(k.used) < treeLife && total+size <= room {
			kept[root], total = k, total+size
		}
	}
	c.byRoot, c.swept = kept, now
	c.memory.Holds(budget.Trees, total)
}
