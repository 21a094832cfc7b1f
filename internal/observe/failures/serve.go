package failures

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/clock"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/formats"
	"github.com/meshvault/meshvault/internal/trust"
)

// tidyBatch bounds the hosts in one entry of the Raft log.
const tidyBatch = 100

func (b Book) add() consensus.Command[Report, rpc.Empty] {
	return consensus.Change("failures.add", b.Add)
}

func (b Book) tidy() consensus.Command[[]string, rpc.Empty] {
	return consensus.Change("failures.tidy", b.Tidy)
}

// Commands returns what the Raft group must know to apply.
func (b Book) Commands() []consensus.AnyCommand { return []consensus.AnyCommand{b.add(), b.tidy()} }

// Serve answers api.BackupFailed on mux. It tells heard, unless that is nil, of each valid report, also of one that only repeats another.
func (b Book) Serve(group *consensus.Group, mux *rpc.Mux, lateAfter func(r kv.Reader, host, dataset string) time.Duration,
	heard func(context.Context, Report),
) {
	api.BackupFailed.Handle(mux, func(ctx context.Context, req *api.FailureRequest) (_ *rpc.Empty, err error) {
		if caller := rpc.Caller(ctx); caller.Role == trust.Host && req.Host != caller.Name {
			return nil, rpc.Errorf(rpc.Denied, "%s may not act for host %.80q", caller, req.Host)
		}
		if err := cmp.Or(trust.CheckName(req.Host), trust.CheckName(cmp.Or(req.Dataset, req.Host))); err != nil {
			return nil, rpc.Errorf(rpc.Invalid, "%w", err)
		}
		report, key := &Report{FailureRequest: *req, Time: clock.Now().Add(-max(0, req.Ago)).UTC()}, ""
		report.Ago = 0
		report.Cause, report.Message = known(req.Cause), api.FailureMessage(string(req.Message))
		group.Look(func(r kv.Reader) {
			if formats.BetweenSites(r) < 7 {
				report.Key = record.Key{}
			}
			if catalog.Fenced(r, req.Host) {
				report.Message = api.FencedMessage
			} else if catalog.SealsSettings(r) {
				report.Message, report.Sealed = "", b.Catalog.Names.Seal(r, report.Message, req.Host)
			}
		})
		if heard != nil {
			defer heard(ctx, *report)
		}
		report.Took, report.Saved = 0, record.ID{} // The catalog has no use for them.
		group.Look(func(r kv.Reader) {
			report.LateAfter = lateAfter(r, req.Host, req.Dataset)
			if formats.BetweenSites(r) < 5 {
				report.Config = ""
			}
			if req.Ago <= 0 || !b.savedSince(r, req, report.Time) {
				key, err = b.keyFor(r, report)
			}
		})
		if key == "" { // A flood does not reach the Raft log either.
			return &rpc.Empty{}, err
		}
		return b.add().Propose(ctx, group, report)
	})
}

// savedSince reports whether the job of a failure that is told late has a later snapshot. The failure is then only history.
func (b Book) savedSince(r kv.Reader, req *api.FailureRequest, failed time.Time) bool {
	for e := range b.Catalog.Snapshots.Dataset(r, req.Host, req.Dataset) {
		if e.ID == req.Saved || !e.Snapshot.Time.After(failed) {
			return false
		}
		if e.Snapshot.Job() == req.Job {
			return true
		}
	}
	return false
}

// ProposeTidy has the site Tidy those hosts.
func (b Book) ProposeTidy(ctx context.Context, group *consensus.Group, hosts []string) error {
	for batch := range slices.Chunk(hosts, tidyBatch) {
		if _, err := b.tidy().Propose(ctx, group, &batch); err != nil {
			return err
		}
	}
	return nil
}
