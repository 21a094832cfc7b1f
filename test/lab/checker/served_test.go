package checker

import (
	"slices"
	"testing"
	"time"
)

func TestOnlyItsOwnServersLongPauseExcusesAReadOfAForgottenDisk(t *testing.T) {
	for _, c := range []struct {
		name, paused       string
		beyondTrash        time.Duration
		forgotten, excused bool
	}{
		{"past the trash period", "image serve left:/disk", time.Second, true, true},
		{"within the trash period", "image serve left:/disk", -time.Second, true, false},
		{"forgotten only afterwards", "image serve left:/disk", time.Second, false, false},
		{"another server", "image serve right:/disk", time.Second, true, false},
		{"a node", "a-1", time.Second, true, false},
	} {
		t.Run(c.name, func(t *testing.T) {
			s := honest()
			s.during("read", Event{Kind: ReadDisk, Site: "a", ID: "left", Exit: 1}, func() {
				if c.forgotten {
					s.add("", Event{Kind: Forget, Site: "a", ID: "left"})
				}
				s.add("pause", Event{Kind: Fault, Site: "a", Effect: Stalled, Target: c.paused, For: serverLease + *s.Trash + c.beyondTrash})
				s.now += 10 * (serverLease + *s.Trash) // The site is slow to heal, which excuses nothing.
				s.at("pause").End = s.now
				s.add("", Event{Kind: Forget, Site: "a", ID: "left"}) // One that comes after the pause excuses nothing either.
				s.now += 10 * *s.Trash
			})
			broken := slices.ContainsFunc(Judge(s.History).Violations, func(v Violation) bool { return v.Promise == Served })
			if broken == c.excused {
				t.Errorf("a violation was found: %v", broken)
			}
		})
	}
}
