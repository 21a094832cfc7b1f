package wan

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/rpc/rpctest"
)

var get = rpc.Method[rpc.Empty, string]{Path: "/get", Allow: rpc.MeshNodes, Serial: true}

// linkTo runs a link to a site of two nodes, which answer with their addresses once before has returned.
func linkTo(t *testing.T, before func(context.Context)) (*Link, []*rpctest.Server) {
	t.Helper()
	mesh := rpctest.NewMesh(t)
	here, there := mesh.Serve("a", "a-1"), []*rpctest.Server{mesh.Serve("b", "b-1"), mesh.Serve("b", "b-2")}
	for _, server := range there {
		get.Handle(server.Mux, func(ctx context.Context, _ *rpc.Empty) (*string, error) {
			before(ctx)
			return &server.Addr, nil
		})
	}
	l := New(here.Creds, here.Mux, "b")
	l.SetNodes([]string{there[0].Addr, there[1].Addr}, 0)
	var running sync.WaitGroup
	running.Go(func() { l.Run(t.Context(), func() {}) })
	t.Cleanup(running.Wait)
	return l, there
}

func TestAFetchMovesToTheConnectionThatReplacesItsOwn(t *testing.T) {
	var calls atomic.Int32
	asked := make(chan struct{})
	l, there := linkTo(t, func(ctx context.Context) {
		if calls.Add(1) == 1 {
			close(asked)
			<-ctx.Done()
		}
	})
	go func() {
		<-asked
		l.bulk.replace()
	}()
	if from, err := Fetch(t.Context(), l, Transfer{Patience: time.Minute}, get, nil); err != nil || *from != there[0].Addr {
		t.Errorf("the fetch got %v, %v", from, err)
	}
}

func TestANodeThatFailsACallIsPassedOver(t *testing.T) {
	l, there := linkTo(t, func(context.Context) {})
	there[0].Stop()
	for _, call := range []func() (*string, error){
		func() (*string, error) { return Call(t.Context(), l, get, nil) },
		func() (*string, error) { return Fetch(t.Context(), l, Transfer{Patience: time.Minute}, get, nil) },
	} {
		from, err := call()
		for tries := 0; err != nil && tries < 2; tries++ { // The probe that fails ends calls too.
			from, err = call()
		}
		if err != nil || *from != there[1].Addr {
			t.Errorf("the call got %v, %v", from, err)
		}
	}
}

func TestATryAvoidsTheNodeThatFailedAnotherNodesTry(t *testing.T) {
	l, there := linkTo(t, func(context.Context) {})
	avoided := there[0].Addr
	if from, err := Fetch(t.Context(), l, Transfer{Avoided: &avoided, Patience: time.Minute}, get, nil); err != nil || *from != there[1].Addr {
		t.Errorf("the fetch got %v, %v", from, err)
	}
	there[1].Stop()
	if _, err := Fetch(t.Context(), l, Transfer{Avoided: &avoided, Patience: time.Minute}, get, nil); err == nil || avoided != there[1].Addr {
		t.Errorf("after %v, %s is avoided", err, avoided)
	}
}
