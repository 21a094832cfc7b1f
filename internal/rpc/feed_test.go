package rpc_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/rpc/rpctest"
	"github.com/meshvault/meshvault/internal/trust"
)

var testFeed = rpc.Feed[string]{Path: "/feed", MaxBytes: 4 << 20}

// openedFeed is a feed between two nodes, whose receiver takes a message only when the test does.
type openedFeed struct {
	*rpc.Sender
	server *rpctest.Server
	taken  chan []byte
	// end ends the receiver's life, and closed is closed once the sender knows.
	end    context.CancelFunc
	closed chan struct{}
}

func openFeed(t *testing.T) *openedFeed {
	t.Helper()
	mesh := rpctest.NewMesh(t)
	life, end := context.WithCancel(t.Context())
	f := &openedFeed{server: mesh.Serve("a", "a-1"), taken: make(chan []byte), end: end, closed: make(chan struct{})}
	testFeed.Handle(f.server.Mux, func(*string) (rpc.Receiver, error) {
		return rpc.Receiver{Life: life, Take: func(messages [][]byte) error {
			for _, message := range messages {
				select {
				case f.taken <- message:
				case <-life.Done():
				}
			}
			return life.Err()
		}}, nil
	})
	var err error
	if f.Sender, err = testFeed.Open(t.Context(), mesh.Serve("a", "a-2").Client, f.server.Addr, new("")); err != nil {
		t.Fatal(err)
	}
	go func() {
		defer close(f.closed)
		f.Run(t.Context())
	}()
	return f
}

func TestAFeedKeepsOrderAndNeverWaitsForItsReceiver(t *testing.T) {
	f, random := openFeed(t), rand.NewChaCha8([32]byte{})
	var sent [][]byte
	for {
		message := make([]byte, random.Uint64()%(1<<(random.Uint64()%21)))
		_, _ = random.Read(message)
		if err := f.Send([][]byte{message}); errors.Is(err, rpc.ErrBacklog) {
			break
		} else if err != nil {
			t.Fatal(err)
		}
		sent = append(sent, message)
	}
	for i, want := range sent {
		if got := <-f.taken; !bytes.Equal(got, want) {
			t.Fatalf("message %d of %d has %d bytes, and had %d", i, len(sent), len(got), len(want))
		}
	}
}

func TestAFeedPassesOnABatchOfAnyLength(t *testing.T) {
	f := openFeed(t)
	for _, length := range []int{1, 2, 1024, 1025, 5000} {
		var batch [][]byte
		for i := range length {
			batch = append(batch, fmt.Append(nil, i))
		}
		if err := f.Send(batch); err != nil {
			t.Fatal(err)
		}
		for _, want := range batch {
			if got := <-f.taken; !bytes.Equal(got, want) {
				t.Fatalf("got %s for %s of %d", got, want, length)
			}
		}
	}
}

func TestAFeedCloses(t *testing.T) {
	for name, cause := range map[string]func(*openedFeed){
		"when the receiver's life ends": func(f *openedFeed) { f.end() },
		"when its node stops":           func(f *openedFeed) { f.server.Stop() },
		"at a message that is too long": func(f *openedFeed) { _ = f.Send([][]byte{make([]byte, testFeed.MaxBytes+1)}) },
		"when its sender is revoked": func(f *openedFeed) {
			f.server.Mux.Guard(func(trust.Identity) error { return rpc.Errorf(rpc.Denied, "revoked") })
			_ = f.Send([][]byte{{1}})
		},
		"when the receiver hangs": func(f *openedFeed) {
			for f.Send([][]byte{{1}}) == nil {
				time.Sleep(100 * time.Millisecond)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := openFeed(t)
			cause(f)
			<-f.closed
			if f.Send([][]byte{{1}}) == nil {
				t.Error("it still takes messages")
			}
		})
	}
}

func TestOnlyASitesOwnNodesOpenAFeed(t *testing.T) {
	mesh := rpctest.NewMesh(t)
	server := mesh.Serve("a", "a-1")
	testFeed.Handle(server.Mux, func(*string) (rpc.Receiver, error) { return rpc.Receiver{Life: t.Context()}, nil })
	for _, creds := range []*trust.Credentials{mesh.Node("b", "b-1"), mesh.Admin(), mesh.Host("web")} {
		if _, err := testFeed.Open(t.Context(), mesh.Client(creds, rpc.Options{}), server.Addr, new("")); rpc.CodeOf(err) != rpc.Denied {
			t.Errorf("%s: %v", creds.Identity(), err)
		}
	}
}
