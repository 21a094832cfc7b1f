package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/wait"
)

// Snapshots yields, page by page, the snapshots that the site can restore.
func (s *Site) Snapshots(ctx context.Context, req api.SnapshotsRequest) iter.Seq2[api.SnapshotInfo, error] {
	return s.SnapshotsBeside(ctx, req, new(api.Others))
}

// SnapshotsBeside is Snapshots that also sets others, for a request with OthersAmong.
func (s *Site) SnapshotsBeside(ctx context.Context, req api.SnapshotsRequest, others *api.Others) iter.Seq2[api.SnapshotInfo, error] {
	return func(yield func(api.SnapshotInfo, error) bool) {
		for req := req; ; {
			page, err := Call(ctx, s, api.Snapshots, new(req))
			if err != nil {
				yield(api.SnapshotInfo{}, err)
				return
			}
			if len(req.After) == 0 {
				*others = page.Others
				s.SetMesh(page.Sites)
			}
			for _, info := range page.Snapshots {
				if !yield(info, nil) {
					return
				}
			}
			if len(page.Next) == 0 {
				s.listedUnsettled.Store(page.Unsettled)
				return
			}
			req.After = page.Next
		}
	}
}

// ListedUnsettled reports whether the last whole list of snapshots was api.SnapshotsResponse.Unsettled.
func (s *Site) ListedUnsettled() bool { return s.listedUnsettled.Load() }

// Resolve finds a snapshot, and checks that its record hashes to its ID.
func (s *Site) Resolve(ctx context.Context, req api.ResolveRequest) (*api.ResolveResponse, error) {
	resp, err := Call(ctx, s, api.Resolve, &req)
	if err != nil {
		return nil, err
	}
	return resp, s.verify(&resp.Snapshot)
}

// Latest asks the site for the newest snapshot, and checks its record as Resolve does.
func (s *Site) Latest(ctx context.Context, req *api.LatestRequest) (*api.LatestResponse, error) {
	resp, err := Call(ctx, s, api.FindLatest, req)
	if err == nil && resp.Listed != nil {
		err = s.verify(resp.Listed)
	}
	if err != nil {
		return nil, err
	}
	return resp, nil
}

func (s *Site) verify(info *api.SnapshotInfo) error {
	if !info.Snapshot.NamesHidden() && info.Snapshot.ID() != info.ID {
		return fmt.Errorf("site %s sent a record that doesn't match snapshot %s", s.Name, info.ID.Short())
	}
	return nil
}

// AwaitVerdict fills in the verdict on a snapshot that s has saved. If s cannot give one soon, it stays pending.
func (s *Site) AwaitVerdict(ctx context.Context, info *api.SnapshotInfo) {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	if verdict, err := Call(ctx, s, api.AwaitVerdict, &api.VerdictRequest{ID: info.ID}); err == nil {
		info.Verdict = *verdict
	}
}

// Await returns once the given number of sites (0 for all) list a snapshot that s has saved, or when ctx ends.
// Either way it names those known to list it. While s is away or has lost the snapshot, it asks the others too.
// It fails with ErrSnapshotGone if s has lost it, and no other site is known to have it.
func (s *Site) Await(ctx context.Context, saved *api.SnapshotInfo, sites int, others ...*Site) (listed []string, err error) {
	const rest = time.Second
	req := &api.AwaitRequest{ID: saved.ID, Sites: sites}
	if saved.Snapshot.Origin != s.Name { // s has answered with an earlier try, and has only old word of the other copies.
		req.Doubted = slices.DeleteFunc(slices.Clone(saved.Sites), func(name string) bool { return name == s.Name })
	}
	// A site's own word that it lacks the snapshot outweighs what others last heard of it.
	lacks := map[string]bool{}
	ask := func(site *Site) (done bool, err error) {
		resp, err := Call(ctx, site, api.Await, req)
		if err == nil {
			lacks[site.Name], listed = false, slices.Clone(resp.Sites)
		} else if rpc.CodeOf(err) == rpc.NotFound {
			lacks[site.Name] = true
		}
		listed = slices.DeleteFunc(listed, func(name string) bool { return lacks[name] })
		return err == nil && resp.Done && len(listed) >= cmp.Or(sites, len(resp.Sites)), err
	}
	for {
		lacks = map[string]bool{s.Name: lacks[s.Name]} // The others may have fetched it since.
		done, err := ask(s)
		switch {
		case done:
			return listed, nil
		case err == nil:
			continue
		case rpc.CodeOf(err) == rpc.Conflict:
			return nil, ErrSnapshotForgotten
		case !errors.Is(err, ErrUnreachable) && rpc.CodeOf(err) != rpc.NotFound:
			return listed, err
		}
		hope := errors.Is(err, ErrUnreachable)
		for _, other := range others {
			done, err := ask(other)
			if done {
				return listed, nil
			}
			hope = hope || err == nil
		}
		switch {
		case lacks[s.Name] && len(listed) == 0:
			return nil, fmt.Errorf("%w: %w", ErrSnapshotGone, err)
		case !hope:
			return listed, err
		case !wait.Sleep(ctx, rest):
			return listed, fmt.Errorf("%w, and %w", context.Cause(ctx), err)
		}
	}
}

// ErrSnapshotGone ends a wait for copies of a snapshot that its own site no longer has.
var ErrSnapshotGone = errors.New("the snapshot may be lost, since no site is known to have it any more")

// ErrSnapshotForgotten ends a wait for copies of a snapshot that no site will fetch.
var ErrSnapshotForgotten = errors.New("the snapshot has been moved to the trash, so it is no longer copied")

// pinGrace is how long a command that has finished waits to leave no pin behind.
const pinGrace = time.Second

// Pin keeps a snapshot from being collected until release is called.
func (s *Site) Pin(ctx context.Context, snapshot record.ID) (release func(), err error) {
	return s.pin(ctx, api.RenewRequest{Key: record.NewKey(), Snapshot: snapshot})
}

// PinServed is Pin for a disk that is served. If the snapshot expires, its trash period starts only once the pin has ended.
func (s *Site) PinServed(ctx context.Context, snapshot record.ID) (release func(), err error) {
	return s.pin(ctx, api.RenewRequest{Key: record.NewKey(), Snapshot: snapshot, Served: true})
}

func (s *Site) pin(ctx context.Context, req api.RenewRequest) (release func(), err error) {
	// A call that is broken off may still open the pin, and nobody would end it.
	opening, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(pinGrace, cancel) })()
	resp, err := Call(opening, s, api.Renew, &req)
	if err != nil {
		return nil, err
	}
	s.SetLive(resp.Nodes)
	s.SetMesh(resp.Sites)
	stop := s.KeepAlive(ctx, req, resp.Lease)
	return func() {
		stop()
		s.Unpin(ctx, req.Key)
	}, nil
}

// KeepAlive renews a pin until stop is called. A renewal that fails is only
// tried again later: a lapsed pin can cost a retry, never a wrong result.
func (s *Site) KeepAlive(ctx context.Context, req api.RenewRequest, lease time.Duration) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		tick := time.NewTicker(max(lease/3, time.Second))
		defer tick.Stop()
		for {
			select {
			case <-ctx.Done():
				return
			case <-tick.C:
				if resp, err := Call(ctx, s, api.Renew, &req); err == nil {
					s.SetLive(resp.Nodes)
					s.SetMesh(resp.Sites)
				}
			}
		}
	}()
	return cancel
}

// Unpin ends a pin, even if ctx has ended. It doesn't try for long, since the
// lease runs out by itself.
func (s *Site) Unpin(ctx context.Context, key record.Key) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), pinGrace)
	defer cancel()
	_, _ = Call(ctx, s, api.End, &api.EndRequest{Key: key})
}
