package collect

import (
	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/pin"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

// Keys are "x", the version of this layout and a kind. Package verify has "x1d".
const (
	lastRunKey       = "x1r" // -> api.Collection
	interruptionsKey = "x1s" // -> []interruption
	datedKey         = "x1t" // -> consensus.Position at which those were written
)

// Commands returns what the site's Raft group must know to apply.
func Commands(c *catalog.Catalog) []consensus.AnyCommand {
	return []consensus.AnyCommand{dropCommand(c), recordRun, recordSeeding, recordDating, recordInterruptions}
}

var recordRun = consensus.Change("collect.ran", func(tx kv.Tx, report *api.Collection) error {
	kv.Store(tx, []byte(lastRunKey), report)
	return nil
})

func lastRun(r kv.Reader) *api.Collection {
	report, _ := kv.Load[*api.Collection](r, []byte(lastRunKey))
	return report
}

// dating replaces the interruptions with those that account for the traces up to a position.
type dating struct {
	Interruptions []interruption
	UpTo          consensus.Position
}

var recordDating = consensus.Command[dating, rpc.Empty]{Kind: "collect.dated", Apply: func(tx kv.Tx, at consensus.Position, d *dating) (*rpc.Empty, error) {
	if last, _ := kv.Load[consensus.Position](tx, []byte(datedKey)); d.UpTo < last {
		return &rpc.Empty{}, nil // It was made without the last one, whose traces are gone.
	}
	pin.WipeTraces(tx, d.UpTo)
	kv.Store(tx, []byte(interruptionsKey), d.Interruptions)
	kv.Store(tx, []byte(datedKey), at)
	return &rpc.Empty{}, nil
}}

func recordedInterruptions(r kv.Reader) []interruption {
	all, _ := kv.Load[[]interruption](r, []byte(interruptionsKey))
	return all
}

// Last returns the site's last collection, or nil. It works at any node.
func (c *Collector) Last() (last *api.Collection) {
	c.Group.Look(func(r kv.Reader) { last = lastRun(r) })
	return last
}
