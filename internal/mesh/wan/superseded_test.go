package wan

import (
	"testing"

	"github.com/meshvault/meshvault/internal/rpc/rpctest"
)

func TestALinkTellsOldMachinesFromPresentOnesAtOneAddress(t *testing.T) {
	mesh := rpctest.NewMesh(t)
	here, there := mesh.Serve("a", "a-1"), mesh.Serve("b", "b-1")
	for _, old := range []bool{false, true} {
		there.Mux.Superseded.Store(old)
		for _, toOld := range []bool{false, true} {
			l := New(here.Creds, here.Mux, "b")
			l.ToOldMachines = toOld
			l.SetNodes([]string{there.Addr}, 0)
			if _, alive, err := l.probe(t.Context(), there.Addr); alive != (old == toOld) {
				t.Errorf("the machine is old: %v; the link is to old ones: %v; the probe says %v, %v", old, toOld, alive, err)
			}
			l.hangUp()
		}
	}
}
