package gate_test

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/snapshots/gate"
	"github.com/meshvault/meshvault/test/virtual"
)

// growing returns trees of which each has one more folder than the one before. Folder i has a file with name and i in it.
func growing(name string, count int) (line []*meshtest.Snapshot, chain gate.Chain) {
	tree := manifesttest.Tree{}
	for i := range count {
		tree[fmt.Sprintf("/%d/file", i)] = manifesttest.File(fmt.Sprint(name, i))
		line = append(line, meshtest.Build(maps.Clone(tree)))
		chain.Trees = append(chain.Trees, line[i].Root)
	}
	return line, chain
}

func checkChains(t *testing.T, s *meshtest.Site, chains ...gate.Chain) []gate.Finding {
	t.Helper()
	findings, err := s.Lead().Gate.CheckChains(t.Context(), chains, 0)
	meshtest.Must(t, err)
	return findings
}

// The later trees of a chain share the flaw, although their own differences are whole.
func TestAChainIsProvenOnlyUpToItsFirstFlaw(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s := start(t)
		flaws := map[string]chunk.Name{
			"whole": {}, "chunk": chunk.Sum([]byte("chunk2")), "node": meshtest.Build(manifesttest.Tree{"/file": manifesttest.File("node2")}).Root,
		}
		var chains []gate.Chain
		for _, name := range []string{"chunk", "node", "whole"} {
			line, chain := growing(name, 5)
			for _, snap := range line {
				delete(snap.Chunks, flaws[name])
				s.Upload(snap)
			}
			chains = append(chains, chain)
		}
		chains = append(chains, gate.Chain{Base: record.ID{1}, Trees: chains[2].Trees}, gate.Chain{Trees: chains[2].Trees[:2], Next: chains[2].Trees[2]})
		found := checkChains(t, s, chains...)
		for i, want := range []struct {
			whole, lacking int
			noManifest     bool
		}{{2, 3, false}, {2, 0, true}, {5, 0, false}, {0, 0, false}, {2, 0, false}} {
			if f := found[i]; f.Proof.Whole() != want.whole || len(f.Lacking) != want.lacking || f.NoManifest != want.noManifest {
				t.Errorf("chain %d has %d whole and %d lacking trees, and no manifest is %t. Want %+v", i, f.Proof.Whole(), len(f.Lacking), f.NoManifest, want)
			}
		}
		if missing := found[0].Lacking[0].Missing; len(missing) != 1 || missing[0].Name != flaws["chunk"] {
			t.Errorf("the third tree lacks %v", missing)
		}
	})
}

// unlisted returns a line that the catalog knows and the site holds, but does not list.
func unlisted(t *testing.T, s *meshtest.Site, name string) (ids []record.ID, chain gate.Chain) {
	s.Eventually("format 7", func() bool { return s.Leader().Group.Format() >= 7 })
	s.Intercept(meshtest.Refuse("/v1/replicate/settle")) // Or the site would list them itself.
	line, chain := growing(name, 4)
	for _, snap := range line {
		snap.Host = name
		_, err := unlist(s.Catalog).Propose(t.Context(), s.Leader().Group, &s.Save(snap).ID)
		meshtest.Must(t, err)
		ids = append(ids, snap.ID)
	}
	return ids, chain
}

func listedOf(s *meshtest.Site, ids []record.ID) (listed []bool) {
	for _, id := range ids {
		e, _ := s.Lookup(id)
		listed = append(listed, e.Listed())
	}
	return listed
}

func TestAChainsProofListsOnlyTheSnapshotsOfItsTrees(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s := start(t)
		ids, chain := unlisted(t, s, "h")
		others, _ := unlisted(t, s, "other")
		chain.Trees = chain.Trees[:3]
		proof := checkChains(t, s, chain)[0].Proof
		for _, wrong := range [][]record.ID{ids, {ids[0], others[1], ids[2]}} {
			if err := s.Lead().Gate.ListChains(t.Context(), gate.ProvenChain{IDs: wrong, Proof: proof}); rpc.CodeOf(err) != rpc.Invalid {
				t.Errorf("a proof for too many snapshots, or for two hosts': %v", err)
			}
		}
		// The second has another tree, and the third has been freed.
		meshtest.Must(t, s.Lead().Gate.ListChains(t.Context(), gate.ProvenChain{IDs: []record.ID{ids[0], ids[3], {1}}, Proof: proof}))
		if got := listedOf(s, ids); !slices.Equal(got, []bool{true, false, false, false}) {
			t.Errorf("listed are %v", got)
		}
	})
}

// Only the first tree's difference is in the pack, but all the later trees need it.
func TestACondemnationVoidsTheWholeChainThatItTouchesAndNoOther(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s := start(t)
		touched, first := unlisted(t, s, "touched")
		untouched, second := unlisted(t, s, "untouched")
		found := checkChains(t, s, first, second)
		_, err := s.Lead().Store.Reclaimer.Condemn(t.Context(), []packtable.Number{1})
		meshtest.Must(t, err)
		err = s.Lead().Gate.ListChains(t.Context(), gate.ProvenChain{IDs: touched, Proof: found[0].Proof}, gate.ProvenChain{IDs: untouched, Proof: found[1].Proof})
		if rpc.CodeOf(err) != rpc.Busy || slices.Contains(listedOf(s, touched), true) || slices.Contains(listedOf(s, untouched), false) {
			t.Errorf("listed are %v and %v, with the error %v", listedOf(s, touched), listedOf(s, untouched), err)
		}
	})
}

func TestTheHostOfAChainUsesThePacksOfAllItsTrees(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s := start(t)
		_, chain := unlisted(t, s, "h")
		if proof := checkChains(t, s, chain)[0].Proof; !slices.Equal(proof.Packs, []packtable.Number{1, 2, 3, 4}) {
			t.Errorf("the proof names the packs %v", proof.Packs)
		}
	})
}

func TestAListingDoesNotWaitBehindThoseOfChains(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s := start(t)
		ids, chain := unlisted(t, s, "h")
		fresh, its := unlisted(t, s, "fresh")
		proof := s.Prove(&meshtest.Snapshot{Root: its.Trees[0]}, record.ID{})
		free := s.Lead().Gate.OccupyChainTurns()
		var chains sync.WaitGroup
		proven := gate.ProvenChain{IDs: ids, Proof: checkChains(t, s, chain)[0].Proof}
		for range 5 { // Some will find theirs taken by another.
			chains.Go(func() { meshtest.Must(t, s.Lead().Gate.ListChains(t.Context(), proven)) })
		}
		time.Sleep(time.Second)
		meshtest.Must(t, s.Lead().Gate.List(t.Context(), fresh[0], proof))
		if !listedOf(s, fresh)[0] || listedOf(s, ids)[0] {
			t.Errorf("listed are %v and %v", listedOf(s, fresh), listedOf(s, ids))
		}
		free()
		chains.Wait()
		if slices.Contains(listedOf(s, ids), false) {
			t.Errorf("listed are %v", listedOf(s, ids))
		}
	})
}
