package checker

import "testing"

// thinned is a history in which a policy keeps two of four snapshots, and the sites end up listing those given.
func thinned(listed ...string) *story { return thinnedBy(false, listed...) }

func thinnedBy(floor bool, listed ...string) *story {
	s := &story{History: History{Header: Header{Version: Version, Sites: []string{"a"}}}, labels: map[string]int{}}
	if !floor {
		s.add("", Event{Kind: FloorOff, Site: "a"})
	}
	s.backup("a", "1")
	s.backup("a", "2", "1")
	s.list("before the policy", "a", "1", "2")
	s.add("", Event{Kind: Policy, Site: "a", Host: "h", Keep: 2})
	s.backup("a", "3", "2")
	s.backup("a", "4", "3")
	s.during("span", Event{Kind: Quiet}, func() { s.list("", "a", listed...) })
	return s
}

func TestAPolicyMayExpireOnlyWhatItDoesNotKeep(t *testing.T) {
	early := thinned("3", "4")
	early.unlist("1", "before the policy")
	for name, c := range map[string]struct {
		*story
		honest bool
	}{
		"the oldest go":             {thinned("3", "4"), true},
		"none has gone yet":         {thinned("1", "2", "3", "4"), true},
		"the newest goes":           {thinned("2", "3"), false},
		"too few are left":          {thinned("4"), false},
		"one goes beforehand":       {early, false},
		"the floor keeps the first": {thinnedBy(true, "1", "3", "4"), true},
		"the floor does not":        {thinnedBy(true, "2", "3", "4"), false},
	} {
		if got := Judge(c.History).Violations; c.honest != (len(got) == 0) {
			t.Errorf("%s: %v", name, got)
		}
	}
}

func TestNoBackupWaitsForARetiredSite(t *testing.T) {
	for effect, excused := range map[Effect]bool{Retired: true, Isolated: false} {
		s := honest()
		s.during("span", Event{Kind: Fault, Site: "b", Effect: effect}, func() {
			s.backup("a", "new", "left", "right")
			s.at("backup new").WaitAll = true
			s.list("", "b", "first", "undone", "left", "right")
		})
		if got := Judge(s.History).Violations; excused != (len(got) == 0) {
			t.Errorf("%s: %v", effect, got)
		}
	}
}
