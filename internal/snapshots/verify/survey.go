package verify

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/pace"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/store"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/wait"
)

// A survey finds the users of the packs that count as used by every host. It needs only the snapshots that are
// listed when it comes to their host: the gate records what a later one adds to its base, which is listed too.

const (
	// surveyBatch is how many chunks are looked up at once, and surveyPacks how many packs go into one entry of the log.
	surveyBatch, surveyPacks = 1 << 15, 1024
	// longestSurveyRest bounds the pause before the hosts that have failed are tried again.
	longestSurveyRest = 10 * time.Minute
)

var errNotFound = errors.New("a chunk of a listed snapshot is out of reach")

func endSurvey(cat *catalog.Catalog) consensus.Command[consensus.Position, rpc.Empty] {
	return consensus.Change("verify.end-survey", func(tx kv.Tx, survey *consensus.Position) error {
		if packtable.Surveying(tx, *survey) && mayRetrace(cat, tx) {
			packtable.EndSurvey(tx)
		}
		return nil
	})
}

// watchUsers makes a survey whenever one is needed.
func (v *Verifier) watchUsers(ctx context.Context) {
	for v.Group.Rest(ctx, lookEvery) {
		if !v.looks(func(_ *catalog.Catalog, r kv.Reader) bool { return packtable.NeedsSurvey(r) }) {
			continue
		}
		if err := v.survey(ctx); err != nil && wait.Sleep(ctx, retryAfter) {
			v.Log.Info("the survey of the packs' users begins again", "error", err)
		}
	}
}

func (v *Verifier) survey(ctx context.Context) error {
	name, err := packtable.BeginSurvey.Propose(ctx, v.Group, &rpc.Empty{})
	if err != nil {
		return err
	}
	var hosts []string
	if err := v.Group.Read(ctx, func(r kv.Reader) error {
		for dataset := range v.Catalog.Snapshots.Datasets(r, catalog.DatasetName{}) {
			hosts = append(hosts, dataset.Host)
		}
		return nil
	}); err != nil {
		return err
	}
	hosts = slices.Compact(hosts)
	stands := func(_ *catalog.Catalog, r kv.Reader) bool { return ctx.Err() == nil && packtable.Surveying(r, *name) }
	pacer := pace.NewPacer(v.Store.Activity.Busy)
	for rest := lookEvery; ; rest = min(2*rest, longestSurveyRest) {
		hosts = slices.DeleteFunc(hosts, func(host string) bool {
			if !v.looks(stands) {
				return false
			}
			err := v.surveyHost(ctx, host, pacer)
			if err != nil {
				v.Log.Debug("the survey will come back to a host", "host", host, "error", err)
			}
			return err == nil
		})
		if len(hosts) == 0 && v.looks(mayRetrace) {
			_, _ = endSurvey(v.Catalog).Propose(ctx, v.Group, name) // If that fails, the survey still stands.
		}
		if !v.looks(stands) || !wait.Sleep(ctx, rest) {
			return nil
		}
	}
}

// surveyHost records the packs that hold the chunks of a host's listed snapshots.
func (v *Verifier) surveyHost(ctx context.Context, host string, pacer *pace.Pacer) error {
	var roots []chunk.Name
	if err := v.Group.Read(ctx, func(r kv.Reader) error {
		for e := range v.Catalog.Snapshots.Dataset(r, host, "") {
			if e.Listed() {
				roots = append(roots, e.Snapshot.Root)
			}
		}
		return nil
	}); err != nil {
		return err
	}
	var batch []chunk.Name
	packs := map[packtable.Number]bool{}
	lookUp := func() error {
		pacer.Spend(ctx, len(batch), pace.PerName)
		presence, err := v.Store.Locator.Have(ctx, batch, v.Group.Applied())
		if slices.ContainsFunc(presence, func(p store.Presence) bool { return p.State == store.Absent }) {
			return errNotFound
		}
		for _, p := range presence {
			packs[p.Pack] = true
		}
		batch = batch[:0]
		return err
	}
	var before chunk.Name
	for _, root := range roots {
		if err := manifest.Diff(ctx, v.Store.Lenient.Nodes(), before, root, func(item manifest.Item) error {
			if item.Absent {
				return errNotFound
			}
			if batch = append(batch, item.Name); len(batch) < surveyBatch {
				return nil
			}
			return lookUp()
		}); err != nil {
			return err
		}
		before = root
	}
	if err := lookUp(); err != nil {
		return err
	}
	for part := range slices.Chunk(slices.Sorted(maps.Keys(packs)), surveyPacks) {
		if _, err := packtable.Surveyed.Propose(ctx, v.Group, &packtable.Use{Host: packtable.HostOf(host), Packs: part}); err != nil {
			return err
		}
	}
	return nil
}
