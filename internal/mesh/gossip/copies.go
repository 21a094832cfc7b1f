package gossip

import (
	"context"
	"maps"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
)

// Counted is the set of sites on whose copies this one may count.
//
// The catalog says which sites once listed a snapshot, and such a site may since have been destroyed or rolled back.
// So its listings count only if it has just answered while it had a leader and could read its data, and all the records
// that it then had have arrived here. CountedOn goes by the links' last answers. Whatever destroys data asks afresh, with Confirm.
type Counted = catalog.Counted

// answerLife is how long a link's answer counts. An idle link gets one each heartbeat.
const answerLife = 3 * heartbeat

var countedMethod = rpc.Method[rpc.Empty, Counted]{Path: "/gossip/counted", Allow: rpc.SiteNodes, Prompt: true}

// Readable reports whether this site can read all that it lists, and so whether its own copies count.
func (g *Gossip) Readable() bool { return g.config.Readable == nil || g.config.Readable() }

// CountedOn applies the rule to the leader's contacts.
func CountedOn(contacts []Contact) Counted {
	counted := Counted{}
	for _, c := range contacts {
		counted[c.Site] = c.Serving().Up && c.Current
	}
	return counted
}

// Counted is CountedOn at any node. It calls no other site, and counts on none if the leader does not answer.
func (g *Gossip) Counted(ctx context.Context) Counted {
	leader, ok := g.config.Group.Leader()
	if !ok {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, heartbeat)
	defer cancel()
	counted, err := consensus.CallMember(ctx, g.config.Group, g.config.Client, leader, countedMethod, nil)
	if err != nil {
		return nil
	}
	return *counted
}

func (g *Gossip) serveCounted(context.Context, *rpc.Empty) (*Counted, error) {
	return new(CountedOn(g.Contacts())), nil
}

// Confirm asks the sites now, and gives them patience to answer and to send their records.
func (g *Gossip) Confirm(ctx context.Context, sites []string, patience time.Duration) Counted {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	return Confirmed(sites, g.Level(ctx, sites, patience))
}

// Confirmed applies the rule to what Level heard of the sites.
func Confirmed(sites []string, heard []Hearing) Counted {
	counted := Counted{}
	for i, site := range sites {
		counted[site] = heard[i] == Wholly
	}
	return counted
}

// answers follows a site's answers until the records that they announced have arrived.
type answers struct {
	// level is when the latest answer came of which that is so.
	level time.Time
	// awaited is what a later answer announced, which came at awaitedAt.
	awaited   record.Vector
	awaitedAt time.Time
}

// note takes an answer by which the site was ahead in some logs, and returns a.level.
// A busy site is ahead at every answer, so an answer may come to count only at a later one.
func (a *answers) note(now time.Time, reply *Reply, ahead record.Vector, arrived func(record.Vector) bool) time.Time {
	if reply.Replaying || reply.Unreadable {
		*a = answers{}
	}
	if a.awaited != nil && arrived(a.awaited) {
		a.level, a.awaited = a.awaitedAt, nil
	}
	switch {
	case reply.NoLeader || reply.Replaying || reply.Unreadable:
	case len(ahead) == 0:
		a.level, a.awaited = now, nil
	case a.awaited == nil || now.Sub(a.awaitedAt) > answerLife:
		a.awaited, a.awaitedAt = ahead, now
	}
	return a.level
}

func (g *Gossip) hasRecords(of record.Vector) (has bool) {
	g.config.Group.Look(func(r kv.Reader) { has = ledger.Holds(r, maps.All(of)) })
	return has
}
