package wan

import (
	"testing"

	"github.com/meshvault/meshvault/internal/rpc/rpctest"
)

func TestOnlyALinkToOldMachinesTakesOneForItsPartner(t *testing.T) {
	mesh := rpctest.NewMesh(t)
	here, there := mesh.Serve("a", "a-1"), mesh.Serve("b", "b-1")
	there.Mux.Superseded.Store(true)
	for _, toOld := range []bool{false, true} {
		l := New(here.Creds, here.Mux, "b")
		l.ToOldMachines = toOld
		l.SetNodes([]string{there.Addr}, 0)
		if _, alive, err := l.probe(t.Context(), there.Addr); alive != toOld {
			t.Errorf("the link is to old machines: %v; the probe says %v, %v", toOld, alive, err)
		}
		l.hangUp()
	}
}
