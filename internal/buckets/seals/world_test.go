package seals_test

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/buckets/seals"
	"github.com/meshvault/meshvault/internal/buckets/tree"
	"github.com/meshvault/meshvault/internal/buckets/tree/treetest"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/s3/bucket"
)

// The model has three sites, each of which is one machine. S3's rules, the trees and package seals are the real ones.
// The catalog, transfers and collection are sets of numbers.

const pointPeriod = 10 * time.Second

type set[T comparable] map[T]bool

func (s set[T]) with(other set[T]) set[T] {
	both := set[T]{}
	maps.Copy(both, s)
	maps.Copy(both, other)
	return both
}

func (s set[T]) within(other set[T]) bool {
	for item := range s {
		if !other[item] {
			return false
		}
	}
	return true
}

// snapshot is a seal or a restore point. It never changes.
type snapshot struct {
	seals.Seal
	point bool
	// ops are the operations that its state stands for.
	ops set[int]
	// before are all the seals that it was made from.
	before set[*snapshot]
}

// claim is what a site listed at some moment.
type claim struct {
	at     int
	listed set[*snapshot]
}

// site is copied by assignment, so its sets and slices are replaced and never changed.
type site struct {
	name            string
	log             record.Log
	numbered, clock uint64
	head            *snapshot
	// state is that of the head after the journal, and ops what it stands for.
	state   tree.State
	journal []tree.Write
	ops     set[int]

	known, listed, expired set[*snapshot]
	claims                 [3]claim
	// bytes has the IDs of the versions whose bytes the site stores.
	bytes set[string]
}

type world struct {
	scenario
	nodes  *treetest.Nodes
	sites  [3]site
	copies [3]*site
	alive  []int
	cut    [3][3]bool
	// behind are the sites that have been rolled back or rebuilt, and wiped counts those events and retirements.
	behind [3]bool
	wiped  int

	now time.Time
	// ticks makes names and orders claims.
	ticks int
	ops   []op
	kept  map[chunk.Name]set[string]
	// clashes has both sides of each clash.
	clashes []*snapshot
	program program
	// reached counts rare events.
	reached map[string]int
	trace   []string
}

func newWorld(s scenario) *world {
	w := &world{scenario: s, nodes: treetest.NewNodes(), alive: []int{0, 1, 2}, now: time.Unix(1.8e9, 0), kept: map[chunk.Name]set[string]{}, reached: map[string]int{}}
	x := &w.sites[0]
	x.name, x.log = "A", w.newLog()
	w.apply(x, tree.Write{Number: x.number(), Create: w.now, Settings: &s.settings})
	w.seal(x)
	for i, name := range []string{"A", "B", "C"} {
		w.sites[i] = *x
		w.sites[i].name, w.sites[i].log = name, w.newLog()
	}
	return w
}

func (w *world) tick() int {
	w.ticks++
	return w.ticks
}

func (w *world) newLog() record.Log { return record.Log(w.tick()) * 0x9e3779b97f4a7c15 }

func (w *world) note(x *site, format string, args ...any) {
	w.trace = append(w.trace, x.name+" "+fmt.Sprintf(format, args...))
}

// clockAt gives site B a slow clock.
func (w *world) clockAt(x *site) time.Time {
	if x.name == "B" {
		return w.now.Add(-50 * time.Second)
	}
	return w.now
}

func (x *site) number() record.Dot {
	x.numbered++
	return record.Dot{Log: x.log, Seq: x.numbered}
}

// bytesOf returns the versions whose bytes a state keeps.
func (w *world) bytesOf(s tree.State) set[string] {
	if w.kept[s.Root] == nil {
		w.kept[s.Root] = set[string]{}
		for _, v := range w.nodes.WithRemoved(s) {
			w.kept[s.Root][v.ID] = true
		}
	}
	return w.kept[s.Root]
}

// commit adds a snapshot, whose state goes through a real record.
func (w *world) commit(x *site, z *snapshot) *snapshot {
	draft := z.State.Seal(bucket.ID{Owner: "host", Name: "bucket"})
	decoded, err := record.DecodeSnapshot(draft.Encode())
	w.require(err == nil, "a seal's record is not valid")
	x.clock++
	z.ID, z.Order, z.Origin, z.Time = record.ID(chunk.Sum(fmt.Append(nil, w.tick()))), x.clock, x.name, w.clockAt(x)
	z.State = w.nodes.Done(tree.StateOf(&decoded))
	x.known, x.listed = x.known.with(set[*snapshot]{z: true}), x.listed.with(set[*snapshot]{z: true})
	return z
}

func (w *world) seal(x *site, others ...*snapshot) {
	if x.head != nil && len(x.journal) > 1 && w.without == "" {
		w.require(w.nodes.Apply(x.head.State, x.journal...).Root == x.state.Root, "writes make another tree together than one by one")
	}
	z := &snapshot{Seal: seals.Seal{State: x.state}, ops: x.ops, before: set[*snapshot]{}}
	w.deviateInSeal(x, z)
	for _, parent := range append(others, x.head) {
		if parent != nil {
			z.Ancestors, z.before = append(z.Ancestors, parent.ID), z.before.with(parent.before)
			z.before[parent] = true
		}
	}
	x.head, x.journal = w.commit(x, z), nil
	w.note(x, "seals %s", z.ID.Short())
}

func (w *world) sealJournal(x *site) {
	if len(x.journal) > 0 {
		w.seal(x)
	}
}

func (w *world) makePoint(x *site, of *snapshot) {
	p := w.commit(x, &snapshot{Seal: seals.Seal{State: of.State}, point: true, ops: of.ops})
	w.note(x, "makes %s of %s", p.ID.Short(), of.ID.Short())
}

// view is what the rules are given at one site.
type view struct {
	*seals.Bucket
	points iter.Seq[*seals.Seal]
	of     map[*seals.Seal]*snapshot
}

func (w *world) view(x *site) view {
	v := view{Bucket: &seals.Bucket{Site: x.name}, of: map[*seals.Seal]*snapshot{}}
	for _, i := range w.alive {
		v.Members = append(v.Members, w.sites[i].name)
	}
	var points []*seals.Seal
	for _, z := range newestFirst(x.known) {
		s := new(z.Seal)
		v.of[s], s.Expired = z, x.expired[z]
		for _, i := range w.alive {
			if y := &w.sites[i]; y == x && x.listed[z] || y != x && x.claims[i].listed[z] {
				s.Sites = append(s.Sites, y.name)
			}
		}
		switch {
		case z.point:
			points = append(points, s)
		case z == x.head:
			v.Head, v.Seals = s, append(v.Seals, s)
		case !s.Expired:
			v.Seals = append(v.Seals, s)
		}
	}
	v.points = slices.Values(points)
	return v
}

func newestFirst(all set[*snapshot]) []*snapshot {
	return slices.SortedFunc(maps.Keys(all), func(a, b *snapshot) int { return cmp.Or(cmp.Compare(b.Order, a.Order), b.ID.Compare(a.ID)) })
}

func (w *world) adopt(x *site) bool {
	if w.view(x).ToAdopt() == nil {
		return false
	}
	w.sealJournal(x)
	v, before := w.view(x), x.state
	step, err := v.Adopt(context.Background(), w.nodes)
	w.nodes.Done(before, err)
	other, ours := v.of[step.Other], x.head
	switch {
	case other == nil:
	case step.Merged == nil:
		w.note(x, "switches to %s", other.ID.Short())
		x.head, x.state, x.ops = other, other.State, other.ops
	default:
		w.note(x, "merges %s", other.ID.Short())
		x.state, x.ops = *step.Merged, x.ops.with(other.ops)
		w.checkClash(step.Clash, ours, other, x.ops)
		if w.deviateInClash(x, step.Clash, ours, other) {
			w.reached["clash"]++
			w.clashes = append(w.clashes, ours, other)
			w.makePoint(x, ours)
			w.makePoint(x, other)
		}
		x.journal = nil
		w.seal(x, other)
	}
	w.program.notice(w, x, before)
	return true
}

func (w *world) expire(x *site) bool {
	v, spent := w.view(x), set[*snapshot]{}
	if w.without == everyMemberListsACover {
		v.Members = []string{x.name}
	}
	for s, successor := range v.Spent() {
		w.require(x.listed[v.of[successor]] && v.of[s].ops.within(v.of[successor].ops), "a successor lacks a write")
		w.note(x, "expires %s", s.ID.Short())
		spent[v.of[s]] = true
	}
	x.expired = x.expired.with(spent)
	return len(spent) > 0
}

func (w *world) point(x *site) bool {
	v := w.view(x)
	left, needed := v.UntilPoint(v.points, w.clockAt(x), pointPeriod)
	if needed && left == 0 {
		w.makePoint(x, x.head)
	}
	return needed
}

func (w *world) empty(x *site) bool {
	v := w.view(x)
	if w.without == everyMemberListsThePoint {
		v.Members = []string{x.name}
	}
	saved := v.Saved(v.points)
	if saved == nil {
		return false
	}
	w.sealJournal(x)
	if x.state = w.nodes.Done(tree.Empty(context.Background(), w.nodes, x.state, saved.State)); x.state.Root == x.head.State.Root {
		return false
	}
	w.note(x, "empties")
	w.reached["emptied"]++
	w.seal(x)
	return true
}

func (w *world) collect(x *site) {
	listed, needed := set[*snapshot]{}, set[string]{}
	for z := range x.listed {
		if z == x.head || slices.ContainsFunc(w.alive, func(i int) bool { return !w.sites[i].expired[z] }) {
			listed[z] = true
			maps.Copy(needed, w.bytesOf(z.State))
		}
	}
	if w.without != journalIsARoot {
		maps.Copy(needed, w.bytesOf(x.state))
	}
	maps.DeleteFunc(needed, func(id string, _ bool) bool { return !x.bytes[id] })
	x.listed, x.bytes = listed, needed
}

func (w *world) gossip(x *site, j int) (news bool) {
	y, had := &w.sites[j], len(x.known)+len(x.expired)
	x.known, x.expired, x.clock = x.known.with(y.known), x.expired.with(y.expired), max(x.clock, y.clock)
	y.claims[j] = claim{w.tick(), y.listed}
	for i, c := range y.claims {
		if c.at > x.claims[i].at {
			news = news || !maps.Equal(c.listed, x.claims[i].listed)
			x.claims[i] = c
		}
	}
	return news || len(x.known)+len(x.expired) > had
}

// fetchable returns what x would fetch from y, newest first.
func fetchable(x, y *site) []*snapshot {
	return slices.DeleteFunc(newestFirst(y.listed), func(z *snapshot) bool {
		for listed := range x.listed {
			if listed == z || listed.before[z] && !x.expired[listed] {
				return true
			}
		}
		return x.expired[z]
	})
}

func (w *world) fetch(x, y *site, z *snapshot) {
	w.note(x, "fetches %s from %s", z.ID.Short(), y.name)
	w.require(w.bytesOf(z.State).within(y.bytes), kept)
	x.bytes, x.listed = x.bytes.with(w.bytesOf(z.State)), x.listed.with(set[*snapshot]{z: true})
}
