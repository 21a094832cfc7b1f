// Package treetest lets tests keep buckets' trees in memory, and change them by S3's rules.
package treetest

import (
	"context"
	"fmt"
	"iter"
	"maps"
	"sync/atomic"
	"time"

	"github.com/meshvault/meshvault/internal/buckets/tree"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/s3/bucket"
)

// Nodes is a tree.Nodes that counts. As in a site, a node can be read only once it has been flushed.
type Nodes struct {
	Read atomic.Int64
	// Written counts the new nodes, and Bytes their size.
	Written, Bytes int

	flushed, emitted map[chunk.Name][]byte
	shown            map[chunk.Name][]bucket.Version
}

// NewNodes returns an empty store.
func NewNodes() *Nodes {
	return &Nodes{flushed: map[chunk.Name][]byte{}, emitted: map[chunk.Name][]byte{}, shown: map[chunk.Name][]bucket.Version{}}
}

// Get implements chunk.Source.
func (n *Nodes) Get(_ context.Context, names []chunk.Name) ([][]byte, error) {
	n.Read.Add(int64(len(names)))
	data := make([][]byte, len(names))
	for i, name := range names {
		data[i] = n.flushed[name]
	}
	return data, nil
}

// Emit implements tree.Nodes.
func (n *Nodes) Emit(node manifest.Node) error {
	if n.flushed[node.Name] == nil && n.emitted[node.Name] == nil {
		n.emitted[node.Name] = node.Data
		n.Written++
		n.Bytes += len(node.Data)
	}
	return nil
}

// Flush implements tree.Nodes.
func (n *Nodes) Flush(context.Context) error {
	maps.Copy(n.flushed, n.emitted)
	clear(n.emitted)
	return nil
}

// Done flushes the nodes of a new state, and panics if making it has failed.
func (n *Nodes) Done(s tree.State, err error) tree.State {
	if err != nil {
		panic(err)
	}
	_ = n.Flush(context.Background())
	return s
}

// Apply is tree.Apply.
func (n *Nodes) Apply(s tree.State, writes ...tree.Write) tree.State {
	return n.Done(tree.Apply(context.Background(), n, s, writes, n.Emit))
}

// Merge is tree.Merge.
func (n *Nodes) Merge(ours, theirs tree.State) (merged tree.State, clash bool) {
	merged, clash, err := tree.Merge(context.Background(), n, ours, theirs)
	return n.Done(merged, err), clash
}

// Versions returns all that a state shows. The caller must not change it.
func (n *Nodes) Versions(s tree.State) []bucket.Version {
	if n.shown[s.Root] == nil {
		n.shown[s.Root] = collect(s.Versions(context.Background(), n, "", ""))
	}
	return n.shown[s.Root]
}

// WithRemoved returns all the objects whose bytes a state keeps.
func (n *Nodes) WithRemoved(s tree.State) []bucket.Version {
	return collect(s.WithRemoved(context.Background(), n, "", ""))
}

func collect(items iter.Seq2[tree.Item, error]) (all []bucket.Version) {
	for item, err := range items {
		if err != nil {
			panic(err)
		}
		all = append(all, item.Version)
	}
	return all
}

// Decide returns the write that a change makes to a state, or S3's refusal.
func (n *Nodes) Decide(s tree.State, number record.Dot, stamp bucket.Stamp, change bucket.Change) (tree.Write, error) {
	w, err := s.Decide(context.Background(), n, stamp, bucket.DefaultLongestLock, change)
	if w.Number = number; w.Add != nil {
		w.Content = Content(w.Add)
	}
	return w, err
}

// Put returns a write that adds a null version such as a real client's, without looking for an older one.
func Put(number record.Dot, key string) tree.Write {
	v := &bucket.Version{
		Key: key, ID: fmt.Sprintf("%016x%016x%x", ^number.Seq, uint64(number.Log), number.Seq), Null: true, Modified: time.Unix(1.8e9, 0).UTC(),
		Object: bucket.Object{Size: 4096, ETag: chunk.Sum([]byte(key)).String()[:32], Headers: map[string]string{"content-type": "binary/octet-stream"}},
	}
	return tree.Write{Number: number, Add: v, Content: Content(v)}
}

// Content makes up the content of a version that fits in one chunk.
func Content(v *bucket.Version) manifest.Content {
	if v.Size == 0 {
		return manifest.Content{}
	}
	return manifest.Content{Size: uint64(v.Size), Extents: []manifest.Extent{{Name: chunk.Sum([]byte(v.Key + v.ID)), Size: uint64(v.Size)}}}
}
