package placement

import (
	"slices"
	"testing"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/members"
)

func TestARepeatedRuleKeepsTheSiteThatStoodInForARetiredKeeper(t *testing.T) {
	old := members.Rule{Name: "db", Hosts: []string{"db-*"}, Sites: []string{"a", "retired", "standby", "empty"}, Copies: 2, Recent: 1}
	typed := members.Rule{Name: "db", Hosts: old.Hosts, Sites: []string{"a"}, Copies: 2}
	sites := []api.SiteReport{{Name: "empty", Status: &api.SiteStatus{Storage: api.StorageStatus{FreeBytes: 1 << 40}}}}
	rule, err := complete(typed, []members.Rule{old}, []string{"a", "empty", "standby"}, sites)
	if err != nil || !slices.Equal(rule.Sites, []string{"a", "standby", "empty"}) {
		t.Errorf("the sites are %v (%v)", rule.Sites, err)
	}
}
