package replicate

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/schedule"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/rebuild"
)

// meter counts the bytes from one site.
type meter struct {
	total int64
	// past holds total as of the last few seconds, oldest first.
	past [4]struct {
		total int64
		at    time.Time
	}
}

func (m *meter) tick(now time.Time) {
	if last := len(m.past) - 1; now.Sub(m.past[last].at) >= time.Second {
		copy(m.past[:], m.past[1:])
		m.past[last].total, m.past[last].at = m.total, now
	}
}

func (m *meter) rate() int64 {
	first, last := m.past[0], m.past[len(m.past)-1]
	return int64(float64(last.total-first.total) / max(last.at.Sub(first.at).Seconds(), 1))
}

func (d *director) meter(site string) *meter {
	if d.meters[site] == nil {
		m := &meter{}
		for i := range m.past {
			m.past[i].at = time.Now()
		}
		d.meters[site] = m
	}
	return d.meters[site]
}

// Report describes what the site is fetching.
func (r *Replicator) Report(ctx context.Context) (*api.Replication, error) {
	return consensus.CallLeader(ctx, r.Group, r.Client, askReport, &rpc.Empty{})
}

func (r *Replicator) serveReport(ctx context.Context, req *rpc.Empty) (*api.Replication, error) {
	return directed(r, func(d *director, _ *rpc.Empty) (*api.Replication, error) { return d.report(ctx), nil })(ctx, req)
}

func (d *director) report(ctx context.Context) *api.Replication {
	report := &api.Replication{Congestion: rpc.Congestion(), Links: []api.InboundLink{}}
	if report.Congestion != "bbr" {
		report.Warning = "the kernel does not offer BBR, so packet loss slows the links; " +
			"load tcp_bbr and add it to net.ipv4.tcp_allowed_congestion_control"
	}
	peers := d.Peers.all()
	slices.SortFunc(peers, func(a, b *peer) int { return cmp.Compare(a.site, b.site) })
	alive := d.alive(ctx, peers)

	var unplanned arrears
	var pending int
	full, replaying := d.isFull(), false
	d.Group.Look(func(r kv.Reader) {
		if pending = int(d.Catalog.Snapshots.Counts(r).Pending); pending <= sortedPending {
			for e := range d.Catalog.Snapshots.Pending(r, 0) {
				if e.Snapshot.Kind == record.KindSeal {
					report.Seals++
				}
			}
		}
		if replaying = rebuild.IsReplaying(r); full { // It asks for no file lists, so its queue says little of what it lacks.
			unplanned = d.addedByPending(r)
		}
	})

	d.mu.Lock()
	defer d.mu.Unlock()
	now := time.Now()
	status, progress := d.queue.Status(), d.queue.Progress(now)
	if d.queue.Unread {
		status.Backlog = max(status.Backlog, pending-status.Fresh)
	}
	if !status.Oldest.IsZero() {
		report.WaitedSeconds = now.Sub(status.Oldest).Seconds()
	}
	progress.Sized = progress.Sized && !replaying
	report.Night = nightOf(progress, now)
	left := report.Night.LeftBytes // The queue counts a chunk for each snapshot that lacks it.
	report.Fresh, report.Backlog, report.QueuedBytes = status.Fresh, status.Backlog, max(min(status.Queued, left), int64(unplanned.all))
	if !d.full && !replaying { // Otherwise the links are not what it waits for.
		report.ETASeconds = progress.ETA.Seconds()
	}
	for _, p := range peers {
		s, m := d.queue.Link(p.site).Stats(), d.meter(p.site)
		link := api.InboundLink{
			Site: p.site, Reachable: alive[p.site], RoundTrip: s.Trip, Rate: m.rate(), Capacity: int64(s.Rate), Limit: int64(schedule.Tighter(s.Cap, siteCap(*d.limits.Load(), d.site))),
			ReceivedBytes: m.total, BacklogBytes: max(min(s.Owed, left), int64(unplanned.at[p.site])),
		}
		report.Links = append(report.Links, link)
	}
	return report
}

// sortedPending is the most pending snapshots that a report reads, to tell buckets' seals from backups.
const sortedPending = 500

// nightPoints is about the most points of a night's history that a report has.
const nightPoints = 100

func nightOf(p schedule.Progress, now time.Time) api.Progress {
	if len(p.Points) == 0 {
		return api.Progress{Sized: p.Sized}
	}
	first, last := p.Points[0], p.Points[len(p.Points)-1]
	night := api.Progress{Since: first.At.UTC(), ArrivedBytes: last.Arrived, LeftBytes: last.Left, Sized: p.Sized}
	if p.Ended {
		night.Ended = last.At.UTC()
	}
	var next time.Time
	for _, point := range p.Points {
		if !point.At.Before(next) || point == last {
			night.History = append(night.History, api.NightPoint{Age: now.Sub(point.At), Arrived: point.Arrived, Left: point.Left})
			next = point.At.Add(last.At.Sub(first.At) / nightPoints)
		}
	}
	return night
}
