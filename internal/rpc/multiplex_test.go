package rpc

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"
)

var sized = Method[int, Bulk]{Path: "/sized", Allow: MeshNodes, Serial: true}

// wanClient returns a client whose next connection to the node is conn.
func (n pipeNode) wanClient(t *testing.T, conn net.Conn) *Client {
	c := NewClient(n.creds, Options{WAN: true})
	c.dialledAhead.Store("b", conn)
	t.Cleanup(c.Close)
	return c
}

// stepPacer admits ten bytes for each element.
type stepPacer chan struct{}

func (p stepPacer) Admit(ctx context.Context, size int, _ Sending) (int, error) {
	select {
	case <-p:
		return min(size, 10), nil
	case <-ctx.Done():
		return 0, ctx.Err()
	}
}

func TestSerialRepliesWaitForEachOtherAndOthersPassThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node, steps := servePipes(t), make(stepPacer)
		sized.Handle(node.Mux, func(ctx context.Context, size *int) (*Bulk, error) {
			if *size > 100 {
				Pace(ctx, steps)
			}
			return &Bulk{Parts: [][]byte{make([]byte, *size)}}, nil
		})
		client, ended := node.wanClient(t, node.open()), make(chan error, 2)
		fetch := func(ctx context.Context, size int) {
			reply, err := sized.Call(ctx, client, "b", &size)
			if err == nil && len(reply.Bytes()) != size {
				t.Errorf("asked for %d bytes, and got %d", size, len(reply.Bytes()))
			}
			ended <- err
		}
		recalled, recall := context.WithCancel(t.Context())
		go fetch(recalled, 1000)
		steps <- struct{}{}
		go fetch(t.Context(), 50)
		if _, err := Ping.Call(t.Context(), client, "b", nil); err != nil {
			t.Fatal(err)
		}
		synctest.Wait()
		if len(ended) > 0 {
			t.Fatal("a serial reply passed another")
		}
		recall()
		if err := errors.Join(<-ended, <-ended); !errors.Is(err, context.Canceled) || len(err.(interface{ Unwrap() []error }).Unwrap()) != 1 {
			t.Errorf("the recalled call and the next ended with %v", err)
		}
	})
}

// mutedConn drops what is written once muted is closed.
type mutedConn struct {
	net.Conn
	muted chan struct{}
}

func (c mutedConn) Write(p []byte) (int, error) {
	select {
	case <-c.muted:
		return len(p), nil
	default:
		return c.Conn.Write(p)
	}
}

func TestALongCallLastsUntilItsNodeFallsSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node, left := servePipes(t), make(chan struct{})
		sized.Handle(node.Mux, func(ctx context.Context, _ *int) (*Bulk, error) {
			defer close(left)
			<-ctx.Done()
			return nil, ctx.Err()
		})
		conn, began := mutedConn{node.open(), make(chan struct{})}, time.Now()
		time.AfterFunc(time.Hour, func() { close(conn.muted) })
		_, err := sized.Call(t.Context(), node.wanClient(t, conn), "b", nil)
		if late := time.Since(began) - time.Hour; CodeOf(err) != Unavailable || late < 0 || late > pingAfter+pingPatience {
			t.Errorf("the call ended %v after the silence began, with %v", late, err)
		}
		<-left
	})
}

type scriptedConn struct {
	net.Conn
	script io.Reader
}

func (c scriptedConn) Read(p []byte) (int, error) { return c.script.Read(p) }

func FuzzAnswers(f *testing.F) {
	piece := append(frame{replyFrame, numbered(1, numbered(4, "")), 2}.append(nil), "ab"...)
	f.Add(bytes.Repeat(piece, 3))
	f.Add(append(piece, frame{failureFrame, numbered(1, "busy"), 0}.append(nil)...))
	f.Fuzz(func(t *testing.T, script []byte) {
		call := &pendingCall{room: func(size int) []byte { return make([]byte, min(size, 1<<20)) }, done: make(chan struct{})}
		m := &multiplexed{calls: map[uint32]*pendingCall{1: call}}
		if m.readAnswers(&conn{Conn: scriptedConn{script: bytes.NewReader(script)}, socket: &socket{}}) == nil {
			t.Error("the connection's end is no error")
		}
		if len(m.calls) == 0 && len(call.reply) > len(script) {
			t.Errorf("a reply of %d bytes came out of %d", len(call.reply), len(script))
		}
	})
}
