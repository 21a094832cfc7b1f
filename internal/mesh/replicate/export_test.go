package replicate

// Unread is the weight of the node's bodies that no site has asked for.
func (r *Replicator) Unread() int {
	r.bodies.mu.Lock()
	defer r.bodies.mu.Unlock()
	return r.bodies.unread
}

// OccupyOldEncoders takes all of them until free is called. awaited reports whether work is queueing there.
func (r *Replicator) OccupyOldEncoders() (awaited func() bool, free func()) {
	var taken int64
	for r.oldEncoders.TryAcquire(1) {
		taken++
	}
	return func() bool { return !r.oldEncoders.TryAcquire(0) }, func() { r.oldEncoders.Release(taken) }
}
