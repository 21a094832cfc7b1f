package rpc

import "errors"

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
