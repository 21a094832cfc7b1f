package retention

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

// FloorGrowth estimates how many more bytes, before parity, the floor will hold once every job has run under it for a year.
func (t *Retention) FloorGrowth(ctx context.Context) (uint64, error) {
	var cost api.FloorCost
	for req := (&api.PlanRequest{}); ; {
		page, err := t.preview(ctx, req)
		if err != nil {
			return 0, err
		}
		cost.Add(page.Floor)
		if req.After = page.Next; req.After == [2]string{} {
			return cost.EventualBytes - cost.Bytes, nil
		}
	}
}

// addedBy returns the bytes that each of a host's backups stored.
func addedBy(r kv.Reader, host string) map[record.ID]uint64 {
	added := map[record.ID]uint64{}
	for cost := range catalog.Costs(r, host) {
		added[cost.Snapshot] = cost.Bytes
	}
	return added
}

// floorCost estimates what the floor adds to a planned series, now and if the job goes on as it has lately.
// A snapshot is taken to hold alone what the job stores until the next that is kept, but no more than its size.
func (p *planner) floorCost(policies []*policy, series []*candidate, added map[record.ID]uint64) (cost api.FloorCost) {
	const recent = 7
	if len(series) < 2 || !floorIsOn(p.floor, series[0].Snapshot.Host) {
		return cost
	}
	var stored []uint64
	var intervals []time.Duration
	for i, c := range series[:min(recent, len(series)-1)] {
		before, backups := series[i+1], 1
		if before.old == nil && before.Verdict.Judged { // Some in between may have been freed.
			backups = max(1, int(c.Verdict.Backups)-int(before.Verdict.Backups))
		}
		stored, intervals = append(stored, added[c.ID]), append(intervals, c.Snapshot.Time.Sub(before.Snapshot.Time)/time.Duration(backups))
	}
	slices.Sort(stored)
	slices.Sort(intervals)
	usual, newest := stored[len(stored)/2], &series[0].Snapshot
	interval := max(time.Hour, intervals[len(intervals)/2])
	room := func(gaps []time.Duration) (sum uint64) {
		for _, gap := range gaps {
			sum += uint64(min(float64(bytesOf(newest.Bytes)), float64(usual)*max(1, float64(gap)/float64(interval))))
		}
		return sum
	}
	gaps := floorGaps(series)
	cost = api.FloorCost{Snapshots: len(gaps), Bytes: room(gaps)}
	if running := p.now.Sub(newest.Time) < week+2*min(interval, year); running {
		gaps = p.eventualGaps(policies, min(max(day, interval.Round(day)), year))
	}
	cost.EventualSnapshots, cost.EventualBytes = max(cost.Snapshots, len(gaps)), max(cost.Bytes, room(gaps))
	return cost
}

// floorGaps returns, for each snapshot that only the floor keeps, the time until the next that is kept.
func floorGaps(series []*candidate) (gaps []time.Duration) {
	next := series[0]
	for _, c := range series {
		if c.floor {
			gaps = append(gaps, next.Snapshot.Time.Sub(c.Snapshot.Time))
		}
		if c.kept() && !c.Expired() {
			next = c
		}
	}
	return gaps
}

// eventualGaps returns the floorGaps of a job that has run at some interval for as long as the floor reaches.
func (p *planner) eventualGaps(policies []*policy, interval time.Duration) []time.Duration {
	key := fmt.Sprint(interval)
	for _, policy := range policies {
		key += " " + policy.Name
	}
	if gaps, known := p.eventual[key]; known {
		return gaps
	}
	const span = year + 12*week
	idOf := func(i int) record.ID { return record.ID{1, byte(i >> 8), byte(i)} }
	series := make([]member, span/interval+1)
	for i := range series {
		ago := time.Duration(i) * interval
		series[i] = member{Entry: catalog.Entry{
			ID: idOf(i), Ancestors: []record.ID{idOf(i + 1)}, Arrived: span - ago,
			Snapshot: record.Snapshot{Time: p.now.Add(-ago), Previous: p.now.Add(-ago - interval)}, Verdict: record.Verdict{Judged: true},
		}}
	}
	model := planner{zones: p.zones, now: p.now, elapsed: span}
	if p.eventual == nil {
		p.eventual = map[string][]time.Duration{}
	}
	p.eventual[key] = floorGaps(model.planJobs(policies, series)[0])
	return p.eventual[key]
}
