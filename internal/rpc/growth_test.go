package rpc_test

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/rpc/rpctest"
)

// One method as an earlier and a later release define it.
type (
	earlierItem    struct{ Name string }
	earlierMessage struct {
		rpc.Bulk
		Items []earlierItem
	}
	laterItem struct {
		Name   string
		Locked bool `cbor:",omitzero"`
	}
	laterMessage struct {
		rpc.Bulk
		Like   []laterItem `cbor:"Like?,omitzero"`
		Items  []laterItem
		DryRun bool `cbor:",omitzero"`
	}
)

var (
	earlier = rpc.Method[earlierMessage, earlierMessage]{Path: "/forget", Allow: rpc.MeshNodes | rpc.Hosts}
	later   = rpc.Method[laterMessage, laterMessage](earlier)
)

func TestALaterNodeServesAnEarlierHost(t *testing.T) {
	mesh := rpctest.NewMesh(t)
	server := mesh.Serve("a", "a-1")
	later.Handle(server.Mux, func(_ context.Context, req *laterMessage) (*laterMessage, error) {
		req.DryRun, req.Items[0].Locked = true, true
		return req, nil
	})
	req := &earlierMessage{Items: []earlierItem{{"x"}}, Bulk: rpc.Bulk{Parts: [][]byte{[]byte("bulk")}}}
	resp, err := earlier.Call(t.Context(), mesh.Client(mesh.Host("web"), rpc.Options{Site: "a"}), server.Addr, req)
	if err != nil || resp.Items[0].Name != "x" || string(resp.Bytes()) != "bulk" {
		t.Errorf("got %+v and %v", resp, err)
	}
}

func TestAnEarlierNodeRefusesOnlyWhatItMustNotIgnore(t *testing.T) {
	mesh := rpctest.NewMesh(t)
	server := mesh.Serve("a", "a-1")
	var served atomic.Bool
	earlier.Handle(server.Mux, func(_ context.Context, req *earlierMessage) (*earlierMessage, error) {
		served.Store(true)
		return req, nil
	})
	host := mesh.Client(mesh.Host("web"), rpc.Options{Site: "a"})
	node := mesh.Client(mesh.Node("b", "b-1"), rpc.Options{Site: "a"})
	plain, locked := []laterItem{{Name: "x"}}, []laterItem{{Name: "x", Locked: true}}
	for name, c := range map[string]struct {
		caller  *rpc.Client
		req     laterMessage
		refused string
	}{
		"no new field is set":      {host, laterMessage{Items: plain}, ""},
		"a hint":                   {host, laterMessage{Items: plain, Like: locked}, ""},
		"a new field":              {host, laterMessage{Items: plain, DryRun: true}, "DryRun"},
		"a new field after a hint": {host, laterMessage{Items: plain, Like: plain, DryRun: true}, "DryRun"},
		"a new field in a list":    {host, laterMessage{Items: locked}, "Items"},
		"new fields from a node":   {node, laterMessage{Items: locked, DryRun: true}, ""},
	} {
		served.Store(false)
		c.req.Parts = [][]byte{[]byte("bulk")}
		resp, err := later.Call(t.Context(), c.caller, server.Addr, &c.req)
		switch {
		case c.refused == "":
			if err != nil || len(resp.Items) != 1 || resp.Items[0].Name != "x" || string(resp.Bytes()) != "bulk" {
				t.Errorf("%s: got %+v and %v", name, resp, err)
			}
		case rpc.CodeOf(err) != rpc.Unsupported || !strings.Contains(err.Error(), c.refused) || served.Load():
			t.Errorf("%s: got %v, and the handler ran: %v", name, err, served.Load())
		}
	}
}
