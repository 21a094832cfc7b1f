package status

import (
	"context"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/mesh/retention"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/settings"
)

// Settings is the Section on settings that were changed at sites that were apart.
func Settings(group *consensus.Group, c *catalog.Catalog) Section {
	return func(_ context.Context, s *api.SiteStatus) error {
		group.Look(func(r kv.Reader) {
			for _, label := range settings.Disputes(r) {
				s.Warn("%s was changed or removed at sites that were apart; each of its versions applies until you set or remove it again", label)
			}
			for _, label := range retention.Stalled(c, r) {
				s.Warn("%s does not end some snapshots, because a longer limit on them was lifted without the recovery kit at a site that "+
					"had not heard of it; set the longer limit again if you need it, and then this one with --kit", label)
			}
		})
		return nil
	}
}
