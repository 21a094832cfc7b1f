//go:build linux

package greyfailures

import (
	"bytes"
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/meshvault/meshvault/test/harness"
	"github.com/meshvault/meshvault/test/lab/links"
	"github.com/meshvault/meshvault/test/lab/mesh"
	"github.com/meshvault/meshvault/test/lab/proc"
)

func TestMain(m *testing.M) { harness.Main(m) }

// startLosing returns a site of three, and its leader, which has begun to lose packets.
func startLosing(t *testing.T, loss mesh.Loss, disks int) (*mesh.Site, *mesh.Node) {
	t.Helper()
	if err := proc.Require("nft"); err != nil {
		t.Skip(err)
	}
	network, err := links.New(links.Config{Topology: links.Standard(1)})
	if errors.Is(err, links.ErrNoPrivilege) {
		t.Skip(err)
	}
	harness.Check(t, err)
	t.Cleanup(network.Close)
	site := harness.Start(t, mesh.Config{Network: network, Lossy: true, Disks: disks}).Sites[0]
	leader := harness.Leader(t, site)
	harness.Check(t, leader.Lose(t.Context(), loss))
	return site, leader
}

// backUpAndRestore does so with new data.
func backUpAndRestore(t *testing.T, site *mesh.Site) {
	t.Helper()
	source, target, data := t.TempDir(), t.TempDir(), make([]byte, 300_000)
	_, _ = rand.Read(data)
	harness.Check(t, os.WriteFile(filepath.Join(source, "file"), data, 0o600))
	var saved struct{ ID string }
	harness.Check(t, site.Ask(t.Context(), &saved, "backup", source, "--host", "web"))
	harness.Exits(t, 0, site, nil, "restore", saved.ID+":"+source, "--target", target)
	if restored, err := os.ReadFile(filepath.Join(target, "file")); err != nil || !bytes.Equal(restored, data) {
		t.Fatalf("the restored file differs: %v", err)
	}
}

// awaitBlame waits until another node leads, and status blames this one and no other.
func awaitBlame(t *testing.T, node *mesh.Node) {
	t.Helper()
	harness.Eventually(t, "status to name "+node.Name, func() bool {
		var status struct {
			Leader   string
			Problems []string
			Nodes    []struct{ Name, State string }
		}
		if node.Site.Ask(t.Context(), &status, "status") != nil || status.Leader == "" || status.Leader == node.Name {
			return false
		}
		for _, n := range status.Nodes {
			if n.Name != node.Name && n.State != "up" {
				return false
			}
		}
		return slices.ContainsFunc(status.Problems, func(p string) bool { return strings.HasPrefix(p, node.Name+" is impaired: it loses packets") })
	})
}

func TestALeaderThatLosesPacketsHandsOverAndIsNamed(t *testing.T) {
	t.Parallel()
	for name, loss := range map[string]mesh.Loss{"some": mesh.SomePackets, "large": mesh.LargePackets} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			site, leader := startLosing(t, loss, 0)
			backUpAndRestore(t, site)
			awaitBlame(t, leader)
			backUpAndRestore(t, site)
			harness.Check(t, leader.StopLosing(t.Context()))
			harness.Heal(t, site)
		})
	}
}

func TestALeaderThatCannotCallLetsARestartedFollowerRejoin(t *testing.T) {
	t.Parallel()
	site, leader := startLosing(t, mesh.NewCalls, 0)
	follower := site.Nodes[(slices.Index(site.Nodes, leader)+1)%3]
	follower.Stop()
	harness.Check(t, follower.Start())
	awaitBlame(t, leader)
	backUpAndRestore(t, site)
	harness.Check(t, leader.StopLosing(t.Context()))
	harness.Heal(t, site)
}

func TestAnImpairedNodeServesWhileAnotherHasNoDisk(t *testing.T) {
	t.Parallel()
	site, leader := startLosing(t, mesh.NewCalls, 1)
	backUpAndRestore(t, site)
	awaitBlame(t, leader)
	diskless := site.Nodes[(slices.Index(site.Nodes, leader)+1)%3]
	harness.Check(t, os.Rename(diskless.Disks[0], diskless.Disks[0]+".unmounted"))
	harness.Eventually(t, "the impaired node to count as up", func() bool {
		var status struct{ Problems []string }
		err := site.Ask(t.Context(), &status, "status")
		said := strings.Join(status.Problems, "\n")
		return err == nil && strings.Contains(said, diskless.Name+" has no working disk") && !strings.Contains(said, " is down")
	})
	backUpAndRestore(t, site)
}
