package placement

import (
	"cmp"
	"slices"
	"strings"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/members"
)

// size is what some snapshots take, as far as the catalog can tell.
type size struct {
	// stored bytes were counted as the backups added them. Of plain bytes only the size before compression is known.
	stored, plain float64
}

func (s *size) add(other size) { s.stored, s.plain = s.stored+other.stored, s.plain+other.plain }

func (s size) bytes(ratio float64) float64 { return s.stored + s.plain*ratio }

// holding is what a site has before and after a change.
type holding struct{ before, after, both size }

// step is one snapshot of a job, with what its backup added.
type step struct {
	*placedCopy
	cost catalog.Cost
}

// sizeOf returns what those of a job's snapshots take that a site has. They come newest first.
// The oldest counts in full, and each later one by what has been added since the one before it.
func sizeOf(job []step, has func(*placedCopy) bool) (total size) {
	first, between := true, 0.0
	for i, s := range slices.Backward(job) {
		if between += float64(s.cost.Bytes); !has(s.placedCopy) {
			continue
		}
		oldest := job[len(job)-1]
		switch {
		case !first:
			total.stored += min(between, max(float64(s.Snapshot.Bytes), float64(s.cost.Bytes)))
		case oldest.cost.First || oldest.Snapshot.Previous.IsZero() && !oldest.Snapshot.Started.IsZero(): // The job's first backup shows how well it compresses.
			total.stored += float64(oldest.cost.Bytes) * float64(job[i].Snapshot.Bytes+1) / float64(oldest.Snapshot.Bytes+1)
		default:
			total.plain += float64(s.Snapshot.Bytes)
		}
		first, between = false, 0
	}
	return total
}

// flow is the nightly bytes that one site takes and some keep.
type flow struct{ origin, keepers string }

// figures estimates what a placement would have each site fetch and drop.
func (s *Service) figures(r kv.Reader, after members.Placement, sites []api.SiteReport) (all []api.PlacementFigures) {
	holdings, flows := make([]holding, len(sites)), map[flow]float64{}
	for name := range s.Catalog.Snapshots.Datasets(r, catalog.DatasetName{}) {
		share, jobs := after.Of(name.Host), map[record.Job][]step{}
		for c := range s.copies(r, name, share) {
			if c.Snapshot.Kind != record.KindPoint { // A bucket counts once, by its seals.
				jobs[c.Snapshot.Job()] = append(jobs[c.Snapshot.Job()], step{c, catalog.CostOf(r, &c.Entry)})
			}
		}
		for _, job := range jobs {
			for i, site := range sites {
				before := func(c *placedCopy) bool { return slices.Contains(c.Sites, site.Name) }
				later := func(c *placedCopy) bool { return c.stays(site.Name) && (before(c) || c.due && !c.Lost()) }
				holdings[i].before.add(sizeOf(job, before))
				holdings[i].after.add(sizeOf(job, later))
				holdings[i].both.add(sizeOf(job, func(c *placedCopy) bool { return before(c) || later(c) }))
			}
			for _, backup := range lastNight(job) {
				flows[flow{backup.Snapshot.Origin, strings.Join(share.Keepers, " ")}] += float64(cmp.Or(backup.cost.WireBytes, backup.cost.Bytes))
			}
		}
	}
	ratio, links := compression(holdings, sites), linksOf(sites)
	for i, site := range sites {
		h, f := holdings[i], api.PlacementFigures{Site: site.Name}
		f.FetchBytes, f.DropBytes = uint64(max(0, h.both.bytes(ratio)-h.before.bytes(ratio))), uint64(max(0, h.both.bytes(ratio)-h.after.bytes(ratio)))
		f.NightlyBytes, f.NightSeconds = links.night(site.Name, flows)
		all = append(all, f)
	}
	return all
}

// lastNight returns a job's backups within a night of its newest. Its first is no usual night, and counts only if there is no other.
func lastNight(job []step) []step {
	n := 1
	for n < len(job) && !job[n].cost.First && job[0].Snapshot.Time.Sub(job[n].Snapshot.Time) < api.Night {
		n++
	}
	if job[0].Expired() || job[0].Snapshot.Imported {
		return nil
	}
	return job[:n]
}

// compression returns the share of their plain bytes that snapshots take: what the sites store beyond all that was counted.
func compression(holdings []holding, sites []api.SiteReport) float64 {
	var rest size
	for i, site := range sites {
		if site.Status != nil {
			rest.add(size{float64(site.Status.Storage.Bytes) - holdings[i].before.stored, holdings[i].before.plain})
		}
	}
	if rest.plain == 0 {
		return 1
	}
	return min(max(rest.stored/rest.plain, 0), 1)
}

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
