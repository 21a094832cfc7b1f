//go:build linux

package compat

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/version"
	"github.com/meshvault/meshvault/test/harness"
	"github.com/meshvault/meshvault/test/lab/mesh"
	"github.com/meshvault/meshvault/test/sim/overlay"
)

func TestMain(m *testing.M) { harness.Main(m) }

const oldFormat, newFormat = version.Latest, version.Latest + 1

// status is the next release's.
type status struct {
	api.SiteStatus
	Tally int
}

// operator runs `status` with a program that shows all that the nodes say.
type operator struct {
	t       *testing.T
	program string
}

func (o operator) awaitStatus(site *mesh.Site, what string, done func(status) bool) (s status) {
	o.t.Helper()
	h := host{site: site, program: o.program, dir: o.t.TempDir()}
	defer func() {
		if o.t.Failed() {
			o.t.Logf("the last status: %+v", s)
		}
	}()
	harness.Eventually(o.t, site.Name+" "+what, func() bool {
		s = status{}
		_, err := h.run(o.t.Context(), &s, "status", "--json")
		return err == nil && done(s)
	})
	return s
}

// awaitFormats waits until a site has these on, and names whom the new one waits for.
func (o operator) awaitFormats(site *mesh.Site, inSite, betweenSites version.Format, waitsFor ...string) status {
	o.t.Helper()
	slices.Sort(waitsFor)
	return o.awaitStatus(site, "to have the expected formats on", func(s status) bool {
		f := s.Formats
		return f.InSite == inSite && f.BetweenSites == betweenSites && slices.Equal(slices.Sorted(slices.Values(append(f.OldNodes, f.OldSites...))), waitsFor)
	})
}

func says(lines []string, text string) bool { return strings.Contains(strings.Join(lines, "\n"), text) }

// install follows the manual: it restarts each node with a program, once `status` says that this is safe.
func (l *load) install(program string, nodes ...*mesh.Node) {
	l.t.Helper()
	for _, n := range nodes {
		l.stopSafely(n)
		n.Program = program
		lastStart.Store(new(time.Now()))
		harness.Check(l.t, n.Start())
		l.awaitStatus(n.Site, "to be healthy", func(s status) bool { return s.Healthy })
		l.awaitRound()
		lastStart.Store(nil)
	}
}

func (l *load) stopSafely(n *mesh.Node) {
	l.t.Helper()
	if n.Running() {
		l.awaitStatus(n.Site, "to be able to spare a node", func(s status) bool { return s.SafeToStop })
		n.Stop()
	}
}

// demandRefusal starts a node with a program that must stop, and say why.
func demandRefusal(t *testing.T, n *mesh.Node, program string) {
	t.Helper()
	unnamed.Store(n, true) // A program that must not join can answer no request.
	defer unnamed.Delete(n)
	harness.Check(t, os.Truncate(n.LogFile, 0))
	n.Program = program
	harness.Check(t, n.Start())
	harness.Eventually(t, "the old program to stop", func() bool { return !n.Running() })
	if said := n.Crashed().Error(); !strings.Contains(said, "install the later release") {
		t.Fatalf("the old program said: %s", said)
	}
	n.Stop()
}

// addClients starts S3 clients, and hosts with either program, at some sites.
func (l *load) addClients(old, next string, sites ...*mesh.Site) {
	t := l.t
	for _, site := range sites {
		l.add("s3", site.Name, newBucket(t, "steady", site.Nodes...))
		anew := newBucket(t, "anew", site.Nodes...)
		anew.transport.DisableKeepAlives = true // So it often meets a node that is stopping or starting.
		l.add("s3-anew", site.Name, anew)
		for kind, h := range map[string]host{"old-host": {program: old}, "old-stream": {program: old, streams: true}, "new-host": {program: next}} {
			h.site, h.name, h.dir = site, kind+"-"+site.Name, t.TempDir()
			l.add(kind, site.Name, h)
		}
	}
	l.awaitRound()
}

// awaitSnapshots waits until the sites list all that the stopped load has saved.
func (l *load) awaitSnapshots(sites []*mesh.Site) {
	snapshots, _ := l.totals()
	for _, site := range sites {
		l.awaitStatus(site, "to list every snapshot", func(s status) bool { return s.Healthy && !s.Rebuilding && s.Snapshots.Listed == int64(snapshots) })
	}
}

// verifyMesh has a program read everything back at each site, and demands that no node's state has ever differed.
func (l *load) verifyMesh(program string, m *mesh.Mesh) {
	for _, site := range m.Sites {
		harness.Exits(l.t, 0, site, nil, "check", "--read-data")
		harness.SameState(l.t, m, site)
	}
	l.verify(program, m.Sites)
	for _, n := range m.Nodes() {
		if log, err := os.ReadFile(n.LogFile); err != nil || strings.Contains(string(log), "of the site's state") {
			l.t.Errorf("the state of %s differed from that of its site (%v)", n.Name, err)
		}
	}
}

func TestAMeshIsUpgradedNodeByNodeAndNoRequestFails(t *testing.T) {
	old, err := os.Executable()
	harness.Check(t, err)
	next := filepath.Join(t.TempDir(), "meshvault")
	harness.Check(t, overlay.BuildMeshvault(t.Context(), next, nextRelease(t)))
	m := harness.Start(t, mesh.Config{Sites: 3})
	first, second, away := m.Sites[0], m.Sites[1], m.Sites[2]

	l := newLoad(operator{t, next})
	defer l.stop()
	l.addClients(old, next, first, second)

	t.Log("Until the last node has the new program, any other can go back.")
	l.install(next, first.Nodes[:2]...)
	s := l.awaitFormats(first, oldFormat, oldFormat, first.Nodes[2].Name, second.Name, away.Name)
	if !says(s.Warnings, "waits for the upgrade of these nodes: "+first.Nodes[2].Name) {
		t.Errorf("status warns of: %q", s.Warnings)
	}
	l.awaitStatus(first, "to show the versions", func(s status) bool { return s.Nodes[0].Version == "next" && says(s.Warnings, "different versions") })
	l.install(old, first.Nodes[0])
	l.install(next, first.Nodes[2])
	l.awaitFormats(first, oldFormat, oldFormat, first.Nodes[0].Name, second.Name, away.Name)
	l.install(next, first.Nodes[0])
	l.awaitFormats(first, newFormat, oldFormat, second.Name, away.Name)

	t.Log("Then the old program is refused, on the node's disk and on an empty one.")
	l.stopSafely(first.Nodes[1])
	demandRefusal(t, first.Nodes[1], old)
	l.install(next, first.Nodes[1])
	l.stopSafely(first.Nodes[2])
	harness.Check(t, first.Nodes[2].Wipe(t.Context()))
	demandRefusal(t, first.Nodes[2], old)
	l.install(next, first.Nodes[2])

	t.Log("A site that is down holds the format back between sites.")
	harness.Kill(away.Nodes...)
	l.install(next, second.Nodes...)
	for _, site := range []*mesh.Site{first, second} {
		if s := l.awaitFormats(site, newFormat, oldFormat, away.Name); s.Tally != 0 {
			t.Errorf("%s has %d records of the new format already", site.Name, s.Tally)
		}
	}
	harness.Heal(t, away)
	l.install(next, away.Nodes...)
	for _, site := range m.Sites {
		l.awaitFormats(site, newFormat, newFormat)
		l.awaitStatus(site, "to have a record of the new format", func(s status) bool { return s.Tally > 0 })
	}

	t.Log("A site that is rebuilt with the old program waits for its upgrade, and misses no record.")
	harness.Kill(away.Nodes...)
	for _, n := range away.Nodes {
		n.Program = old
		harness.Check(t, n.Wipe(t.Context()))
		harness.Check(t, n.Start())
	}
	l.awaitStatus(away, "to ask for its upgrade", func(s status) bool { return says(s.Problems, "until you upgrade these nodes") })
	l.awaitStatus(first, "to have its records refused", func(s status) bool {
		return slices.ContainsFunc(s.Peers, func(p api.PeerStatus) bool { return strings.Contains(p.Problem, "upgrade it") })
	})
	for _, n := range away.Nodes {
		l.stopSafely(n)
		n.Program = next
		harness.Check(t, n.Start())
	}
	l.awaitRound()

	l.stop()
	snapshots, objects := l.totals()
	l.awaitSnapshots(m.Sites)
	tally := l.awaitFormats(first, newFormat, newFormat).Tally
	for _, site := range m.Sites {
		l.awaitFormats(site, newFormat, newFormat)
		l.awaitStatus(site, "to have every record of the new format", func(s status) bool { return s.Tally >= tally })
	}
	l.verifyMesh(old, m)
	t.Logf("%d backups, %d objects, %d records of the new format; the slowest rounds took %v", snapshots, objects, tally, l.slowest)
}
