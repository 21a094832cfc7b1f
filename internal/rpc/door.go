package rpc

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"slices"
	"strings"

	"github.com/meshvault/meshvault/internal/trust"
)

// maxPerDoorUser bounds the connections of one user of the Door. One more closes the oldest.
const maxPerDoorUser = 1 << 11

// doorUnsent bounds what waits unsent in a socket of the Door. A write that waits then ends once
// the client has taken half of that, and not a third of a buffer of megabytes, so a slow client is told from a stalled one.
const doorUnsent = 128 << 10

// Door is a protocol over HTTP that shares the node's port, and authenticates its own users.
// It gets the requests that it claims, that no page matches or that come over TLS 1.2, with their paths uncleaned and their bodies unbounded.
type Door interface {
	http.Handler
	Claims(*http.Request) bool
	// Certificate returns the certificate for an HTTP client, or nil for the node's own.
	Certificate(*tls.ClientHelloInfo) *tls.Certificate
}

// relayProtocol marks a connection on which a node passes on a request for the Door. No server chooses it.
const relayProtocol = "meshvault-relay"

// DialDoor opens a connection for HTTP to another node.
func (c *Client) DialDoor(ctx context.Context, addr string) (net.Conn, error) {
	tcp, err := c.dialTCP(ctx, addr)
	if err != nil {
		return nil, err
	}
	config := c.creds.ClientTLS(c.options.Site, func(server trust.Identity) error {
		if local := c.options.Local; local != nil {
			return local.vetServer(server)
		}
		return nil
	})
	config.NextProtos = []string{relayProtocol, "http/1.1"}
	secure := tls.Client(tcp, config)
	if err := secure.HandshakeContext(ctx); err != nil {
		_ = tcp.Close()
		return nil, err
	}
	return secure, nil
}

type connKey struct{}

// Authenticated tells the port whom the Door has found behind a request. The connection then counts
// against that user, so that strangers cannot crowd it out. The user may also pause in reading for as long as
// the Door allows, up to idleTimeout.
func Authenticated(ctx context.Context, user string) {
	if c, ok := ctx.Value(connKey{}).(*acceptedConn); ok {
		c.moveTo(trust.Fingerprint("door "+user), maxPerDoorUser)
		control(c.socket.Conn, func(socket uintptr) {
			dropAfter(socket, idleTimeout)
			limitUnsent(socket, doorUnsent)
		})
	}
}

// HasLeft reports whether a caller has given up. It also asks the
// kernel, since a node that wakes from a pause takes a moment to end its requests' contexts.
func HasLeft(ctx context.Context) bool {
	c, ok := ctx.Value(connKey{}).(*acceptedConn)
	if s, framed := ctx.Value(sessionKey{}).(*session); framed {
		c, ok = s.conn, true
	}
	return ctx.Err() != nil || ok && hungUp(c.socket.Conn)
}

// doorRules are those for admitting a user of the Door, which then decides on each request by itself.
var doorRules = Rules{Effect: Reads, ServedBy: RetiredSites, Audit: NoEntry}

// AdmitDoor holds a user of the Door to the Guard and the Screen, as the Mux does every caller.
func (m *Mux) AdmitDoor(user trust.Identity) error {
	if err := m.Vet(user); err != nil {
		return err
	}
	return m.screened(user, doorRules)
}

func (m *Mux) isForDoor(r *http.Request) bool {
	if m.Door == nil {
		return false
	}
	if c, ok := r.Context().Value(connKey{}).(*acceptedConn); ok && c.oldTLS || m.Door.Claims(r) {
		return true
	}
	_, pattern := m.pages.Handler(r)
	return pattern == "" && !m.isAstray(r)
}

// isAstray reports whether a request is for NoSuchPage.
func (m *Mux) isAstray(r *http.Request) bool {
	_, pattern := m.pages.Handler(r)
	return m.NoSuchPage != nil && pattern == "" && r.Method == http.MethodGet && strings.HasPrefix(r.Header.Get("Accept"), "text/html")
}

// isOwn reports whether a handshake is that of one of the mesh's own programs.
func isOwn(hello *tls.ClientHelloInfo) bool {
	return slices.ContainsFunc(hello.SupportedProtos, func(protocol string) bool {
		return protocol == frameProtocol || protocol == multiplexProtocol || protocol == relayProtocol
	})
}

// welcomeDoor adapts a handshake to a client that may be the Door's. The mesh's own programs
// get neither its certificate nor TLS 1.2.
func (m *Mux) welcomeDoor(config *tls.Config, hello *tls.ClientHelloInfo) {
	if isOwn(hello) || m.Door == nil {
		return
	}
	if certificate := m.Door.Certificate(hello); certificate != nil {
		config.GetCertificate = func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return certificate, nil }
	}
	if !slices.Contains(hello.SupportedVersions, tls.VersionTLS13) {
		config.MinVersion, config.ClientAuth = tls.VersionTLS12, tls.NoClientCert
		config.CipherSuites = []uint16{ // those that are as good as TLS 1.3's
			tls.TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256, tls.TLS_ECDHE_ECDSA_WITH_AES_256_GCM_SHA384, tls.TLS_ECDHE_ECDSA_WITH_CHACHA20_POLY1305_SHA256,
			tls.TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256, tls.TLS_ECDHE_RSA_WITH_AES_256_GCM_SHA384, tls.TLS_ECDHE_RSA_WITH_CHACHA20_POLY1305_SHA256,
		}
	}
}
