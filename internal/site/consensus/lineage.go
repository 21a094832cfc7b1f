package consensus

// Lineage names one life of the site, from when it formed on empty disks. It is
// zero until this node has been a member.
func (g *Group) Lineage() uint64 { return g.membership().Lineage }
