package front

import (
	"context"
	"hash/maphash"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"meshvault/internal/buffer"
	"meshvault/internal/format/chunk"
	"meshvault/internal/format/manifest"
	"meshvault/internal/rpc"
)

const (
	// reachBatch is how many manifest nodes are opened at once.
	reachBatch = 512
	// reachBudget bounds the names that a node remembers for hosts' reads, beyond the tree in use.
	reachBudget = 8 << 20
	reachLife   = time.Minute
	// reachInMemory is how many names of file data a reach holds, in some 20 MB, before it moves them to a file.
	reachInMemory = 1 << 19
)

// reach answers whether a tree holds a name. It reads only as much of the tree
// as it must, starting below the nodes that were last asked about, so a reader
// who follows the tree down pays only for what it visits.
type reach struct {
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
	filed []*printSet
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

// newReach returns the reach of the tree at root, which is empty if root is zero.
func newReach(nodes chunk.Source, root chunk.Name, dir string) *reach {
	r := &reach{nodes: nodes, dir: dir, limit: reachInMemory, seed: maphash.MakeSeed(), marks: map[uint64]mark{}}
	if !root.IsZero() {
		r.add(manifest.Ref{Name: root, Node: true})
	}
	return r
}

func (r *reach) key(name chunk.Name) uint64 { return maphash.Comparable(r.seed, name) }

func (r *reach) add(ref manifest.Ref) {
	switch key := r.key(ref.Name); {
	case ref.Node && r.marks[key] < closed:
		r.marks[key], r.waiting = closed, append(r.waiting, ref.Name)
	case r.marks[key] == unknown:
		r.marks[key], r.data = data, r.data+1
	}
}

func (r *reach) has(ctx context.Context, name chunk.Name) (bool, error) {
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
		n := min(len(*from), reachBatch)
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
func (r *reach) file() {
	if r.data < r.limit {
		return
	}
	set := &printSet{seed: r.seed, dir: r.dir}
	for key, m := range r.marks {
		if m == data {
			set.prints = append(set.prints, key)
		}
	}
	if set.spill() != nil || set.seal() != nil {
		set.close()
		r.limit *= 2 // A full disk must not stop a restore.
		return
	}
	maps.DeleteFunc(r.marks, func(_ uint64, m mark) bool { return m == data })
	set.prints, set.buffer = nil, nil
	r.filed, r.data = append(r.filed, set), 0
}

// close frees the files at once. Those of a reach that is only dropped go with it.
func (r *reach) close() {
	for _, set := range r.filed {
		set.close()
	}
}

func (r *reach) open(ctx context.Context, names []chunk.Name) error {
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

// reaches keeps the reach of the trees that hosts are reading.
type reaches struct {
	mu     sync.Mutex
	byRoot map[chunk.Name]*keptReach
	swept  time.Time
}

type keptReach struct {
	*reach
	used time.Time
}

func (rs *reaches) of(nodes chunk.Source, root chunk.Name, dir string) *reach {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	now := time.Now()
	if now.Sub(rs.swept) > time.Second {
		rs.sweep(now, root)
	}
	k := rs.byRoot[root]
	if k == nil || k.holed.Load() {
		k = &keptReach{reach: newReach(nodes, root, dir)}
		rs.byRoot[root] = k
	}
	k.used = now
	return k.reach
}

func (rs *reaches) sweep(now time.Time, inUse chunk.Name) {
	kept, total := map[chunk.Name]*keptReach{}, int64(0)
	for root, k := range rs.byRoot {
		if size := k.size.Load(); root == inUse || now.Sub(k.used) < reachLife && total+size <= buffer.Budget[int64](reachBudget) {
			kept[root], total = k, total+size
		}
	}
	rs.byRoot, rs.swept = kept, now
}
