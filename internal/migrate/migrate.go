// Package migrate opens what releases before 0.4 stored.
//
// Their Raft logs count as stored data. A power cut undoes the applying of confirmed entries, and an empty node applies
// the whole log, so each entry must have for ever the effect that it had. Commands has those that nothing proposes any more,
// but for one each in packages collect and verify, whose types are private.
//
// A step that needs a package's private parts is in that package, in a file whose name starts with "migrate":
//
//	node                       A data folder of format 1 to 3 gets format 4, which those releases refuse
//	rpc                        The first release's calls are refused in the way that it understands
//	site/shard                 The first release's disks are found, and its files move into volumes
//	snapshots/catalog          The effects of the old commands
//	snapshots/catalog/members  The same, for a retirement
//	snapshots/catalog/rebuild  The same, for a site's first start
//	snapshots/verify           The first release's command that hid damaged snapshots
//	format/record              Snapshots of versions 1 to 3 are read
//	mesh/retention             What their marks kept stays
//	admin/access               Their revocations are made again in full
//
// Later releases need no such steps, since they only add: see docs/dev/compatibility.md.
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
	"github.com/meshvault/meshvault/internal/snapshots/catalog/members"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/rebuild"
)

// Commands returns those that only the logs of earlier releases hold.
func Commands(c *catalog.Catalog) []consensus.AnyCommand {
	return []consensus.AnyCommand{
		always("catalog.introduce", func(tx kv.Tx, sites []record.Site) { members.Introduce(c.Log, tx, sites) }),

		// Up to the first release.
		always("catalog.tidy", func(tx kv.Tx, _ rpc.Empty) { c.Log.TidyAsFirstRelease(tx) }),

		// Up to the second.
		always("catalog.tidy.2", func(tx kv.Tx, _ rpc.Empty) { c.Log.TidyAsSecondRelease(tx) }),
		always("catalog.tick", c.Trash.TickAsSecondRelease),
		always("catalog.displace", func(tx kv.Tx, all []catalog.Displacement) { c.Lives.Displace(tx, all) }),
		gossip.ReceiveCommand("catalog.receive", c.Log.ReceiveAsSecondRelease),
		expiry.UnlessOvertaken(c, "catalog.forget", c.Lives.ForgetAsSecondRelease),
		consensus.Change("catalog.undelete", func(tx kv.Tx, req *api.IDs) error { return c.Lives.ReviveAsSecondRelease(tx, req.IDs, false) }),
		consensus.Change("catalog.hold", func(tx kv.Tx, req *api.IDs) error { return c.Lives.ReviveAsSecondRelease(tx, req.IDs, true) }),
		consensus.Change("catalog.retire", func(tx kv.Tx, sites *[]string) error { return c.Mesh.RetireAsSecondRelease(c.Log, tx, *sites...) }),

		// Up to the third.
		always("catalog.tidy.3", func(tx kv.Tx, _ rpc.Empty) { c.Log.TidyAsThirdRelease(tx) }),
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
