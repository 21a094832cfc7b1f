package backup_test

import (
	"context"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/host/backup"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/rpc/rpctest"
)

// site is a one-node site that keeps its chunks in memory, holds a host strictly
// to the rules of package api, and lets a test see and disturb what happens.
type site struct {
	server *rpctest.Server
	client *client.Site

	mu        sync.Mutex
	chunks    chunk.Map
	snapshots []api.SnapshotInfo
	// likes has the hints for each chunk uploaded since the last reset, and the
	// others count since then too.
	likes                   map[chunk.Name][]chunk.Name
	reads, commits, spilled int
	takesRaw, repairing     bool
	// before and after run around each upload and commit, and may fail it.
	before, after func(req any) error
}

func newSite(t *testing.T, name string) *site {
	mesh := rpctest.NewMesh(t)
	s := &site{server: mesh.Serve(name, name+"-1"), chunks: chunk.Map{}}
	s.reset()
	s.client = client.New(name, mesh.Client(mesh.Host("h"), rpc.Options{Site: name}), []string{s.server.Addr})
	s.client.Timing.FirstContact = s.client.Timing.Patience
	serve(s, api.Begin, s.begin)
	serve(s, api.Upload, s.upload)
	serve(s, api.Commit, s.commit)
	serve(s, api.Read, s.read)
	serve(s, api.Snapshots, func(*api.SnapshotsRequest) (*api.SnapshotsResponse, error) {
		return &api.SnapshotsResponse{Snapshots: slices.Clone(s.snapshots)}, nil
	})
	serve(s, api.End, func(*api.EndRequest) (*rpc.Empty, error) { return &rpc.Empty{}, nil })
	return s
}

func serve[Req, Resp any](s *site, m rpc.Method[Req, Resp], handle func(*Req) (*Resp, error)) {
	m.Handle(s.server.Mux, func(_ context.Context, req *Req) (*Resp, error) {
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.before != nil {
			if err := s.before(req); err != nil {
				return nil, err
			}
		}
		resp, err := handle(req)
		if err == nil && s.after != nil {
			err = s.after(req)
		}
		return resp, err
	})
}

func (s *site) reset() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.likes, s.reads, s.commits, s.spilled = map[chunk.Name][]chunk.Name{}, 0, 0, 0
}

// run runs a backup. Taking the lock before and after it orders the test's own use of the
// site's fields with the calls, which the race detector can't see through the sockets.
func (s *site) run(ctx context.Context, job *backup.Backup) (*backup.Result, error) {
	quiesce := func() {
		s.mu.Lock()
		defer s.mu.Unlock()
	}
	quiesce()
	defer quiesce()
	return job.Run(ctx, s.client)
}

// copyFrom replicates everything that other has.
func (s *site) copyFrom(other *site) {
	s.chunks, s.snapshots = maps.Clone(other.chunks), slices.Clone(other.snapshots)
}

func (s *site) find(id record.ID) *api.SnapshotInfo {
	if at := slices.IndexFunc(s.snapshots, func(info api.SnapshotInfo) bool { return info.ID == id }); at >= 0 {
		return &s.snapshots[at]
	}
	return nil
}

func (s *site) begin(req *api.BeginRequest) (*api.BeginResponse, error) {
	resp := &api.BeginResponse{Base: s.find(req.Prefer), Lease: time.Hour, TakesRaw: s.takesRaw, Repairing: s.repairing}
	if resp.Base == nil && len(s.snapshots) > 0 {
		resp.Base = &s.snapshots[len(s.snapshots)-1]
	}
	return resp, nil
}

func macOf(names []chunk.Name) [32]byte {
	var all []byte
	for _, name := range names {
		all = append(all, name[:]...)
	}
	return chunk.Sum(all)
}

func (s *site) upload(req *api.UploadRequest) (*api.UploadResponse, error) {
	blocks, err := block.DecodeAll(req.Bytes())
	var names []chunk.Name
	for _, b := range blocks {
		for _, c := range b.Chunks {
			names = append(names, s.chunks.Add(c.Data))
		}
	}
	if err != nil || !slices.Equal(names, req.Names) || len(names) > api.MaxNames {
		return nil, rpc.Errorf(rpc.Invalid, "the blocks don't hold the named chunks")
	}
	for i, name := range names {
		s.likes[name] = nil
		if req.Like != nil {
			s.likes[name] = req.Like[i]
		}
	}
	return &api.UploadResponse{MAC: macOf(names)}, nil
}

func (s *site) read(req *api.ReadRequest) (*api.ReadResponse, error) {
	s.reads++
	var found []chunk.Chunk
	for _, name := range req.Names {
		if data := s.chunks[name]; data != nil {
			found = append(found, chunk.Chunk{Name: name, Data: data})
		}
	}
	return &api.ReadResponse{Bulk: rpc.Bulk{Parts: block.Encodings(block.Build(found))}}, nil
}

// names returns every name that the tree at root refers to.
func (s *site) names(root chunk.Name) map[chunk.Name]bool {
	names := map[chunk.Name]bool{}
	_ = manifest.Diff(context.Background(), s.chunks, chunk.Name{}, root, func(item manifest.Item) error {
		names[item.Name] = true
		return nil
	})
	return names
}

func (s *site) commit(req *api.CommitRequest) (*api.CommitResponse, error) {
	s.commits++
	if at := slices.IndexFunc(s.snapshots, func(info api.SnapshotInfo) bool { return info.Snapshot.Key == req.Key }); at >= 0 {
		return &api.CommitResponse{Snapshot: &s.snapshots[at]}, nil
	}
	allowed := map[chunk.Name]bool{}
	if base := s.find(req.Base); base != nil {
		allowed = s.names(base.Snapshot.Root)
	} else if !req.Base.IsZero() {
		return &api.CommitResponse{BaseGone: true}, nil
	}
	receipts := req.Receipts
	for _, name := range req.Spilled {
		more, err := api.DecodeReceipts(s.chunks[name])
		if err != nil {
			return nil, err
		}
		receipts = append(receipts, more...)
		s.spilled++
	}
	for _, r := range receipts {
		if r.MAC != macOf(r.Names) {
			return nil, rpc.Errorf(rpc.Denied, "a receipt is forged")
		}
		for _, name := range r.Names {
			allowed[name] = true
		}
	}
	resp := &api.CommitResponse{}
	err := manifest.Diff(context.Background(), s.chunks, chunk.Name{}, req.Root, func(item manifest.Item) error {
		if (!allowed[item.Name] || s.chunks[item.Name] == nil) && len(resp.Missing) < api.MaxMissing {
			resp.Missing = append(resp.Missing, item.Name)
		}
		return nil
	})
	if err != nil || len(resp.Missing) > 0 {
		return resp, err
	}
	snapshot := record.Snapshot{
		Host: req.Host, Dataset: req.Dataset, Key: req.Key, Root: req.Root, Paths: req.Paths, Order: uint64(len(s.snapshots) + 1),
		Time: time.Now(), Files: req.Files, Bytes: req.Bytes, Omitted: req.Omitted, Changed: req.Changed, Dropped: req.Dropped, Busy: req.Busy, Unread: req.Unread,
	}
	if req.Job.Central() {
		snapshot.MadeBy, snapshot.Annotations = req.Job, req.Annotations
	}
	s.snapshots = append(s.snapshots, api.SnapshotInfo{ID: snapshot.ID(), Snapshot: snapshot})
	return &api.CommitResponse{Snapshot: &s.snapshots[len(s.snapshots)-1]}, nil
}
