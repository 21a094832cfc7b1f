package gossiptest

import (
	"slices"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/formats"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/members"
)

// KeepAt has the first site give all hosts these keepers, and waits until every site has sorted its snapshots by that.
// The sites must run their upgrade and expiry.
func (m *Mesh) KeepAt(keepers ...string) {
	first, rule := m.Sites[0], members.Rule{Name: members.DefaultRule, Sites: keepers, Copies: len(keepers), Recent: 1}
	first.Eventually("the site to take a placement rule", func() (ready bool) {
		first.View(func(r kv.Reader) { ready = formats.BetweenSites(r) >= 6 })
		return ready && first.Gossip(first.Leader()).Assign(first.tb.Context(), rule.Assignment()) == nil
	})
	for _, s := range m.Sites {
		s.Eventually("the site to go by the rule", func() (sorted bool) {
			s.View(func(r kv.Reader) {
				rules := members.Rules(r)
				sorted = len(rules) == 1 && slices.Equal(rules[0].Sites, keepers) && !catalog.Sorting(r)
			})
			return sorted
		})
	}
}

// AwaitState waits until a snapshot is in a state at the site.
func (s *Site) AwaitState(id record.ID, state catalog.State) {
	s.Eventually("the snapshot to change its state at "+s.Catalog.Site, func() bool {
		e, _ := s.Lookup(id)
		return e.State == state
	})
}
