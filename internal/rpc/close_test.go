package rpc_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/rpc/rpctest"
)

// slowToClose is like a real listener, whose first Close ends Accept before it frees the port, and whose second returns at once.
type slowToClose struct {
	net.Listener
	freed atomic.Bool
}

func (l *slowToClose) Close() error {
	if err := l.Listener.Close(); err != nil {
		return err
	}
	time.Sleep(100 * time.Millisecond)
	l.freed.Store(true)
	return nil
}

func TestThePortIsFreeWhenServeReturns(t *testing.T) {
	t.Parallel()
	inner, err := rpc.Listen(t.Context(), "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	listener := &slowToClose{Listener: inner}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	err = rpc.NewMux(rpctest.NewMesh(t).Node("a", "a-1"), inner.Addr().String(), nil).Serve(ctx, listener)
	if err != nil || !listener.freed.Load() {
		t.Errorf("Serve returned %v, and the port is free: %t", err, listener.freed.Load())
	}
}
