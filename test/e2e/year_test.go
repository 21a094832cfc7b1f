//go:build linux

package e2e

import (
	"encoding/json"
	"errors"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/test/harness"
	"github.com/meshvault/meshvault/test/lab/links"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

// startCuttable starts two sites between which the link can be cut.
func startCuttable(t *testing.T) (w *world, a, b *mesh.Site, network *links.Network) {
	return startCuttableWith(t, "")
}

func startCuttableWith(t *testing.T, trash string) (w *world, a, b *mesh.Site, network *links.Network) {
	t.Parallel()
	network, err := links.New(links.Config{Topology: links.Standard(2)})
	if errors.Is(err, links.ErrNoPrivilege) {
		t.Skip(err)
	}
	harness.Check(t, err)
	t.Cleanup(network.Close)
	w = startWith(t, mesh.Config{Network: network, Trash: trash})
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

func TestARetirementSparesAMachineThatWasEnrolledAtACutOffSite(t *testing.T) {
	w, a, b, network := startCuttable(t)
	old := w.saveAs(a, w.grant("host", "add", "web"), "--wait-for", "all")
	w.eventually("format 6 to be on", func() bool { return a.Ask(w.ctx, nil, "host", "retire", "web", "--keep", "1y", "-n") == nil })
	w.run(a, "host", "retire", "web", "--keep", "1s", "--kit", w.Kit)
	w.eventually("the other site to hear of the retirement", func() bool { return w.hosts(b)["web"].Retired })

	network.Partition(b.Index)
	profile := filepath.Join(t.TempDir(), "web.profile")
	w.run(b, "host", "add", "web", "--out", profile)
	fresh := w.saveAs(a, profile)
	if w.hosts(a)["web"].Retired {
		t.Error("the site takes the new machine for the retired one")
	}
	time.Sleep(2 * time.Second) // The new backup is older than the limit.
	if w.run(a, "policy", "apply"); !slices.Equal(w.listed(a), []string{fresh}) {
		t.Errorf("the site lists %v, and not the new machine's %s in place of %s", w.listed(a), fresh, old)
	}
}

func TestCommandsShareOneWayToSelectSnapshots(t *testing.T) {
	t.Parallel()
	w := startWith(t, mesh.Config{Sites: 2})
	w.change(1 << 10)
	a, b := w.Sites[0], w.Sites[1]
	var old, newest []string
	for _, host := range []string{"web-1", "web-2"} {
		old = append(old, w.saveAs(a, w.Profile, "--host", host))
		newest = append(newest, w.saveAs(a, w.Profile, "--host", host))
	}
	other := w.saveAs(a, w.Profile, "--host", "db", "--wait-for", "all")
	takes := func(want []string, args ...string) {
		t.Helper()
		var reply struct{ IDs []string }
		if w.check(a.Ask(w.ctx, &reply, args...)); !slices.Equal(slices.Sorted(slices.Values(reply.IDs)), slices.Sorted(slices.Values(want))) {
			t.Errorf("%q took %v, want %v", args, reply.IDs, want)
		}
	}
	w.refused(a, "select them with --host", "forget", "--latest", "1", "--yes")
	w.refused(a, "select them with --host", "forget", "--host", "", "--yes")
	w.refused(a, "--dataset", "forget", "--host", "*", "--dataset", "", "--yes")
	w.refused(a, "above 0", "forget", "--host", "*", "--latest", "0", "--yes")
	w.refused(a, "no snapshot matches", "forget", "--host", "*", "--before", "2001-01-01", "--yes")
	w.refused(a, "forget 4 snapshots of 2 hosts", "forget", "--host", "web-*")
	w.refused(a, "2 snapshots of 2 hosts", "lock", "--host", "web-*", "--latest", "1", "--for", "1h")

	takes(newest, "export", "--host", "web-*", "--latest", "1", "--to", t.TempDir())
	if found, _ := w.say(0, "find", "*", "--host", "web-*", "--latest", "1"); strings.Count(found, "(web-") != 2 || !strings.Contains(found, newest[0][:8]) {
		t.Errorf("find searched the wrong snapshots:\n%s", found)
	}
	takes(newest, "hold", "--host", "web-*", "--latest", "1")
	takes(newest[:1], "lock", "--host", "web-1", "--latest", "1", "--for", "1h", "--yes")
	takes(old, "forget", "--host", "web-*", "--yes")
	w.refused(a, "remove the holds on 2 snapshots", "hold", "--remove", "--host", "*")
	takes(newest, "hold", "--remove", "--host", "*", "--yes")
	takes(newest[1:], "forget", "--host", "web-*", "--yes")
	w.awaitOnly(b, newest[0], other)
}

func TestOneTokenEnrolsTheRevokedHostsAgain(t *testing.T) {
	w, a, b, network := startCuttable(t)
	first, profiles := w.grant("token", "add", "first"), map[string]string{}
	enrol := func(exit int, site *mesh.Site, token, host, out string) {
		t.Helper()
		harness.Exits(t, exit, site, nil, "enrol", host, "--profile", token, "--out", out)
	}
	elsewhere := func() string { return filepath.Join(t.TempDir(), "profile") }
	for _, host := range []string{"web-1", "web-2", "web-3", "web-gone", "db"} {
		profiles[host] = elsewhere()
		enrol(0, a, first, host, profiles[host])
	}
	saved := w.saveAs(a, profiles["web-1"])
	w.saveAs(a, w.Profile, "--host", "web-1", "--wait-for", "all")
	w.run(a, "host", "retire", "web-gone", "--keep", "1y")

	w.refused(a, "would revoke 4 hosts", "credential", "revoke", "host", "web-*")
	w.refused(a, "no revoked host", "token", "add", "early", "--reenrol", "--out", elsewhere())
	w.run(a, "credential", "revoke", "host", "web-*", "--yes")
	harness.Exits(t, 12, a, nil, "snapshots", "--profile", profiles["web-2"])
	w.refused(a, "a day at most", "token", "add", "long", "--reenrol", "--valid", "25h", "--out", elsewhere())
	token := elsewhere()
	_, said := w.say(0, "token", "add", "clean", "--reenrol", "--out", token)
	w.contains(said, "3 hosts: web-1 web-2 web-3\n")
	w.eventually("the token to arrive", func() bool { return strings.Contains(string(w.run(b, "credential", "list", "token")), "clean") })

	network.Partition(b.Index)
	for range 2 { // A script may be run again.
		enrol(0, b, token, "web-1", profiles["web-1"])
	}
	w.contains(string(w.run(b, "snapshots", "--profile", profiles["web-1"])), saved)
	w.saveAs(a, profiles["web-1"]) // Site a has yet to hear of the enrolment.
	w.run(a, "credential", "revoke", "host", "db")
	for _, host := range []string{"web-1", "web-gone", "web-new", "db"} {
		enrol(12, b, token, host, elsewhere())
	}
	enrol(12, a, token, "db", elsewhere())
	twin := elsewhere()
	enrol(0, a, token, "web-2", profiles["web-2"])
	enrol(0, b, token, "web-2", twin)
	network.Heal()
	w.eventually("two uses for one name to contest each other", func() bool {
		return a.Ask(w.ctx, nil, "snapshots", "--profile", twin) != nil && b.Ask(w.ctx, nil, "snapshots", "--profile", profiles["web-2"]) != nil
	})
	w.saveAs(a, profiles["web-1"])
}

func TestTheFleetIsSearchedAtItsNodes(t *testing.T) {
	t.Parallel()
	w := startWith(t, mesh.Config{Sites: 2})
	a, b := w.Sites[0], w.Sites[1]
	w.shell(`mkdir d many; echo x >"d/leak$(printf '\377').txt"; ln -s elsewhere d/leak-link`)
	host := w.grant("host", "add", "web")
	trashed, old := w.saveAs(a, host), w.saveAs(a, host)
	// One reply can't hold these names.
	w.shell(`rm d/leak*.txt; cd many; mkdir -p $(printf '%0200d/' 1 2 3 4 5 6 7 8 9 10 11 12); cd 0*/0*/0*/0*/0*/0*/0*/0*/0*/0*/0*/0*; seq 2000 | xargs touch`)
	newest := w.saveAs(a, host)
	other := w.saveAs(a, w.Profile, "--host", "db", "--wait-for", "all")
	find := func(site *mesh.Site, args ...string) string {
		return string(harness.Exits(t, 0, site, nil, append([]string{"find"}, args...)...).Stdout)
	}
	for _, pattern := range []string{"leak*", "*"} { // A host's profile searches on its own machine.
		if atNodes, alone := find(a, pattern, "--host", "web"), find(a, pattern, "--profile", host); atNodes != alone || !strings.Contains(alone, "elsewhere") {
			t.Errorf("for %s the nodes found\n%.2000s\nand the host\n%.2000s", pattern, atNodes, alone)
		}
	}
	w.run(a, "forget", trashed)
	w.awaitOnly(a, old, newest, other)
	kill(a.Nodes...)
	kill(b.Nodes[0])
	searches := func() int { return strings.Count(string(w.run(b, "audit")), "snapshots/search") }
	before := searches()
	for args, want := range map[string][]string{"leak*.txt": {old}, "leak*.txt --trash": {trashed, old}, "leak* --latest 1": {other, newest}} {
		var found []struct {
			InTrash bool `json:"in_trash"`
			Matches []struct{ Host, Dataset, Snapshot string }
		}
		w.check(json.Unmarshal([]byte(find(b, strings.Fields(args)...)), &found))
		var got []string
		for _, s := range found {
			if got = append(got, s.Matches[0].Snapshot); s.InTrash != (s.Matches[0].Snapshot == trashed) || s.Matches[0].Host == "" {
				t.Errorf("find %s gave %+v", args, s)
			}
		}
		if !slices.Equal(got, want) {
			t.Errorf("find %s found %v, want %v", args, got, want)
		}
	}
	if n := searches() - before; n != 3 {
		t.Errorf("three searches left %d entries", n)
	}

	signIn := func(profile string) *visitor {
		browser, link := w.visitor(profile, false), struct{ URLs []string }{}
		w.check(b.Ask(w.ctx, &link, "console", "--profile", profile))
		browser.ask(http.StatusOK, http.MethodPost, link.URLs[0])
		return browser
	}
	viewer, page := filepath.Join(t.TempDir(), "viewer"), at(b.Nodes[1], "/find?q=LEAK*.txt&older=on")
	w.run(b, "operator", "add", "vera", "--role", "viewer", "--out", viewer)
	w.contains(signIn(w.Profile).ask(http.StatusOK, http.MethodGet, page), trashed[:8], "in the trash", old[:8])
	signIn(viewer).ask(http.StatusForbidden, http.MethodGet, page)
	harness.Exits(t, 12, b, nil, "find", "*", "--profile", viewer)
}

func TestEvidenceOutlivesSnapshotsAndAHostsHoldOutlivesACut(t *testing.T) {
	w, a, b, network := startCuttableWith(t, "0s")
	w.floorOff(a)
	var ids []string
	for _, nights := range []int{5, 4, 2, 1} {
		ids = append(ids, w.saveAs(a, w.Profile, "--host", "007", "--time", time.Now().Add(-time.Duration(nights)*24*time.Hour).Format(time.DateTime)))
	}
	newest, first := w.saveAs(a, w.Profile, "--host", "007"), w.saveAs(a, w.Profile, "--host", "hr-1", "--wait-for", "all")
	w.run(a, append([]string{"forget"}, ids...)...)
	w.eventually("the trash to be freed", func() bool {
		var trash []api.Trashed
		return b.Ask(w.ctx, &trash, "trash") == nil && len(trash) == 0 && len(w.listed(b)) == 2
	})
	var rows []api.DatasetEvidence
	if w.check(b.Ask(w.ctx, &rows, "report", "--since", "30d")); len(rows) != 2 || rows[0].Due != 6 || rows[0].Met != 5 || len(rows[0].Sites) != 2 {
		t.Errorf("the evidence is %+v", rows)
	}
	text, _ := w.say(0, "report", "--since", "30d", "--csv")
	w.contains(text, "host,dataset,due,met,", "\n'007,default,6,5,", "\nhr-1,default,1,1,")

	w.run(a, "hold", newest, "--reason", "the auditor's sample")
	network.Partition(b.Index)
	w.refused(a, "takes a --reason", "hold", "--host", "hr-*", "--future")
	var holding sync.WaitGroup
	for _, reason := range []string{"case 1", "case 2"} {
		holding.Go(func() { // Each waits for a second site.
			if said := harness.Run(t, a, nil, "hold", "--host", "hr-*", "--future", "--reason", reason); said.Exit != 4 {
				t.Errorf("a hold that no other site has heard of exits %d: %s", said.Exit, said.Stderr)
			}
		})
	}
	holding.Wait()
	later := w.saveAs(a, w.Profile, "--host", "hr-1")
	w.refused(a, "case 1", "forget", later)
	w.run(b, "forget", first)
	viewer := w.grant("operator", "add", "vera", "--role", "viewer")
	harness.Exits(t, 12, a, nil, "forget", newest, "--profile", viewer)
	network.Heal()
	w.eventually("a hold that both sites have", func() bool {
		return a.Ask(w.ctx, nil, "hold", "--host", "hr-*", "--future", "--reason", "case 2") == nil
	})
	w.run(a, "policy", "set", "short", "--host", "hr-*", "--delete-after", "1s", "--kit", w.Kit)
	w.run(a, "hold", "--remove", "--host", "hr-*", "--future", "--reason", "case 1")
	w.awaitOnly(a, newest, first, later)
	w.contains(string(w.run(a, "hold", "--list")), "case 2")
	w.run(a, "hold", "--remove", "--host", "hr-*", "--future", "--reason", "case 2")
	w.awaitOnly(a, newest, first) // That one has just been undeleted.

	w.contains(string(w.run(b, "audit", "--since", "1h")), "the auditor's sample", "refused: viewer vera", `"policy/end"`, later+" of hr-1/default")
	if text := string(w.run(b, "audit", "--since", "1ms")); strings.TrimSpace(text) != "[]" {
		t.Errorf("the last millisecond has %s", text)
	}
}
