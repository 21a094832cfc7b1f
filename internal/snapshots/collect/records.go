package collect

import (
	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
)

// Keys are "x", the version of this layout and a kind. Package verify has "x1d".
const (
	lastRunKey = "x1r" // -> api.Collection
	sparedKey  = "x1s" // -> []interruption
)

// Commands returns what the site's Raft group must know to apply.
func Commands() []consensus.AnyCommand { return []consensus.AnyCommand{recordRun, recordInterruptions} }

var recordRun = consensus.Change("collect.ran", func(tx kv.Tx, report *api.Collection) error {
	kv.Store(tx, []byte(lastRunKey), report)
	return nil
})

func lastRun(r kv.Reader) *api.Collection {
	report, _ := kv.Load[*api.Collection](r, []byte(lastRunKey))
	return report
}

var recordInterruptions = consensus.Change("collect.interruptions", func(tx kv.Tx, all *[]interruption) error {
	kv.Store(tx, []byte(sparedKey), all)
	return nil
})

func recordedInterruptions(r kv.Reader) []interruption {
	all, _ := kv.Load[[]interruption](r, []byte(sparedKey))
	return all
}

// Last returns the site's last collection, or nil. It works at any node.
func (c *Collector) Last() (last *api.Collection) {
	c.Group.Look(func(r kv.Reader) { last = lastRun(r) })
	return last
}
