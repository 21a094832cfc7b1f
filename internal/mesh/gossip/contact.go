package gossip

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
)

// lostAfter is how long a site must be silent, despite attempts, to be out of contact.
// Over a link that is Strained, answers take strainFactor times as long, and it has until lostAfterStrain.
const lostAfter, lostAfterStrain, strainFactor = 2 * heartbeat, time.Minute, 5

// Contact is the state of this site's link to another. A site that is out of
// contact may still be in step, through a third.
type Contact struct {
	Site string
	Up   bool
	// Since is when Up last changed, or else when this node became the leader.
	// LastHeard is zero if the site has not answered since then.
	Since, LastHeard time.Time
	RTT              time.Duration
	// ClockAhead is how far the site's wall clock is ahead of this one's, to two seconds.
	ClockAhead time.Duration
	// Ran is the site's running time at its last answer, or zero.
	Ran time.Duration `cbor:",omitzero"`
	// Ahead is how far the site had got, at its last answer, in the logs where this one had not.
	Ahead record.Vector
	// Has is how far it had then got in this site's present log, and in those where the two differed.
	Has record.Vector
	// Lacks is how many of the records that this site holds it then lacked. Only the leader knows.
	Lacks uint64 `cbor:"-"`
	// Unsealed counts its buckets that then had writes of which no record told.
	Unsealed int `cbor:",omitzero"`
	// Uncatalogued means that its disks then had folders or files that its catalog did not account for.
	Uncatalogued bool `cbor:",omitzero"`
	// Problem is why the site is out of contact, or why records are being refused.
	Problem string
	// LastLed is when a node that had a leader last answered. Leaderless means
	// that none has yet, or that only others have for longer than lostAfter.
	LastLed    time.Time
	Leaderless bool
	// Current means that the site has lately answered with a leader, and that all the
	// records that it then had have arrived. level is the time of that answer. See Counted.
	Current bool
	level   time.Time
}

// Serving returns the contact as operators are shown it. A site without a leader
// is out of contact, since most of its nodes may be destroyed.
func (c Contact) Serving() Contact {
	if c.Up && c.Leaderless {
		c.Up, c.Problem = false, "a node answers, but has no leader"
		if !c.LastLed.IsZero() {
			c.Since = c.LastLed
		}
	}
	return c
}

var contactsMethod = rpc.Method[rpc.Empty, []Contact]{Path: "/gossip/contacts", Allow: rpc.SiteNodes, Prompt: true}

// Contacts returns the links, by site. Only the leader has any.
func (g *Gossip) Contacts() []Contact {
	g.mu.Lock()
	defer g.mu.Unlock()
	contacts := slices.SortedFunc(maps.Values(g.contacts), func(a, b Contact) int { return cmp.Compare(a.Site, b.Site) })
	for i, c := range contacts {
		contacts[i].Current = time.Since(c.level) <= answerLife
	}
	return contacts
}

// LeaderContacts returns the leader's Contacts, at any node.
func (g *Gossip) LeaderContacts(ctx context.Context) ([]Contact, error) {
	leader, ok := g.config.Group.Leader()
	if !ok {
		return nil, rpc.Errorf(rpc.Unavailable, "site %s has no leader", g.config.Catalog.Site)
	}
	contacts, err := consensus.CallMember(ctx, g.config.Group, g.config.Client, leader, contactsMethod, nil)
	if err != nil {
		return nil, err
	}
	return *contacts, nil
}

func (g *Gossip) serveContacts(context.Context, *rpc.Empty) (*[]Contact, error) {
	return new(g.Contacts()), nil
}

func (g *Gossip) setContacts(contacts map[string]Contact) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.contacts = contacts
}

func (g *Gossip) updateContact(site string, change func(c *Contact, now time.Time)) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.contacts == nil {
		return
	}
	now := time.Now()
	c, known := g.contacts[site]
	if !known {
		c = Contact{Site: site, Since: now}
	}
	change(&c, now)
	g.contacts[site] = c
}

// InContact reports whether a site serves this node, which leads.
func (g *Gossip) InContact(site string) bool {
	return slices.ContainsFunc(g.Contacts(), func(c Contact) bool { return c.Site == site && c.Serving().Up })
}
