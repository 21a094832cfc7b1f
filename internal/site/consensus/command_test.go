package consensus_test

import (
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/consensus/consensustest"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/test/virtual"
)

func TestACommandWithATimeThatCannotBeStoredIsRefused(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		dated := consensus.Command[time.Time, time.Time]{Kind: "test.dated", Apply: func(_ kv.Tx, _ consensus.Position, at *time.Time) (*time.Time, error) { return at, nil }}
		o := options(t, 3)
		o.Configure = func(_ int, cfg *consensus.Config) { cfg.Commands = []consensus.AnyCommand{dated} }
		g := consensustest.Start(t, o).Leader().Group
		for _, at := range []time.Time{time.Date(9999, 12, 31, 23, 0, 0, 0, time.FixedZone("", -7200)), time.Date(-1, 1, 1, 0, 0, 0, 0, time.UTC)} {
			if _, err := dated.Propose(t.Context(), g, &at); rpc.CodeOf(err) != rpc.Invalid {
				t.Errorf("%v gave %v", at, err)
			}
		}
		if _, err := dated.Propose(t.Context(), g, new(time.Now())); err != nil {
			t.Error(err)
		}
	})
}
