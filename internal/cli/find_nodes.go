package cli

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/host/browse"
	"github.com/meshvault/meshvault/internal/host/choose"
	"github.com/meshvault/meshvault/internal/observe/search"
)

// searchBatch is about how many snapshots one call searches. It takes whole datasets, since a node reads the first of each whole.
const searchBatch = 50

// findStep is one snapshot's turn. Without Searched, the command must read that itself.
type findStep struct {
	index int
	*api.Searched
}

// replay visits the matches that a node has sent.
func (step findStep) replay(visit func(browse.Match) error) (err error) {
	for i := 0; i < len(step.Matches) && err == nil; i++ {
		err = visit(browse.Match{Path: string(step.Matches[i].Path), Entry: step.Matches[i].Entry()})
	}
	return err
}

// batchOfSearch is the work of one node, and then its outcome.
type batchOfSearch struct {
	from, to int
	done     chan struct{}
	results  []api.Searched
	err      error
}

// steps yields the snapshots in order, while the site's nodes search the next ones.
func (r *findRun) steps(ctx context.Context, snapshots []*choose.Chosen, patterns []string) iter.Seq2[findStep, error] {
	return func(yield func(findStep, error) bool) {
		if !r.atNodes || len(snapshots) == 0 {
			for i := 0; i < len(snapshots) && yield(findStep{index: i}, nil); {
				i++
			}
			return
		}
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		for batch := range r.spread(ctx, snapshots, patterns) {
			for batch.from < batch.to {
				if buffer, ok := r.stdout.(*bufio.Writer); ok {
					_ = buffer.Flush() // The next write reports an error.
				}
				if <-batch.done; batch.err != nil {
					yield(findStep{}, batch.err)
					return
				}
				for i := range batch.results {
					if !yield(stepOf(snapshots, batch.from+i, &batch.results[i]), nil) {
						return
					}
				}
				if batch.from += len(batch.results); batch.from < batch.to { // The reply was full.
					r.searchAtNode(ctx, batch, snapshots, patterns)
				}
			}
		}
		if ctx.Err() != nil {
			yield(findStep{}, ctx.Err())
		}
	}
}

func stepOf(snapshots []*choose.Chosen, i int, result *api.Searched) findStep {
	s := &snapshots[i].Snapshot
	if result.Partial { // The trash's list says neither this nor the root.
		s.Omitted = max(s.Omitted, 1)
	}
	if result.Problem != "" && !result.Root.IsZero() {
		s.Root, result = cmp.Or(s.Root, result.Root), nil
	}
	return findStep{i, result}
}

// spread starts the batches in order, as many at a time as the nodes have lanes.
func (r *findRun) spread(ctx context.Context, snapshots []*choose.Chosen, patterns []string) <-chan *batchOfSearch {
	nodes := snapshots[0].Site.Nodes()
	batches := make(chan *batchOfSearch, search.Lanes*len(nodes))
	go func() {
		defer close(batches)
		for n, from := 0, 0; from < len(snapshots); n++ {
			to := from + 1
			for to < min(len(snapshots), from+api.MaxSearched) && slices.Equal(snapshots[to].Sites, snapshots[from].Sites) &&
				(to-from < searchBatch || snapshots[to].History() == snapshots[to-1].History()) {
				to++
			}
			batch := &batchOfSearch{from: from, to: to}
			r.searchAtNode(client.Preferring(ctx, nodes[n%len(nodes)]), batch, snapshots, patterns)
			select {
			case batches <- batch:
				from = to
			case <-ctx.Done():
				return
			}
		}
	}()
	return batches
}

// searchAtNode starts a call for what is left of a batch.
func (r *findRun) searchAtNode(ctx context.Context, batch *batchOfSearch, snapshots []*choose.Chosen, patterns []string) {
	batch.done = make(chan struct{})
	go func() {
		defer close(batch.done)
		batch.results, batch.err = r.searchAtAny(ctx, snapshots[batch.from:batch.to], patterns)
	}()
}

// searchAtAny returns the results of at least the first of some snapshots, which have the same Sites. It asks each site for those that
// the ones before did not hold.
func (r *findRun) searchAtAny(ctx context.Context, snapshots []*choose.Chosen, patterns []string) ([]api.Searched, error) {
	req := &api.SearchRequest{IgnoreCase: r.ignoreCase}
	for _, pattern := range patterns {
		req.Patterns = append(req.Patterns, []byte(pattern))
	}
	results, open := make([]api.Searched, len(snapshots)), make([]int, len(snapshots))
	for i := range open {
		open[i] = i
	}
	var silence error
	for _, site := range snapshots[0].Sites {
		req.Snapshots = nil
		for _, i := range open {
			req.Snapshots = append(req.Snapshots, snapshots[i].ID)
		}
		resp, err := client.Call(ctx, site, api.Search, req)
		switch {
		case err != nil && (ctx.Err() != nil || site == snapshots[0].Site && !errors.Is(err, client.ErrUnreachable)):
			return nil, err
		case err != nil:
			silence = cmp.Or(silence, err)
			continue
		case len(resp.Results) < len(open): // The reply was full.
			results, open = results[:open[len(resp.Results)]], open[:len(resp.Results)]
		}
		for at, i := range open {
			results[i] = resp.Results[at]
		}
		if open = slices.DeleteFunc(open, func(i int) bool { return results[i].Problem == "" || !results[i].Root.IsZero() }); len(open) == 0 {
			break
		}
	}
	if silence != nil && len(open) == len(snapshots) && !r.keepersAway(snapshots[0], silence) && results[0].Problem == "" {
		return nil, silence
	}
	for _, i := range open {
		if silence != nil {
			results[i].Problem = silence.Error()
		}
	}
	return results, nil
}

// keepersAway reports whether a search has failed only because a snapshot is at other sites, which do not answer. The rest can be searched.
func (r *findRun) keepersAway(s *choose.Chosen, err error) bool {
	return (s.Elsewhere || r.listedAt != nil && s.Site != r.listedAt) && errors.Is(err, client.ErrUnreachable)
}

// withTrash adds to a selection the snapshots in the site's trash that match req.
func (r *findRun) withTrash(ctx context.Context, site *client.Site, req api.LatestRequest, list []api.SnapshotInfo) ([]api.SnapshotInfo, error) {
	switch {
	case !r.atNodes:
		return nil, errors.New("--trash takes the profile of a restorer or an administrator, and a running site whose nodes are all upgraded")
	case len(req.Paths) > 0 || req.Machine != 0:
		return nil, errors.New("--trash goes with neither --path nor --machine")
	}
	trash, err := site.Trash(ctx, api.SnapshotsRequest{Host: req.Host, Dataset: req.Dataset})
	r.trashed = map[record.ID]bool{}
	for _, t := range trash {
		_, ofBucket := record.BucketOf(t.Dataset)
		if s := (record.Snapshot{Host: t.Host, Dataset: t.Dataset, Time: t.Time, Tags: t.Tags}); req.Matches(&s) && (!ofBucket || req.Dataset != "") {
			list, r.trashed[t.ID] = append(list, api.SnapshotInfo{ID: t.ID, Snapshot: s}), true
		}
	}
	slices.SortStableFunc(list, func(x, y api.SnapshotInfo) int {
		a, b := &x.Snapshot, &y.Snapshot
		return cmp.Or(cmp.Compare(a.Host, b.Host), cmp.Compare(a.Dataset, b.Dataset), a.Time.Compare(b.Time))
	})
	return list, err
}
