package usage

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/clock"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/text"
	"github.com/meshvault/meshvault/internal/wait"
)

const (
	// maxAttempts bounds a host's unsaved backups in the ledger. The oldest are joined.
	maxAttempts = 64
	// abandonedQuotas is how many times its quota a host may leave behind in backups that never finish.
	abandonedQuotas = 3
	sweepEvery      = 10 * time.Minute
)

// attempt is a backup that has not been saved.
type attempt struct {
	key                      record.Key
	sent, plain, added, wire uint64
	last                     time.Time
	// settled means that it was let through to the gate, so that the catalog may have it by now.
	settled bool
}

// takeOver moves up to so many bytes from another attempt to this one, and returns how many.
func (a *attempt) takeOver(other *attempt, most uint64) uint64 {
	added := min(most, other.added)
	wire := min(added, other.wire)
	a.added, other.added = a.added+added, other.added-added
	a.wire, other.wire = a.wire+wire, other.wire-wire
	return added
}

// ledger holds each host's attempts, the oldest first.
type ledger struct {
	Config

	mu       sync.Mutex
	attempts map[string][]*attempt
	fairness fairness
}

func newLedger(config Config) *ledger {
	return &ledger{Config: config, attempts: map[string][]*attempt{}}
}

func (l *ledger) run(ctx context.Context) {
	for wait.Sleep(ctx, sweepEvery) {
		_, _ = l.unsaved(ctx, nil) // It can't fail, and drops what is over.
	}
}

// look calls read with the ledger locked, and a state that is no older than that.
func (l *ledger) look(read func(kv.Reader) error) (err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.Group.Look(func(r kv.Reader) { err = read(r) })
	return err
}

// open returns a host's attempts, after dropping those that are saved or a night old.
func (l *ledger) open(r kv.Reader, host string) []*attempt {
	open := slices.DeleteFunc(l.attempts[host], func(a *attempt) bool {
		if a.settled {
			if _, saved := l.Catalog.ByKey(r, a.key); saved {
				return true
			}
		}
		return time.Since(a.last) > api.Night
	})
	l.attempts[host] = open
	if len(open) == 0 {
		delete(l.attempts, host)
	}
	return open
}

// attempt returns a backup's entry, and all of its host's.
func (l *ledger) attempt(r kv.Reader, b Backup) (*attempt, []*attempt) {
	open := l.open(r, b.Host)
	if i := slices.IndexFunc(open, func(a *attempt) bool { return a.key == b.Key }); i >= 0 {
		open[i].last = time.Now()
		return open[i], open
	}
	if len(open) == maxAttempts {
		open[1].takeOver(open[0], open[0].added)
		open = open[1:]
	}
	own := &attempt{key: b.Key, last: time.Now()}
	l.attempts[b.Host] = append(open, own)
	return own, l.attempts[b.Host]
}

func addedBy(attempts []*attempt) (bytes uint64) {
	for _, a := range attempts {
		bytes += a.added
	}
	return bytes
}

// charge judges an upload by its size as it came. If it went by what the site
// lacked, a host at its limit could test at will for what others have stored.
func (l *ledger) charge(ctx context.Context, u *Upload) (*rpc.Empty, error) {
	space := l.Space(ctx)
	return nil, l.look(func(r kv.Reader) error {
		if u.Host == "" {
			return l.fairness.admitCopy(space, u)
		}
		own, all := l.attempt(r, u.Backup)
		if quota := loadQuotas(l.Catalog, r).of(u.Host); quota != nil {
			saved := addedSince(l.Catalog, r, u.Host, clock.Now(), api.Night)
			if saved+own.added+u.Sent > quota.NightlyBytes || (saved+addedBy(all)+u.Sent)/abandonedQuotas > quota.NightlyBytes {
				return errOverQuota(u.Host, quota)
			}
		}
		if err := l.checkShare(r, space, u, addedBy(all)-own.added+own.sent); err != nil {
			return err
		}
		own.sent, own.plain, own.added = own.sent+u.Sent, own.plain+u.Plain, own.added+u.Added
		return nil
	})
}

func (l *ledger) offer(_ context.Context, o *offer) (*rpc.Empty, error) {
	return nil, l.look(func(r kv.Reader) error {
		own, _ := l.attempt(r, o.Backup)
		own.wire += o.Bytes
		return nil
	})
}

// settle charges a backup also for what it may have taken over from earlier
// attempts. Otherwise a host could get past its quota by trying again.
func (l *ledger) settle(_ context.Context, e *Ending) (added *record.Added, err error) {
	err = l.look(func(r kv.Reader) error {
		own, all := l.attempt(r, e.Backup)
		if !own.settled {
			reused := own.sent - min(own.sent, own.added) + e.Changed - min(e.Changed, own.plain)
			for _, other := range all {
				if other != own && !other.settled {
					reused -= own.takeOver(other, reused)
				}
			}
		}
		if quota := loadQuotas(l.Catalog, r).of(e.Host); quota != nil && own.added > 0 {
			rivals := slices.DeleteFunc(slices.Clone(all), func(a *attempt) bool { return a == own || !a.settled })
			if addedSince(l.Catalog, r, e.Host, clock.Now(), api.Night)+addedBy(rivals)+own.added > quota.NightlyBytes {
				return errOverQuota(e.Host, quota)
			}
		}
		own.settled, added = true, &record.Added{Stored: own.added, Wire: own.wire}
		return nil
	})
	return added, err
}

// unsaved returns what each host's attempts have added.
func (l *ledger) unsaved(context.Context, *rpc.Empty) (*map[string]record.Added, error) {
	byHost := map[string]record.Added{}
	return &byHost, l.look(func(r kv.Reader) error {
		for _, host := range slices.Collect(maps.Keys(l.attempts)) {
			for _, a := range l.open(r, host) {
				byHost[host] = record.Added{Stored: byHost[host].Stored + a.added, Wire: byHost[host].Wire + a.wire}
			}
		}
		return nil
	})
}

func errOverQuota(host string, quota *api.Quota) error {
	return rpc.Errorf(rpc.Conflict, "this backup would take host %s past its quota %q of %s a night, so it is not saved; "+
		"leave out what has grown, or ask an administrator to raise the quota", host, quota.Name, text.Bytes(quota.NightlyBytes))
}
