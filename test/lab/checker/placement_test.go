package checker

import "testing"

// moved is a history in which site a takes two backups while it is cut off, of a host that b and c keep.
func moved() *story {
	s := &story{History: History{Header: Header{Version: Version, Sites: []string{"a", "b", "c"}}}, labels: map[string]int{}}
	s.add("", Event{Kind: Place, Site: "a", Host: "h", Keepers: []string{"b", "c"}, Keep: 1})
	s.during("cut", Event{Kind: Fault, Site: "a", Effect: Isolated}, func() {
		s.backup("a", "old")
		s.backup("a", "new", "old")
		s.list("alone", "a", "old", "new")
	})
	s.list("dropped", "a", "new")
	s.add("wipe", Event{Kind: Fault, Site: "b"})
	s.add("second wipe", Event{Kind: Fault, Site: "c"})
	s.during("quiet", Event{Kind: Quiet}, func() {
		for _, site := range s.Sites {
			s.add("rules "+site, Event{Kind: ListRules, Site: site, Rules: []Rule{{"h", []string{"b", "c"}, 1}}})
			s.list(site, site, "old", "new")
		}
		s.unlist("old", "a")
	})
	return s
}

func TestPlacedAndEnough(t *testing.T) {
	vanish := func(s *story, wipes ...string) {
		s.unlist("old", "b", "c")
		for _, label := range wipes {
			s.at(label).Effect = SiteWiped
		}
	}
	// keepOld makes site a list "old" in the end, and gives some backups to a second job.
	keepOld := func(s *story, second ...string) {
		s.relist("old", "a")
		for _, label := range second {
			s.at("backup " + label).Target = "second"
		}
	}
	for name, c := range map[string]struct {
		spoil func(*story)
		want  Promise
	}{
		"nothing is wrong":             {func(*story) {}, ""},
		"a keeper lacks it":            {func(s *story) { s.unlist("old", "c") }, Placed},
		"surplus stays":                {func(s *story) { s.relist("old", "a") }, Placed},
		"each job has a recent one":    {func(s *story) { keepOld(s, "old") }, ""},
		"one of two jobs has surplus":  {func(s *story) { keepOld(s, "old", "new") }, Placed},
		"a site shows another rule":    {func(s *story) { s.at("rules c").Rules = nil }, Placed},
		"a lone copy is dropped":       {func(s *story) { s.unlist("old", "alone") }, Enough},
		"it is dropped everywhere":     {func(s *story) { vanish(s) }, Enough},
		"it goes with one keeper":      {func(s *story) { vanish(s, "wipe") }, Enough},
		"it may go with both keepers":  {func(s *story) { vanish(s, "wipe", "second wipe") }, ""},
		"a keeper drops what it shows": {func(s *story) { s.list("", "b", "new") }, Saved},
	} {
		s := moved()
		c.spoil(s)
		got := Judge(s.History).Violations
		if c.want == "" && len(got) > 0 || c.want != "" && (len(got) == 0 || got[0].Promise != c.want) {
			t.Errorf("%s: got %v, want %q", name, got, c.want)
		}
	}
}
