package catalog

import (
	"encoding/binary"
	"iter"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/internal/table"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
)

// Cost is what a backup added to the site that took it. It is not part of the
// snapshot, which its host can read: it would tell what other hosts have stored.
type Cost struct {
	_        struct{}  `cbor:",toarray"`
	Time     time.Time `cbor:"-"`
	Snapshot record.ID `cbor:"-"`
	// Bytes were stored, and WireBytes offered to each other site.
	Bytes, WireBytes uint64
	// First means that the snapshot had no parent.
	First bool
}

// costKey sorts a host's snapshots by their dates.
func costKey(s *stored) table.Key {
	return table.Costs.Key().Name(s.snapshot.Host).Number(micros(s.snapshot.Time)).ID(s.id)
}

func micros(t time.Time) uint64 { return uint64(max(0, t.UnixMicro())) }

// Costs yields the costs of a host's snapshots that have not been freed, newest
// first. It passes over those that added nothing, or whose site did not count.
func Costs(r kv.Reader, host string) iter.Seq[Cost] {
	return func(yield func(Cost) bool) {
		rows := table.Costs.Key().Name(host)
		for k, v := range r.ScanBack(rows, kv.PrefixEnd(rows)) {
			cost := kv.Decode[Cost](v)
			cost.Time = time.UnixMicro(int64(binary.BigEndian.Uint64(k[len(rows):])))
			cost.Snapshot = table.LastID(k)
			if !yield(cost) {
				return
			}
		}
	}
}

// CostOf returns what a snapshot added, without its Time and Snapshot.
func CostOf(r kv.Reader, e *Entry) Cost {
	cost, _ := kv.Load[Cost](r, costKey(&stored{id: e.ID, snapshot: e.Snapshot}))
	return cost
}

// Origin is where and when a backup was committed, by counts of time that no wrong clock can change.
type Origin struct {
	Site string
	// Ran is that site's running time at the commit, or zero. Arrived is this site's when it heard of it.
	Ran, Arrived time.Duration
}

// OriginOf returns that of a snapshot which has a Cost.
func OriginOf(r kv.Reader, id record.ID) Origin {
	s := load(r, id)
	origin := Origin{Site: s.snapshot.Origin, Arrived: duration(s.Arrived)}
	for _, l := range s.Lives {
		for born := range ledger.Within(r, record.Span{Log: l.Born.Log, From: l.Born.Seq, To: l.Born.Seq}) {
			origin.Ran = max(origin.Ran, time.Duration(born.Body.Ran)*time.Second)
		}
	}
	return origin
}

// Oldest returns the first snapshot of a dataset that has not been freed, and what it added.
func Oldest(r kv.Reader, name DatasetName) (snapshot record.Snapshot, cost Cost) {
	for k := range (selection{name.Host, name.Dataset}).prefix(table.DatasetIndex).All(r) {
		s := load(r, table.LastID(k))
		cost, _ = kv.Load[Cost](r, costKey(s))
		return s.snapshot, cost
	}
	return snapshot, cost
}

// FreedCost is what a backup added whose snapshot has been freed.
type FreedCost struct {
	_                struct{} `cbor:",toarray"`
	Host             string
	Key              record.Key
	Bytes, WireBytes uint64
	// Time is the snapshot's date.
	Time time.Time `cbor:"-"`
}

// A FreedCost stays until a backup is dated freedCostsLast later. Each commit deletes at most prunedCosts of them.
const (
	freedCostsLast = 24 * time.Hour
	prunedCosts    = 16
)

// FreedCosts yields the costs of the freed snapshots with dates in a range, which should begin within the last day.
func FreedCosts(r kv.Reader, from, to time.Time) iter.Seq[FreedCost] {
	return func(yield func(FreedCost) bool) {
		for k, v := range r.Scan(freedCostsAt(from), freedCostsAt(to)) {
			cost := kv.Decode[FreedCost](v)
			cost.Time = time.UnixMicro(int64(binary.BigEndian.Uint64(k[len(table.FreedCosts.Key()):])))
			if !yield(cost) {
				return
			}
		}
	}
}

// FreedCostsOf yields those of FreedCosts that are one host's.
func FreedCostsOf(r kv.Reader, host string, from, to time.Time) iter.Seq[FreedCost] {
	return func(yield func(FreedCost) bool) {
		rows := func() table.Key { return table.FreedCostIndex.Key().Name(host) }
		for k := range r.Scan(rows().Number(micros(from)), rows().Number(micros(to))) {
			cost, _ := kv.Load[FreedCost](r, append(table.FreedCosts.Key(), k[len(rows()):]...))
			cost.Time = time.UnixMicro(int64(binary.BigEndian.Uint64(k[len(rows()):])))
			if !yield(cost) {
				return
			}
		}
	}
}

// freedCostIndexKey returns the key that indexes a row of table.FreedCosts by its host.
func freedCostIndexKey(host string, row []byte) table.Key {
	return append(table.FreedCostIndex.Key().Name(host), row[len(table.FreedCosts.Key()):]...)
}

func freedCostsAt(t time.Time) table.Key { return table.FreedCosts.Key().Number(micros(t)) }

// freeCost deletes the cost of a snapshot that is being freed, and leaves a FreedCost if it is among its host's latest.
// Snapshots of earlier releases leave none, so the commands that those logged have the same effect when they are replayed.
func (u *update) freeCost(s *stored) {
	cost, counted := kv.Load[Cost](u.tx, costKey(s))
	u.tx.Delete(costKey(s))
	if !counted || s.snapshot.Old() != nil {
		return
	}
	host, date := s.snapshot.Host, s.snapshot.Time
	later := u.tx.Scan(table.Costs.Key().Name(host).Number(micros(date.Add(freedCostsLast))), kv.PrefixEnd(table.Costs.Key().Name(host)))
	if len(table.Take(later, 1)) == 0 {
		row := freedCostsAt(date).ID(s.id)
		u.tx.Set(freedCostIndexKey(host, row), nil)
		kv.Store(u.tx, row, &FreedCost{Host: host, Key: s.snapshot.Key, Bytes: cost.Bytes, WireBytes: cost.WireBytes})
	}
}

func (u *update) pruneFreedCosts(now time.Time) {
	for _, row := range table.Take(u.tx.Scan(table.FreedCosts.Key(), freedCostsAt(now.Add(-freedCostsLast))), prunedCosts) {
		u.tx.Delete(freedCostIndexKey(kv.Decode[FreedCost](row.Value).Host, row.Key))
		u.tx.Delete(row.Key)
	}
}
