package store

import (
	"github.com/meshvault/meshvault/internal/format/pack"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/roster"
)

// Unread is the packs that a look for rot has passed over, because they have three spares: they survive
// rot on two nodes and the loss of a third. Whoever relies on the look must ask Holds. A nil Unread takes no pack.
type Unread struct {
	health *Health
	nodes  *roster.View
	// host, unless it is "", stands for all the packs that it uses.
	host  string
	packs map[packtable.Number]bool
}

// NewUnread returns an empty Unread that counts spares on the nodes that are up in v. It returns nil if v is.
func (h *Health) NewUnread(v *roster.View) *Unread {
	if v == nil {
		return nil
	}
	return &Unread{health: h, nodes: v, packs: map[packtable.Number]bool{}}
}

// take adds a pack if it has three spares, and reports whether it has.
func (u *Unread) take(p *packtable.Pack) bool {
	if u == nil || p == nil || u.nodes.Spares(p) < pack.MaxSpares {
		return false
	}
	u.packs[p.Number] = true
	return true
}

// TakeHost adds all the packs that a host uses, and those of their bases, if each has three spares. It reports whether they have.
func (u *Unread) TakeHost(host string) (taken bool) {
	if u == nil {
		return false
	}
	u.health.group.Look(func(r kv.Reader) {
		taken = !usesAny(r, packtable.HostOf(host), u.health.groupsBelow(r, u.nodes, pack.MaxSpares))
	})
	if taken {
		u.host = host
	}
	return taken
}

// Holds reports whether all the packs still have three spares, on the nodes that are up in v.
func (u *Unread) Holds(r kv.Reader, v *roster.View) bool {
	if u == nil || u.host == "" && len(u.packs) == 0 {
		return true
	}
	thin := u.health.groupsBelow(r, v, pack.MaxSpares)
	if len(thin) == 0 {
		return true
	}
	for n := range u.packs {
		// A pack that has gone has left its chunks in new packs, or in old ones that collection has checked.
		if p := packtable.Get(r, n); p != nil && v.Spares(p) < pack.MaxSpares {
			return false
		}
	}
	return u.host == "" || !usesAny(r, packtable.HostOf(u.host), thin)
}
