package status

import (
	"context"

	"github.com/meshvault/meshvault/internal/api"
)

// Unexplained is the Section on shards that no catalog explains. It must follow Storage, which asks the nodes, and Catalog.
func Unexplained(describe func(context.Context) string) Section {
	return func(ctx context.Context, s *api.SiteStatus) error {
		if problem := describe(ctx); problem != "" {
			s.Problem("%s", problem)
		}
		return nil
	}
}
