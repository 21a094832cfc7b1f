package keeper

import "github.com/meshvault/meshvault/internal/site/consensus"

// Booted returns the fence that this process has raised, or zero until it has.
func (k *Keeper) Booted() consensus.Position {
	if s := k.standing.Load(); s != nil {
		return s.booted
	}
	return 0
}

// Readmitting reports whether the node has yet to read some shards that have returned.
func (k *Keeper) Readmitting() bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return len(k.returned) > 0
}
