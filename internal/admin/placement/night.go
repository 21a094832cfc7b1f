package placement

import (
	"cmp"
	"slices"
	"strings"

	"github.com/meshvault/meshvault/internal/api"
)

// links has the bytes a second that one site has been seen to carry to another, within any cap.
type links map[[2]string]float64

func linksOf(sites []api.SiteReport) links {
	all := links{}
	for _, site := range sites {
		if site.Status == nil || site.Status.Replication == nil {
			continue
		}
		for _, in := range site.Status.Replication.Links {
			all[[2]string{in.Site, site.Name}] = float64(min(cmp.Or(in.Capacity, in.Limit), cmp.Or(in.Limit, in.Capacity)))
		}
	}
	return all
}

// speed takes a link that has carried nothing one way to be as fast as it is the other way.
func (l links) speed(from, to string) float64 {
	return cmp.Or(l[[2]string{from, to}], l[[2]string{to, from}])
}

// night returns what a site fetches, and the time that the narrowest of these cuts needs for it. Only keepers relay. So
// what only some sites can supply must come over the links from those, and each origin must send its backups to some keeper.
func (l links) night(site string, flows map[flow]float64) (uint64, *float64) {
	type supply struct {
		origin           string
		keepers, sources []string
		bytes            float64
	}
	var wanted []supply
	var everyone []string
	total := 0.0
	for f, bytes := range flows {
		if keepers := strings.Fields(f.keepers); f.origin != site && slices.Contains(keepers, site) {
			sources := slices.DeleteFunc(append([]string{f.origin}, keepers...), func(other string) bool { return other == site })
			wanted, everyone, total = append(wanted, supply{f.origin, keepers, sources, bytes}), append(everyone, sources...), total+bytes
		}
	}
	seconds, known := 0.0, true
	cut := func(ends []string, speed func(end string) float64, crosses func(supply) bool) {
		bytes, rate := 0.0, 0.0
		for _, end := range slices.Compact(slices.Sorted(slices.Values(ends))) {
			rate += speed(end)
		}
		for _, w := range wanted {
			if crosses(w) {
				bytes += w.bytes
			}
		}
		if known = known && (rate > 0 || bytes == 0); rate > 0 {
			seconds = max(seconds, bytes/rate)
		}
	}
	within := func(some, all []string) bool {
		return !slices.ContainsFunc(some, func(one string) bool { return !slices.Contains(all, one) })
	}
	inbound := func(from string) float64 { return l.speed(from, site) }
	cut(everyone, inbound, func(supply) bool { return true })
	for _, w := range wanted {
		cut(w.sources, inbound, func(other supply) bool { return within(other.sources, w.sources) })
		cut(w.keepers, func(to string) float64 { return l.speed(w.origin, to) }, func(other supply) bool { return other.origin == w.origin && within(other.keepers, w.keepers) })
	}
	if !known {
		return uint64(total), nil
	}
	return uint64(total), &seconds
}
