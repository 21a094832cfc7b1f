package offline

import (
	"context"
	"encoding/binary"
	"slices"
	"strings"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/buffer"
	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

// pageSize snapshots go into one reply.
const pageSize = 500

func (s *Site) handle(mux *rpc.Mux) {
	api.Snapshots.Handle(mux, s.snapshots)
	api.Trash.Handle(mux, s.trash)
	api.Resolve.Handle(mux, s.resolve)
	api.FindLatest.Handle(mux, s.findLatest)
	api.ListJobs.Handle(mux, s.listJobs)
	api.Read.Handle(mux, s.read)
	api.SeedKey.Handle(mux, func(_ context.Context, req *api.SeedKeyRequest) (*api.SeedKeyResponse, error) {
		return &api.SeedKeyResponse{Key: s.secrets.Secret(req.Purpose())}, nil
	})
	// Nothing is collected or judged here, and a round trip costs nothing.
	answer(mux, api.Renew, api.RenewResponse{Lease: time.Hour})
	answer(mux, api.End, rpc.Empty{})
	answer(mux, api.AwaitVerdict, record.Verdict{})
	answer(mux, api.Completeness, api.Caveat{})
	answer(mux, api.Report, api.ReportResponse{HostReport: api.HostReport{Incomplete: "only a running site knows which hosts are expected"}})
	answer(mux, api.Ahead, api.ReadResponse{})
	answer(mux, api.Prepare, api.PrepareResponse{})
}

func answer[Req, Resp any](mux *rpc.Mux, m rpc.Method[Req, Resp], always Resp) {
	m.Handle(mux, func(context.Context, *Req) (*Resp, error) { return new(always), nil })
}

func (s *Site) read(ctx context.Context, req *api.ReadRequest) (*api.ReadResponse, error) {
	var plain, encoded buffer.Loan
	defer plain.End()
	found, err := s.chunks.lend(ctx, req.Names, &plain)
	if err != nil {
		return nil, rpc.Errorf(rpc.DisksAway, "%w", err) // No smaller request would fare better.
	}
	var chunks []chunk.Chunk
	for i, data := range found {
		if data != nil {
			chunks = append(chunks, chunk.Chunk{Name: req.Names[i], Data: data})
		}
	}
	build := block.BuildRaw
	if s.Compress {
		build = block.BuildLent
	}
	parts := block.Encodings(build(chunks, &encoded))
	return &api.ReadResponse{Bulk: rpc.Bulk{Parts: parts, Lent: encoded.Pass()}}, nil
}

// arrived reports whether a snapshot has been whole. A site may have had all of one, and not yet recorded that on its disks.
func (s *Site) arrived(ctx context.Context, e *catalog.Entry) (bool, error) {
	if e.Listed() {
		return true, nil
	}
	_, lacking, err := (&inspection{chunks: s.chunks}).casualties(ctx, e.Snapshot.Root, 0)
	return !lacking, err
}

// means reports whether a request is for a dataset.
func means(req *api.SnapshotsRequest, host, dataset string, ofBucket bool) bool {
	among := api.LatestRequest{Host: req.Host, Dataset: req.Dataset}
	return among.Covers(host, dataset) && (!ofBucket || req.Buckets || req.Dataset != "")
}

// page returns the next snapshots that a request means, of those in the trash or of the others.
func (s snapshots) page(req *api.SnapshotsRequest, expired bool) (entries []*catalog.Entry, next []byte) {
	for i, _ := binary.Uvarint(req.After); i < uint64(len(s.all)); i++ {
		if len(entries) == pageSize {
			return entries, binary.AppendUvarint(nil, i)
		}
		if e := s.all[i]; e.Expired() == expired && means(req, e.Snapshot.Host, e.Snapshot.Dataset, e.Snapshot.OfBucket()) {
			entries = append(entries, e)
		}
	}
	return entries, nil
}

func (s *Site) snapshots(ctx context.Context, req *api.SnapshotsRequest) (*api.SnapshotsResponse, error) {
	list, err := s.listFor(func(host, dataset string) bool { return means(req, host, dataset, true) })
	if err != nil {
		return nil, err
	}
	entries, next := list.page(req, false)
	page := &api.SnapshotsResponse{Next: next}
	for _, e := range entries {
		if arrived, err := s.arrived(ctx, e); err != nil {
			return nil, err
		} else if arrived {
			page.Snapshots = append(page.Snapshots, s.list.describe(e))
		}
	}
	return page, nil
}

func (s *Site) trash(_ context.Context, req *api.SnapshotsRequest) (*api.TrashResponse, error) {
	entries, next := s.list.page(req, true)
	page := &api.TrashResponse{Next: next}
	for _, e := range entries {
		page.Snapshots = append(page.Snapshots, api.Trashed{
			Brief: api.BriefOf(e.ID, &e.Snapshot), Tags: append([]string{}, e.Snapshot.Tags...), Released: true, WaitingFor: []string{},
		})
	}
	return page, nil
}

func (s snapshots) matching(among *api.LatestRequest, prefix string) []*catalog.Entry {
	candidates := s.all
	if id, err := record.ParseID(prefix); err == nil && s.byID[id] != nil {
		candidates = []*catalog.Entry{s.byID[id]}
	}
	return slices.DeleteFunc(slices.Clone(candidates), func(e *catalog.Entry) bool {
		return !among.Covers(e.Snapshot.Host, e.Snapshot.Dataset) || !strings.HasPrefix(e.ID.String(), prefix)
	})
}

// resolve also finds what is in the trash or has yet to arrive, since nothing here can undelete or fetch it.
func (s *Site) resolve(_ context.Context, req *api.ResolveRequest) (*api.ResolveResponse, error) {
	among := &api.LatestRequest{Host: req.Host, Dataset: req.Dataset}
	matches := s.list.matching(among, req.Spec)
	if len(matches) == 0 {
		list, err := s.listFor(among.Covers)
		if err != nil {
			return nil, err
		}
		matches = list.matching(among, req.Spec)
	}
	switch len(matches) {
	case 0:
		return nil, rpc.Errorf(rpc.NotFound, "there is no snapshot %.80q in %s", req.Spec, s.name)
	case 1:
		return &api.ResolveResponse{Snapshot: s.list.describe(matches[0])}, nil
	}
	return nil, rpc.Errorf(rpc.Invalid, "several snapshots start with %q; give more digits", req.Spec)
}
