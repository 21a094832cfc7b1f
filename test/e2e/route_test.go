//go:build linux

package e2e

import (
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/test/lab/links"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

func TestStatusFollowsARouteThatChanges(t *testing.T) {
	t.Parallel()
	const short, long = 10 * time.Millisecond, 300 * time.Millisecond
	network, err := links.New(links.Config{Topology: links.Standard(2)})
	if err != nil {
		t.Skip(err)
	}
	t.Cleanup(network.Close)
	w := startWith(t, mesh.Config{Network: network})
	for _, route := range []time.Duration{short, long, short} {
		w.check(network.Change(func(_, _ int, s *links.Shape) { s.RoundTrip = route }))
		w.backup(w.Sites[0], "--wait-for", "all")
		w.awaitStatus(w.Sites[1], "the new round trip", func(s *api.SiteStatus) bool {
			if s.Replication == nil || len(s.Replication.Links) == 0 {
				return false
			}
			shown := s.Replication.Links[0].RoundTrip
			return shown >= route && (shown < long) == (route == short)
		})
	}
	w.awaitAll(w.Sites...)
}
