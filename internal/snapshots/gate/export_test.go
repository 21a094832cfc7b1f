package gate

// InspectAtOnce lowers the size of CheckReuse's steps.
func (g *Gate) InspectAtOnce(bytes uint64) { g.inspectedAtOnce = bytes }
