package catalog_test

import (
	"maps"
	"math"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/members"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/settings"
)

// placing is what the oracle knows of placement.
type placing struct {
	// edits are all changes of a rule that were ever made.
	edits []edit
	// lostCopies counts the times that a site may have lost a snapshot other than by a drop.
	lostCopies map[record.ID]int
}

// edit has no copies if it is a removal.
type edit struct {
	at     record.Dot
	copies int
}

func newPlacing() placing { return placing{lostCopies: map[record.ID]int{}} }

// handover is a catalog.Handover, with the questions that have yet to be answered.
type handover struct {
	catalog.Handover
	questions map[string]*catalog.Question
	// The rest is as of the question.
	have   record.Vector
	copies map[record.ID]int
	lost   map[record.ID]int
}

func (w *world) losesAll(s *site) {
	for e := range s.Snapshots.Roots(s.disk) {
		if e.Listed() {
			w.lostCopies[e.ID]++
		}
	}
}

// ruleFor returns a rule for a host, or the default rule. Its sites are one letter each.
func ruleFor(host string, copies int, sites, only string) members.Rule {
	rule := members.Rule{Name: host, Sites: strings.Split(sites, ""), Copies: copies, Only: strings.Split(only, ""), Recent: 1}
	if host != members.DefaultRule {
		rule.Hosts = []string{host}
	}
	return rule
}

func (w *world) setRule(s *site, rule members.Rule) {
	w.note(s, "set a rule", rule)
	w.assign(s, rule.Assignment(), rule.Copies)
}

func (w *world) assign(s *site, a settings.Assignment, copies int) {
	next := lastRecord(s)
	next.Seq++
	a.Try = settings.Try{Key: record.Key{byte(len(w.edits)), byte(len(w.edits) >> 8), 1}, Seen: math.MaxUint64}
	w.edits = append(w.edits, edit{next, copies})
	w.apply(s, func(tx kv.Tx) {
		if err := settings.Assign(s.Log, tx, a); err != nil {
			w.violate("%s refused a rule: %v", s.Site, err)
		}
	})
}

func (w *world) surplus(s *site) (ids []record.ID) {
	for name := range s.Snapshots.Datasets(s.disk, catalog.DatasetName{}) {
		ids = append(ids, s.Surplus.Of(s.disk, name)...)
	}
	return ids
}

// ask begins a handover of some snapshots.
func (w *world) ask(s *site, ids ...record.ID) *handover {
	h := &handover{have: ledger.Vector(s.disk), copies: map[record.ID]int{}, lost: maps.Clone(w.lostCopies)}
	h.Handover, h.questions, _ = s.Surplus.Ask(s.disk, ids) // After a refusal there is nothing to drop.
	for _, c := range h.Copies {
		e, _ := s.Snapshots.Lookup(s.disk, c.ID)
		h.copies[c.ID] = members.RecordedPlacement(s.disk).Of(e.Snapshot.Host).Copies
		w.note(s, "ask", c.ID.Short())
	}
	return h
}

func (w *world) answer(h *handover, keepers ...*site) {
	for _, keeper := range keepers {
		if q := h.questions[keeper.Site]; q != nil {
			if shown, err := keeper.Surplus.Answer(keeper.disk, q); err == nil {
				w.note(keeper, "answer", len(shown))
				h.Hear(keeper.Site, shown)
				delete(h.questions, keeper.Site)
			}
		}
	}
}

// drop ends a handover, and judges the promise Enough.
func (w *world) drop(s *site, h *handover) {
	going := s.Surplus.Droppable(s.disk, &h.Handover)
	if len(going) < len(h.Copies) && len(h.questions) == 0 {
		w.reached["refused drop"]++
	}
	w.apply(s, func(tx kv.Tx) { s.Surplus.Drop(tx, &h.Handover) })
	for _, c := range going {
		w.note(s, "drop", c.ID.Short())
		if s.backup != nil && s.backup.base == c.ID {
			w.violate("%s dropped %s under a backup that builds on it", s.Site, c.ID.Short())
		}
		if e, _ := s.Snapshots.Lookup(s.disk, c.ID); e.State != catalog.StateElsewhere {
			w.violate("%s has dropped %s, whose state is now %d", s.Site, c.ID.Short(), e.State)
		}
		least := h.copies[c.ID]
		for _, newer := range w.edits {
			if !h.have.Has(newer.at) {
				least = min(least, max(newer.copies, 1))
			}
		}
		if left, lost := len(w.listers(c.ID)), w.lostCopies[c.ID]-h.lost[c.ID]; left+lost < least {
			w.violate("%s dropped %s, which leaves %d of %d copies", s.Site, c.ID.Short(), left, least)
		}
	}
}

func (w *world) listers(id record.ID) []*site {
	return slices.DeleteFunc(slices.Clone(w.sites), func(s *site) bool {
		_, listed := s.Snapshots.Tree(s.disk, id)
		return !listed
	})
}

func (w *world) handOverAll(s *site) {
	if ids := w.surplus(s); len(ids) > 0 {
		h := w.ask(s, ids...)
		w.answer(h, w.sites...)
		w.drop(s, h)
	}
}

// judgePlaced demands, of a mesh at rest, that no surplus remains where the keepers are enough, and that no other site fetches.
func (w *world) judgePlaced() {
	for _, s := range w.sites {
		placed, later := s.Mesh.Placement(s.disk), map[string]int{}
		for e := range s.Snapshots.Dataset(s.disk, "", "") {
			host := e.Snapshot.Host
			share := placed.Of(host)
			recent := e.Snapshot.Origin == s.Site && later[host] < share.Recent && share.Allows(s.Site)
			switch {
			case share.Keeps(s.Site) && e.Elsewhere():
				w.violate("%s does not fetch %s, which it keeps", s.Site, e.ID.Short())
			case share.Keeps(s.Site), !share.Enough(), e.Lost():
			case e.Visible() && !recent, e.Pending():
				w.violate("%s still has or wants %s, which it does not keep", s.Site, e.ID.Short())
			}
			if !e.Expired() {
				later[host]++
			}
		}
	}
}

func (w *world) anyRule() members.Rule {
	sites := []byte("abcd")
	w.Shuffle(len(sites), func(i, j int) { sites[i], sites[j] = sites[j], sites[i] })
	listed, only := 1+w.IntN(len(sites)), ""
	if w.IntN(5) == 0 {
		only = string(sites[:max(listed, 1+w.IntN(len(sites)))])
	}
	host, _ := pick(w, []string{members.DefaultRule, members.DefaultRule, manualHost, policyHost})
	rule := ruleFor(host, 1+w.IntN(min(listed, 3)), string(sites[:listed]), only)
	rule.Recent += w.IntN(2)
	return rule
}

func onHandover(do func(w *world, s *site, h *handover)) func(*world, *site) {
	return func(w *world, s *site) {
		if h, ok := pick(w, s.handovers); ok {
			do(w, s, h)
		}
	}
}

// placements is what happens in a run with rules, which change so often.
func placements(often int) []action {
	return []action{
		{often, func(w *world, s *site) { w.setRule(s, w.anyRule()) }},
		{often / 5, func(w *world, s *site) { w.assign(s, members.Removal(w.anyRule().Name), 0) }},
		{300, (*world).tidy},
		{500, func(w *world, s *site) {
			if h := w.ask(s, w.surplus(s)...); len(h.Copies) > 0 && len(s.handovers) < 3 {
				s.handovers = append(s.handovers, h)
			}
		}},
		{1000, onHandover(func(w *world, s *site, h *handover) {
			if keeper, _ := pick(w, w.sites); !w.cut[[2]*site{s, keeper}] {
				w.answer(h, keeper)
			}
		})},
		{150, onHandover(func(w *world, s *site, h *handover) {
			s.handovers = slices.DeleteFunc(s.handovers, func(other *handover) bool { return other == h })
			w.drop(s, h)
		})},
	}
}

func TestSimulationWithPlacementRules(t *testing.T) {
	var mu sync.Mutex
	reached := map[string]int{}
	eachSeed(func(seed uint64) {
		w, err := simulate(seed, 0, placements([]int{15, 40, 100}[seed%3])...)
		if err != nil {
			t.Errorf("-seed %d -runs 1 -trace: %v", seed, err)
		}
		mu.Lock()
		defer mu.Unlock()
		for what, n := range w.reached {
			reached[what] += n
		}
	})
	t.Logf("%d steps: %v", *runs*steps, reached)
	for _, what := range []string{"drop", "refused drop", "free", "displace", "roll back", "join", "retire", "rebuilt"} {
		if reached[what] == 0 && *runs >= 24 {
			t.Errorf("no run reached %q", what)
		}
	}
}
