package schedule

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/record"
)

// batchChaos adds batches to chaos.
type batchChaos struct {
	*chaos
	t       *testing.T
	running []*Batch
	// batched counts the snapshots that have been in one.
	batched int
}

func (c *batchChaos) startBatches() {
	for b := c.NextBatch(c.now); b != nil; b = c.NextBatch(c.now) {
		all := slices.Concat(b.Runs...)
		lacks := func(t *Transfer) bool {
			return t.class == urgent || slices.ContainsFunc(b.Holders, func(site string) bool { return !t.isAt(site) })
		}
		if len(all) == 0 || len(all) > BatchSize || len(b.Holders) == 0 || slices.ContainsFunc(b.starters, lacks) {
			c.t.Fatalf("a batch of %d snapshots from %v has one that is hurried or elsewhere", len(all), b.Holders)
		}
		c.running, c.batched = append(c.running, b), c.batched+len(all)
	}
}

func (c *batchChaos) end(b *Batch, possible ...Outcome) {
	outcomes := map[record.ID]Outcome{}
	for _, t := range slices.Concat(b.Runs...) {
		outcomes[t.ID] = possible[c.luck.IntN(len(possible))]
	}
	c.EndBatch(c.now, b, outcomes)
}

// missLine adds many snapshots of one job at once.
func (c *batchChaos) missLine() {
	var line []Snapshot
	dataset, sites := Dataset{Host: strconv.Itoa(c.luck.IntN(8))}, []string{c.site(), c.site()}
	for range 1 + c.luck.IntN(40) {
		c.orders++
		id := record.ID{byte(c.orders), byte(c.orders >> 8), 2}
		line = append(line, Snapshot{ID: id, Backup: record.Key(id[:]), Dataset: dataset, Sites: sites, Order: uint64(c.orders), Ahead: true})
	}
	c.Pending(c.now, line...)
}

func (c *batchChaos) step() {
	switch c.luck.IntN(24) {
	case 0:
		c.missLine()
	case 1:
		c.LimitBatches(c.luck.IntN(4))
	case 2, 3:
		takeAny(c.luck, &c.running, func(b *Batch) { c.end(b, Over, Over, Over, Unwanted, Failed, Again) })
	case 4, 5:
		if len(c.running) > 0 {
			t, _ := c.BatchErrand(c.running[0], []Want{c.want()}, []*Plan{nil, c.plan()}[c.luck.IntN(2)])
			c.started = append(c.started, t)
		}
	default:
		c.chaos.step()
	}
	c.startBatches()
}

func TestAfterAnyHistoryWithBatchesEverySnapshotArrivesAndNothingIsLeft(t *testing.T) {
	batched, names := 0, make([]chunk.Name, 1000)
	for seed := range uint64(100) {
		c := &batchChaos{t: t, chaos: &chaos{Scheduler: New(seed), luck: rand.New(rand.NewPCG(seed, 2)), now: epoch, names: names, jobs: 2}}
		c.LimitBatches(2)
		for range 600 {
			c.step()
		}
		for range 300 {
			c.startBatches()
			takeAny(c.luck, &c.running, func(b *Batch) { c.end(b, Over) })
			c.calm()
		}
		for _, errand := range c.started {
			c.EndErrand(errand)
		}
		left := []int{len(c.errands), c.memory.errands.used, c.byID.len(), c.datasets.len(), c.busy.len(), len(c.gaps), c.filling, len(c.running)}
		for _, lane := range c.batches {
			left = append(left, len(lane.running), len(lane.next.starters))
		}
		if slices.ContainsFunc(left, func(n int) bool { return n != 0 }) {
			t.Fatalf("seed %d leaves %v", seed, left)
		}
		batched += c.batched
	}
	if batched < 5000 {
		t.Errorf("only %d snapshots were in batches", batched)
	}
}

// After a hold, each job's newest snapshot starts when its own timer ends.
func TestALargeBacklogThatComesInATrickleIsFetchedInBatches(t *testing.T) {
	s := New(1)
	s.Link("a").Tune(true, time.Millisecond, 0)
	s.LimitBatches(1)
	var running *Batch
	batches, alone := 0, 0
	for i := range 3 * BatchSize {
		id := record.ID{byte(i), byte(i >> 8), 1}
		s.Pending(epoch, Snapshot{ID: id, Backup: record.Key(id[:]), Dataset: Dataset{Host: strconv.Itoa(i)}, Sites: []string{"a"}, Ahead: true, Unbounded: true})
		if running != nil && i%100 == 0 {
			s.EndBatch(epoch, running, map[record.ID]Outcome{})
			running = nil
		}
		if b := s.NextBatch(epoch); b != nil {
			running, batches = b, batches+1
		}
		if next := s.NextCheck(); next != nil && next.ID == id {
			alone++
		}
	}
	if alone >= BatchSize || batches == 0 || batches > 10 {
		t.Errorf("%d snapshots went alone at once, and the others in %d batches", alone, batches)
	}
}

func TestBatchesOnOneLinkDoNotHoldUpThoseOnAnother(t *testing.T) {
	s := New(1)
	s.LimitBatches(4)
	count := 0
	miss := func(site string, snapshots int) {
		s.Link(site).Tune(true, time.Millisecond, 0)
		for range snapshots {
			count++
			id := record.ID{byte(count), byte(count >> 8), 1}
			s.Pending(epoch, Snapshot{ID: id, Backup: record.Key(id[:]), Dataset: Dataset{Host: strconv.Itoa(count)}, Sites: []string{site}, Ahead: true, Unbounded: true})
		}
	}
	miss("slow", 10*BatchSize)
	miss("fast", 10*BatchSize)
	started := map[string]int{}
	for b := s.NextBatch(epoch); b != nil; b = s.NextBatch(epoch) {
		started[b.Holders[0]]++
	}
	if started["slow"] != 4 || started["fast"] != ownBatches {
		t.Errorf("the batches under way are %v", started)
	}
}
