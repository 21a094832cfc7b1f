package gate_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/gate"
	"github.com/meshvault/meshvault/test/virtual"
)

func unlist(c *catalog.Catalog) consensus.Command[record.ID, rpc.Empty] {
	return consensus.Change("test.unlist", func(tx kv.Tx, id *record.ID) error {
		c.Listings.Unlist(tx, *id)
		return nil
	})
}

func start(t *testing.T) *meshtest.Site {
	_, sites := meshtest.Start(t, meshtest.Options{
		Idle:     []string{"repair"}, // Packs that the tests weaken must stay weak.
		Commands: func(c *catalog.Catalog) []consensus.AnyCommand { return []consensus.AnyCommand{unlist(c)} },
	})
	return sites[0]
}

// check returns what the gate makes of a tree, and the names that it misses.
func check(t *testing.T, s *meshtest.Site, root chunk.Name, base record.ID) (proof *gate.Proof, missing []chunk.Name, err error) {
	proof, err = s.Lead().Gate.Check(t.Context(), gate.Check{Root: root, Base: base, Found: func(item manifest.Item, held bool) error {
		if !held {
			missing = append(missing, item.Name)
		}
		return nil
	}})
	return proof, missing, err
}

// claiming returns a file that refers to content by a size, without holding it.
func claiming(content string, size int) manifesttest.Item {
	return manifesttest.File(manifest.Extent{Name: chunk.Sum([]byte(content)), Size: uint64(size), Cut: manifest.CutOf([]byte(content))})
}

func TestATreeThatLacksAChunkOrANodeIsRefused(t *testing.T) {
	virtual.Test(t, testATreeThatLacksAChunkOrANodeIsRefused)
}

func testATreeThatLacksAChunkOrANodeIsRefused(t *testing.T) {
	s := start(t)
	for what, pick := range map[string]func(snap *meshtest.Snapshot) chunk.Name{
		"root":  func(snap *meshtest.Snapshot) chunk.Name { return snap.Root },
		"chunk": func(*meshtest.Snapshot) chunk.Name { return chunk.Sum([]byte("chunk")) },
		"folder": func(*meshtest.Snapshot) chunk.Name {
			return meshtest.Build(manifesttest.Tree{"/file": manifesttest.File("folder")}).Root
		},
	} {
		snap := meshtest.Build(manifesttest.Tree{"/a/b/file": manifesttest.File(what), "/other": manifesttest.File("other")})
		lost := pick(snap)
		delete(snap.Chunks, lost)
		if proof, missing, err := check(t, s, s.Upload(snap).Root, record.ID{}); proof != nil || err != nil || !slices.Equal(missing, []chunk.Name{lost}) {
			t.Errorf("without a %s: %v, missing %v, %v", what, proof, missing, err)
		}
	}
}

func TestAChunkOfAnotherSizeIsRefused(t *testing.T) {
	virtual.Test(t, testAChunkOfAnotherSizeIsRefused)
}

func testAChunkOfAnotherSizeIsRefused(t *testing.T) {
	s := start(t)
	base := s.Save(meshtest.Build(manifesttest.Tree{"/file": manifesttest.File("content")}))
	wrong := s.Upload(meshtest.Build(manifesttest.Tree{"/file": claiming("content", 8)}))
	for _, base := range []record.ID{{}, base.ID} {
		if proof, _, err := check(t, s, wrong.Root, base); proof != nil || rpc.CodeOf(err) != rpc.Invalid {
			t.Errorf("on base %s: %v, %v", base.Short(), proof, err)
		}
	}
}

func TestARootThatIsNoFolderIsRefused(t *testing.T) {
	virtual.Test(t, testARootThatIsNoFolderIsRefused)
}

func testARootThatIsNoFolderIsRefused(t *testing.T) {
	s := start(t)
	s.Upload(meshtest.Build(manifesttest.Tree{"/file": manifesttest.File("content")}))
	for _, root := range []chunk.Name{{}, chunk.Sum([]byte("content"))} {
		if proof, _, err := check(t, s, root, record.ID{}); proof != nil || rpc.CodeOf(err) != rpc.Invalid {
			t.Errorf("root %s: %v, %v", root, proof, err)
		}
	}
}

func TestABaseThatIsGoneIsNoShortcut(t *testing.T) {
	virtual.Test(t, testABaseThatIsGoneIsNoShortcut)
}

func testABaseThatIsGoneIsNoShortcut(t *testing.T) {
	s := start(t)
	base := s.Save(meshtest.Build(manifesttest.Tree{"/old": manifesttest.File("old")}))
	next := s.Upload(meshtest.Build(manifesttest.Tree{"/old": manifesttest.File("old"), "/new": manifesttest.File("new")}))
	proof := s.Prove(next, base.ID)
	s.Intercept(meshtest.Refuse("/v1/replicate/settle")) // Or the site would list the base again.
	_, err := unlist(s.Catalog).Propose(t.Context(), s.Leader().Group, &base.ID)
	meshtest.Must(t, err)
	if err := s.Present(next, proof); rpc.CodeOf(err) != rpc.Busy {
		t.Errorf("a proof that depends on an unlisted base: %v", err)
	}
	for _, gone := range []record.ID{base.ID, {1}} {
		if _, _, err := check(t, s, next.Root, gone); !errors.Is(err, gate.ErrBaseGone) {
			t.Errorf("a check on base %s: %v", gone.Short(), err)
		}
	}
}

// The base is still listed, since nothing has audited the loss yet.
func TestAnUnsoundStoreGetsNoShortcut(t *testing.T) {
	virtual.Test(t, testAnUnsoundStoreGetsNoShortcut)
}

func testAnUnsoundStoreGetsNoShortcut(t *testing.T) {
	s := start(t)
	lost := chunk.New([]byte("lost"))
	s.Upload(&meshtest.Snapshot{Chunks: chunk.Map{lost.Name: lost.Data}})
	base := s.Save(meshtest.Build(manifesttest.Tree{"/dir/old": manifesttest.File("lost")}))
	next := s.Upload(meshtest.Build(manifesttest.Tree{"/dir/old": manifesttest.File("lost"), "/new": manifesttest.File("new")}))
	early := s.Prove(next, base.ID)

	first := s.Lead().Store.Table.Packs(0, 1)[0]
	_, err := packtable.Declare.Propose(t.Context(), s.Leader().Group, &packtable.Loss{Number: first.Number, Layout: first.Layout, Lost: 1})
	meshtest.Must(t, err)
	if proof, missing, err := check(t, s, next.Root, base.ID); proof != nil || err != nil || !slices.Equal(missing, []chunk.Name{lost.Name}) {
		t.Errorf("after the loss: %v, missing %v, %v", proof, missing, err)
	}
	if err := s.Present(next, early); rpc.CodeOf(err) != rpc.Busy {
		t.Errorf("a proof from before the loss: %v", err)
	}
}
