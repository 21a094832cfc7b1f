package collect

import (
	"testing"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/site/roster"
)

func TestADrainingNodeDoesNotLetCollectionPastAPin(t *testing.T) {
	t.Parallel()
	s := startSite(t, options{nodes: 4})
	file := fresh(8)
	s.forget(s.backup(file))
	draining := s.Follower().Group.Self()
	meshtest.Must(t, s.Leader().Group.Drain(t.Context(), draining.Name, true))
	s.Eventually("the leader to see the drain", func() bool {
		return len(s.leader().Store.Roster.View().Where(func(n *roster.Node) bool { return n.Draining })) > 0
	})
	defer s.pin(record.ID{})()
	if report := s.gc(); s.stored(file) < len(file) || report.DeferredBytes == 0 {
		t.Errorf("%d chunks are left for the running backup: %+v", s.stored(file), report)
	}
}
