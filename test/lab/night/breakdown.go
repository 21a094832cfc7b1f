package night

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"slices"
	"sync"
	"text/tabwriter"
	"time"

	"github.com/meshvault/meshvault/test/lab/demand"
	"github.com/meshvault/meshvault/test/lab/links"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

// Breakdown says where the time of a real night went. Times are seconds.
type Breakdown struct {
	// Phases are times since the night began, over the hosts. Requests are durations.
	Phases   []Spread `json:"phases"`
	Requests []Spread `json:"requests"`
	// Until is when 90% of the hosts were listed everywhere. Sites and Hosts cover the time before that.
	Until float64    `json:"until_s"`
	Sites []SiteTime `json:"sites"`
	Hosts HostTime   `json:"hosts"`
	Last  []LastHost `json:"last"`
}

// Spread describes some times.
type Spread struct {
	Name string  `json:"name"`
	P50  float64 `json:"p50_s"`
	P90  float64 `json:"p90_s"`
	P99  float64 `json:"p99_s"`
	Last float64 `json:"last_s"`
}

func spreadOf(name string, all []float64) Spread {
	return Spread{name, percentile(all, 0.5), percentile(all, 0.9), percentile(all, 0.99), slices.Max(all)}
}

// SiteTime divides the time of the links into a site, at the rate that the night may claim. The first four add up to 1.
type SiteTime struct {
	Site      string  `json:"site"`
	Receiving float64 `json:"receiving"`
	// GivingWay and Idle are left unused while the site lacks a committed snapshot. Other traffic takes the first.
	GivingWay float64 `json:"giving_way"`
	Idle      float64 `json:"idle"`
	// ForHosts is left unused while it lacks none.
	ForHosts float64 `json:"waiting_for_hosts"`
	// Computing is the part of one core that a node uses meanwhile, and OnDisk the part of the time that a spindle works.
	Computing float64 `json:"computing"`
	OnDisk    float64 `json:"on_disk"`
}

// HostTime divides the time for which hosts are not yet listed everywhere. It adds up to 1.
type HostTime struct {
	BeforeStart float64 `json:"before_start"`
	BackingUp   float64 `json:"backing_up"`
	ForCopies   float64 `json:"waiting_for_copies"`
}

// LastHost is one of the last to be listed everywhere. Waited is the time of the last site, from the commit on.
type LastHost struct {
	Name   string   `json:"name"`
	Sent   int64    `json:"bytes_sent"`
	Start  float64  `json:"start_s"`
	Commit float64  `json:"commit_s"`
	Listed float64  `json:"listed_s"`
	Waited SiteTime `json:"waited"`
}

// A reading is what each site has done so far.
type reading struct {
	at    time.Duration
	sites []siteReading
}

type siteReading struct {
	received, other int64
	cpu, disk       time.Duration // the means of its nodes
}

// sample takes readings throughout a real night, until stop is called.
func (r *run) sample(race *race, m *meter) (stop func() []reading) {
	if r.Length == 0 {
		return func() []reading { return nil }
	}
	all, stopped := []reading{r.read(race, m)}, make(chan struct{})
	var sampling sync.WaitGroup
	sampling.Go(func() {
		for tick, more := time.Tick(r.sampleInterval()), true; more; all = append(all, r.read(race, m)) {
			select {
			case <-tick:
				if len(all)%(samplesPerNight/10) == 0 {
					r.say("after %s, %d hosts have committed and %.0f MB have crossed", clock(race.since().Seconds()), race.saved.Load(), mb(totalBytes(m.traffic())))
				}
			case <-stopped:
				more = false
			}
		}
	})
	return func() []reading {
		close(stopped)
		sampling.Wait()
		return all
	}
}

func (r *run) read(race *race, m *meter) reading {
	now, traffic := reading{at: race.since()}, m.traffic()
	for _, site := range r.product.Sites {
		into, nodes := demand.Sites(1)<<site.Index, time.Duration(len(site.Nodes))
		s := siteReading{
			received: demand.SumInto(into, traffic, func(c links.Counters) int64 { return c.Bytes }),
			other:    demand.SumInto(into, traffic, func(c links.Counters) int64 { return c.Other }),
		}
		for _, node := range site.Nodes {
			s.cpu += node.Usage().CPU / nodes
			s.disk += r.diskOf(node).Work().Time() * time.Duration(max(r.Disks.Slowdown, 1)) / nodes
		}
		now.sites = append(now.sites, s)
	}
	return now
}

// siteTime divides a site's time from one moment to another. Its links carry whole bytes a second, of which the night may claim own.
func siteTime(site int, whole, own float64, results []result, readings []reading, from, to time.Duration) SiteTime {
	t := SiteTime{Site: mesh.SiteName(site)}
	for i := 1; i < len(readings); i++ {
		a, b := readings[i-1], readings[i]
		overlap := min(b.at, to) - max(a.at, from)
		if overlap <= 0 {
			continue
		}
		weight, span, middle := overlap.Seconds()/(to-from).Seconds(), (b.at - a.at).Seconds(), max(a.at, from)+overlap/2
		before, after := a.sites[site], b.sites[site]
		used := min(1, float64(after.received-before.received)/own/span)
		taken := min(1-used, max(0, float64(after.other-before.other)/span-(whole-own))/own)
		t.Receiving += weight * used
		if slices.ContainsFunc(results, func(res result) bool { return res.commit() <= middle && middle < res.listed[site] }) {
			t.GivingWay += weight * taken
			t.Idle += weight * (1 - used - taken)
		} else {
			t.ForHosts += weight * (1 - used)
		}
		t.Computing += weight * (after.cpu - before.cpu).Seconds() / span
		t.OnDisk += weight * (after.disk - before.disk).Seconds() / span
	}
	return t
}

func (res result) commit() time.Duration     { return res.listed[res.snapshot.Host.Site] }
func (res result) everywhere() time.Duration { return slices.Max(res.listed) }

// copies returns when each other site that keeps the snapshot listed it.
func (res result) copies() []time.Duration {
	others := slices.Delete(slices.Clone(res.listed), res.snapshot.Host.Site, res.snapshot.Host.Site+1)
	return slices.DeleteFunc(others, func(at time.Duration) bool { return at == 0 })
}

func (r *run) breakDown(race *race, readings []reading) *Breakdown {
	if readings == nil {
		return nil
	}
	results := slices.SortedStableFunc(slices.Values(race.results), func(a, b result) int { return cmp.Compare(b.everywhere(), a.everywhere()) })
	over := func(name string, of func(result) time.Duration) Spread {
		var all []float64
		for _, res := range results {
			all = append(all, seconds(of(res)))
		}
		return spreadOf(name, all)
	}
	timeOf := func(site int, from, to time.Duration) SiteTime {
		inflow := func(t links.Topology) float64 { return demand.SumInto(1<<site, t, links.Shape.BytesPerSecond) }
		return siteTime(site, inflow(r.Links), inflow(r.ownShare()), results, readings, from, to)
	}
	offSite := func(res result) time.Duration { return slices.Min(res.copies()) }
	everywhere := over("listed everywhere", result.everywhere)
	b := &Breakdown{Until: everywhere.P90}
	until := time.Duration(b.Until * float64(time.Second))
	b.Phases = []Spread{over("started", func(res result) time.Duration { return res.delay }), over("committed", result.commit), over("off site", offSite)}
	for site := range r.Links {
		b.Phases = append(b.Phases, over("listed at "+mesh.SiteName(site), func(res result) time.Duration { return res.listed[site] }))
		b.Sites = append(b.Sites, timeOf(site, 0, until))
	}
	b.Phases = append(b.Phases, everywhere)
	b.Requests = []Spread{
		backups("backup of a slow host", results, true), backups("backup of any other", results, false),
		over("from commit to off site", func(res result) time.Duration { return offSite(res) - res.commit() }),
		over("from commit to everywhere", func(res result) time.Duration { return res.everywhere() - res.commit() }),
	}
	b.Hosts = hostTime(results, until)
	for _, res := range results[:min(5, len(results))] {
		waited := timeOf(slices.Index(res.listed, res.everywhere()), res.commit(), res.everywhere())
		b.Last = append(b.Last, LastHost{res.snapshot.Host.Name, res.snapshot.Sent, seconds(res.delay), seconds(res.commit()), seconds(res.everywhere()), waited})
	}
	return b
}

func backups(name string, results []result, slow bool) Spread {
	var took []float64
	for _, res := range results {
		if res.snapshot.Host.Slow == slow {
			took = append(took, seconds(res.commit()-res.delay))
		}
	}
	return spreadOf(name, took)
}

func hostTime(results []result, until time.Duration) HostTime {
	var started, committed, listed float64
	for _, res := range results {
		started += min(res.delay, until).Seconds()
		committed += min(res.commit(), until).Seconds()
		listed += min(res.everywhere(), until).Seconds()
	}
	return HostTime{started / listed, (committed - started) / listed, (listed - committed) / listed}
}

// clock writes seconds with three figures or so.
func clock(s float64) string {
	switch {
	case s >= 3600:
		return fmt.Sprintf("%.2f h", s/3600)
	case s >= 1000:
		return fmt.Sprintf("%.1f min", s/60)
	}
	return fmt.Sprintf("%.1f s", s)
}

func percent(share float64) string { return fmt.Sprintf("%.0f%%", math.Abs(100*share)) }

func (t SiteTime) columns() string {
	computing := "-" // It takes no virtual time.
	if t.Computing > 0 {
		computing = percent(t.Computing)
	}
	return fmt.Sprintf("%s\t%s\t%s\t%s\t%s\t%s\t%.1f%%", t.Site, percent(t.Receiving), percent(t.GivingWay), percent(t.Idle), percent(t.ForHosts), computing, 100*t.OnDisk)
}

func (r *Report) printBreakdown(out io.Writer) {
	const siteColumns = "receiving\tgiving way\tidle\tfor hosts\tcomputing\ton disk"
	b, w := r.Breakdown, tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintf(w, "\n  phase\thalf\t90%%\tlast\n")
	for _, p := range b.Phases {
		fmt.Fprintf(w, "  %s\t%s\t%s\t%s\n", p.Name, clock(p.P50), clock(p.P90), clock(p.Last))
	}
	fmt.Fprintf(w, "\n  request\tp50\tp99\n")
	for _, p := range b.Requests {
		fmt.Fprintf(w, "  %s\t%s\t%s\n", p.Name, clock(p.P50), clock(p.P99))
	}
	fmt.Fprintf(w, "\n  until %s\t%s\n", clock(b.Until), siteColumns)
	for _, t := range b.Sites {
		fmt.Fprintf(w, "  %s\n", t.columns())
	}
	fmt.Fprintf(w, "  hosts: %s before their start, %s backing up, %s waiting for copies\n", percent(b.Hosts.BeforeStart), percent(b.Hosts.BackingUp), percent(b.Hosts.ForCopies))
	fmt.Fprintf(w, "\n  last host\tMB\tstart\tcommit\tlisted\tat\t%s\n", siteColumns)
	for _, h := range b.Last {
		fmt.Fprintf(w, "  %s\t%.1f\t%s\t%s\t%s\t%s\n", h.Name, mb(h.Sent), clock(h.Start), clock(h.Commit), clock(h.Listed), h.Waited.columns())
	}
	fmt.Fprintf(w, "\n  The night took %s. That is %.2f times the links' bound of %s, and %.2f times the spindles' of %s.\n",
		clock(r.Last), r.Last/r.SentBound, clock(r.SentBound), r.Last/r.SpindleBound, clock(r.SpindleBound))
	_ = w.Flush() // It writes to memory.
}
