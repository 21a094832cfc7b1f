package store_test

import (
	"testing"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/roster"
	"github.com/meshvault/meshvault/internal/site/store"
	"github.com/meshvault/meshvault/internal/site/store/storetest"
	"github.com/meshvault/meshvault/test/virtual"
)

func TestASiteVouchesOnlyForWhatItsNodesHaveFound(t *testing.T) {
	virtual.Test(t, testASiteVouchesOnlyForWhatItsNodesHaveFound)
}

func testASiteVouchesOnlyForWhatItsNodesHaveFound(t *testing.T) {
	s := start(t, 3, nil)
	s.Write(0, storetest.Chunks(1, 1, big))
	st, p := s.Store(0), s.Whole(1)
	vouch := func(counted int, up bool) (err error) {
		var nodes []*roster.Node
		for i, m := range st.Group.Members() {
			nodes = append(nodes, &roster.Node{Member: m, Up: up, Report: roster.Report{Counted: i < counted}})
		}
		st.Group.Look(func(r kv.Reader) { err = store.Vouch(r, roster.NewView(0, nodes), []string{"web"}) })
		return err
	}
	if err := vouch(0, true); rpc.CodeOf(err) != rpc.Unavailable {
		t.Errorf("before any node has checked its disks: %v", err)
	}
	st.Group.Look(func(r kv.Reader) {
		if err := store.Vouch(r, &roster.View{}, []string{"web"}); rpc.CodeOf(err) != rpc.Unavailable {
			t.Errorf("at a node that has no picture of the others yet: %v", err)
		}
	})
	if one, down := vouch(1, true), vouch(3, false); one != nil || down != nil {
		t.Errorf("once one has found its copy: %v; with nodes out of sight: %v", one, down)
	}
	must(packtable.Declare.Propose(t.Context(), st.Group, &packtable.Loss{Number: p.Number, Layout: p.Layout, Lost: 1}))(t)
	if err := vouch(3, true); rpc.CodeOf(err) != rpc.Unavailable {
		t.Errorf("before a loss is audited: %v", err)
	}
	must(0, st.Table.Audited(t.Context(), st.Group.Applied()))(t)
	must(0, vouch(3, true))(t)
}
