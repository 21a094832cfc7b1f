package checker

import (
	"testing"
	"time"
)

func TestAMissedRunMustBeReported(t *testing.T) {
	report := func(at time.Duration, host string, findings ...string) Event {
		return Event{Kind: JobReport, Site: "a", Host: host, Start: at, End: at + 1, For: 15 * time.Second, Listed: findings}
	}
	for _, c := range []struct {
		event      Event
		violations int
	}{
		{report(20*time.Second, "h"), 0}, {report(time.Minute, "h", "late"), 0}, {report(time.Minute, "h"), 1}, {report(20*time.Second, "other"), 1},
		{Event{Kind: JobInForce, Host: "h", Start: 1, End: 2}, 0}, {Event{Kind: JobInForce, Host: "h", Start: 1, End: 2, Exit: 1}, 1},
	} {
		h := History{Events: []Event{{Kind: AgentRun, Host: "h", Start: 9 * time.Second, End: 10 * time.Second}, c.event}}
		if got := Judge(h).Violations; len(got) != c.violations {
			t.Errorf("%+v gives %v", c.event, got)
		}
	}
}
