package schedule

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/format/segment"
)

// chaos plays every event in any order against one scheduler.
type chaos struct {
	*Scheduler
	luck            *rand.Rand
	now             time.Time
	checks, started []*Transfer
	moving, landed  []*Segment
	jobs, orders    int
	names           []chunk.Name
}

func takeAny[T any](luck *rand.Rand, items *[]T, do func(T)) {
	if len(*items) > 0 {
		i := luck.IntN(len(*items))
		item := (*items)[i]
		*items = slices.Delete(*items, i, i+1)
		do(item)
	}
}

func (c *chaos) site() string { return strconv.Itoa(c.luck.IntN(3)) }

func (c *chaos) want() Want {
	w := Want{ID: segment.ID{byte(c.luck.IntN(200))}, Size: c.luck.IntN(3 * mib), Exact: c.luck.IntN(2) == 0, Run: c.luck.Uint64N(4)}
	w.Segment.Names = c.names[:c.luck.IntN(len(c.names))]
	return w
}

func (c *chaos) withPending(do func(*Transfer)) {
	var pending []*Transfer
	for _, t := range c.byID.all() {
		pending = append(pending, t)
	}
	slices.SortFunc(pending, byAge)
	takeAny(c.luck, &pending, do)
}

func (c *chaos) commit() {
	c.orders++
	c.Pending(c.now, Snapshot{
		ID: record.ID{byte(c.luck.IntN(100)), 1}, Backup: record.Key{byte(c.luck.IntN(30))}, Dataset: Dataset{Host: c.site()},
		Job: record.Job{byte(c.luck.IntN(c.jobs))}, Sites: []string{c.site()},
		Parents: []record.ID{{byte(c.luck.IntN(100)), 1}}, Order: uint64(c.orders), Ahead: c.luck.IntN(4) > 0, Bytes: c.luck.Int64N(100 * mib),
	})
}

func (c *chaos) endCheck(t *Transfer) {
	r := Result{Outcome: []Outcome{Over, Unwanted, Lacking, Lacking, Lacking, Again, Failed, NoHolder}[c.luck.IntN(8)], Holders: []string{c.site()}}
	for range c.luck.IntN(8) {
		r.Wants = append(r.Wants, c.want())
	}
	r.Resume.Skip = c.luck.IntN(3) / 2
	if c.luck.IntN(4) == 0 {
		r.Plan = c.plan()
	}
	c.Checked(c.now, t, r)
}

func (c *chaos) plan() *Plan { return &Plan{From: c.want().ID, Skip: c.luck.IntN(2)} }

func (c *chaos) page() (page Page) {
	for range 1 + c.luck.IntN(3) {
		page.Wants = append(page.Wants, c.want())
	}
	switch c.luck.IntN(3) {
	case 0:
		page.Next = c.plan()
	case 1:
		page.Wants[0].Body = []byte{1}
	}
	return page
}

func (c *chaos) startErrand() {
	t, _ := c.Errand(record.ID{byte(c.luck.IntN(100)), 1}, []string{c.site()}, *c.plan())
	c.started = append(c.started, t)
}

func (c *chaos) arrive(seg *Segment) {
	if seg.Plan != nil {
		c.Planned(c.now, seg, c.luck.IntN(mib), 0, c.page())
		return
	}
	c.Fetched(c.now, seg, c.luck.IntN(4*mib), 0)
	c.landed = append(c.landed, seg)
}

func (c *chaos) step() {
	retry := func(seg *Segment) { c.Retry(c.now, seg) }
	switch c.luck.IntN(21) {
	case 0, 1, 2:
		w := c.want()
		if c.luck.IntN(5) == 0 {
			w.Body = []byte{1}
		}
		c.Offer(c.now, record.Key{byte(c.luck.IntN(30))}, 0, w, Source{Site: c.site(), Node: "n"})
	case 3, 4:
		c.commit()
	case 5, 6, 7:
		takeAny(c.luck, &c.checks, c.endCheck)
	case 8, 9, 10:
		takeAny(c.luck, &c.moving, c.arrive)
	case 11, 12:
		takeAny(c.luck, &c.landed, c.Stored)
	case 13:
		takeAny(c.luck, []*[]*Segment{&c.moving, &c.landed}[c.luck.IntN(2)], retry)
	case 14:
		c.Announced(c.want().ID, Source{Site: c.site(), Coming: c.luck.IntN(2) == 0})
	case 15:
		c.Link(c.site()).Tune(c.luck.IntN(4) > 0, time.Duration(c.luck.IntN(300))*time.Millisecond, 0)
	case 16:
		events := []func(*Transfer){
			func(t *Transfer) { c.Hurry(t.ID) }, func(t *Transfer) { c.Promote(c.now, t.ID) },
			func(t *Transfer) { c.Drop(c.now, t, c.luck.IntN(2) == 0) }, func(t *Transfer) { c.Wake(c.now, t) },
			func(t *Transfer) { c.Holders(t, []string{c.site()}) }, func(*Transfer) { c.Recheck(c.now) },
		}
		c.withPending(events[c.luck.IntN(len(events))])
	case 17:
		if c.luck.IntN(2) == 0 {
			c.startErrand()
		} else {
			takeAny(c.luck, &c.started, c.EndErrand)
		}
		if f, ok := c.NextAdmitted(c.now); ok {
			c.moving = append(c.moving, f.Segment)
		}
	default:
		c.pass(time.Duration(c.luck.IntN(1500)) * time.Millisecond)
	}
}

func (c *chaos) pass(d time.Duration) {
	c.now = c.now.Add(d)
	c.Tick(c.now)
	c.Recall(c.now)
	for t := c.NextCheck(); t != nil; t = c.NextCheck() {
		c.checks = append(c.checks, t)
	}
	for f, ok := c.NextFetch(c.now); ok; f, ok = c.NextFetch(c.now) {
		c.moving = append(c.moving, f.Segment)
	}
}

// calm lets everything succeed for a second.
func (c *chaos) calm() {
	for _, l := range c.links {
		l.Tune(true, l.trip, 0)
	}
	c.Wake(c.now, slices.Collect(c.Parked())...)
	c.pass(time.Second)
	for len(c.moving)+len(c.landed)+len(c.checks) > 0 {
		takeAny(c.luck, &c.moving, c.arrive)
		takeAny(c.luck, &c.landed, c.Stored)
		takeAny(c.luck, &c.checks, func(t *Transfer) { c.Checked(c.now, t, Result{Outcome: Over}) })
	}
}

func TestAfterAnyHistoryEverySnapshotArrivesAndNothingIsLeft(t *testing.T) {
	names := make([]chunk.Name, 1000)
	for seed := range uint64(400) {
		c := &chaos{Scheduler: New(seed), luck: rand.New(rand.NewPCG(seed, 1)), now: epoch, names: names, jobs: []int{1, 1, 3, 40}[seed%4]}
		c.memory.newest.limit, c.memory.history.limit = 6000, 3000
		for range 600 {
			c.step()
		}
		for range 300 {
			c.calm()
		}
		for _, errand := range c.started {
			select {
			case <-errand.errand:
				c.EndErrand(errand)
			default:
			}
		}
		left := []int{
			len(c.errands), c.memory.errands.used,
			c.byID.len(), len(c.byBackup), c.datasets.len(), c.busy.len(), c.parked.len(), c.uncommitted.len(), len(c.segments), len(c.gaps), c.filling,
			c.memory.offered.used, c.memory.newest.used, c.memory.history.used, int(c.waiting.upTo(history)), len(c.round.next),
		}
		for _, l := range c.links {
			left = append(left, l.live, int(l.load), len(l.flying), int(l.waiting.upTo(history)), int(l.waitingBacklog), int(l.old.load), l.old.count)
		}
		if slices.ContainsFunc(left, func(n int) bool { return n != 0 }) || !c.Idle() {
			t.Fatalf("seed %d leaves %v", seed, left)
		}
	}
}
