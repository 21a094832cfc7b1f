package offline

import (
	"context"
	"iter"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/latest"
)

// datasets yields the snapshots of each dataset that a request covers, oldest first. It leaves out buckets.
func (s snapshots) datasets(among *api.LatestRequest) iter.Seq[[]*catalog.Entry] {
	return func(yield func([]*catalog.Entry) bool) {
		for rest := s.all; len(rest) > 0; {
			first, n := &rest[0].Snapshot, 1
			for n < len(rest) && rest[n].Snapshot.Host == first.Host && rest[n].Snapshot.Dataset == first.Dataset {
				n++
			}
			if !first.OfBucket() && among.Covers(first.Host, first.Dataset) && !yield(rest[:n]) {
				return
			}
			rest = rest[n:]
		}
	}
}

func (s *Site) findLatest(ctx context.Context, req *api.LatestRequest) (*api.LatestResponse, error) {
	for lists := (&api.Matcher{LatestRequest: req}); ; {
		found, err := s.searchLatest(ctx, lists)
		if err != nil {
			return nil, err
		}
		if found.Listed == nil && found.Pending == nil && req.Holding != "" && !req.SecondLook() {
			req.Holding = ""
			continue
		}
		resp := &api.LatestResponse{Rivals: found.Rivals()}
		if e := found.Pending; e != nil && latest.Later(e, found.Listed) {
			resp.Pending = new(s.list.describe(e))
			resp.Pending.Sites, resp.Pending.Cloned = e.Sites, found.Cloned(e)
		}
		if e := found.Listed; e != nil {
			resp.Listed, resp.Siblings = new(s.list.describe(e)), s.list.siblings(e)
			resp.Listed.Cloned = found.Cloned(e)
		}
		if stands, err := found.Stands(ctx, s.chunks); stands || err != nil {
			if found.Undecided() {
				resp.Listed.Undecided = true
			}
			return resp, err
		}
	}
}

func (s *Site) standsIn(id record.ID) bool { return s.disks != nil && s.disks.standIns[id] }

func (s *Site) searchLatest(ctx context.Context, among *api.Matcher) (_ *latest.Choice, err error) {
	found := &latest.Choice{Among: among, StandsIn: s.standsIn}
	for dataset := range s.list.datasets(among.LatestRequest) {
		found.Search(func(yield func(*catalog.Entry) bool) {
			for _, recorded := range slices.Backward(dataset) {
				e := *recorded
				if !e.Expired() && err == nil && among.MayMatch(&e.Snapshot) && latest.Later(&e, found.Listed) {
					var whole bool
					whole, err = s.arrived(ctx, &e)
					e.State = e.WithListed(whole)
				}
				if !yield(&e) {
					return
				}
			}
		})
	}
	return found, err
}

func (s *Site) listJobs(ctx context.Context, req *api.JobsRequest) (*api.JobsResponse, error) {
	anyTime := req.Among
	anyTime.Before = time.Time{} // Later snapshots show which jobs went on.
	resp, among := &api.JobsResponse{}, &api.Matcher{LatestRequest: &anyTime}
	for dataset := range s.list.datasets(&anyTime) {
		entries := make([]catalog.Entry, len(dataset))
		for i, e := range dataset {
			if entries[i] = *e; !e.Expired() && among.WouldLook(&e.Snapshot) {
				_, _ = among.Look(ctx, s.chunks, &e.Snapshot) // If that fails, the reply names it as undecided.
			}
		}
		latest.AddJobs(resp, req, entries, among)
	}
	return resp, ctx.Err()
}
