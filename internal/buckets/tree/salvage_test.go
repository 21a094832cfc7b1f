package tree_test

import (
	"context"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/meshvault/meshvault/internal/buckets/tree"
	"github.com/meshvault/meshvault/internal/buckets/tree/treetest"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/s3/bucket"
)

// lossy lacks some nodes until they are emitted again.
type lossy struct {
	*treetest.Nodes
	lost map[chunk.Name]bool
}

func (l lossy) Emit(node manifest.Node) error {
	delete(l.lost, node.Name)
	return l.Nodes.Emit(node)
}

func (l lossy) Get(ctx context.Context, names []chunk.Name) ([][]byte, error) {
	data, err := l.Nodes.Get(ctx, names)
	for i, name := range names {
		if l.lost[name] {
			data[i] = nil
		}
	}
	return data, err
}

// applyAndLose is Apply, after which all the new nodes are lost.
func (l lossy) applyAndLose(s tree.State, writes ...tree.Write) tree.State {
	return l.Done(tree.Apply(context.Background(), l.Nodes, s, writes, func(node manifest.Node) error {
		l.lost[node.Name] = !node.Held
		return l.Nodes.Emit(node)
	}))
}

func TestASalvageLosesOnlyWhatNoStateHas(t *testing.T) {
	n, random := lossy{treetest.NewNodes(), map[chunk.Name]bool{}}, rand.New(rand.NewPCG(1, 0))
	a, b, point := twoSites(n.Nodes, bucket.Settings{})
	old := randomPuts(random, a, 3000)
	point = n.Apply(point, old...)
	ours, theirs := n.Apply(point, randomPuts(random, a, 50)...), n.Apply(point, randomPuts(random, b, 50)...)
	merged, _ := n.Merge(ours, theirs)
	theirs = n.Apply(theirs, randomPuts(random, b, 50)...) // A merge has yet to bring these.
	doomed := treetest.Put(a.number(), "doomed")
	head := n.applyAndLose(merged, doomed)
	journal := []tree.Write{treetest.Put(a.number(), "doomed"), treetest.Put(a.number(), old[0].Add.Key)}
	journal[1].Remove = old[0].Add
	want := n.Apply(merged, append(journal, tree.Write{Number: a.number(), Remove: old[1].Add})...)
	journal[0].Remove = doomed.Add

	salvage := tree.Salvage{Nodes: n, Seals: []tree.State{head, theirs, ours}, Lost: map[chunk.Name]bool{old[1].Content.Extents[0].Name: true}}
	got := n.Done(salvage.Apply(t.Context(), head, journal))
	if !reflect.DeepEqual(n.Versions(got), n.Versions(want)) || got.Totals.Objects != want.Totals.Objects {
		t.Errorf("it has %+v, and not %+v", got.Totals, want.Totals)
	}
	if all, _ := n.Merge(got, theirs); all.Totals.Objects != want.Totals.Objects+50 {
		t.Errorf("after a merge it has %+v", all.Totals)
	}
}

func TestASalvageFillsOnlyTheLostRanges(t *testing.T) {
	n, random := lossy{treetest.NewNodes(), map[chunk.Name]bool{}}, rand.New(rand.NewPCG(1, 0))
	a, _, point := twoSites(n.Nodes, bucket.Settings{})
	first, last := treetest.Put(a.number(), "!"), treetest.Put(a.number(), "~")
	point = n.Apply(point, append([]tree.Write{first, last}, randomPuts(random, a, 3000)...)...)
	want := n.Apply(point, tree.Write{Number: a.number(), Remove: first.Add})
	var leaf chunk.Name
	head := n.Done(tree.Apply(t.Context(), n, want, []tree.Write{treetest.Put(a.number(), "~~")}, func(node manifest.Node) error {
		if refs, _ := manifest.Children(node.Data); slices.ContainsFunc(refs, func(r manifest.Ref) bool { return !r.Node }) {
			leaf = node.Name
		}
		return n.Emit(node)
	}))
	salvage := tree.Salvage{Nodes: n, Points: []tree.State{head, point}}
	if whole := n.Done(salvage.Apply(t.Context(), head, nil)); salvage.Gaps > 0 || !reflect.DeepEqual(whole, head) {
		t.Errorf("a whole tree had %d gaps, and became %+v", salvage.Gaps, whole)
	}
	n.lost[leaf] = true
	if got := n.Done(salvage.Apply(t.Context(), head, nil)); salvage.Gaps != 1 || !reflect.DeepEqual(n.Versions(got), n.Versions(want)) || got.Totals != want.Totals {
		t.Errorf("after %d gaps it has %+v, and not %+v", salvage.Gaps, got.Totals, want.Totals)
	}
}
