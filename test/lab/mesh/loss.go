package mesh

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os/exec"
	"strings"
)

// Loss says which packets a node loses within its site, as matches of nftables. An empty one matches none.
type Loss struct{ Inward, Outward string }

// The losses of a bad cable, of a switch with too small an MTU, and of a firewall that lets only open connections be.
var (
	SomePackets  = Loss{"numgen random mod 100 < 30", "numgen random mod 100 < 30"}
	LargePackets = Loss{"ip length > 11000", "ip length > 11000"}
	NewCalls     = Loss{Outward: "tcp flags & (syn|ack) == syn"}
)

// port is also the group under which the node runs in a mesh with Config.Lossy, so that a rule can tell its packets.
func (n *Node) port() uint16 { return netip.MustParseAddrPort(n.Address).Port() }

// Lose makes the node lose packets. They are dropped as they arrive, since the sender's kernel would know of an earlier drop.
func (n *Node) Lose(ctx context.Context, loss Loss) error {
	rules := fmt.Sprintf("iif lo meta mark %d %s drop\n", n.port(), loss.Outward)
	if loss.Inward != "" {
		rules += fmt.Sprintf("iif lo tcp dport %d %s drop\n", n.port(), loss.Inward)
	}
	return n.firewall(ctx, fmt.Sprintf(`table ip node%[1]d {
		chain sent { type filter hook output priority 0; meta skgid %[1]d meta mark set %[1]d; }
		chain received { type filter hook input priority 0; %s }
	}`, n.port(), rules))
}

// StopLosing undoes Lose.
func (n *Node) StopLosing(ctx context.Context) error {
	return n.firewall(ctx, fmt.Sprint("delete table ip node", n.port()))
}

func (n *Node) firewall(ctx context.Context, script string) error {
	if cfg := n.Site.mesh.cfg; !cfg.Lossy || cfg.Network == nil {
		return errors.New("a node can lose packets only in a lossy mesh with namespaces of its own")
	}
	cmd := exec.Command("nft", "-f", "-")
	cmd.Stdin = strings.NewReader(script + "\n")
	_, err := n.Site.Place.Succeed(ctx, cmd)
	return err
}
