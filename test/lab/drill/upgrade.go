package drill

import (
	"context"

	"github.com/meshvault/meshvault/test/lab/checker"
)

// upgrade stops the site's nodes one at a time, and starts each with the next program.
func (l *lane) upgrade(ctx context.Context) error {
	for _, node := range l.site.Nodes {
		s := l.restart(on(node, checker.NodeDown), 0, nil, node)
		s.strike = func() error {
			err := l.checkAlive(node)
			node.Stop()
			node.Program = l.Next
			return err
		}
		if err := l.take(ctx, s); err != nil {
			return err
		}
	}
	return nil
}
