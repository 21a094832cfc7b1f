package rpctest

import (
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/meshvault/meshvault/test/virtual"
)

func TestTheNetworkInMemoryBehavesAsTCP(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		const addr = "127.0.0.1:1"
		expect := func(what string, err, want error) {
			t.Helper()
			if !errors.Is(err, want) {
				t.Errorf("%s gave %v, want %v", what, err, want)
			}
		}
		m := NewMemoryMesh(t)
		listener, err := m.Listen(t.Context(), addr)
		check(t, err)
		_, err = m.Listen(t.Context(), addr)
		expect("a second listener", err, syscall.EADDRINUSE)
		client, err := m.Dial(t.Context(), "tcp", addr)
		check(t, err)
		server, err := listener.Accept()
		check(t, err)

		time.AfterFunc(time.Second, func() { _ = server.SetDeadline(time.Now().Add(time.Second)) })
		_, err = server.Read(make([]byte, 1))
		expect("a read that is given a deadline", err, os.ErrDeadlineExceeded)
		check(t, server.SetDeadline(time.Time{}))

		sent := time.Now()
		_, err = (&net.Buffers{[]byte("one "), []byte("two")}).WriteTo(client)
		check(t, errors.Join(err, client.Close()))
		if got, err := io.ReadAll(server); string(got) != "one two" || err != nil || time.Since(sent) != latency {
			t.Errorf("read %q, %v after %v", got, err, time.Since(sent))
		}
		_, err = server.Write([]byte("late"))
		expect("a write to a closed peer", err, syscall.EPIPE)
		_, err = client.Read(make([]byte, 1))
		expect("a read after Close", err, net.ErrClosed)

		unaccepted, err := m.Dial(t.Context(), "tcp", addr)
		check(t, errors.Join(err, listener.Close()))
		_, err = unaccepted.Read(make([]byte, 1))
		expect("a connection that was never accepted", err, io.EOF)
		_, err = m.Dial(t.Context(), "tcp", addr)
		expect("a closed port", err, syscall.ECONNREFUSED)
	})
}
