package replicate_test

import (
	"slices"
	"testing"

	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/site/store/storetest"
	"github.com/meshvault/meshvault/test/virtual"
)

func TestRottenBasesAreFetchedWhileTheThirdNodeIsDown(t *testing.T) {
	virtual.Test(t, testRottenBasesAreFetchedWhileTheThirdNodeIsDown)
}

func testRottenBasesAreFetchedWhileTheThirdNodeIsDown(t *testing.T) {
	_, sites := meshtest.Start(t, meshtest.Options{Sites: 2})
	a, bases := sites[0], storetest.Chunks(1, 100, 64<<10)
	for _, s := range sites {
		meshtest.Must(t, s.Lead().Store.Writer.Write(t.Context(), block.Build(bases)))
	}
	st := a.Parts(a.Nodes[1]).Store
	edited := storetest.Edit(t, st, bases)
	a.Eventually("three copies", func() bool { return st.Table.Pack(2) != nil && len(st.Table.Pack(1).Shape().Holders) == 3 })
	if st.Table.Pack(2).Dependencies == nil {
		t.Fatal("the edited chunks are no patches")
	}
	a.Kill(0)
	for i, held := range st.Table.Pack(1).Shards {
		for _, n := range a.Nodes[1:] {
			if n.Group.Self().ID == held.Node {
				keeper := a.Parts(n).Store.Keeper
				storetest.Editor(t, keeper.Shards, st.Table.Pack(1), i)(keeper.FS, func(data []byte) { clear(data[:len(data)*3/4]) })
			}
		}
	}
	a.Eventually("the patches to be readable", func() bool {
		found, err := st.Lenient.Get(t.Context(), storetest.Names(edited))
		return err == nil && !slices.ContainsFunc(found, func(data []byte) bool { return data == nil })
	})
	if fetched := st.Table.Summary().Chunks - 200; fetched < 70 || fetched > 80 {
		t.Errorf("about 75 chunks have rotted, and %d were fetched", fetched)
	}
}
