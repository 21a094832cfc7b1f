package roster

import (
	"github.com/meshvault/meshvault/internal/format/pack"
	"github.com/meshvault/meshvault/internal/site/shard"
)

// lastRoom is what a running node last said of its room, and the bytes of the site's packs at that time.
type lastRoom struct {
	space  shard.Space
	stored uint64
}

// at estimates the room of a node that is down or starting, once it has caught up with a site that
// stores so many bytes. So a site gains no room by losing a node, and has the room that it frees meanwhile.
func (l lastRoom) at(stored uint64, nodes int) shard.Space {
	space := l.space
	if space.Failure != "" || space.Used+space.Free == 0 {
		return shard.Space{}
	}
	// No node needs a larger share of the site's bytes than it has of three copies.
	share := min(float64(1+pack.Spares)/float64(nodes), 1)
	if l.stored > 0 {
		share = min(share, float64(space.Used)/float64(l.stored))
	}
	owed := int64(share * (float64(stored) - float64(l.stored)))
	space.Free, space.Reserve = max(space.Free-owed, 0), max(space.Reserve-owed, 0)
	return space
}

// WithReserves returns the picture in which every node has at least so many bytes of reserve.
func (v *View) WithReserves(bytes int64) *View {
	nodes := make([]*Node, len(v.Nodes))
	for i, n := range v.Nodes {
		nodes[i] = new(*n)
		nodes[i].Report.Space.Reserve = max(n.Report.Space.Reserve, bytes)
	}
	return NewView(v.Self, nodes)
}
