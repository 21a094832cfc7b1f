package usage

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/gossip"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/wait"
)

// A backup that ends under a quota first claims its bytes in its own site's book, and then reads the books of the
// sites in contact. So of two that end together, at least one sees the other. If they don't both fit, the one with
// the higher key stands back until the other has been settled or refused. So does an object of which they must know.
const (
	claimEvery = 50 * time.Millisecond
	// claimRounds is how long a backup waits for others, in the times that a site has to answer. After that only those that are settled count.
	claimRounds = 3
)

// page is what a site's book has of one host.
type page struct {
	Attempts account
	Claiming []attemptID
}

var (
	pageMethod       = rpc.Method[string, page]{Path: "/usage/page", Allow: rpc.MeshNodes, MaxBytes: 4 << 10}
	leaderPageMethod = rpc.Method[string, page]{Path: "/usage/page/leader", Allow: rpc.SiteNodes}
)

func (l *book) page(_ context.Context, host *string) (*page, error) {
	p := &page{}
	return p, l.look(func(r kv.Reader) error {
		for _, a := range slices.Concat(l.own(r, *host), l.ending[*host]) {
			copied := *a
			copied.Took = slices.Clone(a.Took)
			p.Attempts = append(p.Attempts, &copied)
			if a.claims > 0 {
				p.Claiming = append(p.Claiming, a.ID)
			}
		}
		return nil
	})
}

// with returns the account, with the attempts that other sites have just shown in place of what they had told.
func (all account) with(pages map[string]*page, c clocks) account {
	all = slices.DeleteFunc(slices.Clone(all), func(a *attempt) bool {
		p := pages[a.ID.Site]
		return p != nil && slices.ContainsFunc(p.Attempts, func(shown *attempt) bool { return shown != nil && shown.ID == a.ID })
	})
	for site, p := range pages {
		for _, a := range p.Attempts {
			if a != nil && a.ID.Site == site && !c.isOver(a) {
				if slices.Contains(p.Claiming, a.ID) {
					a.claims = 1
				}
				all = append(all, a)
			}
		}
	}
	return all
}

// claim is one call's attempt to settle a backup or an object. A commit that is repeated may make several at once.
type claim struct {
	*book
	host string
	// own has the claim while it stands, and is nil otherwise.
	own *attempt
	// pages were read after own last changed. They are nil at first.
	pages    map[string]*page
	deadline time.Time
}

// settle returns what a backup has added, if that fits into its host's quota.
func (l *book) settle(ctx context.Context, e *Ending) (added *record.Added, _ error) {
	c := &claim{book: l, host: e.Host}
	err := c.pursue(ctx, func() (decided bool, err error) {
		err = l.judge(ctx, e.Backup, func(r kv.Reader, own *attempt, all account, quota *api.Quota) (err error) {
			added, err = c.decide(r, e, own, all, quota)
			return err
		})
		return added != nil, err
	})
	return added, err
}

// pursue reads the other sites' books after each try that has neither decided nor failed.
func (c *claim) pursue(ctx context.Context, try func() (decided bool, err error)) error {
	defer func() { _ = c.look(func(kv.Reader) error { c.stand(nil); return nil }) }()
	for {
		if decided, err := try(); decided || err != nil {
			return err
		}
		if c.pages != nil {
			wait.Sleep(ctx, claimEvery)
		}
		// A site that has been silent once is not waited for again.
		first := c.pages == nil
		c.pages = gossip.Poll(ctx, c.panel, func(site string) bool { return first || c.pages[site] != nil }, pageMethod, &c.host)
		if first {
			c.deadline = time.Now().Add(claimRounds * c.panel.Patience)
		}
		if err := ctx.Err(); err != nil { // Then silence says nothing of the sites.
			return err
		}
	}
}

// stand puts the claim on an attempt, or takes it back. The book must be locked.
func (c *claim) stand(on *attempt) {
	if c.own != nil {
		c.own.claims--
	}
	if c.own = on; on != nil {
		on.claims++
	}
}

// decide settles the backup or refuses it. It returns neither if the other sites must be asked.
func (c *claim) decide(r kv.Reader, e *Ending, own *attempt, all account, quota *api.Quota) (*record.Added, error) {
	all = all.with(c.pages, c.clocks())
	own.refund(e.Receipted)
	all.inherit(own, e.Changed)
	if size := all.left(own); quota != nil && size > 0 {
		fits := func(beside func(*attempt) bool) bool {
			return all.spent(c.book, r, c.host, own, func(a *attempt) bool { return a.Settled || own.yieldsTo(a) || beside(a) })+size <= quota.NightlyBytes
		}
		if !fits(nothing) {
			c.stand(nil)
			return nil, errOverQuota(c.host, quota)
		} else if !own.Settled && !c.prevails(own, all, fits) {
			return nil, nil
		}
	}
	own.letThrough(e.Try)
	return &record.Added{Stored: all.left(own), Wire: own.wire}, nil
}

func nothing(*attempt) bool { return false }

// prevails reports whether own, which fits beside all that is settled, may be settled now. Otherwise it stands or stands back.
func (c *claim) prevails(own *attempt, all account, fits func(beside func(*attempt) bool) bool) bool {
	claiming := func(a *attempt) bool { return a.claims > 0 }
	ahead := func(a *attempt) bool { return claiming(a) && bytes.Compare(a.ID.Key[:], own.ID.Key[:]) < 0 }
	switch {
	case c.pages != nil && time.Now().After(c.deadline):
	case !fits(claiming) && slices.ContainsFunc(all, ahead):
		c.stand(nil)
		return false
	case !fits(claiming) || c.own != own:
		c.stand(own)
		return false
	}
	return true
}
