package gossip

import (
	"context"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/machines"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/rebuild"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/settings"
)

// receipt is a batch in the site's own log, where what a node says of it counts.
type receipt struct {
	_        struct{} `cbor:",toarray"`
	Batch    ledger.Batch
	Verified int
}

// received is what became of a batch.
type received struct {
	stored int
	// problem is why a record was refused. It is no error, so that the records before it stay.
	problem string
}

type commands struct {
	receive    consensus.Command[receipt, received]
	start      consensus.Command[rebuild.Beginning, rpc.Empty]
	learn      consensus.Command[rebuild.Summary, rpc.Empty]
	alone      consensus.Command[rpc.Empty, rpc.Empty]
	set        consensus.Command[record.Setting, rpc.Empty]
	assign     consensus.Command[settings.Assignment, rpc.Empty]
	succeed    consensus.Command[machines.Succession, rpc.Empty]
	endRebuild consensus.Command[rpc.Empty, rpc.Empty]
}

// Commands returns what the site's Raft group must know to apply.
func Commands(c *catalog.Catalog) []consensus.AnyCommand {
	all := newCommands(c)
	return []consensus.AnyCommand{
		all.receive, all.start, all.learn, all.alone, all.set, all.assign, all.succeed, all.endRebuild,
	}
}

// ReceiveCommand returns a command that takes a batch of records.
func ReceiveCommand(kind string, receive func(kv.Tx, ledger.Batch) error) consensus.Command[receipt, received] {
	return consensus.Command[receipt, received]{
		Kind: kind,
		Apply: func(tx kv.Tx, _ consensus.Position, r *receipt) (*received, error) {
			r.Batch.Verified = r.Verified
			before, result := ledger.Version(tx), &received{}
			if err := receive(tx, r.Batch); err != nil {
				result.problem = err.Error()
			}
			result.stored = int(ledger.Version(tx) - before)
			return result, nil
		},
	}
}

func newCommands(c *catalog.Catalog) commands {
	return commands{
		receive: ReceiveCommand("catalog.receive.2", c.Log.Receive),
		start: consensus.Change("catalog.start", func(tx kv.Tx, b *rebuild.Beginning) error {
			rebuild.Start(c.Mesh, c.Log, tx, *b)
			return nil
		}),
		learn: consensus.Change("catalog.learn", func(tx kv.Tx, s *rebuild.Summary) error {
			rebuild.Learn(c.Log, tx, s)
			return nil
		}),
		alone: consensus.Change("catalog.alone.2", func(tx kv.Tx, _ *rpc.Empty) error {
			rebuild.GoOnAlone(c.Log, tx)
			return nil
		}),
		endRebuild: consensus.Change("catalog.end-rebuild", func(tx kv.Tx, _ *rpc.Empty) error {
			c.Log.EndRebuild(tx)
			return nil
		}),
		succeed: consensus.Command[machines.Succession, rpc.Empty]{
			Kind: "catalog.succeed",
			Apply: func(tx kv.Tx, at consensus.Position, s *machines.Succession) (*rpc.Empty, error) {
				c.Log.Succeed(tx, s, at)
				return &rpc.Empty{}, nil
			},
		},
		assign: consensus.Change("catalog.assign", func(tx kv.Tx, a *settings.Assignment) error { return settings.Assign(c.Log, tx, *a) }),
		set: consensus.Change("catalog.set", func(tx kv.Tx, s *record.Setting) error {
			return settings.Set(c.Log, tx, s.Topic, s.Key, s.Value)
		}),
	}
}

// Set proposes settings.Set, and returns once this node has applied it.
func (g *Gossip) Set(ctx context.Context, topic, key string, value []byte) error {
	_, err := g.commands.set.Propose(ctx, g.config.Group, &record.Setting{Topic: topic, Key: key, Value: value})
	return err
}

// Assign proposes settings.Assign for the TryOf ctx, and returns once this node has applied it.
func (g *Gossip) Assign(ctx context.Context, a settings.Assignment) error {
	a.Try = TryOf(ctx)
	_, err := g.commands.assign.Propose(ctx, g.config.Group, &a)
	return err
}
