package fleet

import (
	"context"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/clock"
	"github.com/meshvault/meshvault/internal/observe/failures"
	"github.com/meshvault/meshvault/internal/redact"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/trust"
)

// These rows are the site's own, and no part of the catalog. A site that is rebuilt starts without them.
const (
	failedPrefix   = "j1" // + host: []api.Run, the oldest first
	sightingPrefix = "j2" // + host: lastSeen
	askPrefix      = "j3" // + time + key: keptAsk

	// keptFailures is how many of a host's failed runs a site remembers.
	keptFailures = 32
	// keepEvery is how far a stored time may be behind what a node has seen.
	keepEvery = 6 * time.Hour
	keepBatch = 1000
)

type lastSeen struct {
	Host, Version string
	Time          time.Time
}

var addFailure = consensus.Command[api.Run, rpc.Empty]{Kind: "jobs.failed", Format: 6, Apply: keepFailure}

func keepFailure(tx kv.Tx, _ consensus.Position, run *api.Run) (*rpc.Empty, error) {
	key := []byte(failedPrefix + run.Host)
	runs, _ := kv.Load[[]api.Run](tx, key)
	same := func(old api.Run) bool {
		return old.Ended.Equal(run.Ended) && old.Dataset == run.Dataset || !run.Failure.IsZero() && old.Failure == run.Failure
	}
	if !slices.ContainsFunc(runs, same) {
		kv.Store(tx, key, append(runs[max(0, len(runs)+1-keptFailures):], *run))
	}
	return &rpc.Empty{}, nil
}

// failuresIn returns the runs in a host's row that have ended since a time.
func (s *Service) failuresIn(row []byte, since time.Time) (runs []api.Run) {
	for _, run := range kv.Decode[[]api.Run](row) {
		if !run.Ended.Before(since) {
			run.Message = string(s.Catalog.Names.Open(run.Sealed, redact.Text(run.Message)))
			run.Sealed = nil
			runs = append(runs, run)
		}
	}
	return runs
}

var keepSeen = consensus.Command[[]lastSeen, rpc.Empty]{Kind: "jobs.seen", Format: 6, Apply: func(tx kv.Tx, _ consensus.Position, all *[]lastSeen) (*rpc.Empty, error) {
	for _, seen := range *all {
		kv.Store(tx, []byte(sightingPrefix+seen.Host), &seen)
	}
	return &rpc.Empty{}, nil
}}

// Commands returns what the site's Raft group must know to apply.
func Commands() []consensus.AnyCommand { return []consensus.AnyCommand{addFailure, keepSeen, addAsk} }

// Began notes a backup that has begun at this node.
func (s *Service) Began(ctx context.Context, req *api.BeginRequest) {
	s.board.with(req.Host, func(h *host) {
		if rpc.Caller(ctx).Role == trust.Host {
			h.saw(req.Version)
		}
		h.begun = append(h.begun[max(0, len(h.begun)+1-maxBegun):], begun{req.Key, req.Dataset, time.Now().Add(-max(0, req.Elapsed))})
	})
}

// Failed adds a failed backup to the history. The catalog has it only until the job succeeds.
func (s *Service) Failed(ctx context.Context, report failures.Report) {
	allowed := false
	s.board.with(report.Host, func(h *host) {
		if time.Since(h.hour) > time.Hour {
			h.hour, h.failures = time.Now(), 0
		}
		if rpc.Caller(ctx).Role == trust.Host {
			h.saw(h.version)
		}
		h.failures++
		allowed = h.failures <= failuresPerHour
	})
	if allowed {
		_, _ = addFailure.Propose(ctx, s.Group, &api.Run{ // The catalog's record stands in for one that is lost.
			Host: report.Host, Dataset: report.Dataset, State: api.RunFailed, Message: string(report.Message), Sealed: report.Sealed,
			Started: report.Time.Add(-max(0, report.Took)), Ended: report.Time, Snapshot: report.Saved, Failure: report.Key,
		})
	}
}

// keepSightings stores each host's version, and about when it was last seen, so that those outlast this process.
func (s *Service) keepSightings(ctx context.Context) {
	var due []lastSeen
	s.board.mu.Lock()
	for name, h := range s.board.hosts {
		// A host that has fallen silent gets its exact time.
		if h.version != "" && h.seen.After(h.kept) && (h.seen.Sub(h.kept) > keepEvery || time.Since(h.seen) > keepEvery/6) {
			due = append(due, lastSeen{name, h.version, h.seen})
		}
	}
	s.board.mu.Unlock()
	for batch := range slices.Chunk(due, keepBatch) {
		dated := slices.Clone(batch)
		for i := range dated {
			dated[i].Time = clock.Now().Add(-time.Since(dated[i].Time)).UTC()
		}
		s.Group.Look(func(r kv.Reader) { // The host may have gone on to another node.
			dated = slices.DeleteFunc(dated, func(seen lastSeen) bool {
				old, _ := kv.Load[lastSeen](r, []byte(sightingPrefix+seen.Host))
				return old.Time.After(seen.Time) && old.Time.Before(clock.Now())
			})
		})
		if len(dated) > 0 {
			if _, err := keepSeen.Propose(ctx, s.Group, &dated); err != nil {
				return // They are still due at the next turn.
			}
		}
		for _, seen := range batch {
			s.board.with(seen.Host, func(h *host) {
				if h.version == seen.Version {
					h.kept = seen.Time
				}
			})
		}
	}
}
