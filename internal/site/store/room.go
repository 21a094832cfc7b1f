package store

import (
	"context"
	"slices"

	"github.com/meshvault/meshvault/internal/site/roster"
)

// Room returns the error that a write of a whole pack would meet now, if any.
func (s *Store) Room(ctx context.Context) error {
	v := s.Roster.View()
	if slices.ContainsFunc(v.Nodes, func(n *roster.Node) bool { return n.Up && n.Report.Space.Free < ample }) {
		v = s.Roster.Refresh(ctx) // It may have run out since its last report.
	}
	_, _, err := s.Stripes.Place(v, PackSize, false, nil)
	return err
}
