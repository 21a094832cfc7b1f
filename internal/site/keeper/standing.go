package keeper

// Readmitting reports whether the node has yet to read some shards that have returned.
func (k *Keeper) Readmitting() bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return len(k.returned) > 0
}
