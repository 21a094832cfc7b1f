package gossip

import (
	"context"
	"time"

	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/rebuild"
)

// Learn records a summary, as if it had come with another site's records.
func (g *Gossip) Learn(ctx context.Context, s *rebuild.Summary) error { return g.learn(ctx, s) }

// SlowReceive returns the command, but if it is the one that takes records, makes it take that long for each that it stores.
func SlowReceive(command consensus.AnyCommand, each time.Duration) consensus.AnyCommand {
	receive, ok := command.(consensus.Command[receipt, received])
	if !ok {
		return command
	}
	apply := receive.Apply
	receive.Apply = func(tx kv.Tx, at consensus.Position, r *receipt) (*received, error) {
		result, err := apply(tx, at, r)
		time.Sleep(time.Duration(result.stored) * each)
		return result, err
	}
	return receive
}

// Take takes a batch, as if a site had sent it.
func (g *Gossip) Take(ctx context.Context, from string, batch ledger.Batch) (*Reply, error) {
	return g.take(ctx, from, &Request{Batch: batch})
}
