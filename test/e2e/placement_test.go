//go:build linux

package e2e

import (
	"bufio"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/config"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/test/harness"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

// placed is a mesh in which two sites keep everything, and the first of the profile is a branch.
type placed struct {
	*world
	branch, a, b *mesh.Site
}

func names(sites ...*mesh.Site) string {
	var all []string
	for _, site := range sites {
		all = append(all, site.Name)
	}
	slices.Sort(all)
	return strings.Join(all, ",")
}

func startPlaced(t *testing.T, trash string) placed {
	t.Parallel()
	w := startWith(t, mesh.Config{Sites: 3, Trash: trash})
	p := placed{w, w.Sites[0], w.Sites[1], w.Sites[2]}
	w.place("default", "--sites", names(p.a, p.b))
	return p
}

// place sets a rule, and waits until every site has it.
func (w *world) place(args ...string) {
	w.t.Helper()
	args = append([]string{"placement", "set", "--kit", w.Kit}, args...)
	w.eventually("format 6 to be on", func() bool {
		said := harness.Run(w.t, w.Sites[0], nil, args...)
		if said.Exit != 0 && !strings.Contains(string(said.Stderr), "need this release") {
			w.t.Fatalf("%q: %s", args, said.Stderr)
		}
		return said.Exit == 0
	})
	w.awaitRules(w.Sites[0], "every site to have the rule", func(rule api.PlacementState) bool { return len(rule.Unaware) == 0 })
}

func (w *world) awaitRules(site *mesh.Site, what string, done func(api.PlacementState) bool) {
	w.t.Helper()
	var rules []api.PlacementState
	defer func() {
		if w.t.Failed() {
			w.t.Logf("the rules: %+v", rules)
		}
	}()
	w.eventually(what, func() bool {
		rules = nil
		return site.Ask(w.ctx, &rules, "placement", "list") == nil && !slices.ContainsFunc(rules, func(rule api.PlacementState) bool { return !done(rule) })
	})
}

// awaitPlaced waits until none of the sites knows of a missing or a surplus copy.
func (w *world) awaitPlaced(sites ...*mesh.Site) {
	w.t.Helper()
	for _, site := range sites {
		w.awaitRules(site, "each copy to be in its place", func(rule api.PlacementState) bool { return len(rule.Missing)+len(rule.Surplus) == 0 })
	}
}

// awaitExactly waits until a site lists these snapshots and no others.
func (w *world) awaitExactly(site *mesh.Site, ids ...string) {
	w.t.Helper()
	want := slices.Sorted(slices.Values(ids))
	w.eventually(fmt.Sprintf("%s to list %.8s", site.Name, want), func() bool { return slices.Equal(w.listed(site), want) })
}

// roams runs a command at the branch without --site, and returns all that it says.
func (p placed) roams(code int, args ...string) string {
	p.t.Helper()
	result := p.anywhere(p.branch, args...)
	if result.Exit != code {
		p.t.Fatalf("%q exited with %d, not %d: %s", args, result.Exit, code, result.Stderr)
	}
	return string(result.Stdout) + string(result.Stderr)
}

func (p placed) restores(id string) {
	p.t.Helper()
	target := p.t.TempDir()
	if p.roams(0, "restore", id+":"+p.source, "--target", target); !maps.Equal(p.list(target), p.saved[id]) {
		p.t.Fatalf("%.8s was not restored as it was saved", id)
	}
}

// nights makes backups at the branch, and waits until that has dropped all but the last.
func (p placed) nights(n int) (ids []string) {
	p.t.Helper()
	for range n {
		ids = append(ids, p.backup(p.branch, "--wait-for", "all"))
	}
	p.awaitExactly(p.branch, ids[n-1])
	return ids
}

func (p placed) awaitEmptyTrash() {
	p.t.Helper()
	p.eventually("the trash to be empty everywhere", func() bool {
		return !slices.ContainsFunc(p.Sites, func(site *mesh.Site) bool {
			var trash []any
			return site.Ask(p.ctx, nil, "gc") != nil || site.Ask(p.ctx, &trash, "trash") != nil || len(trash) > 0
		})
	})
}

func (p placed) keepOnlyLast() {
	p.run(p.branch, "policy", "set", "all", "--host", "*", "--keep-last", "1")
}

func (p placed) applyUntil(ids ...string) {
	p.t.Helper()
	want := slices.Sorted(slices.Values(ids))
	p.eventually(fmt.Sprintf("the policy to leave %.8s", want), func() bool {
		p.anywhere(p.branch, "policy", "apply")
		return slices.Equal(p.listed(p.a), want) && slices.Equal(p.listed(p.b), want)
	})
}

func (w *world) findings(site *mesh.Site) (found []api.Finding) {
	var report api.ReportResponse
	w.check(json.Unmarshal(harness.Run(w.t, site, nil, "report").LastLine(), &report))
	for _, row := range report.Datasets {
		found = append(found, row.Findings...)
	}
	return found
}

// Each command is given at the branch, which lacks most of what it is about.
func TestPlacementBesideOtherFeatures(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		trash string
		test  func(p placed)
	}{
		"a policy": {"0s", func(p placed) {
			p.floorOff(p.branch)
			ids := p.nights(3)
			p.keepOnlyLast()
			p.applyUntil(ids[2])
			p.awaitEmptyTrash()
			p.restores(ids[2])
		}},
		"the floor": {"0s", func(p placed) {
			var ids []string
			for _, date := range []string{"40", "20"} {
				old, err := exec.CommandContext(p.ctx, "date", "-d", date+" days ago", "+%F").Output()
				p.check(err)
				ids = append(ids, p.backup(p.branch, "--time", strings.TrimSpace(string(old)), "--wait-for", "all"))
			}
			ids = append(ids, p.backup(p.branch, "--wait-for", "all"))
			p.keepOnlyLast()
			p.eventually("the plan to keep the old ones for the floor", func() bool {
				return strings.Count(p.roams(0, "policy", "apply", "--dry-run", "--json"), `"floor`) >= 3
			})
			p.roams(0, "policy", "apply")
			p.awaitPlaced(p.Sites...)
			for _, id := range ids {
				p.restores(id)
			}
		}},
		"a hold and a lock": {"0s", func(p placed) {
			p.floorOff(p.branch)
			ids := p.nights(4)
			p.run(p.branch, "hold", ids[0])
			p.run(p.branch, "lock", ids[1], "--for", "1h")
			p.keepOnlyLast()
			p.applyUntil(ids[0], ids[1], ids[3])
			p.refused(p.branch, "held", "forget", ids[0])
			p.refused(p.branch, "locked", "forget", ids[1])
			p.awaitEmptyTrash()
			p.awaitExactly(p.branch, ids[3])
			p.restores(ids[0])
			p.restores(ids[1])
		}},
		"the trash": {"1h", func(p placed) {
			ids := p.nights(2)
			p.run(p.branch, "forget", ids[0])
			p.awaitExactly(p.a, ids[1])
			p.contains(p.roams(0, "trash", "--json"), ids[0])
			p.roams(0, "undelete", ids[0])
			p.awaitExactly(p.a, ids...)
			p.awaitExactly(p.branch, ids[1])
			p.restores(ids[0])
		}},
		"a quota": {"0s", func(p placed) {
			p.run(p.branch, "quota", "set", "small", "--host", "web", "--nightly", "3500KiB")
			p.nights(2)
			p.backup(p.a, "--wait-for", "all")
			p.eventually("the branch to hear of the third, and drop its own", func() bool { return strings.Contains(p.roams(0, "status", "--json"), `"elsewhere":3`) })
			p.change(1 << 20)
			p.refused(p.branch, "quota", "backup", p.source, "--host", "web")
		}},
		"an archive": {"0s", func(p placed) {
			ids, archive := p.nights(2), p.t.TempDir()
			p.roams(0, "export", ids[0], "latest", "--host", "web", "--to", archive)
			p.contains(p.roams(0, "snapshots", "--json", "--from", archive, "--kit", p.Kit), ids...)
			p.roams(0, "check", "--from", archive, "--kit", p.Kit)
		}},
		"an agent's job": {"0s", func(p placed) {
			p.change(1 << 20)
			p.enrolAgent(p.branch, "web")
			p.run(p.branch, "job", "set", "files", "--host", "web", "--path", p.source)
			first, second := p.runJob(0, p.branch, "files", "web")[0].Snapshot, p.runJob(0, p.branch, "files", "web")[0].Snapshot
			p.awaitExactly(p.b, first, second)
			p.awaitExactly(p.branch, second)
			p.contains(p.roams(0, "runs", "--json"), first, second)
		}},
		"a stream": {"0s", func(p placed) {
			var ids [2]struct{ ID string }
			for i := range ids {
				p.check(p.branch.Ask(p.ctx, &ids[i], "backup", "--host", "db", "--wait-for", "all", "--stdin-from-command", "--stdin-filename", "db.sql", "--", "echo", fmt.Sprint("dump ", i)))
			}
			p.awaitExactly(p.branch, ids[1].ID)
			p.contains(p.roams(0, "dump", ids[0].ID, "/db.sql"), "dump 0")
			p.contains(p.roams(0, "dump", "latest", "--host", "db", "/db.sql"), "dump 1")
		}},
		"an image": {"0s", func(p placed) {
			if _, err := exec.LookPath("qemu-img"); err != nil {
				p.t.Skip(err)
			}
			var ids [2]struct{ ID string }
			for i := range ids {
				p.shell(fmt.Sprintf("echo disk %d > raw; truncate -s 4M raw; qemu-img convert -f raw -O qcow2 raw vm.qcow2", i))
				p.check(p.branch.Ask(p.ctx, &ids[i], "backup", "--host", "vm", "--wait-for", "all", "--qcow2", filepath.Join(p.source, "vm.qcow2"), "--as", "disk"))
			}
			p.awaitExactly(p.branch, ids[1].ID)
			p.contains(p.roams(0, "dump", ids[0].ID, "/disk"), "disk 0")
		}},
		"a retirement": {"0s", func(p placed) {
			p.place("web", "--host", "web", "--sites", p.a.Name)
			id := p.backup(p.a)
			p.place("web", "--host", "web", "--sites", p.a.Name, "--copies", "2")
			p.awaitExactly(p.b, id)
			kill(p.a.Nodes...)
			p.eventually("the retirement", func() bool { return p.b.Ask(p.ctx, nil, "site", "retire", p.a.Name) == nil })
			p.awaitStatus(p.branch, "too few keepers", func(s *api.SiteStatus) bool { return s.TooFewKeepers == 1 })
			if found := p.findings(p.branch); !slices.Contains(found, api.TooFewKeepers) {
				p.t.Fatalf("the report finds %v", found)
			}
			p.restores(id)
		}},
	} {
		t.Run(name, func(t *testing.T) { c.test(startPlaced(t, c.trash)) })
	}
}

// warnsRelease05 makes the calls with which that release's `snapshots` and `find` ask whether a site's list is complete.
func (p placed) warnsRelease05(site *mesh.Site, want bool) {
	p.t.Helper()
	profile, err := config.LoadProfile(p.Profile)
	p.check(err)
	calls := rpc.NewClient(profile.Credentials, rpc.Options{})
	defer calls.Close()
	caveat, err := api.Completeness.Call(p.ctx, calls, site.Nodes[0].Address, nil)
	if p.check(err); strings.Contains(caveat.Rebuilding, "only a share") != want {
		p.t.Errorf("site %s has the caveat %q", site.Name, caveat.Rebuilding)
	}
	_, err = api.Snapshots.Call(p.ctx, calls, site.Nodes[0].Address, &api.SnapshotsRequest{Complete: true})
	if (err != nil) != want || want && rpc.CodeOf(err) != rpc.Rebuilding {
		p.t.Errorf("a complete list at site %s: %v", site.Name, err)
	}
}

func TestNoCommandPassesOffABranchsShareAsTheWhole(t *testing.T) {
	p := startPlaced(t, "0s")
	ids := p.nights(2)
	p.check(os.WriteFile(filepath.Join(p.source, "needle"), []byte("found"), 0o600))
	newest := p.backup(p.a, "--wait-for", "all")
	p.awaitStatus(p.branch, "the branch to hear of all", func(s *api.SiteStatus) bool { return s.Snapshots.Elsewhere >= 2 && s.Snapshots.Pending == 0 })
	p.awaitPlaced(p.Sites...)
	ids = append(ids, newest)

	p.contains(p.roams(0, "snapshots"), "warning: site "+p.branch.Name+" keeps only a share", p.a.Name, "--everywhere")
	p.lacks(string(harness.Exits(t, 0, p.a, nil, "snapshots").Stderr), "warning")
	p.warnsRelease05(p.branch, true)
	p.warnsRelease05(p.a, false)
	p.lacks(p.roams(0, "snapshots", "--host", "other-*"), "warning")
	p.contains(p.roams(0, "snapshots", "--everywhere", "--json"), ids...)
	p.contains(p.roams(0, "snapshots", "latest", "--json"), newest)
	p.restoresLatest(p.branch, newest)
	p.restores(ids[0])
	p.refused(p.branch, p.a.Name, "restore", ids[0], "--target", t.TempDir())
	p.refused(p.branch, p.a.Name, "restore", "latest", "--host", "web", "--target", t.TempDir())
	p.contains(p.roams(0, "find", "needle"), newest[:8])
	p.refused(p.branch, p.a.Name, "find", "needle")
	p.contains(p.roams(0, "diff", ids[0], newest), "needle")
	p.contains(p.roams(0, "restore-hosts", "web", "--target", t.TempDir(), "--json"), newest)
	p.contains(p.roams(0, "test-restore", "--host", "web", "--json"), newest)
	p.contains(p.roams(0, "hold", "--host", "web", "--json"), ids...)
	p.refused(p.branch, "keeps only a share", "hold", "--remove", "--host", "web")
	p.contains(p.roams(0, "export", "--host", "web", "--to", t.TempDir(), "--json"), ids...)
	p.refused(p.branch, "does not keep host web", "hurry", ids[0])
	p.refused(p.a, "only "+strings.ReplaceAll(names(p.a, p.b), ",", ", "), "backup", p.source, "--host", "web", "--wait-for", "3")
	copied := p.backup(p.branch, "--wait-for", "3")
	p.eventually("a report without findings", func() bool { return len(p.findings(p.branch)) == 0 })
	p.contains(p.signIn(p.Profile).ask(http.StatusOK, http.MethodGet, at(p.branch.Nodes[0], "/dataset?host=web&name=default")), "kept elsewhere")

	kill(p.b.Nodes...)
	p.contains(p.roams(0, "snapshots", "--everywhere"), "warning: the answer may be incomplete", p.b.Name, ids[0][:8])
	p.contains(p.roams(0, "find", "needle"), newest[:8])
	p.roams(0, "host", "add", "web", "--out", filepath.Join(p.source, "..", "web.profile"))
	own := p.backup(p.branch)
	kill(p.a.Nodes...)
	for _, profile := range []string{p.Profile, filepath.Join(p.source, "..", "web.profile")} { // A host reads the manifests itself.
		p.contains(p.roams(1, "find", "needle", "--profile", profile), "in "+own[:8], "could not be searched")
	}
	p.contains(p.roams(0, "test-restore", "--host", "web"), own[:8])
	p.run(p.branch, "forget", own, copied)
	p.contains(p.roams(10, "test-restore", "--host", "web"), "does not keep")
}

func TestAMountAtABranchShowsWhatTheKeepersHave(t *testing.T) {
	if _, err := os.Stat("/dev/fuse"); err != nil || os.Geteuid() != 0 {
		t.Skip("mounting needs root and /dev/fuse")
	}
	p := startPlaced(t, "0s")
	ids, point := p.nights(2), t.TempDir()
	mount := p.branch.Command(nil, "mount", point)
	stdout, err := mount.StdoutPipe()
	p.check(err)
	p.check(mount.Start())
	defer func() {
		p.check(mount.Process.Signal(os.Interrupt))
		p.check(mount.Wait())
	}()
	_, err = bufio.NewReader(stdout).ReadString('\n')
	p.check(err)
	for _, id := range ids {
		if got := p.list(filepath.Join(point, "ids", id[:6], p.source)); !maps.Equal(got, p.saved[id]) {
			t.Errorf("the mount shows %.8s as %v", id, got)
		}
	}
}

func TestPlacementRefusesWhatItCannotFollow(t *testing.T) {
	p := startPlaced(t, "0s")
	both := names(p.a, p.b)
	for said, args := range map[string][]string{
		"no site \"oslo\"":       {"web", "--host", "web", "--sites", "oslo"},
		"no site \"lyon\"":       {"web", "--host", "web", "--sites", p.a.Name, "--only", p.a.Name + ",lyon"},
		"twice":                  {"web", "--host", "web", "--sites", p.a.Name + "," + p.a.Name},
		"--only leaves it out":   {"web", "--host", "web", "--sites", both, "--only", p.a.Name},
		"--only is empty":        {"web", "--host", "web", "--sites", both, "--only", ""},
		"--copies must be at le": {"web", "--host", "web", "--sites", both, "--copies", "1"},
		"asks for 3 copies":      {"web", "--host", "web", "--sites", p.a.Name, "--copies", "3"},
		"must be at least 1":     {"web", "--host", "web", "--sites", both, "--recent", "0"},
		"needs --host":           {"web", "--sites", both},
		"takes no --host":        {"default", "--host", "web", "--sites", both},
		"not a host's name":      {"web", "--host", "a/b", "--sites", both},
		"the rule's name":        {"a b", "--host", "web", "--sites", both},
	} {
		p.refused(p.branch, said, append([]string{"placement", "set", "--kit", p.Kit}, args...)...)
	}
	p.refused(p.branch, "recovery kit", "placement", "set", "web", "--host", "web", "--sites", both)
	p.refused(p.branch, "no placement rule", "placement", "remove", "web", "--kit", p.Kit)
	p.run(p.branch, "placement", "set", "web", "--host", "web", "--sites", p.a.Name, "--dry-run")
	var rules []api.PlacementState
	if p.check(p.branch.Ask(p.ctx, &rules, "placement", "list")); len(rules) != 1 {
		t.Fatalf("the rules are %+v", rules)
	}

	id := p.backup(p.a, "--wait-for", "all")
	p.run(p.branch, "placement", "remove", "default", "--kit", p.Kit)
	p.awaitExactly(p.branch, id)
	p.contains(p.roams(0, "audit"), "placement/set", "placement/remove")
}
