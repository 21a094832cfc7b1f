package replicate

// Unread is the weight of the node's bodies that no site has asked for.
func (r *Replicator) Unread() int {
	r.bodies.mu.Lock()
	defer r.bodies.mu.Unlock()
	return r.bodies.unread
}
