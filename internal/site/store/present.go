package store

import (
	"context"
	"slices"

	"github.com/meshvault/meshvault/internal/site/roster"
)

// AllPresent asks the nodes, and reports whether each is up, has all its disks and has checked them.
func (s *Store) AllPresent(ctx context.Context) bool {
	v := s.Roster.Refresh(ctx)
	return len(disksAway(v)) == 0 && !slices.ContainsFunc(v.Nodes, func(n *roster.Node) bool { return !n.Up || !n.Report.Counted })
}
