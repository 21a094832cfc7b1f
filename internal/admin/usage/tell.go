package usage

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/settings"
	"github.com/meshvault/meshvault/internal/wait"
)

// What a host with a quota has added tonight must outlast the snapshot, and other sites must know of it
// before it is saved. So each site keeps its attempts in the catalog, which it updates whenever they have grown by a step.
const (
	attemptsTopic = "usage/1/attempts" // host/site -> []attempt
	// steps is how many of those make a quota.
	steps = 16
	// freesEvery is how often the leader looks for attempts whose snapshots have been freed.
	freesEvery = 5 * time.Second
)

// told returns the attempts of a host that the catalog has: those of this site, or else those of the others.
func (l *book) told(r kv.Reader, host string, own bool) (all account) {
	for setting := range settings.Under(r, attemptsTopic, host+"/", "") {
		var attempts account
		if (setting.Key == host+"/"+l.Catalog.Site) == own && kv.Unmarshal(setting.Value, &attempts) == nil {
			all = append(all, slices.DeleteFunc(attempts, func(a *attempt) bool { return a == nil || a.isOver() })...)
		}
	}
	for _, a := range all {
		a.told = a.total()
	}
	return all
}

// untold returns how much of a host's attempts the catalog lacks.
func untold(attempts account) (bytes uint64) {
	for _, a := range attempts {
		bytes += a.total() - min(a.total(), a.told)
	}
	return bytes
}

// tell puts this site's attempts of a host in the catalog.
func (l *book) tell(ctx context.Context, host string) error {
	l.telling <- struct{}{}
	defer func() { <-l.telling }()
	var value []byte
	_ = l.look(func(r kv.Reader) error {
		attempts := l.own(r, host)
		for _, a := range attempts {
			a.told = a.total()
		}
		if len(attempts) > 0 {
			value = kv.Encode(attempts)
		}
		return nil
	})
	return l.Gossip.Set(ctx, attemptsTopic, host+"/"+l.Catalog.Site, value)
}

// watchFrees tells the attempts of any host, with a quota or not, once a snapshot that accounted for one has left the catalog.
// A site that never applies the commit, such as one that is rebuilt later, has no catalog.FreedCost for it.
func (l *book) watchFrees(ctx context.Context) {
	var done uint64
	for wait.Sleep(ctx, freesEvery) {
		if freed := l.Catalog.Freed(); freed != done && l.tellFreed(ctx) == nil {
			done = freed
		}
	}
}

func (l *book) tellFreed(ctx context.Context) error {
	// Freed grows before the change can be seen, and Read waits for that.
	if err := l.Group.Read(ctx, func(kv.Reader) error { return nil }); err != nil {
		return err
	}
	var hosts []string
	_ = l.look(func(r kv.Reader) error {
		hosts = l.openHosts(r)
		return nil
	})
	for _, host := range hosts {
		var freed account
		_ = l.look(func(r kv.Reader) error {
			for _, a := range l.own(r, host) {
				if _, listed := l.Catalog.ByKey(r, a.ID.Key); a.Settled && !listed && !a.toldFreed {
					freed = append(freed, a)
				}
			}
			return nil
		})
		if len(freed) == 0 {
			continue
		}
		if err := l.tell(ctx, host); err != nil {
			return err
		}
		l.mu.Lock()
		for _, a := range freed {
			a.toldFreed = true
		}
		l.mu.Unlock()
	}
	return nil
}

// retract takes this site's attempts out of the catalog once they are a night old.
func (l *book) retract(ctx context.Context) {
	var over []string
	l.Group.Look(func(r kv.Reader) {
		for setting := range settings.All(r, attemptsTopic) {
			if host, own := strings.CutSuffix(setting.Key, "/"+l.Catalog.Site); own && len(l.told(r, host, true)) == 0 {
				over = append(over, host)
			}
		}
	})
	for _, host := range over {
		_ = l.tell(ctx, host) // The next sweep tries again.
	}
}
