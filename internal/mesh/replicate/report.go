package replicate

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"meshvault/internal/api"
	"meshvault/internal/mesh/schedule"
	"meshvault/internal/rpc"
	"meshvault/internal/site/consensus"
)

// meter counts the bytes from one site. tick must be called every sweepEvery.
type meter struct {
	total int64
	// past holds total as of the latest ticks, oldest first.
	past [4]int64
}

func (m *meter) tick() {
	copy(m.past[:], m.past[1:])
	m.past[len(m.past)-1] = m.total
}

func (m *meter) rate() int64 {
	return int64(float64(m.past[len(m.past)-1]-m.past[0]) / (float64(len(m.past)-1) * sweepEvery.Seconds()))
}

func (d *director) meter(site string) *meter {
	if d.meters[site] == nil {
		d.meters[site] = &meter{}
	}
	return d.meters[site]
}

// planAverage is the mean size of what plans have found missing.
type planAverage struct{ count, bytes int64 }

func (a *planAverage) add(bytes int) { a.count, a.bytes = a.count+1, a.bytes+int64(bytes) }

// capped returns a rate under a limit, of which zero is none.
func capped(rate, limit float64) float64 {
	if limit > 0 {
		return min(rate, limit)
	}
	return rate
}

// capacity is what the links from those sites can carry together now, in bytes a second.
func (d *director) capacity(sites ...string) (rate float64) {
	for _, site := range sites {
		if s := d.queue.Link(site).Stats(); d.inReach[site] {
			rate += capped(s.Rate, s.Cap)
		}
	}
	return capped(rate, siteCap(*d.limits.Load(), d.site))
}

// inboundRate is the capacity of all links.
func (d *director) inboundRate() float64 { return d.capacity(slices.Collect(maps.Keys(d.inReach))...) }

// drainTime is how long the queue would take if nothing were added.
func (d *director) drainTime() time.Duration { return schedule.TimeFor(d.bytes, d.inboundRate()) }

// Report describes what the site is fetching.
func (r *Replicator) Report(ctx context.Context) (*api.Replication, error) {
	return consensus.CallLeader(ctx, r.Group, r.Client, askReport, &rpc.Empty{})
}

func (d *director) report(*rpc.Empty) (*api.Replication, error) {
	report := &api.Replication{Congestion: rpc.Congestion(), Links: []api.InboundLink{}}
	if report.Congestion != "bbr" {
		report.Warning = "the kernel does not offer BBR, so packet loss slows the links; " +
			"load tcp_bbr and add it to net.ipv4.tcp_allowed_congestion_control"
	}
	peers := d.peers.all()
	slices.SortFunc(peers, func(a, b *peer) int { return cmp.Compare(a.site, b.site) })

	d.mu.Lock()
	defer d.mu.Unlock()
	unplanned := int64(0)
	for _, p := range d.pulls {
		if p.band > schedule.Fresh {
			report.Backlog++
		} else {
			report.Fresh++
		}
		if p.band > schedule.Fresh && !p.planned {
			unplanned += d.planned.bytes / max(d.planned.count, 1)
		}
	}
	report.QueuedBytes, report.ETASeconds = d.bytes, schedule.TimeFor(d.bytes+unplanned, d.inboundRate()).Seconds()
	for _, p := range peers {
		s, m := d.queue.Link(p.site).Stats(), d.meter(p.site)
		report.Links = append(report.Links, api.InboundLink{
			Site: p.site, Reachable: p.reachable(), RoundTrip: s.Trip, Rate: m.rate(), Capacity: int64(s.Rate), Limit: int64(s.Cap),
			ReceivedBytes: m.total, BacklogBytes: s.Owed, ETASeconds: schedule.TimeFor(s.Owed, d.capacity(p.site)).Seconds(),
		})
	}
	return report, nil
}
