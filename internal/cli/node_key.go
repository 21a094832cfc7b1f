package cli

import (
	"context"
	"fmt"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/config"
)

// registerNode shows the mesh the node whose node.toml is at path, so that it can be revoked before it has run.
func registerNode(ctx context.Context, a *app, path string) error {
	cfg, err := config.LoadNode(path)
	if err != nil {
		return err
	}
	if _, err := call(ctx, a, api.EnterNode, &api.EnterNodeRequest{Name: cfg.Name, Chain: cfg.Credentials.Chain()}); err != nil {
		return fmt.Errorf("the kit has node %s, but the mesh has not taken its key; repeat this command: %w", cfg.Name, err)
	}
	return nil
}
