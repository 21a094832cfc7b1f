// Package rpctest gives tests a throwaway mesh of credentials, and servers on
// loopback or in memory. Everything is stopped when the test ends.
package rpctest

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/trust"
)

// Mesh issues credentials that trust one another.
type Mesh struct {
	Kit *trust.Kit
	tb  testing.TB
	// ip is the mesh's own, so that no other test takes a port while its server is stopped.
	ip string
	// ports counts those that it has tried.
	ports atomic.Int32
	// Dial is nil on loopback.
	Dial rpc.Dialer
	// Listen opens an address on the mesh's network.
	Listen func(ctx context.Context, addr string) (net.Listener, error)
}

// NewMesh founds a mesh on loopback.
func NewMesh(tb testing.TB) *Mesh {
	tb.Helper()
	kit, err := trust.NewKit()
	check(tb, err)
	return &Mesh{Kit: kit, Listen: rpc.Listen, tb: tb, ip: fmt.Sprintf("127.%d.%d.%d", 1+rand.N(250), rand.N(256), 1+rand.N(250))}
}

// NewMemoryMesh founds a mesh on a network in memory, which also works on virtual time.
// Only the mesh's own clients and those of its servers can reach it.
func NewMemoryMesh(tb testing.TB) *Mesh {
	tb.Helper()
	m, n := NewMesh(tb), &network{listeners: map[string]*listener{}}
	m.Listen, m.Dial = n.listen, n.dial
	return m
}

func check(tb testing.TB, err error) {
	tb.Helper()
	if err != nil {
		tb.Fatal(err)
	}
}

// Node returns a node's credentials.
func (m *Mesh) Node(site, name string) *trust.Credentials {
	m.tb.Helper()
	creds, err := m.Kit.Node(site, name, m.ip)
	check(m.tb, err)
	return creds
}

// Admin returns the credentials of an administrator of every site.
func (m *Mesh) Admin() *trust.Credentials {
	m.tb.Helper()
	creds, err := m.Kit.Admin("admin")
	check(m.tb, err)
	return creds
}

// Host returns a host's credentials, which every site accepts.
func (m *Mesh) Host(name string) *trust.Credentials {
	m.tb.Helper()
	return m.Issue(trust.Identity{Role: trust.Host, Site: "issuer", Name: name})
}

// Issue returns credentials from id.Site. They last a day unless id says otherwise.
func (m *Mesh) Issue(id trust.Identity) *trust.Credentials {
	m.tb.Helper()
	if id.Expires.IsZero() {
		id.Issued, id.Expires = time.Now(), time.Now().Add(24*time.Hour)
	}
	key, err := trust.NewKey()
	check(m.tb, err)
	public, err := key.Public()
	check(m.tb, err)
	node := m.Node(id.Site, id.Site+"-1")
	chain, err := node.Issue(id, public)
	check(m.tb, err)
	creds, err := node.Adopt(key, chain)
	check(m.tb, err)
	return creds
}

// Client returns a client for the given credentials.
func (m *Mesh) Client(creds *trust.Credentials, options rpc.Options) *rpc.Client {
	options.Dial = m.Dial
	client := rpc.NewClient(creds, options)
	m.tb.Cleanup(client.Close)
	return client
}

// Server is a node's port. Add methods to its Mux at any time.
type Server struct {
	Addr  string
	Creds *trust.Credentials
	Mux   *rpc.Mux
	// Client calls the nodes of the same site, as this node.
	Client *rpc.Client

	mesh *Mesh
	stop func()
}

// Serve starts a server on a free port.
func (m *Mesh) Serve(site, name string) *Server {
	m.tb.Helper()
	s := &Server{Creds: m.Node(site, name), mesh: m, stop: func() {}}
	s.start(m.listen())
	m.tb.Cleanup(s.Stop)
	return s
}

// listen opens an address that the mesh has not had. Its port is below those that
// the kernel hands out, so that no other socket is given it while its server is stopped.
func (m *Mesh) listen() net.Listener {
	m.tb.Helper()
	const firstPort = 20_000
	for {
		listener, err := m.Listen(context.Background(), fmt.Sprint(m.ip, ":", firstPort+m.ports.Add(1)))
		if !errors.Is(err, syscall.EADDRINUSE) {
			check(m.tb, err)
			return listener
		}
	}
}

// Stop closes the port and its connections, and waits for the handlers.
func (s *Server) Stop() { s.stop() }

// Restart serves on the same port again, with a new, empty Mux and a new Client.
func (s *Server) Restart() {
	tb := s.mesh.tb
	tb.Helper()
	s.Stop()
	listener, err := s.mesh.Listen(context.Background(), s.Addr)
	check(tb, err)
	s.start(listener)
}

func (s *Server) start(listener net.Listener) {
	s.mesh.tb.Helper()
	s.Addr = listener.Addr().String()
	s.Mux = rpc.NewMux(s.Creds, s.Addr, nil)
	s.Mux.Dial = s.mesh.Dial
	s.Client = s.mesh.Client(s.Creds, rpc.Options{Site: s.Creds.Identity().Site, Local: s.Mux})
	s.stop = serve(s.mesh.tb, s.Mux, listener)
}

func serve(tb testing.TB, mux *rpc.Mux, listener net.Listener) (stop func()) {
	tb.Helper()
	ctx, cancel := context.WithCancel(context.Background())
	var serving sync.WaitGroup
	serving.Go(func() {
		if err := mux.Serve(ctx, listener); err != nil {
			tb.Errorf("serve: %v", err)
		}
	})
	return func() {
		cancel()
		serving.Wait()
	}
}
