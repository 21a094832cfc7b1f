package client_test

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/rpc/rpctest"
	"github.com/meshvault/meshvault/internal/trust"
)

// serveAlone starts the only node of a site.
func serveAlone(mesh *rpctest.Mesh, site string) *rpctest.Server {
	n := mesh.Serve(site, site+"-1")
	api.Ping.Handle(n.Mux, func(context.Context, *rpc.Empty) (*api.PingResponse, error) {
		return &api.PingResponse{Ready: true}, nil
	})
	return n
}

func TestAForgetIsRepeatedOnlyWhileTheLivesChange(t *testing.T) {
	for _, held := range []bool{false, true} {
		mesh := rpctest.NewMesh(t)
		n, ids, undeleted := serveAlone(mesh, "s"), []record.ID{{7}}, []record.Dot{{Log: 1, Seq: 2}}
		var calls atomic.Int32
		api.Identify.Handle(n.Mux, func(_ context.Context, req *api.IdentifyRequest) (*api.IDs, error) {
			if !slices.Equal(req.Prefixes, []string{ids[0].String()}) {
				t.Errorf("the second look is for %q", req.Prefixes)
			}
			return &api.IDs{IDs: ids, Lives: undeleted}, nil
		})
		api.Forget.Handle(n.Mux, func(_ context.Context, req *api.IDs) (*rpc.Empty, error) {
			if calls.Add(1); held || !slices.Equal(req.Lives, undeleted) {
				return nil, rpc.Errorf(rpc.Conflict, "it is held or was undeleted")
			}
			return &rpc.Empty{}, nil
		})
		site := client.New("s", mesh.Client(mesh.Admin(), rpc.Options{Site: "s"}), []string{n.Addr})
		_, err := client.ChangeSnapshots(t.Context(), site, api.Forget, &api.IDs{IDs: ids, Lives: []record.Dot{{Log: 1, Seq: 1}}})
		if calls.Load() != 2 || held && rpc.CodeOf(err) != rpc.Conflict || !held && err != nil {
			t.Errorf("held: %t; %d calls end with %v", held, calls.Load(), err)
		}
	}
}

func TestTheTrashIsListedToItsLastPage(t *testing.T) {
	mesh := rpctest.NewMesh(t)
	n := serveAlone(mesh, "s")
	api.Trash.Handle(n.Mux, func(_ context.Context, req *api.SnapshotsRequest) (*api.TrashResponse, error) {
		page := &api.TrashResponse{Snapshots: make([]api.Trashed, len(req.After))}
		if len(req.After) < 2 {
			page.Next = slices.Concat(req.After, []byte{1})
		}
		return page, nil
	})
	site := client.New("s", mesh.Client(mesh.Admin(), rpc.Options{Site: "s"}), []string{n.Addr})
	if all, err := site.Trash(t.Context(), api.SnapshotsRequest{}); err != nil || len(all) != 3 {
		t.Errorf("pages of 0, 1 and 2 snapshots give %d: %v", len(all), err)
	}
}

func TestEmptyingTheTrashGoesOnPastASiteThatKeepsSome(t *testing.T) {
	mesh := rpctest.NewMesh(t)
	sites, asked := []api.MeshSite{{Name: "keeps"}, {Name: "retired", Retired: true}, {Name: "agrees"}}, make([]atomic.Int64, 3)
	for i, site := range sites {
		n := serveAlone(mesh, site.Name)
		sites[i].Nodes = []string{n.Addr}
		api.EmptyTrash.Handle(n.Mux, func(_ context.Context, req *api.IDs) (*api.EmptyTrashResponse, error) {
			if asked[i].Add(int64(len(req.IDs))); len(req.IDs) > api.MaxIDs || len(req.Lives) != len(req.IDs) {
				t.Errorf("a call has %d snapshots with %d lives", len(req.IDs), len(req.Lives))
			}
			if site.Name == "keeps" {
				return &api.EmptyTrashResponse{Kept: []api.Trashed{{Obstacle: "in use"}}}, nil
			}
			return &api.EmptyTrashResponse{}, nil
		})
	}
	const count = api.MaxIDs + 1
	batches := client.TrashBatches(slices.Repeat([]api.Trashed{{Lives: []record.Dot{{Log: 1, Seq: 1}}}}, count))
	deputy := func(site string) (*trust.Credentials, error) { return mesh.Node(site, "deputy"), nil }
	took := func() [3]int64 { return [3]int64{asked[0].Swap(0), asked[1].Swap(0), asked[2].Swap(0)} }

	err := client.EmptyTrash(t.Context(), sites, "", deputy, batches)
	if got := took(); got != [3]int64{count, 0, count} || err == nil || !strings.Contains(err.Error(), "keeps keeps 2 snapshots") {
		t.Errorf("the sites were asked for %v: %v", got, err)
	}
	err = client.EmptyTrash(t.Context(), sites, "retired", deputy, batches)
	if got := took(); got != [3]int64{0, count, 0} || err != nil {
		t.Errorf("with one site named, they were asked for %v: %v", got, err)
	}
}
