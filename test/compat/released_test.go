//go:build linux

package compat

import (
	"os"
	"strings"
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
	l.add("old-operator", first.Name, host{site: first, name: "old-operator", program: old, dir: t.TempDir(), administers: true})
	l.add("new-operator", first.Name, host{site: first, name: "new-operator", program: self, dir: t.TempDir(), administers: true})
	l.addClients(old, self, first, second)

	l.install(self, first.Nodes[:2]...)
	harness.SameState(t, m, first)
	l.install(old, first.Nodes[0]) // Until the last node has the new program, any other can go back.
	l.stopSafely(first.Nodes[1])
	harness.Check(t, first.Nodes[1].Wipe(t.Context())) // It applies the last release's whole log, and must come to the same state.
	l.install(self, first.Nodes[1], first.Nodes[2])
	harness.SameState(t, m, first)
	l.install(self, first.Nodes[0])
	l.awaitFormats(first, version.Latest, version.Latest.Previous(), second.Name)
	l.install(self, second.Nodes[0])
	harness.SameState(t, m, second) // It has also applied the records of a site that has the new format on.
	l.install(self, second.Nodes[1:]...)
	for _, site := range m.Sites {
		l.awaitFormats(site, version.Latest, version.Latest)
	}
	l.awaitRound()

	leader := harness.Leader(t, first)
	l.stopSafely(leader)
	demandRefusal(t, leader, old)
	l.install(self, leader)

	l.stop()
	l.awaitSnapshots(m.Sites)
	l.verifyMesh(old, m)
	snapshots, objects := l.totals()
	t.Logf("%d backups and %d objects; the slowest rounds took %v", snapshots, objects, l.slowest)
}

func TestAnOlderReleaseIsToldTheUpgradeStep(t *testing.T) {
	older := os.Getenv("MESHVAULT_PREVIOUS")
	if older == "" {
		t.Skip("set MESHVAULT_PREVIOUS to a build of the release before the last")
	}
	self, err := os.Executable()
	harness.Check(t, err)
	m := harness.Start(t, mesh.Config{Program: older, Sites: 2})
	first, second, o := m.Sites[0], m.Sites[1], operator{t, self}
	start := func(nodes ...*mesh.Node) {
		for _, n := range nodes {
			n.Stop()
		}
		for _, n := range nodes {
			n.Program = self
			harness.Check(t, n.Start())
		}
	}
	backUp := func(site *mesh.Site, program, name string) {
		_, err := host{site: site, program: program, name: name, dir: t.TempDir()}.save(t.Context(), name, noise(name, 1<<10))
		harness.Check(t, err)
	}

	t.Log("A node that skips a release waits, and the others go on.")
	start(first.Nodes[0])
	harness.Eventually(t, "the node to name the step", func() bool {
		log, _ := os.ReadFile(first.Nodes[0].LogFile)
		return strings.Contains(string(log), "upgrade every node to release "+version.Latest.Previous().Release()+" first")
	})
	backUp(first, older, "before")

	t.Log("The older site hands over its backups, takes none, and says why.")
	start(first.Nodes[1:]...)
	o.awaitFormats(first, version.Latest, version.Latest.Previous(), second.Name)
	backUp(first, self, "upgraded")
	backUp(second, older, "waiting")
	o.awaitStatus(first, "to list all, and have its records refused", func(s status) bool {
		return s.Snapshots.Listed == 3 && strings.Contains(s.Peers[0].Problem, "upgrade it")
	})
	o.awaitStatus(second, "to ask for its upgrade", func(s status) bool {
		return s.Snapshots.Listed == 2 && says(s.Warnings, "upgrade of these nodes: "+second.Nodes[0].Name)
	})

	start(second.Nodes...)
	for _, site := range m.Sites {
		o.awaitFormats(site, version.Latest, version.Latest)
		o.awaitStatus(site, "to list every snapshot", func(s status) bool { return s.Healthy && s.Snapshots.Listed == 3 })
		harness.Exits(t, 0, site, nil, "check", "--read-data")
	}
}
