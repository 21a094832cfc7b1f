//go:build linux

package compat

import (
	"os"
	"testing"

	"github.com/meshvault/meshvault/internal/version"
	"github.com/meshvault/meshvault/test/harness"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

func TestTheLastReleaseIsUpgradedNodeByNode(t *testing.T) {
	old := os.Getenv("MESHVAULT_PREVIOUS")
	if old == "" {
		t.Skip("set MESHVAULT_PREVIOUS to a build of the last release")
	}
	self, err := os.Executable()
	harness.Check(t, err)
	m := harness.Start(t, mesh.Config{Program: old, Sites: 2})
	first, second := m.Sites[0], m.Sites[1]
	l := newLoad(operator{t, self})
	defer l.stop()
	answersGetLost.Store(true)
	defer answersGetLost.Store(false)
	l.addClients(old, self, first, second)

	l.install(self, first.Nodes[:2]...)
	l.install(old, first.Nodes[0]) // Until the last node has the new program, any other can go back.
	l.install(self, first.Nodes[2], first.Nodes[0])
	l.awaitFormats(first, version.Latest, version.Latest-1, second.Name)
	l.install(self, second.Nodes...)
	for _, site := range m.Sites {
		l.awaitFormats(site, version.Latest, version.Latest)
	}
	l.awaitRound()
	answersGetLost.Store(false)

	leader := harness.Leader(t, first)
	l.stopSafely(leader)
	demandRefusal(t, leader, old)
	l.install(self, leader)

	l.stop()
	l.awaitSnapshots(m.Sites)
	l.verifyMesh(old, m)
}
