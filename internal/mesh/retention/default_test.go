package retention

import (
	"slices"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

func TestTheDefaultPolicyIsForRestorePointsThatNoOtherCovers(t *testing.T) {
	h := nights(30)
	newestFirst := slices.Clone(h)
	slices.Reverse(newestFirst)
	for want, policies := range map[int][]api.Policy{7: nil, 2: {{Keep: counts{api.Last: 2}}}, 20: {{Keep: counts{api.Last: 20}}}} {
		p := h.planner(time.UTC, 0, policies...)
		p.policies = append(p.policies, defaultPolicy)
		if got := kept(p.plan(p.covering(catalog.DatasetName{Host: "db", Dataset: "repo+points"}), newestFirst)); len(got) != want {
			t.Errorf("under %v, the points %v stay", policies, got)
		}
		for _, dataset := range []string{"repo", "points", "repo+seals"} {
			if slices.Contains(p.covering(catalog.DatasetName{Host: "db", Dataset: dataset}), defaultPolicy) {
				t.Error("it covers", dataset)
			}
		}
	}
}
