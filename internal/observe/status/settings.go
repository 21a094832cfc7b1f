package status

import (
	"context"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/settings"
)

// Settings is the Section on settings that were changed at sites that were apart.
func Settings(group *consensus.Group) Section {
	return func(_ context.Context, s *api.SiteStatus) error {
		group.Look(func(r kv.Reader) {
			for _, label := range settings.Disputes(r) {
				s.Warn("%s was changed or removed at sites that were apart; each of its versions applies until you set or remove it again", label)
			}
		})
		return nil
	}
}
