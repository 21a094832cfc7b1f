package usage

import (
	"context"
	"slices"
	"strings"

	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/rebuild"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/settings"
)

// Other sites must know what a host with a quota has added before it is saved.
// So each site keeps its attempts in the catalog, which it updates whenever they have grown by a step.
const (
	attemptsTopic = "usage/1/attempts" // host/site -> []attempt
	// steps is how many of those make a quota.
	steps = 16
)

// told returns the attempts of a host that the catalog has: those of this site, or else those of the others.
func (l *book) told(r kv.Reader, host string, own bool) (all account) {
	clocks := l.clocks()
	for setting := range settings.Under(r, attemptsTopic, host+"/", "") {
		var attempts account
		if (setting.Key == host+"/"+l.Catalog.Site) == own && kv.Unmarshal(setting.Value, &attempts) == nil {
			all = append(all, slices.DeleteFunc(attempts, func(a *attempt) bool { return a == nil || clocks.isOver(a) })...)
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
	early := false
	_ = l.look(func(r kv.Reader) error {
		if early = rebuild.LacksSettings(r); early { // It would replace what the site had told before its rebuild.
			return nil
		}
		attempts := l.own(r, host)
		for _, a := range attempts {
			a.told = a.total()
		}
		if len(attempts) > 0 {
			value = kv.Encode(attempts)
		}
		return nil
	})
	if early {
		return nil
	}
	return l.Gossip.Set(ctx, attemptsTopic, host+"/"+l.Catalog.Site, value)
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
