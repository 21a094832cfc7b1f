package gate

// InspectAtMost lowers the limit of CheckReuse.
func (g *Gate) InspectAtMost(bytes uint64) { g.mostInspected = bytes }
