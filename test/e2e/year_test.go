//go:build linux

package e2e

import (
	"encoding/json"
	"errors"
	"slices"
	"testing"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/test/harness"
	"github.com/meshvault/meshvault/test/lab/links"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

// startCuttable starts two sites between which the link can be cut.
func startCuttable(t *testing.T) (w *world, a, b *mesh.Site, network *links.Network) {
	t.Parallel()
	network, err := links.New(links.Config{Topology: links.Standard(2)})
	if errors.Is(err, links.ErrNoPrivilege) {
		t.Skip(err)
	}
	harness.Check(t, err)
	t.Cleanup(network.Close)
	w = startWith(t, mesh.Config{Network: network})
	w.change(1 << 10)
	return w, w.Sites[0], w.Sites[1], network
}

// saveAs backs up the host's folder with a host's profile.
func (w *world) saveAs(site *mesh.Site, profile string, flags ...string) string {
	w.t.Helper()
	var reply struct{ ID string }
	w.check(json.Unmarshal(w.run(site, append([]string{"backup", w.source, "--profile", profile}, flags...)...), &reply))
	return reply.ID
}

// awaitOnly applies the policies at a site until every site lists just these snapshots.
func (w *world) awaitOnly(at *mesh.Site, ids ...string) {
	w.t.Helper()
	slices.Sort(ids)
	w.eventually("the right snapshots to be left", func() bool {
		return at.Ask(w.ctx, nil, "policy", "apply") == nil && !slices.ContainsFunc(w.Sites, func(site *mesh.Site) bool {
			return !slices.Equal(slices.Sorted(slices.Values(w.listed(site))), ids)
		})
	})
}

func TestARetiredHostEndsAcrossACut(t *testing.T) {
	w, a, b, network := startCuttable(t)
	gone, reused, other := w.grant("host", "add", "lab-1"), w.grant("host", "add", "lab-2"), w.grant("host", "add", "web")
	w.grant("host", "add", "lab-unseen")
	held := w.saveAs(a, gone)
	w.saveAs(a, reused)
	w.saveAs(a, gone)
	stays := w.saveAs(a, other, "--wait-for", "all")
	w.run(a, "hold", held)
	w.run(a, "expect", "lab-*", "--within", "1ms")

	w.refused(a, "takes the recovery kit", "host", "retire", "lab-*", "--keep", "364d")
	w.refused(a, "months or minutes", "host", "retire", "lab-*", "--keep", "6m", "--kit", w.Kit)
	w.refused(a, "no host matches", "host", "retire", "lab-*", "lba-*", "--keep", "1y")
	w.eventually("the dry run to be allowed", func() bool { return a.Ask(w.ctx, nil, "host", "retire", "lab-*", "--keep", "1y", "-n") == nil })
	text, _ := w.say(0, "host", "retire", "lab-*", "--keep", "90d", "--kit", w.Kit, "--dry-run")
	w.contains(text, "Would keep 1 snapshot and expire 2. That would free up to about")
	text, _ = w.say(0, "host", "retire", "lab-*", "--keep", "1y", "--dry-run")
	w.contains(text, "Would keep 3 snapshots and expire 0.", "set without the recovery kit")
	w.run(a, "snapshots", "--profile", gone)

	network.Partition(b.Index)
	w.contains(string(w.run(a, "host", "retire", "lab-*", "--keep", "2s", "--kit", w.Kit)), `"retired":["lab-1","lab-2","lab-unseen"]`)
	harness.Exits(t, 12, a, nil, "snapshots", "--profile", gone)
	w.saveAs(b, gone)
	fresh := w.saveAs(a, w.grant("host", "add", "lab-2"))
	network.Heal()
	w.awaitOnly(a, held, stays, fresh)

	if hosts := w.hosts(b); !hosts["lab-1"].Retired || hosts["lab-2"].Retired || hosts["web"].Retired {
		t.Errorf("the hosts are %+v", hosts)
	}
	var r api.ReportResponse
	w.check(b.Ask(w.ctx, &r, "report"))
	if r.Counts[api.Late] != 1 || r.Counts[api.NeverSeen] != 0 {
		t.Errorf("only the new lab-2 is late, but the report has %+v", r.Datasets)
	}
	w.contains(string(w.run(b, "audit")), "hosts/retire")

	w.refused(b, "takes the recovery kit", "policy", "set", "hr", "--host", "web", "--delete-after", "90d")
	w.run(b, "policy", "set", "hr", "--host", "web", "--delete-after", "1s", "--kit", w.Kit)
	w.awaitOnly(b, held, fresh)
	w.run(a, "undelete", stays)
	w.awaitOnly(a, held, stays, fresh)
}
