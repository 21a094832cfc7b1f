package rpc

import (
	"context"
	"crypto/tls"
	"net/http"
	"slices"

	"github.com/meshvault/meshvault/internal/trust"
)

// maxPerGuestUser bounds the connections of one user of the Guest. One more closes the oldest.
const maxPerGuestUser = 1 << 11

// Guest is a protocol over HTTP that shares the node's port, and authenticates its own users.
// It gets the requests that it claims and those that no page matches, with their paths uncleaned and their bodies unbounded.
type Guest interface {
	http.Handler
	Claims(*http.Request) bool
	// Certificate returns the certificate for an HTTP client, or nil for the node's own.
	Certificate(*tls.ClientHelloInfo) *tls.Certificate
}

type connKey struct{}

// Authenticated tells the port whom the Guest has found behind a request. The connection then counts
// against that user, so that strangers cannot crowd it out.
func Authenticated(ctx context.Context, user string) {
	if c, ok := ctx.Value(connKey{}).(*acceptedConn); ok {
		c.moveTo(trust.Fingerprint("guest "+user), maxPerGuestUser)
	}
}

func (m *Mux) isForGuest(r *http.Request) bool {
	if m.Guest == nil {
		return false
	}
	if m.Guest.Claims(r) {
		return true
	}
	_, pattern := m.pages.Handler(r)
	_, isCall := callVersion(r)
	return pattern == "" && !isCall
}

type certificateSource = func(*tls.ClientHelloInfo) (*tls.Certificate, error)

// chooseCertificate lets the Guest choose, except for the mesh's own programs, which accept only the node's certificate.
func (m *Mux) chooseCertificate(own certificateSource) certificateSource {
	return func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
		calls := slices.Contains(hello.SupportedProtos, frameProtocol) || slices.Contains(hello.SupportedProtos, multiplexProtocol)
		if m.Guest != nil && !calls {
			if certificate := m.Guest.Certificate(hello); certificate != nil {
				return certificate, nil
			}
		}
		return own(hello)
	}
}
