package seals_test

import (
	"flag"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/meshvault/meshvault/internal/s3/bucket"
)

var histories = flag.Int("histories", 100, "how many histories of each scenario to play")

type weights map[string]int

func (w weights) and(more weights) weights {
	both := maps.Clone(w)
	maps.Copy(both, more)
	return both
}

type scenario struct {
	weights   weights
	length    int
	settings  bucket.Settings
	mostWiped int
	// oneWriter lets only the first site take requests. rewritesIndex has the program keep its index under one key.
	oneWriter, rewritesIndex bool
	without                  rule
}

var (
	chores    = weights{"seal": 80, "adopt": 20, "point": 30, "empty": 30, "gossip": 30, "fetch": 160, "expire": 30, "collect": 20, "cut": 10}
	faults    = chores.and(weights{"elect": 10, "copy": 10, "rollback": 5, "rebuild": 2, "retire": 3})
	requests  = faults.and(weights{"put": 50, "delete": 40, "lock": 40})
	backups   = chores.and(weights{"program": 140, "log": 20})
	failover  = chores.and(weights{"program": 140, "move": 15})
	locking   = bucket.Settings{Versioning: bucket.Enabled, Locking: true}
	manyWipes = scenario{weights: requests.and(weights{"copy": 20, "rollback": 10}), length: 300, mostWiped: 10, settings: locking}
	// relaying seldom lets a seal reach both other sites before its origin is lost.
	relaying = scenario{weights: weights{"log": 80, "seal": 100, "fetch": 100, "gossip": 100, "expire": 100, "retire": 10}, length: 100, mostWiped: 1, oneWriter: true}
)

// history draws the actions of a seed, which also makes some kinds rarer and others more common.
func (s scenario) history(seed int) (actions []action) {
	random := rand.New(rand.NewPCG(uint64(seed), 0))
	var urn []string
	for _, name := range slices.Sorted(maps.Keys(s.weights)) {
		urn = append(urn, slices.Repeat([]string{name}, s.weights[name]*[]int{1, 3, 3, 9}[random.IntN(4)])...)
	}
	for range s.length {
		actions = append(actions, action{urn[random.IntN(len(urn))], random.IntN(3), random.IntN(60), random.IntN(60)})
	}
	return actions
}

func (s scenario) play(actions []action) (w *world, broken violation) {
	w = newWorld(s)
	defer func() {
		switch reason := recover().(type) {
		case nil:
		case violation:
			broken = reason
		default:
			panic(reason)
		}
	}()
	for _, a := range actions {
		w.step(a)
	}
	w.finish()
	return w, ""
}

// shrink returns the trace of a history without the actions that the violation does not need.
func (s scenario) shrink(actions []action, broken violation) string {
	for before := 0; before != len(actions); {
		before = len(actions)
		for i := before - 1; i >= 0; i-- {
			shorter := slices.Delete(slices.Clone(actions), i, i+1)
			if _, still := s.play(shorter); still == broken {
				actions = shorter
			}
		}
	}
	w, _ := s.play(actions)
	return strings.Join(w.trace, "\n")
}

func TestSeededHistoriesKeepThePromises(t *testing.T) {
	for name, test := range map[string]struct {
		scenario
		// reaches are the rare events that some history must have, and avoids one that none may.
		reaches []string
		avoids  string
	}{
		"plain":       {scenario{weights: requests, length: 120, mostWiped: 1}, []string{"clash", "outranked", "emptied", "bucket removed", "rollback", "rebuild", "retire"}, ""},
		"locking":     {scenario{weights: requests, length: 120, mostWiped: 1, settings: locking}, []string{"clash", "emptied"}, ""},
		"configured":  {scenario{weights: requests.and(weights{"configure": 40}), length: 160, mostWiped: 1}, []string{"outranked"}, ""},
		"many wipes":  {manyWipes, []string{"rollback"}, ""},
		"many logs":   {scenario{weights: requests.and(weights{"years": 10}), length: 120, mostWiped: 1}, []string{"merged with a seal that was too old to compare"}, ""},
		"one writer":  {scenario{weights: requests, length: 200, oneWriter: true}, []string{"emptied"}, "clash"},
		"only adding": {scenario{weights: faults.and(weights{"log": 80}), length: 120, mostWiped: 1}, nil, "clash"},
		"relaying":    {relaying, []string{"retire"}, "clash"},

		"lifting locks":           {scenario{weights: requests.and(weights{"put": 15, "lift": 60}), length: 160, mostWiped: 1, settings: locking}, []string{"a lock beat a delete", "a delete lost"}, ""},
		"making the bucket again": {scenario{weights: faults.and(weights{"delete": 80}), length: 60, mostWiped: 1, settings: locking}, []string{"made again beside a removal"}, ""},

		"a program beside logs":      {scenario{weights: backups, length: 100}, []string{"clash"}, "broken"},
		"failover":                   {scenario{weights: failover, length: 150}, []string{"broken"}, ""},
		"failover with one index":    {scenario{weights: failover, length: 150, rewritesIndex: true}, []string{"broken"}, ""},
		"one index, and logs beside": {scenario{weights: backups, length: 100, rewritesIndex: true}, nil, "broken"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			reached := map[string]int{}
			for seed := range *histories {
				w, broken := test.play(test.history(seed))
				if broken != "" {
					t.Fatalf("seed %d: %s\n%s", seed, broken, test.shrink(test.history(seed), broken))
				}
				for event := range w.reached {
					reached[event]++
				}
			}
			t.Log(reached)
			if reached[test.avoids] > 0 || slices.ContainsFunc(test.reaches, func(event string) bool { return reached[event] == 0 }) {
				t.Errorf("the histories must reach %q, and not %q", test.reaches, test.avoids)
			}
		})
	}
}

// In this history both remaining sites are rolled back, which takes away the successor of one's expired head.
func TestAHeadWhoseSuccessorIsLostIsSealedAnew(t *testing.T) {
	if w, broken := manyWipes.play(manyWipes.history(1346)); broken != "" || w.reached["sealed anew"] == 0 {
		t.Errorf("%q after %v", broken, w.reached)
	}
}

// In this history a merge brings a version under a deleted key, but a newer one hides it, so no delete has lost.
func TestAHiddenVersionMakesNoClash(t *testing.T) {
	plain := scenario{weights: requests, length: 120, mostWiped: 1}
	if _, broken := plain.play(plain.history(118)); broken != "" {
		t.Error(broken)
	}
}

func TestEachRuleIsNeeded(t *testing.T) {
	plain, locks := scenario{weights: requests, length: 120, mostWiped: 1}, scenario{weights: requests, length: 120, settings: locking}
	for without, test := range map[rule]struct {
		scenario
		breaks violation
	}{
		sealHoldsAll:             {scenario{weights: weights{"log": 1, "seal": 1, "fetch": 2}, length: 40}, causal},
		newLogAfterRestart:       {scenario{weights: requests.and(weights{"elect": 0, "copy": 30, "rollback": 20}), length: 120, mostWiped: 1}, faithful},
		lockBeginsALife:          {locks, locked},
		writeRanksHighest:        {locks, linear},
		hiddenFolder:             {plain, rewind},
		everyMemberListsThePoint: {plain, rewind},
		journalIsARoot:           {plain, kept},
		clashNeedsNoCommonKey:    {scenario{weights: failover, length: 150}, unreported},
		clashUndoesNoDeletes:     {scenario{weights: backups, length: 100}, unusable},
	} {
		t.Run(string(without), func(t *testing.T) {
			t.Parallel()
			lacking := test.scenario
			lacking.without = without
			for seed := range 3000 {
				if _, broken := lacking.play(test.history(seed)); broken == test.breaks {
					t.Logf("seed %d: %s", seed, broken)
					if _, broken := test.play(test.history(seed)); broken != "" {
						t.Errorf("with the rule: %s", broken)
					}
					return
				}
			}
			t.Errorf("no history ends in %q", test.breaks)
		})
	}
}

// Random histories seldom need this rule, since a site that has switched to the first seal makes it anew.
func TestASealMustStayUntilEveryMemberListsACover(t *testing.T) {
	const a, c = 0, 2
	history := []action{
		{name: "log", site: a}, {name: "seal", site: a}, {name: "fetch", site: c, b: a},
		{name: "log", site: a}, {name: "seal", site: a}, {name: "expire", site: a}, {name: "gossip", site: c, b: a}, {name: "retire", site: a},
	}
	for without, want := range map[rule]violation{"": "", everyMemberListsACover: surviving} {
		s := relaying
		s.without = without
		if _, broken := s.play(history); broken != want {
			t.Errorf("without %q, the history ends in %q", without, broken)
		}
	}
}
