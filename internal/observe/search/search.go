// Package search looks for files by name at a node, beside the manifests. The command line spreads
// a fleet's snapshots over all nodes, and the console asks its own.
package search

import (
	"context"
	"errors"
	"strings"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/budget"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/host/browse"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/store"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/wait"
)

const (
	// Lanes is how many searches a node runs at once. Others wait, and their callers take turns.
	Lanes = 2
	// replyBytes bounds a reply.
	replyBytes = 4 << 20
	// While the site is busy, a search rests for restRatio times as long as it has worked.
	restRatio, longestRest = 3, 5 * time.Second
	// shortestWork is worth a rest. So a small search is not slowed down.
	shortestWork = 50 * time.Millisecond
)

var errFull = errors.New("it has too many matches for one reply")

// Service is one node's part. Its fields must be set before Serve.
type Service struct {
	Group     *consensus.Group
	Snapshots *catalog.Snapshots
	Nodes     chunk.Source
	// Busy reports whether the site serves a backup, a restore or a transfer.
	Busy func() bool

	lanes *budget.Line
}

// Serve adds api.Search to mux.
func (s *Service) Serve(mux *rpc.Mux) {
	s.lanes = budget.Apart(Lanes, 0)
	api.Search.Handle(mux, s.Search)
}

// Search serves api.Search for the caller in ctx, who must be allowed to read files. It ends with ctx.
func (s *Service) Search(ctx context.Context, req *api.SearchRequest) (*api.SearchResponse, error) {
	if len(req.Patterns) == 0 || len(req.Snapshots) == 0 || len(req.Snapshots) > api.MaxSearched {
		return nil, rpc.Errorf(rpc.Invalid, "a search takes a pattern, and from 1 to %d snapshots", api.MaxSearched)
	}
	var finder browse.Finder
	for _, pattern := range req.Patterns {
		if err := finder.Filter.Include.Add(string(pattern), req.IgnoreCase); err != nil {
			return nil, rpc.Errorf(rpc.Invalid, "%w", err)
		}
	}
	leave, err := s.lanes.Acquire(ctx, rpc.Caller(ctx).String(), 1)
	if err != nil {
		return nil, rpc.Errorf(rpc.Busy, "the node is busy: %w", err)
	}
	defer leave()
	resp, room, nodes := &api.SearchResponse{}, replyBytes, &yielding{Service: s, since: time.Now()}
	for _, id := range req.Snapshots {
		result, err := s.searchOne(ctx, &finder, nodes, id, &room)
		switch {
		case ctx.Err() != nil:
			return nil, ctx.Err()
		case errors.Is(err, errFull) && len(resp.Results) > 0:
			return resp, nil
		case err != nil:
			result.Matches, result.Problem = nil, strings.ToValidUTF8(err.Error(), "?")
		default:
			result.Root = chunk.Name{}
		}
		resp.Results = append(resp.Results, result)
	}
	return resp, nil
}

func (s *Service) searchOne(ctx context.Context, finder *browse.Finder, nodes chunk.Source, id record.ID, room *int) (result api.Searched, _ error) {
	var e catalog.Entry
	s.Group.Look(func(r kv.Reader) { e, _ = s.Snapshots.Lookup(r, id) })
	if !e.Listed() || !rpc.Caller(ctx).Sees(e.Snapshot.Host) {
		return result, errors.New("the site does not hold it")
	}
	result.Root, result.Partial = e.Snapshot.Root, e.Snapshot.Omitted > 0
	err := finder.Search(store.Expecting(ctx, result.Root), nodes, result.Root, func(m browse.Match) error {
		found := api.FoundOf(m.Path, m.Entry)
		if *room -= found.Bytes(); *room < 0 {
			return errFull
		}
		result.Matches = append(result.Matches, found)
		return nil
	})
	return result, err
}

// yielding is the Service's Nodes for one search, which it holds up while the site has better things to do.
type yielding struct {
	*Service
	mu    sync.Mutex
	since time.Time
}

func (y *yielding) Get(ctx context.Context, names []chunk.Name) ([][]byte, error) {
	y.mu.Lock()
	if time.Since(y.since) > shortestWork {
		if y.Busy() {
			wait.Sleep(ctx, wait.Times(restRatio, y.since, longestRest))
		}
		y.since = time.Now()
	}
	y.mu.Unlock()
	return y.Nodes.Get(ctx, names)
}
