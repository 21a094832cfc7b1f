package console

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"net/url"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/clock"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/trust"
)

const (
	ticketLifetime  = 5 * time.Minute
	sessionLifetime = 12 * time.Hour
	// Past maxPerHolder, a credential's next ticket ends its oldest pass.
	maxPerHolder = 32
	maxPasses    = 4096

	// passPrefix and then a digest is the key of a pass.
	passPrefix = "w1"
)

// digest names a secret. The site's state holds only digests, so that a copy of
// a disk signs nobody in.
type digest [sha256.Size]byte

func digestOf(secret string) digest { return sha256.Sum256([]byte(secret)) }

func (d digest) key() []byte { return append([]byte(passPrefix), d[:]...) }

// pass is a ticket, which is the secret in a link, or the session for which one
// was exchanged. Passes are in the site's replicated state, so every node
// honours them, and none honours a ticket twice.
type pass struct {
	// Holder is whoever asked for the link. It is checked anew on every request.
	Holder  trust.Identity
	Ticket  bool
	Issued  time.Time
	Expires time.Time
}

func loadPass(r kv.Reader, d digest, ticket bool, now time.Time) (pass, bool) {
	p, ok := kv.Load[pass](r, d.key())
	return p, ok && p.Ticket == ticket && now.Before(p.Expires)
}

type issuing struct {
	Ticket digest
	Holder trust.Identity
	Now    time.Time
}

var issueCommand = consensus.Change("console.issue", func(tx kv.Tx, req *issuing) error {
	if _, repeated := tx.Get(req.Ticket.key()); repeated {
		return nil
	}
	var all, own int
	var oldestKey []byte
	var oldest time.Time
	for key, value := range kv.Prefix(tx, []byte(passPrefix)) {
		p := kv.Decode[pass](value)
		if req.Now.After(p.Expires) {
			tx.Delete(key)
			continue
		}
		all++
		if p.Holder.Key == req.Holder.Key {
			own++
			if oldestKey == nil || p.Issued.Before(oldest) {
				oldestKey, oldest = key, p.Issued
			}
		}
	}
	if own >= maxPerHolder {
		tx.Delete(oldestKey)
	} else if all >= maxPasses {
		return rpc.Errorf(rpc.Conflict, "the console has %d open sessions and links, which is its limit", all)
	}
	kv.Store(tx, req.Ticket.key(), pass{Holder: req.Holder, Ticket: true, Issued: req.Now, Expires: req.Now.Add(ticketLifetime)})
	return nil
})

type redeeming struct {
	Ticket, Session digest
	Now             time.Time
}

func errSpent() error {
	return rpc.Errorf(rpc.Denied, "this link has been used, or is more than %.0f minutes old", ticketLifetime.Minutes())
}

var redeemCommand = consensus.Change("console.redeem", func(tx kv.Tx, req *redeeming) error {
	if _, repeated := tx.Get(req.Session.key()); repeated {
		return nil
	}
	ticket, ok := loadPass(tx, req.Ticket, true, req.Now)
	if !ok {
		return errSpent()
	}
	tx.Delete(req.Ticket.key())
	kv.Store(tx, req.Session.key(), pass{Holder: ticket.Holder, Issued: req.Now, Expires: req.Now.Add(sessionLifetime)})
	return nil
})

var endCommand = consensus.Change("console.end", func(tx kv.Tx, session *digest) error {
	tx.Delete(session.key())
	return nil
})

// Commands returns what the Raft group must know to apply.
func Commands() []consensus.AnyCommand {
	return []consensus.AnyCommand{issueCommand, redeemCommand, endCommand}
}

// link issues a ticket for the caller.
func (c *console) link(ctx context.Context, _ *rpc.Empty) (*api.ConsoleLinks, error) {
	if rpc.Caller(ctx).Scoped() && c.Group.Format() < 6 { // Every node honours a session, and an older one would ignore its scope.
		return nil, rpc.Errorf(rpc.Conflict, "an operator with a scope can use the console of site %s only once all its nodes are upgraded", c.Catalog.Site)
	}
	ticket, now := rand.Text(), clock.Now()
	if _, err := issueCommand.Propose(ctx, c.Group, &issuing{digestOf(ticket), rpc.Caller(ctx), now}); err != nil {
		return nil, err
	}
	links := &api.ConsoleLinks{Expires: now.Add(ticketLifetime)}
	add := func(node consensus.Member) {
		link := url.URL{Scheme: "https", Host: node.Addr, Path: "/login", RawQuery: "ticket=" + ticket}
		links.URLs = append(links.URLs, link.String())
	}
	self := c.Group.Self()
	add(self) // first, since the caller has just reached it
	for _, node := range c.Group.Live() {
		if node.ID != self.ID {
			add(node)
		}
	}
	return links, nil
}

// holder returns who holds a ticket or a session, if their credential is still good.
func (c *console) holder(secret string, ticket bool) (trust.Identity, error) {
	var p pass
	var ok bool
	now := clock.Now()
	c.Group.Look(func(r kv.Reader) { p, ok = loadPass(r, digestOf(secret), ticket, now) })
	switch {
	case !ok && ticket:
		return trust.Identity{}, errSpent()
	case !ok || c.ended.has(digestOf(secret)):
		return trust.Identity{}, rpc.Errorf(rpc.Denied, "your session has ended")
	case p.Holder.Expired(time.Now()):
		return trust.Identity{}, rpc.Errorf(rpc.Denied, "the credential of %s has expired", p.Holder)
	}
	return p.Holder, c.Check(p.Holder)
}
