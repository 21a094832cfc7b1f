package collect

import (
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
)

// recordInterruptions is only in the logs of earlier releases. recordDating has replaced it.
var recordInterruptions = consensus.Change("collect.interruptions", func(tx kv.Tx, all *[]interruption) error {
	kv.Store(tx, []byte(interruptionsKey), all)
	return nil
})
