package migrate

import (
	"encoding/binary"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/expiry"
	"github.com/meshvault/meshvault/internal/mesh/gossip"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/lockclock"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/members"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/rebuild"
)

// Commands returns those that only the logs of earlier releases hold.
func Commands(c *catalog.Catalog) []consensus.AnyCommand {
	// The second release ended a rebuild sooner and rescued nothing. The first also waited longer with a checkpoint.
	second := catalog.OldEffects{EndRebuildEarly: true, FreeUnreplaced: true}
	first := second
	first.Slack = 10_000
	receiving := catalog.OldEffects{FreeUnreplaced: true, SponsorEndsTrash: true, SkipEarlierChildren: true}
	reviving := catalog.OldEffects{ReviveOnlySynced: true}
	tidy := func(old catalog.OldEffects) func(kv.Tx, rpc.Empty) {
		return func(tx kv.Tx, _ rpc.Empty) {
			log := c.Log.With(old)
			log.EndRebuild(tx)
			log.Tidy(tx)
		}
	}
	return []consensus.AnyCommand{
		always("catalog.introduce", func(tx kv.Tx, sites []record.Site) { members.Introduce(c.Log, tx, sites) }),

		// Up to the first release.
		always("catalog.tidy", tidy(first)),

		// Up to the second. Its expiries and retirements did not say what the site knew.
		always("catalog.tidy.2", tidy(second)),
		always("catalog.tick", func(tx kv.Tx, now time.Duration) { c.Trash.With(catalog.OldEffects{Unordered: true}).Tick(tx, now) }),
		always("catalog.displace", func(tx kv.Tx, all []catalog.Displacement) { c.Lives.Displace(tx, all) }),
		gossip.ReceiveCommand("catalog.receive", func(tx kv.Tx, batch ledger.Batch) error { return c.Log.With(receiving).Receive(tx, batch) }),
		expiry.UnlessOvertaken(c, "catalog.forget", func(tx kv.Tx, ids ...record.ID) error { return c.Lives.ForgetKnowing(tx, nil, ids) }),
		consensus.Change("catalog.undelete", func(tx kv.Tx, req *api.IDs) error { return c.Lives.With(reviving).Undelete(tx, req.IDs...) }),
		consensus.Change("catalog.hold", func(tx kv.Tx, req *api.IDs) error { return c.Lives.With(reviving).Hold(tx, req.IDs...) }),
		consensus.Change("catalog.retire", func(tx kv.Tx, sites *[]string) error { return c.Mesh.RetireKnowing(c.Log, tx, nil, *sites) }),

		// Up to the third.
		always("catalog.tidy.3", tidy(catalog.OldEffects{})),
		always("catalog.alone", func(tx kv.Tx, _ rpc.Empty) { rebuild.GoOnAloneAsThirdRelease(c.Log, tx) }),
		always("catalog.has-run", func(tx kv.Tx, now time.Time) { rebuild.HasRunAsThirdRelease(c.Mesh, tx, now) }),

		// Early builds of 0.4. Nothing reads these rows, but all nodes must have the same.
		always("lockclock.read", func(tx kv.Tx, now lockclock.Reading) {
			kv.Store(tx, binary.BigEndian.AppendUint64([]byte("lr"), uint64(max(now.Clock.Unix(), 0))), now)
		}),
	}
}

// always returns a command that cannot fail.
func always[Req any](kind string, apply func(kv.Tx, Req)) consensus.Command[Req, rpc.Empty] {
	return consensus.Change(kind, func(tx kv.Tx, req *Req) error {
		apply(tx, *req)
		return nil
	})
}
