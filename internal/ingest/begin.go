package ingest

import (
	"cmp"
	"context"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/clock"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/gate"
)

// Begun is what a backup needs to know before it sends anything.
type Begun struct {
	// Base is a snapshot whose chunks need not be sent, or zero.
	Base record.ID
	// Parents, Began, Started and LastPack go into the commit as they are.
	Parents  []record.ID
	Began    uint64
	Started  time.Time
	LastPack packtable.Number
	// TakesRaw says that the site would rather compress edited chunks itself.
	TakesRaw bool
	// Repairing says that the commit would wait for a long repair.
	Repairing bool
	// OtherJobs are the dataset's other recent jobs.
	OtherJobs []api.JobSources
	// Stamps are the dataset's latest.
	Stamps record.KnownStamps
}

// Begin starts a backup and pins its base. The caller renews the pin, under the backup's key, until the commit.
func (in *Service) Begin(ctx context.Context, req *api.BeginRequest) (*Begun, error) {
	started := clock.Now().Add(-req.Elapsed)
	if err := checkBackup(req.Host, req.Dataset, req.Key, req.Time); err != nil {
		return nil, err
	}
	if req.OnePass { // It must learn now of a full site, and not have its uploads dropped as copies of what is damaged.
		if err := cmp.Or(in.Store.Capacity.Room(ctx), in.Store.Health.Review(ctx)); err != nil {
			return nil, err
		}
	}
	opening := gate.Opening{Host: req.Host, Dataset: req.Dataset, Key: req.Key, Afresh: req.Afresh}
	in.Group.Look(func(r kv.Reader) {
		opening.Prefer = cmp.Or(in.sameJob(r, &record.Snapshot{Host: req.Host, Dataset: req.Dataset, MadeBy: req.Job, Machine: req.Machine}, req.Prefer), req.Prefer)
		if _, known := in.Catalog.Lookup(r, req.Prefer); req.Unconfirmed || !known && !req.Prefer.IsZero() {
			opening.Overtake = clock.Now()
		}
		opening.Follow = in.Catalog.Credible(r, req.LastOrder, clock.Now())
	})
	opened, err := in.Gate.Begin(ctx, opening)
	if err != nil {
		return nil, err
	}
	begun := &Begun{Parents: opened.Parents, Started: started}
	if in.mayBuildOn(ctx, opened.Base, req.OnePass) {
		begun.Base = opened.Base
	}
	begun.OtherJobs = in.otherJobs(ctx, req)
	in.Group.Look(func(r kv.Reader) {
		begun.Stamps = in.knownStamps(r, req, opened.Parents)
		if begun.Began = in.Catalog.NextOrder(r); req.Elapsed > 0 {
			begun.Began = in.Catalog.FirstOrder(r, req.Host, started, clock.Now())
		}
	})
	begun.LastPack = in.Store.Table.Summary().Last
	begun.TakesRaw = in.takesRaw(req.Host)
	begun.Repairing = in.Store.Health.LongRepairFor(ctx, req.Host)
	return begun, nil
}

// mayBuildOn reports whether a backup may leave out what a snapshot has. If not,
// the host sends everything, and the site stores again what is out of reach.
func (in *Service) mayBuildOn(ctx context.Context, id record.ID, onePass bool) (may bool) {
	var base catalog.Entry
	in.Group.View(func(r kv.Reader, _ consensus.Position) { base, may = in.Catalog.Lookup(r, id) })
	if may = may && in.Store.Health.ReadableFor(ctx, base.Snapshot.Host); !may || !onePass {
		return may
	}
	// The commit must not ask for any of it again.
	reuse := gate.ReuseOf(&base)
	if reuse.OnlyIfSmall = true; in.Gate.CheckReuse(ctx, reuse) != nil {
		return false
	}
	in.Group.Look(func(r kv.Reader) { may = in.Store.Health.SoundFor(r, base.Snapshot.Host) })
	return may
}
