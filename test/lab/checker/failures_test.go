package checker

import "testing"

func TestAFailureMustBeShownUntilItsJobSucceeds(t *testing.T) {
	for _, doctored := range []string{"nothing", "after another job", "elsewhere", "mended", "mended elsewhere", "after a mishap"} {
		s := honest()
		report := func(label, site string, failed ...string) {
			s.add(label, Event{Kind: Report, Site: site, Host: "h", Listed: failed})
		}
		mishap := func(id, parent, label string) { // The other job fails unasked, and then succeeds.
			s.add("", Event{Kind: Backup, Site: "a", Host: "h", Dataset: "d", Exit: 1})
			report("", "a", "d")
			s.backup("a", id, parent)
			report(label, "a")
		}
		mishap("early", "left", "")
		s.add("", Event{Kind: Fail, Site: "a", Host: "h", Dataset: "d", Target: "job", Exit: 1})
		report("", "a", "d")
		report("", "b")
		s.backup("a", "other", "left", "right")
		report("after another job", "a", "d")
		s.during("one", Event{Kind: Quiet}, func() { report("elsewhere", "b", "d") })
		s.backup("a", "own", "other")
		s.at("backup own").Target = "job"
		report("mended", "a")
		report("", "b", "d")
		s.during("two", Event{Kind: Quiet}, func() { report("mended elsewhere", "b") })
		mishap("late", "own", "after a mishap")

		want, got := 1, 0
		switch e := s.at(doctored); {
		case doctored == "nothing":
			want = 0
		case e.Listed == nil:
			e.Listed = []string{"d"}
		default:
			e.Listed = nil
		}
		for _, v := range Judge(s.History).Violations {
			if v.Promise == Noticed {
				got++
			}
		}
		if got != want {
			t.Errorf("with %q doctored there are %d violations", doctored, got)
		}
	}
}
