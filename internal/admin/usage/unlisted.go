package usage

import (
	"context"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/clock"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/follow"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/settings"
	"github.com/meshvault/meshvault/internal/wait"
)

// unlistedChanges follows all that a host's Unlisted depends on in the state.
var unlistedChanges = follow.Join(catalog.FreedCostChanges, settings.Changes(toldHost, attemptsTopic, freedTopic))

// toldHost reads a key of attemptsTopic or freedTopic.
func toldHost(key string) (string, bool) { return key[:max(0, strings.LastIndex(key, "/"))], true }

// unlistedSums has each host's Unlisted. It reads only the hosts that have changed, and never under the book's lock, which uploads wait for.
type unlistedSums struct {
	// rounds guards all but last.
	rounds wait.Rounds
	// attempts are copies of the book's.
	attempts map[string]account
	table    follow.Table[string, unlistedSum]
	last     atomic.Pointer[map[string]Unlisted]
}

type unlistedSum struct {
	Unlisted
	// shown says that the host has something unlisted, even if that is no bytes.
	shown bool
	// The sum holds as long as the counted dates are within a night of now, and the others are not.
	counted, others []time.Time
}

// unsaved returns what each host's unsaved attempts have added here, and its freed ones anywhere. Callers share the map.
func (l *book) unsaved(ctx context.Context, _ *rpc.Empty) (*map[string]Unlisted, error) {
	err := l.sums.rounds.Do(ctx, func() error {
		touched := l.copyTouched()
		l.Group.Look(func(r kv.Reader) { l.sums.last.Store(new(l.sumUp(r, touched))) })
		return nil
	})
	return l.sums.last.Load(), err
}

// followUnlisted leaves little for a request to read.
func (l *book) followUnlisted(ctx context.Context) {
	var mark follow.Mark
	follow.InTurns(ctx, func() {
		var due bool
		_ = l.look(func(r kv.Reader) error {
			hosts, all, next := unlistedChanges.Since(r, mark)
			if due = all || len(hosts)+len(l.touched) >= follow.Leeway; due {
				mark = next
			}
			return nil
		})
		if due {
			_, _ = l.unsaved(ctx, nil) // It fails only if ctx has ended.
		}
	})
}

// copyTouched brings the copies of the attempts up to date, and returns the hosts whose copies may have changed.
func (l *book) copyTouched() map[string]bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	touched := l.touched
	l.touched = map[string]bool{}
	for host := range touched {
		if was, known := l.sums.attempts[host]; known && len(was)+len(l.attempts[host]) == 0 {
			delete(touched, host)
		}
		l.sums.attempts[host] = l.attempts[host].copied()
	}
	maps.DeleteFunc(l.sums.attempts, func(host string, _ account) bool {
		_, known := l.attempts[host]
		return !known
	})
	return touched
}

func (all account) copied() (copies account) {
	for _, a := range all {
		c := *a
		c.Took = slices.Clone(a.Took)
		copies = append(copies, &c)
	}
	return copies
}

// sumUp needs a state that is no older than the copies.
func (l *book) sumUp(r kv.Reader, touched map[string]bool) map[string]Unlisted {
	table, now := &l.sums.table, clock.Now()
	if table.Values != nil { // Otherwise all are read.
		for host := range touched {
			table.Values[host] = unlistedSum{}
		}
	}
	over := func(t time.Time) bool { return now.Sub(t).Abs() > api.Night }
	table.Update(r, 0, follow.Source[string, unlistedSum]{
		Topic: unlistedChanges,
		All:   func(yield func(string) bool) { slices.Values(l.mayHaveUnlisted(r))(yield) },
		Read:  func(host string) (unlistedSum, bool) { return l.sumOf(r, host) },
		Stale: func(host string, sum unlistedSum) bool {
			return touched[host] || slices.ContainsFunc(sum.counted, over) || slices.ContainsFunc(sum.others, func(t time.Time) bool { return !over(t) })
		},
	})
	byHost := make(map[string]Unlisted, len(table.Values))
	for host, sum := range table.Values {
		if sum.shown {
			byHost[host] = sum.Unlisted
		}
	}
	return byHost
}

// never is past the date of any snapshot.
var never = time.Date(10_000, 1, 1, 0, 0, 0, 0, time.UTC)

func (l *book) mayHaveUnlisted(r kv.Reader) []string {
	hosts := slices.AppendSeq(keptHosts(r), maps.Keys(l.sums.attempts))
	hosts = slices.AppendSeq(hosts, settings.Subjects(r, attemptsTopic, toldHost))
	hosts = slices.AppendSeq(hosts, settings.Subjects(r, freedTopic, toldHost))
	for cost := range catalog.FreedCosts(r, time.Time{}, never) {
		hosts = append(hosts, cost.Host)
	}
	slices.Sort(hosts)
	return slices.Compact(hosts)
}

func (l *book) sumOf(r kv.Reader, host string) (sum unlistedSum, found bool) {
	freed, clocks := map[record.Key]bool{}, l.clocks()
	for _, cost := range slices.AppendSeq(clocks.toldCosts(r, host), catalog.FreedCostsOf(r, host, time.Time{}, never)) {
		if isOver(cost.Time) {
			sum.others = append(sum.others, cost.Time)
		} else if !freed[cost.Key] && !l.inCatalog(r, cost.Key) {
			sum.Freed, sum.Wire, sum.counted = sum.Freed+cost.Bytes, sum.Wire+cost.WireBytes, append(sum.counted, cost.Time)
			sum.shown, freed[cost.Key] = true, true
		}
	}
	own, known := l.sums.attempts[host]
	if !known {
		own = l.load(r, host)
	}
	all := slices.Concat(l.stillCounting(r, slices.Clone(own)), l.told(r, host, false))
	counted := map[record.Key]uint64{} // A backup that failed over is an attempt at each site.
	for _, a := range all {
		sum.counted = append(sum.counted, clocks.here(a.ID.Site, a.Last))
		switch {
		case freed[a.ID.Key] && a.Settled:
			continue
		case l.isUnsavedHere(a):
			sum.Stored += all.left(a)
		case a.Settled && all.left(a) > counted[a.ID.Key] && !l.inCatalog(r, a.ID.Key):
			sum.Freed += all.left(a) - counted[a.ID.Key]
			counted[a.ID.Key] = all.left(a)
		default:
			continue
		}
		sum.Wire, sum.shown = sum.Wire+a.wire, true
	}
	return sum, len(sum.counted)+len(sum.others) > 0
}

func (l *book) inCatalog(r kv.Reader, key record.Key) bool {
	_, known := l.Catalog.Snapshots.ByKey(r, key)
	return known
}
