package rpc

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
)

// protocolVersion is the same for all programs that can talk to each other. Others refuse each other's calls
// before decoding any of them, which is an outage for every host. So leave it alone, and let messages grow (growth.go).
const protocolVersion = "4"

// ErrVersion is wrapped by the error of a call to a node of another protocol version.
var ErrVersion = errors.New("upgrade the older of the two")

// versionError is Unavailable, so that both sides treat the other as a node that
// is down: they wait for it or go elsewhere, and conclude nothing about its data.
func versionError(addr string) error {
	return Errorf(Unavailable, "node %s speaks another version of the meshvault protocol and this program speaks version %s; %w", addr, protocolVersion, ErrVersion)
}

func (m *Mux) warnOfVersion(err error) {
	m.versionWarnings.Do(func() { m.log.Warn("another version of meshvault is in the mesh", "error", err) })
}

// OtherVersion reports whether a node at one of the addresses proves, before ctx ends, that
// it runs another version. It is for whoever is about to take a failed call for a node that is gone.
func (c *Client) OtherVersion(ctx context.Context, addrs ...string) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var found atomic.Bool
	var dials sync.WaitGroup
	for _, addr := range addrs {
		dials.Go(func() {
			if conn, err := c.dial(ctx, addr); err == nil {
				_ = conn.Close()
			} else if errors.Is(err, ErrVersion) {
				found.Store(true)
				cancel()
			}
		})
	}
	dials.Wait()
	return found.Load()
}
