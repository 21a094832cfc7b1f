package front_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/host/fetch"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/test/virtual"
)

func TestOnlyOperatorsHearOfHoldersAndAnyNodeStandsInForOne(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		m, sites := startMesh(t, 1, unmetered{})
		h := hostAt(t, m, sites[0])
		admin := host{client.New(h.Name, m.Client(m.Admin(), rpc.Options{Site: h.Name}), h.Nodes()), t}
		req := &api.PrepareRequest{Snapshot: h.backup("content", 1).ID, Names: []chunk.Name{chunk.Sum([]byte("content"))}}
		time.Sleep(time.Second)
		if own, all := call(h, api.Prepare, req).Holders, call(admin, api.Prepare, req).Holders; len(own) != 0 || len(all) != 1 {
			t.Errorf("the host heard of %v, and the administrator of %v", own, all)
		}
		tooMany := &api.PrepareRequest{Snapshot: req.Snapshot, Names: make([]chunk.Name, api.MaxPrepared+1)}
		if _, err := client.Call(t.Context(), h.Site, api.Prepare, tooMany); rpc.CodeOf(err) != rpc.Invalid {
			t.Errorf("too many names gave %v", err)
		}

		var asked []string
		var broken string
		for _, n := range sites[0].Nodes {
			n.Mux.Intercept(func(_ context.Context, c rpc.Request, handle func() error) error {
				if c.Path == api.Read.Path {
					if asked = append(asked, n.Addr); n.Addr == broken {
						return rpc.Errorf(rpc.Unavailable, "broken")
					}
				}
				return handle()
			})
		}
		read := func(holder string) {
			asked = nil
			data, err := fetch.Source(admin.Site, req.Snapshot).Get(fetch.From(t.Context(), fetch.Holders{req.Names[0]: holder}), req.Names)
			if err != nil || string(data[0]) != "content" {
				t.Fatalf("read %q: %v", data, err)
			}
		}
		for _, holder := range h.Nodes() {
			if read(holder); !slices.Equal(asked, []string{holder}) {
				t.Errorf("asked %v for what %s holds", asked, holder)
			}
		}
		broken = h.Nodes()[0]
		read(broken)
		if read(broken); slices.Contains(asked, broken) {
			t.Errorf("asked %v, although %s had just failed", asked, broken)
		}
		read("a node of another site")
	})
}
