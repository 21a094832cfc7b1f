package gate

import "context"

// RoomToRecord is the first step of Confirm.
func (g *Gate) RoomToRecord(ctx context.Context, e Entry) (func(), error) {
	return g.roomToRecord(ctx, e)
}

// InspectAtOnce lowers the size of CheckReuse's steps.
func (g *Gate) InspectAtOnce(bytes uint64) { g.inspectedAtOnce = bytes }

// OccupyChainTurns keeps chains from being listed until free is called.
func (g *Gate) OccupyChainTurns() (free func()) {
	for range chainTurns {
		g.chainListings.turn <- struct{}{}
	}
	return func() {
		for range chainTurns {
			<-g.chainListings.turn
		}
	}
}
