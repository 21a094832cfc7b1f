package sim

import (
	"context"
	"net"
	"net/netip"
	"path/filepath"
	"time"

	"github.com/meshvault/meshvault/test/lab/drill"
	"github.com/meshvault/meshvault/test/lab/links"
	"github.com/meshvault/meshvault/test/sim/network"
)

// images has disks saved from bitmaps and read through `image serve`, while their snapshots expire and nodes and sites fail.
func images(d dice, p *Plan) {
	small(d, p, pick(d, 1, 2, 2))
	p.Trash, p.Slowness, p.Focus = []time.Duration{pick(d, 0, time.Second)}, 2, d.some(50, "collect", "front", "expiry")
	p.Disks, p.SyncTime = pick(d, 0, 2), pick(d, p.SyncTime, 40*time.Millisecond) // A disk so slow is read as a spindle is.
	p.Operations = append(d.some(50, "latest", "undelete"), drill.Images, "restore", "forget", "gc")
	p.Moves = []string{"restore", "restore", "latest", "forget", "undelete", "status"}
	p.Faults = d.some(25, "kill", "kill-site", "kill-site", "power-cut-site", "rot", "rot-site", "empty-disk", "cut", "roll-back")
	p.Disturbances = d.some(20, "crash", "freeze", "overtake", "lag", "starve", "pause-host", "cut-site", "cut-node", "flaky-network")
}

// sockets are the Unix sockets of all machines. They have a network of their own, which no fault touches.
type sockets struct {
	*network.Network
	addresses map[string]string // by path
}

func newSockets() *sockets { return &sockets{network.New(links.Standard(1)), map[string]string{}} }

func (s *sockets) address(path string) string {
	if s.addresses[path] == "" {
		s.addresses[path] = netip.AddrPortFrom(netip.MustParseAddrPort(network.Address(0, 0)).Addr(), uint16(len(s.addresses)+1)).String()
	}
	return s.addresses[path]
}

// Listen is part of drill.Simulator.
func (h *hardware) Listen(socket string) (net.Listener, error) {
	return h.sockets.Host(0).Listen(h.sockets.address(socket))
}

// Dial is part of process.Network.
func (p *program) Dial(ctx context.Context, address string) (net.Conn, error) {
	if filepath.IsAbs(address) {
		return p.local.Dial(ctx, p.site.world.sockets.address(address))
	}
	return p.host.Dial(ctx, address)
}

// Listen is part of process.Network.
func (p *program) Listen(address string) (net.Listener, error) {
	if filepath.IsAbs(address) {
		return p.local.Listen(p.site.world.sockets.address(address))
	}
	return p.host.Listen(address)
}
