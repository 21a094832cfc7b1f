package drill

import (
	"testing"

	"github.com/meshvault/meshvault/test/lab/checker"
)

func TestOnlyARebuildThatWaitsForOtherSitesGetsMoreTime(t *testing.T) {
	const rebuild, trash = `"site a is rebuilding"`, `"3 snapshots in the trash must be fetched again from other sites"`
	type outcome struct{ moreTime, drillGoesOn bool }
	for reply, want := range map[string]outcome{
		`{"rebuilding":true,"problems":[` + rebuild + `]}`:                    {true, true},
		`{"rebuilding":true,"problems":[` + trash + `,` + rebuild + `]}`:      {false, true},
		`{"rebuilding":true,"problems":["node a-1 is down",` + rebuild + `]}`: {},
		`{"problems":[` + trash + `]}`:                                        {},
		"no answer":                                                           {},
	} {
		if got := (outcome{onlyRebuilding(reply), onlyFetching(reply)}); got != want {
			t.Errorf("%s gives %+v", reply, got)
		}
	}
}

func TestARebuildGetsBackOnlyTheTimeThatOtherFaultsTook(t *testing.T) {
	events := []checker.Event{
		{Seq: 1, Kind: checker.Fault, Start: 0, End: checker.Forever, Effect: checker.Skewed},
		{Seq: 2, Kind: checker.Fault, Start: 5, End: 12},
		{Seq: 3, Kind: checker.Fault, Start: 8, End: checker.Forever},
		{Seq: 4, Kind: checker.Backup, Start: 15, End: 90},
		{Seq: 5, Kind: checker.Fault, Start: 20, End: 40},
		{Seq: 6, Kind: checker.Fault, Start: 25, End: 30},
		{Seq: 7, Kind: checker.Fault, Start: 35, End: 50},
		{Seq: 8, Kind: checker.Fault, Start: 95, End: checker.Forever},
	}
	if got := disturbed(events, &events[2], 10, 100); got != 2+30+5 {
		t.Errorf("other faults took %d", got)
	}
}
