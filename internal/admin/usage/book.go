package usage

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/clock"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/gossip"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/text"
	"github.com/meshvault/meshvault/internal/wait"
)

const (
	// maxAttempts bounds a host's backups in the book.
	maxAttempts = 64
	// abandonedQuotas is how many times its quota a host may leave behind in backups that never finish.
	abandonedQuotas = 3
	sweepEvery      = 10 * time.Minute
)

// book holds each host's attempts, the oldest first.
type book struct {
	Config
	panel *gossip.Panel
	fleet *Fleet
	sums  unlistedSums

	// telling keeps what is told in order. It is held across a call, where a mutex would stop the virtual time of tests.
	telling chan struct{}
	// keeping does the same for what is kept, and guards kept, the last of the changes that the log has.
	keeping chan struct{}
	kept    uint64
	propose func([]keptHost) error

	mu       sync.Mutex
	attempts map[string]account
	// ending has an attempt for each object that is asking the other sites. Only those see it.
	ending map[string]account
	// touched has the hosts whose attempts may have changed since sums copied them.
	touched  map[string]bool
	fairness fairness
	// changes counts the calls of keep, and unkept has each host's last that the log lacks.
	changes uint64
	unkept  map[string]uint64
	// unrecorded has the hosts that have written objects since watchObjects last looked, and counted wakes that.
	unrecorded map[string]bool
	counted    chan struct{}
	// beyondShare has the bytes of the small objects that each host has written since it went beyond its share, by kind.
	beyondShare map[string]map[string]uint64
	// locks has the hosts that have written locks beyond their quotas.
	locks  map[string]spared
	copies copies
}

// newBook returns the book of the leader whose mandate is given.
func newBook(mandate context.Context, config Config, panel *gossip.Panel, fleet *Fleet) *book {
	return &book{
		Config: config, panel: panel, fleet: fleet, attempts: map[string]account{}, ending: map[string]account{}, unkept: map[string]uint64{},
		telling: make(chan struct{}, 1), keeping: make(chan struct{}, 1),
		touched: map[string]bool{}, sums: unlistedSums{attempts: map[string]account{}},
		unrecorded: map[string]bool{}, counted: make(chan struct{}, 1), beyondShare: map[string]map[string]uint64{}, locks: map[string]spared{},
		propose: func(hosts []keptHost) error {
			_, err := keepCommand.Propose(mandate, config.Group, &hosts)
			return err
		},
	}
}

func (l *book) run(ctx context.Context) {
	var watching sync.WaitGroup
	defer watching.Wait()
	watching.Go(func() { l.watchFrees(ctx) })
	watching.Go(func() { l.watchObjects(ctx) })
	watching.Go(func() { l.followUnlisted(ctx) })
	for wait.Sleep(ctx, sweepEvery) {
		l.retract(ctx)
		l.retractFreed(ctx)
		l.dropKept(ctx)
	}
}

// look calls read with the book locked, and a state that is no older than that.
func (l *book) look(read func(kv.Reader) error) (err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.Group.Look(func(r kv.Reader) { err = read(r) })
	return err
}

// own returns a host's attempts at this site, after dropping those that no longer count. The caller may change them.
func (l *book) own(r kv.Reader, host string) account {
	l.touched[host] = true
	attempts, known := l.attempts[host]
	if known {
		attempts = attempts.regain(l.told(r, host, true))
	} else {
		attempts = l.load(r, host)
	}
	l.attempts[host] = l.stillCounting(r, attempts)
	return l.attempts[host]
}

func (l *book) stillCounting(r kv.Reader, attempts account) account {
	return slices.DeleteFunc(attempts, func(a *attempt) bool {
		if (a.Settled || a.Withdrawn) && !a.Saved {
			l.noteOutcome(r, a)
		}
		return isOver(a.Last) || a.isAllInCatalog()
	})
}

// noteOutcome looks in the catalog for what became of an attempt's commit. Only a snapshot that this site made has its cost.
// If another site's has taken its place, the attempt counts as abandoned, so a backup that reuses its uploads pays for them.
func (l *book) noteOutcome(r kv.Reader, a *attempt) {
	if l.Catalog.Snapshots.CommittedHere(r, a.ID.Key) {
		a.Saved, a.Settled, a.Tries = true, true, nil
	} else if e, _ := l.Catalog.Snapshots.ByKey(r, a.ID.Key); e.Listed() {
		a.Withdrawn, a.Settled, a.Tries = true, false, nil
	}
}

// account returns a host's attempts at all sites.
func (l *book) account(r kv.Reader, host string) account {
	return slices.Concat(l.own(r, host), l.told(r, host, false))
}

// attempt returns a backup's entry, and all of its host's.
func (l *book) attempt(r kv.Reader, b Backup) (*attempt, account) {
	id, attempts := attemptID{l.Catalog.Site, b.Key}, l.own(r, b.Host)
	own := &attempt{ID: id}
	if i := slices.IndexFunc(attempts, func(a *attempt) bool { return a.ID == id }); i >= 0 {
		own = attempts[i]
	} else {
		l.attempts[b.Host] = append(attempts, own).shorten()
	}
	own.Last = clock.Now()
	all := slices.Concat(l.attempts[b.Host], l.told(r, b.Host, false))
	own.watch(all)
	return own, all
}

func (l *book) isUnsavedHere(a *attempt) bool { return !a.Saved && a.ID.Site == l.Catalog.Site }

// charge judges an upload by its size as it came. If it went by what the site
// lacked, a host at its limit could test at will for what others have stored.
// Only a site that lacks the host's snapshots goes by that, since the host has no choice but to send everything.
func (l *book) charge(ctx context.Context, u *Upload) (*rpc.Empty, error) {
	space := l.Space(ctx)
	if u.Host == "" {
		return nil, l.look(func(kv.Reader) error { return l.fairness.admitCopy(space, u) })
	}
	late := false
	err := l.judge(ctx, u.Backup, func(r kv.Reader, own *attempt, all account, quota *api.Quota) error {
		e, _ := l.Catalog.Snapshots.ByKey(r, u.Key)
		if late = !u.Key.IsZero() && (own.Settled || e.Listed()); late {
			return nil
		}
		net := *u
		net.Added -= u.Elsewhere
		unsaved, fresh := all.sum(l.isUnsavedHere)+own.uploads.repeated, own.uploads.newPart(&net)
		presumed := min(fresh.Added, u.Presume-min(u.Presume, all.presumed()))
		fresh.Added -= presumed
		if quota != nil {
			size, freshSize := u.Sent, fresh.Sent
			if u.Behind {
				size, freshSize = net.Added-presumed, fresh.Added
			}
			saved := all.spent(l, r, u.Host, own, func(a *attempt) bool { return a.Saved })
			sure := all.left(own) - min(all.left(own), own.Resending.Refundable)
			if saved+sure+freshSize > quota.NightlyBytes || (saved+unsaved+size)/abandonedQuotas > quota.NightlyBytes {
				return errOverQuota(u.Host, quota)
			}
		}
		if err := l.checkShare(r, space, u, unsaved-min(unsaved, all.left(own))+own.sent); err != nil {
			return err
		}
		own.sent, own.plain, own.Added, own.presumed = own.sent+fresh.Sent, own.plain+fresh.Plain, own.Added+fresh.Added, own.presumed+presumed
		own.uploads.note(&net)
		own.Resending.note(&fresh)
		return nil
	})
	if !late || err != nil {
		return nil, err
	}
	// A backup's cost is fixed when it is settled. What comes later counts as the backup with no key, which is never saved.
	keyless := *u
	keyless.Key = record.Key{}
	return l.charge(ctx, &keyless)
}

// judge calls decide with the book locked, keeps the result, and tells the catalog what a quota needs it to know.
func (l *book) judge(ctx context.Context, b Backup, decide func(r kv.Reader, own *attempt, all account, quota *api.Quota) error) error {
	counted, news := false, false
	err := l.look(func(r kv.Reader) error {
		own, all := l.attempt(r, b)
		quota, was := loadQuotas(r).of(b.Host), *own
		err := decide(r, own, all, quota)
		own.Refused = own.Refused || rpc.CodeOf(err) == rpc.Conflict
		counted = (err == nil || own.Refused != was.Refused) && own.sent+own.total()+was.total() > 0
		if bytes := untold(all); quota != nil {
			changed := own.Settled != was.Settled || own.Refused != was.Refused || own.Resending.Refundable != was.Resending.Refundable
			news = bytes >= quota.NightlyBytes/steps || bytes > 0 && err != nil || changed && (own.told > 0 || len(own.Took) > 0)
		}
		return err
	})
	if counted {
		err = cmp.Or(err, l.keep(ctx, b.Host))
	}
	if news {
		_ = l.tell(ctx, b.Host) // The next step makes up for a failure.
	}
	return err
}

func (l *book) offer(_ context.Context, o *offer) (*rpc.Empty, error) {
	return nil, l.look(func(r kv.Reader) error {
		own, _ := l.attempt(r, o.Backup)
		own.wire += o.Bytes
		return nil
	})
}

func errOverQuota(host string, quota *api.Quota) error {
	return rpc.Errorf(rpc.Conflict, "this backup would take host %s past its quota %q of %s a night, so it is not saved; "+
		"leave out what has grown, or ask an administrator to raise the quota", host, quota.Name, text.Bytes(quota.NightlyBytes))
}
