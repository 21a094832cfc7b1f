package collect

import (
	"fmt"
	"testing"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
	"github.com/meshvault/meshvault/internal/site/store"
	"github.com/meshvault/meshvault/test/virtual"
)

func TestAKeyListIsCopiedAndCollectedLikeADirectory(t *testing.T) {
	virtual.Test(t, testAKeyListIsCopiedAndCollectedLikeADirectory)
}

func testAKeyListIsCopiedAndCollectedLikeADirectory(t *testing.T) {
	_, sites := start(t, options{sites: 2})
	data := fresh(200)
	bucket := func(from int) *snapshot {
		snap, objects := &snapshot{Host: "h", Chunks: chunk.Map{}}, map[string]string{}
		for i := from; i < len(data); i++ {
			objects[fmt.Sprint("../data/", i)] = string(data[i].Data)
		}
		snap.Root = manifesttest.KeyList(snap.Chunks, objects)
		return snap
	}
	if sites[0].Prove(bucket(0), [32]byte{}) != nil {
		t.Fatal("the gate passed a list that the site lacks")
	}
	all, half := everywhere(sites, sites[0].Save(bucket(0))), everywhere(sites, sites[0].Save(bucket(100)))
	sites[0].forget(all)
	for _, s := range sites {
		s.Eventually("the deleted objects to be freed", func() bool {
			s.gc()
			got, err := s.Lead().Store.Locator.Have(t.Context(), []chunk.Name{data[0].Name}, s.Lead().Group.Applied())
			return err == nil && got[0].State != store.Durable
		})
		s.Restore(half)
	}
}
