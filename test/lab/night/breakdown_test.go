package night

import (
	"math"
	"testing"
	"time"

	"github.com/meshvault/meshvault/test/lab/tools"
)

func TestASitesTimeIsDividedByWhatItsLinksDid(t *testing.T) {
	// The links carry 200 bytes a second, of which the night may claim half. Site 1 lacks a snapshot from 10 s to 40 s.
	results := []result{{snapshot: tools.Snapshot{}, delay: 5 * time.Second, listed: []time.Duration{10 * time.Second, 40 * time.Second}}}
	readings := []reading{{sites: make([]siteReading, 2)}}
	for _, step := range []siteReading{
		{received: 0, other: 2000},                          // Nothing is due.
		{received: 1000, other: 1000, cpu: 4 * time.Second}, // It has its share.
		{received: 200, other: 1800, disk: 2 * time.Second}, // Other traffic takes most of that.
		{received: 600, other: 1000},                        // Some is used by nobody.
	} {
		last := readings[len(readings)-1]
		s := last.sites[1]
		s = siteReading{s.received + step.received, s.other + step.other, s.cpu + step.cpu, s.disk + step.disk}
		readings = append(readings, reading{last.at + 10*time.Second, []siteReading{{}, s}})
	}
	got, hosts := siteTime(1, 200, 100, results, readings, 0, 40*time.Second), hostTime(results, 20*time.Second)
	for name, pair := range map[string][2]float64{
		"receiving": {got.Receiving, 0.45}, "giving way": {got.GivingWay, 0.2}, "idle": {got.Idle, 0.1}, "for hosts": {got.ForHosts, 0.25},
		"computing": {got.Computing, 0.1}, "on disk": {got.OnDisk, 0.05},
		"before the start": {hosts.BeforeStart, 0.25}, "backing up": {hosts.BackingUp, 0.25}, "for copies": {hosts.ForCopies, 0.5},
		"giving way, in a part of a step": {siteTime(1, 200, 100, results, readings, 22*time.Second, 27*time.Second).GivingWay, 0.8},
	} {
		if math.Abs(pair[0]-pair[1]) > 1e-9 {
			t.Errorf("%s is %v, not %v", name, pair[0], pair[1])
		}
	}
}
