package consensus

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/version"
)

// The site's format is one that every member reads, and it never falls.
//
//   - It rises by an entry, which is refused unless each member's last run could read it. So a node that is down holds it back.
//   - From that entry on, no run joins that can't read it.
//   - No command that needs a format is proposed before that entry.
//   - A program that finds a later format than its own, on its disk or at another node, stops.
//   - Each member truncates its log up to that entry, so no node is sent the entries of an earlier format.
//
// A program also shares no epoch with one that is more than one format behind it. It waits, and says why.

// ErrTooOld means that the site has turned on a format that this program can't read.
var ErrTooOld = errors.New("install the later release of meshvault on this node")

// Reads returns the latest format that the member's last run could read.
func (m Member) Reads() version.Format { return max(m.Latest, version.Base) }

// checkReaders fails unless every member can read a format.
func checkReaders(members []Member, format version.Format) error {
	for _, m := range members {
		if m.Reads() < format {
			return rpc.Errorf(rpc.Conflict, "node %s cannot read format %d", m.Name, format)
		}
	}
	return nil
}

var raiseFormat = Command[version.Format, rpc.Empty]{Kind: "consensus.format", Apply: applyFormat}

func applyFormat(tx kv.Tx, at Position, format *version.Format) (*rpc.Empty, error) {
	if err := checkReaders(MembersOf(tx), *format); err != nil {
		return nil, err
	}
	if *format > kv.Format(tx) && *format >= 6 {
		kv.Store(tx, []byte(formatSinceKey), at)
	}
	kv.Store(tx, []byte(kv.FormatKey), max(*format, kv.Format(tx)))
	return &rpc.Empty{}, nil
}

// formatSinceOf returns the position of the entry that turned the site's format on, or zero before format 6.
func formatSinceOf(r kv.Reader) Position {
	at, _ := kv.Load[Position](r, []byte(formatSinceKey))
	return at
}

// RaiseFormat turns a format on for good, unless a member can't read it.
func (g *Group) RaiseFormat(ctx context.Context, format version.Format) error {
	_, err := raiseFormat.Propose(ctx, g, &format)
	return err
}

// Format returns the site's format, as far as this node has applied the log.
func (g *Group) Format() version.Format { return g.state.head.Load().format }

// mayPropose refuses a command that some member might not understand in full.
func (g *Group) mayPropose(since version.Format, req any) error {
	on := g.Format()
	if on >= g.cfg.Latest {
		return nil
	}
	if needed := max(since, version.Needs(req)); needed > on {
		return rpc.Errorf(rpc.Unsupported, "this needs format %d, which is not on yet; meshvault status says what it waits for", needed)
	}
	return nil
}

// refuse returns ErrTooOld for a format that this program can't read.
func (m *machine) refuse(format version.Format) error {
	if format <= m.latest {
		return nil
	}
	return fmt.Errorf("the site has turned on format %d, and this program reads up to format %d; %w", format, m.latest, ErrTooOld)
}

// setHead stops the member if the state has come to a format that it can't read.
func (m *machine) setHead(h *head) {
	if err := m.refuse(h.format); err != nil {
		m.broken = true
		m.halt(err)
	}
	m.head.Store(h)
}

// formatOnDisk counts the log too, since a crash can undo the applying of an entry, but not what the node then stored elsewhere.
func (g *Group) formatOnDisk() version.Format {
	format, members := g.Format(), g.membership()
	for _, entry := range g.unapplied() {
		members = members.after(entry)
		if e, err := openEnvelope(entry); err == nil && e.kind == raiseFormat.Kind {
			if raised := kv.Decode[version.Format](e.body); checkReaders(members.Members, raised) == nil {
				format = max(format, raised)
			}
		}
	}
	return format
}

// stopIfTooOld reports whether it has stopped the member, because another node has a format on that this one can't read.
func (g *Group) stopIfTooOld(heard map[string]hello) bool {
	for _, h := range heard {
		if err := g.state.refuse(h.Format); err != nil {
			g.stop(err)
			return true
		}
	}
	return false
}

// refuseOlder fails if a node's program is too old to work together with this one.
func (g *Group) refuseOlder(h hello) error {
	if needed := g.cfg.Latest.Previous(); h.member().Reads() < needed {
		return rpc.Errorf(rpc.Conflict, "node %s runs release %s of meshvault, which can't run beside that of node %s; "+
			"upgrade every node to release %s first, or stop all nodes of the site and start them with the later release",
			h.Name, h.member().Reads().Release(), g.cfg.Self.Name, needed.Release())
	}
	return nil
}

// refuseOlderEpoch fails if the epoch that a waiting run would enter has a node that refuseOlder refuses.
// A leader's epoch has the nodes that are running, and a new one may have any node.
func (g *Group) refuseOlderEpoch(heard map[string]hello) error {
	_, led := leaderAmong(heard)
	for _, name := range slices.Sorted(maps.Keys(heard)) {
		if err := g.refuseOlder(heard[name]); err != nil && (!led || heard[name].Stage.Running) {
			return err
		}
	}
	return nil
}
