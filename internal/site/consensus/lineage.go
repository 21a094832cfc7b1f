package consensus

// Lineage names one life of the site, from when it formed on empty disks. It is
// zero until this node has been a member.
func (g *Group) Lineage() uint64 { return g.membership().Lineage }

// Epoch grows each time that the whole site starts. It is that of the last entry which this node has applied.
func (g *Group) Epoch() uint64 { return uint64(epochOf(g.state.head.Load().applied.Term)) }
