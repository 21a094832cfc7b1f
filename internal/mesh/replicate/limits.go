package replicate

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/clock"
	"github.com/meshvault/meshvault/internal/mesh/gossip"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/members"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/settings"
)

const (
	// limitTopic is the catalog's topic for rate caps.
	limitTopic = "limit"
	// leastLimit keeps a slip of the unit from stopping replication.
	leastLimit = 64_000
	// toldCapLife is how long the catalog has to bring a cap that came with offers.
	toldCapLife = 5 * time.Second
)

func (r *Replicator) allLimits() (limits []api.Limit) {
	r.Group.Look(func(state kv.Reader) { limits = settings.InForce[api.Limit](state, limitTopic) })
	return slices.DeleteFunc(limits, func(l api.Limit) bool { return l.BitsPerSecond < leastLimit })
}

// followLimits replaces r.limits if other caps are in force now.
func (r *Replicator) followLimits() {
	known, now := r.limits.Load(), clock.Now()
	limits := slices.DeleteFunc(r.allLimits(), func(l api.Limit) bool {
		applies, _ := inForce(l, now)
		return !applies
	})
	if !slices.Equal(limits, *known) {
		r.limits.CompareAndSwap(known, &limits)
	}
}

// toldCap is a link's cap as the other site's offers gave it.
type toldCap struct {
	rate  float64
	until time.Time
}

func (c toldCap) at(now time.Time) float64 {
	if now.After(c.until) {
		return 0
	}
	return c.rate
}

// hearCap applies a cap that came with offers, before any of them is fetched.
func (d *director) hearCap(from string, rate float64) {
	now, rate := time.Now(), max(rate, 0)
	d.mu.Lock()
	changed := d.told[from].at(now) != rate
	d.told[from] = toldCap{rate, now.Add(toldCapLife)}
	d.mu.Unlock()
	if changed {
		d.tune()
	}
}

// inForce reports whether the limit applies at that moment. A span that ends before it starts runs over midnight.
func inForce(l api.Limit, now time.Time) (bool, error) {
	if l.During == "" {
		return true, nil
	}
	zone, err := clock.Zone(l.Zone)
	if err != nil {
		return false, err
	}
	span, err := spanOf(l.During)
	const day = 24 * 60
	return (minute(now.In(zone))-span.from+day)%day < (span.to-span.from+day)%day, err
}

// daySpan is in minutes since midnight, and zero for the whole day.
type daySpan struct{ from, to int }

func minute(t time.Time) int { return t.Hour()*60 + t.Minute() }

func spanOf(during string) (daySpan, error) {
	if during == "" {
		return daySpan{}, nil
	}
	first, last, _ := strings.Cut(during, "-")
	from, errFrom := time.Parse("15:04", first)
	to, errTo := time.Parse("15:04", last)
	if errFrom != nil || errTo != nil || from.Equal(to) {
		return daySpan{}, fmt.Errorf("%q is not a span of the day such as 08:00-18:00", during)
	}
	return daySpan{minute(from), minute(to)}, nil
}

// tightest returns the lowest of the rates that are not zero, in bytes a second.
func tightest(limits []api.Limit, bits func(api.Limit) int64) float64 {
	var least int64
	for _, l := range limits {
		if b := bits(l); b > 0 && (least == 0 || b < least) {
			least = b
		}
	}
	return float64(least) / 8
}

// siteCap is the cap on all that a site receives.
func siteCap(limits []api.Limit, site string) float64 {
	return tightest(limits, func(l api.Limit) int64 {
		if l.Site == site && l.Peer == "" {
			return l.BitsPerSecond
		}
		return 0
	})
}

// linkCap is the cap on what a site receives from one peer. Receivers decide
// what moves, so a cap on the peer as a whole is shared equally among them.
func linkCap(limits []api.Limit, site, peer string, receivers int) float64 {
	return tightest(limits, func(l api.Limit) int64 {
		switch {
		case l.Site == site && l.Peer == peer, l.Site == peer && l.Peer == site:
			return l.BitsPerSecond
		case l.Site == peer && l.Peer == "":
			return l.BitsPerSecond / int64(receivers)
		}
		return 0
	})
}

func (r *Replicator) handleLimits() {
	api.SetLimit.Handle(r.Mux, gossip.Changing(r.Gossip, r.setLimit))
	api.ListLimits.Handle(r.Mux, func(ctx context.Context, _ *rpc.Empty) (*[]api.Limit, error) {
		_, err := r.Group.Barrier(ctx)
		return new(r.allLimits()), err
	})
}

func (r *Replicator) setLimit(ctx context.Context, l *api.Limit) (*rpc.Empty, error) {
	if caller := rpc.Caller(ctx); caller.Site != "" && caller.Site != l.Site && caller.Site != l.Peer {
		return nil, rpc.Errorf(rpc.Denied, "%s may limit only the links of that site", caller)
	}
	if _, err := r.Group.Barrier(ctx); err != nil {
		return nil, err
	}
	if l.Peer != "" && l.Peer < l.Site {
		l.Site, l.Peer = l.Peer, l.Site
	}
	span, err := spanOf(l.During)
	if err != nil {
		return nil, rpc.Errorf(rpc.Invalid, "%w", err)
	}
	var known []members.Member
	var keys []string
	r.Group.View(func(state kv.Reader, _ consensus.Position) {
		known, keys = r.Catalog.Mesh.Members(state), r.keysOf(state, l, span) //nolint:forbidigo // limits are on the links between members
	})
	if l.BitsPerSecond == 0 {
		if len(keys) == 0 {
			return nil, rpc.Errorf(rpc.NotFound, "there is no such limit; `meshvault limit list` shows them")
		}
		return &rpc.Empty{}, r.assign(ctx, l, keys, nil)
	}
	for i, site := range []string{l.Site, l.Peer} {
		if (i == 0 || site != "") && !slices.ContainsFunc(known, func(m members.Member) bool { return m.Name == site }) {
			return nil, rpc.Errorf(rpc.Invalid, "the mesh has no site %q", site)
		}
	}
	if _, err := inForce(*l, clock.Now()); err != nil {
		return nil, rpc.Errorf(rpc.Invalid, "%w", err)
	}
	if l.Site == l.Peer || l.BitsPerSecond < leastLimit {
		return nil, rpc.Errorf(rpc.Invalid, "a limit needs a site or two different ones, and a rate of at least 64kbit")
	}
	if len(keys) == 0 {
		key := strings.Join([]string{l.Site, l.Peer, ""}, " ")
		if l.During != "" {
			key += fmt.Sprint(span.from, span.to, " ", l.Zone)
		}
		keys = []string{key}
	}
	return &rpc.Empty{}, r.assign(ctx, l, keys, kv.Encode(l))
}

// keysOf finds the limits for the link, span and zone of l. To remove a limit, the zone may be left open.
func (r *Replicator) keysOf(state kv.Reader, l *api.Limit, span daySpan) (keys []string) {
	anyZone := l.During == "" || l.Zone == "" && l.BitsPerSecond == 0
	for _, setting := range settings.Assigned(state, limitTopic) {
		var old api.Limit
		if kv.Unmarshal(setting.Values[0], &old) != nil || old.Site != l.Site || old.Peer != l.Peer {
			continue
		}
		if was, _ := spanOf(old.During); was == span && (anyZone || old.Zone == l.Zone) {
			keys = append(keys, setting.Name)
		}
	}
	return keys
}

// assign gives the first key the value, and removes the others.
func (r *Replicator) assign(ctx context.Context, l *api.Limit, keys []string, value []byte) error {
	label := strings.Join(strings.Fields(fmt.Sprintln("the limit for", l.Site, l.Peer, l.During)), " ")
	for _, key := range keys {
		if err := r.Gossip.Assign(ctx, settings.Assignment{Topic: limitTopic, Name: key, Value: value, Label: label}); err != nil {
			return err
		}
		value = nil
	}
	return nil
}
