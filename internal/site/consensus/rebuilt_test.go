package consensus

import "testing"

func TestWhichNodesARebuildLeavesBehind(t *testing.T) {
	before := Config{Founders: []Peer{{"s-1", "a"}, {"s-2", "b"}, {"s-3", "c"}}}
	inPlace := Config{Founders: before.Founders, Rebuilt: 7}
	moved := Config{Founders: []Peer{{"s-1", "x"}, {"s-2", "y"}, {"s-3", "c"}}, Rebuilt: 7}
	grown := Config{Founders: append([]Peer{{"s-4", "d"}}, before.Founders...)}
	const ownLife, otherLife = 1, 2
	for name, c := range map[string]struct {
		self, other Config
		peer        Peer
		lineage     uint64
		want        bool
	}{
		"its name has moved":                     {moved, before, Peer{"s-1", "a"}, ownLife, true},
		"the rebuild does not name it":           {moved, before, Peer{"s-4", "d"}, ownLife, true},
		"it stays, with the site's data":         {moved, before, Peer{"s-3", "c"}, ownLife, false},
		"it stays, with the old machines' data":  {moved, before, Peer{"s-3", "c"}, otherLife, true},
		"it was added, and the rebuild is alike": {inPlace, before, Peer{"s-4", "d"}, ownLife, false},
		"it was added, and has the old data":     {inPlace, before, Peer{"s-4", "d"}, otherLife, false},
		"it was added second, with the old data": {inPlace, grown, Peer{"s-5", "e"}, otherLife, false},
		"it was added second, and nothing moved": {inPlace, grown, Peer{"s-5", "e"}, ownLife, false},
		"it was added second, and some moved":    {moved, grown, Peer{"s-5", "e"}, ownLife, true},
		"it is a founder that is left out":       {inPlace, grown, Peer{"s-4", "d"}, ownLife, true},
		"it was added since":                     {moved, moved, Peer{"s-4", "d"}, ownLife, false},
		"it is of the later rebuild":             {before, moved, Peer{"s-1", "x"}, otherLife, false},
	} {
		self := hello{Origin: c.self.origin(), Lineage: ownLife}
		other := hello{Peer: c.peer, Origin: c.other.origin(), Lineage: c.lineage, Applied: entryID{Index: 1}}
		if got := c.self.disowns(&self, &other); got != c.want {
			t.Errorf("%s: disowned: %v", name, got)
		}
	}
}

func TestARebuiltNodeWithDataJoinsNoSiteThatAddedNodesHaveRestartedFromTheOldData(t *testing.T) {
	before := Config{Founders: []Peer{{"s-1", "a"}, {"s-2", "b"}, {"s-3", "c"}}}
	inPlace, grown := Config{Founders: before.Founders, Rebuilt: 7}, Config{Founders: append([]Peer{{"s-4", "d"}}, before.Founders...)}
	const empty, oldLife, newLife = 0, 1, 2
	for _, added := range []Config{before, grown} {
		leader := hello{Peer: Peer{"s-5", "e"}, Origin: added.origin(), Lineage: oldLife, Applied: entryID{Index: 1}, Stage: stage{Running: true}}
		for lineage, want := range map[uint64]bool{empty: false, oldLife: false, newLife: true} {
			if got := inPlace.disowns(&hello{Origin: inPlace.origin(), Lineage: lineage}, &leader); got != want {
				t.Errorf("with a disk of life %d, and %d founders at the other: disowned: %v", lineage, len(added.Founders), got)
			}
		}
	}
}

func TestAReplacementJoinsTheSiteThatAdmittedItDespiteAnUnusedRebuild(t *testing.T) {
	leader := hello{Peer: Peer{"s-1", "a"}, Lineage: 1}
	for want, expects := range map[bool][]Peer{false: {leader.Peer, {"s-3", "c"}}, true: {leader.Peer, {"s-2", "x"}, {"s-3", "c"}, {"s-4", "d"}}} {
		self := hello{Peer: Peer{"s-2", "x"}, Expects: expects, Origin: (&Config{Founders: expects, Rebuilt: 7}).origin()}
		if got := self.shuns(leader, map[string]hello{"s-1": leader, "s-2": self}); got != want {
			t.Errorf("expecting %v, it shuns the leader: %v", expects, got)
		}
	}
}
