package sim

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/meshvault/meshvault/test/lab/drill"
)

// A plan drops what its world can't have, so a misspelt name would go unnoticed.
func TestProfilesNameOnlyWhatExistsAndLeaveNothingOut(t *testing.T) {
	known := slices.Concat(Faults(), drill.Operations(), drill.OptInOperations(), []string{drill.Agents, drill.Archives, drill.Failures, drill.Images, drill.Locks, drill.Placement})
	used := map[string]bool{}
	for seed := range uint64(200) {
		for _, profile := range profiles() {
			var p Plan
			profile.choose(dice{rand.New(rand.NewPCG(seed, 0))}, &p)
			for _, name := range slices.Concat(p.Faults, p.Disturbances, p.Operations) {
				if !slices.Contains(known, name) {
					t.Fatalf("%s names %q", profile.name, name)
				}
				used[name] = true
			}
			for _, name := range p.Focus {
				if name != housekeeping && !slices.Contains(slices.Concat(activities, bucketActivities, []string{handingOver}), name) {
					t.Fatalf("%s focuses on %q", profile.name, name)
				}
			}
		}
	}
	for _, name := range known {
		if !used[name] {
			t.Errorf("no world has %s", name)
		}
	}
}
