//go:build linux

package e2e

import (
	"cmp"
	"encoding/json"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/cli"
	"github.com/meshvault/meshvault/test/harness"
	"github.com/meshvault/meshvault/test/lab/mesh"
	"github.com/meshvault/meshvault/test/lab/proc"
)

// twin is a mesh in which host web has saved srv once, and then srv/pay twice with a file left out. Commands run at its first site, without --site.
type twin struct {
	placed
	// ids has the snapshots by their labels: old, pay1 and pay2.
	ids map[string]string
}

// twinKind says how a twin differs from the plain mesh.
type twinKind struct {
	rule, fence, central bool
	// backlog says that the first site has heard of the snapshots, and has yet to fetch them.
	backlog bool
	// down is how many of the two other sites are stopped. With both, a command may refuse.
	down int
}

func startTwin(t *testing.T, kind twinKind) twin {
	t.Parallel()
	w := startWith(t, mesh.Config{Sites: 3, Trash: "1h"})
	tw := twin{placed{w, w.Sites[0], w.Sites[1], w.Sites[2]}, map[string]string{}}
	keepers := []string{"web", "--host", "web", "--sites", names(tw.a, tw.b)}
	if kind.fence {
		w.place(append(keepers, "--only", names(tw.a, tw.b))...)
	} else if kind.rule {
		w.place(keepers...)
	}
	w.check(os.MkdirAll(filepath.Join(w.source, "pay"), 0o700))
	for _, name := range []string{"share.txt", "pay/march.txt", "pay/open.tmp"} {
		w.check(os.WriteFile(filepath.Join(w.source, name), []byte(name), 0o600))
	}
	if kind.backlog {
		w.check(os.WriteFile(filepath.Join(w.source, "pay", "large"), fenced{placed: tw.placed}.noise(32<<20, ""), 0o600))
		w.run(tw.branch, "limit", "set", tw.branch.Name, "100kbit")
		for _, site := range []*mesh.Site{tw.a, tw.b} {
			w.eventually("the limit to arrive", func() bool { return strings.Contains(string(w.run(site, "limit", "list")), tw.branch.Name) })
		}
	}
	if kind.central {
		w.enrolAgent(tw.a, "web")
	}
	for _, label := range []string{"old", "pay1", "pay2"} {
		tw.ids[label] = tw.save(kind, map[bool]string{true: w.source, false: filepath.Join(w.source, "pay")}[label == "old"])
	}
	all := []string{tw.ids["old"], tw.ids["pay1"], tw.ids["pay2"]}
	w.awaitExactly(tw.a, all...)
	w.awaitExactly(tw.b, all...)
	tw.awaitKnown(kind)
	for _, site := range []*mesh.Site{tw.a, tw.b}[:kind.down] {
		for _, node := range site.Nodes {
			node.Kill()
		}
	}
	return tw
}

func (tw twin) save(kind twinKind, path string) string {
	if kind.central {
		tw.run(tw.a, "job", "set", "files", "--host", "web", "--path", path, "--exclude", "*.tmp")
		return tw.runJob(0, tw.a, "files", "web")[0].Snapshot
	}
	var reply struct{ ID string }
	tw.check(json.Unmarshal(tw.run(tw.a, "backup", path, "--host", "web", "--dataset", "files", "--exclude", "*.tmp"), &reply))
	return reply.ID
}

// awaitKnown waits until the first site has heard that both other sites list the newest snapshot, and so the earlier ones.
func (tw twin) awaitKnown(kind twinKind) {
	tw.eventually("the first site to know where they are", func() bool {
		var report struct{ Datasets []api.DatasetReport }
		_ = json.Unmarshal(harness.Run(tw.t, tw.branch, nil, "report", "--all").LastLine(), &report) // Without a report it goes on waiting.
		return slices.ContainsFunc(report.Datasets, func(row api.DatasetReport) bool {
			return row.Snapshot.String() == tw.ids["pay2"] && slices.Contains(row.Sites, tw.a.Name) && slices.Contains(row.Sites, tw.b.Name)
		})
	})
	if !kind.rule && !kind.fence && !kind.backlog {
		tw.awaitExactly(tw.branch, slices.Collect(maps.Values(tw.ids))...)
	}
}

// answer returns the labels of the snapshots that some output names.
func (tw twin) answer(output []byte) string {
	var labels []string
	for label, id := range tw.ids {
		if strings.Contains(string(output), id[:8]) {
			labels = append(labels, label)
		}
	}
	return strings.Join(slices.Sorted(slices.Values(labels)), " ")
}

// twinRow is a command line, in which SRV, PAY and DIR stand for folders and OLD for an ID.
// want is the snapshots that its output names in the plain mesh, or else all of that output.
type twinRow struct{ line, want string }

// twinRows run in this order, and the last ones change things.
var twinRows = []twinRow{
	{"snapshots --everywhere --host web --path PAY --latest 1", "pay2"},
	{"export --host web --path PAY --to DIR --json", "pay1 pay2"},
	{"export latest --host * --path SRV --to DIR --json", "old"},
	{"find --host web --path SRV march.txt", "old"},
	{"find --host web -s latest --path PAY march.txt", "pay2"},
	{"restore latest --host web --path SRV --target DIR --json", "old"},
	{"restore latest:PAY --host web --target DIR --json", "pay2"},
	{"restore-hosts * --path PAY --target DIR --json", "pay2"},
	{"ls latest:PAY --host web --json", "pay1 pay2"}, // It names its parent too.
	{"diff OLD latest --host web --json", "old pay2"},
	{"dump latest:PAY/march.txt --host web --path SRV", "pay/march.txt"},
	{"test-restore --host web --dataset files --json", "pay2"},
	{"report --all --json", "pay2"},
	{"forget --host web --path SRV --dry-run", "old"},
	{"forget --host web --path SRV/share.txt --dry-run", ""},
	{"lock --host web --path PAY --latest 1 --for 1h --yes --json", "pay2"},
	{"hold --host * --last-good --path PAY --json", "pay2"},
	{"hold --remove --host web --path PAY --yes --json", "pay2"},
	{"forget --host web --path SRV --yes --json", "old"},
	{"forget OLD --json", "old"},
	{"trash --host web", "old"},
	{"find --host web --trash share.txt", "old"},
	{"undelete OLD --json", "old"},
}

func (tw twin) ask(line string) proc.Result {
	folders := strings.NewReplacer("SRV", tw.source, "PAY", filepath.Join(tw.source, "pay"), "DIR", tw.t.TempDir(), "OLD", tw.ids["old"])
	args := strings.Fields(line)
	for i := range args {
		args[i] = folders.Replace(args[i])
	}
	return tw.anywhere(tw.branch, args...)
}

// expect demands the plain mesh's answer, apart from two differences that are meant.
func (tw twin) expect(kind twinKind, row twinRow) {
	said, want := tw.ask(row.line), row.want
	got := cmp.Or(tw.answer(said.Stdout), string(said.Stdout))
	fails, mayFail := want == "", false
	switch command, _, _ := strings.Cut(row.line, " "); {
	case command == "report": // A site that is down is a finding.
		mayFail = true
	case command == "test-restore" && !kind.central: // Without a central job, the old path is a job of its own.
		want = "old " + want
	case kind.backlog && strings.HasPrefix(row.line, "forget --host"): // It ends only what the site lists, and says where the rest is.
		want, fails = "", true
		tw.contains(string(said.Stderr), "has yet to fetch", tw.a.Name)
	}
	if got != want || (said.Exit != 0) != fails && !mayFail {
		tw.t.Errorf("`%s` exits %d and answers %.300q, not %q: %s", row.line, said.Exit, got, want, said.Stderr)
	}
}

// notInTheTable says why a command has no row.
var notInTheTable = map[string]string{
	"it chooses no snapshots": "agent audit backup completion credential disk enrol expect help host init job kit limit node operator " +
		"placement quota serve site token up version",
	"it is about one site's own data or work":            "check gc hurry runs seed status usage",
	"it runs until it is stopped, and has its own tests": "console image mount",
	"it goes by all of the catalog, and takes no paths":  "bucket policy",
}

func TestEveryCommandIsInTheTableOfTwins(t *testing.T) {
	t.Parallel()
	known := strings.Fields(strings.Join(slices.Collect(maps.Values(notInTheTable)), " "))
	for _, row := range twinRows {
		known = append(known, strings.Fields(row.line)[0])
	}
	var commands strings.Builder
	if cli.Run(t.Context(), []string{"__complete", ""}, nil, &commands, io.Discard); !strings.Contains(commands.String(), "forget\t") {
		t.Fatalf("the commands are %q", commands.String())
	}
	for line := range strings.Lines(commands.String()) {
		if name, _, isCommand := strings.Cut(line, "\t"); isCommand && !slices.Contains(known, name) {
			t.Errorf("%s has no row in twinRows, and no reason in notInTheTable", name)
		}
	}
}

func TestEveryCommandMeansTheSameSnapshotsInEveryTwin(t *testing.T) {
	t.Parallel()
	for name, kind := range map[string]twinKind{
		"plain":                  {},
		"a rule":                 {rule: true},
		"a fence":                {fence: true},
		"a backlog":              {backlog: true},
		"a central job":          {central: true},
		"a fenced central job":   {fence: true, central: true},
		"a fence, a keeper down": {fence: true, down: 1},
	} {
		t.Run(name, func(t *testing.T) {
			tw := startTwin(t, kind)
			for _, row := range twinRows {
				tw.expect(kind, row)
			}
		})
	}
}

func TestWhatNoSiteInReachCanTellIsNamedAndNeverEnded(t *testing.T) {
	tw := startTwin(t, twinKind{fence: true, down: 2})
	// The record's hash shows that old has just the source SRV, but not that the others lack it.
	for _, c := range []struct {
		twinRow
		exit  int
		named string
	}{
		{twinRow{"forget --host web --path SRV --yes --json", ""}, 1, "pay1 pay2"},
		{twinRow{"lock --host web --path SRV --for 1h --yes --json", "old"}, 1, "pay1 pay2"},
		{twinRow{"hold --host web --path SRV --json", "old pay1 pay2"}, 4, "pay1 pay2"},
		{twinRow{"hold --remove --host web --path SRV --yes --json", ""}, 1, "pay1 pay2"},
		{twinRow{"restore-hosts * --path /elsewhere --target DIR", "pay2"}, 1, ""},
		{twinRow{"export latest --host * --path /elsewhere --to DIR", ""}, 1, "pay2"},
		{twinRow{"find --host web --path /elsewhere march.txt", ""}, 1, "old pay1 pay2"},
		{twinRow{"trash", ""}, 0, ""},
	} {
		if said := tw.ask(c.line); said.Exit != c.exit || tw.answer(said.Stdout) != c.want || tw.answer(said.Stderr) != c.named {
			t.Errorf("`%s` exits %d, and says\n%s%s", c.line, said.Exit, said.Stdout, said.Stderr)
		}
	}
}

func TestLatestBesideASnapshotThatIsOnItsWay(t *testing.T) {
	t.Parallel()
	w := startWith(t, mesh.Config{Sites: 2, Trash: "1h"})
	here, origin := w.Sites[0], w.Sites[1]
	tw := twin{placed{w, origin, origin, here}, map[string]string{}}
	w.check(os.WriteFile(filepath.Join(w.source, "letter"), nil, 0o600))
	tw.ids["old"] = tw.save(twinKind{}, w.source)
	w.awaitExactly(here, tw.ids["old"])
	w.run(here, "limit", "set", here.Name, "100kbit")
	w.eventually("the limit to arrive", func() bool { return strings.Contains(string(w.run(origin, "limit", "list")), here.Name) })
	w.check(os.WriteFile(filepath.Join(w.source, "large"), fenced{placed: tw.placed}.noise(32<<20, ""), 0o600))
	tw.ids["new"] = tw.save(twinKind{}, w.source)
	w.eventually("news of it", func() bool { return tw.answer(tw.ask("find --host web --latest 1 letter").Stdout) == "new" })
	expect := func(line string, exit int, want, named string) {
		if said := tw.ask(line); said.Exit != exit || tw.answer(said.Stdout) != want || tw.answer(said.Stderr) != named {
			t.Errorf("`%s` exits %d, and says\n%s%s", line, said.Exit, said.Stdout, said.Stderr)
		}
	}
	expect("forget --host web --latest 1 --yes --json", 1, "", "new")
	expect("hold --remove --host web --latest 1 --yes --json --site "+here.Name, 1, "", "new")
	w.refused(here, "1 snapshot of", "lock", "--host", "web", "--latest", "1", "--for", "1h")

	for _, node := range origin.Nodes {
		node.Kill()
	}
	expect("export --host web --latest 1 --to DIR --json", 1, "old", "new")
	expect("find --host web --latest 1 letter", 1, "old", "new")
	expect("lock --host web --latest 1 --for 1h --yes --json", 4, "new old", "new")
}

func TestAChangeOfACentralJobsPathsIsNoDeletion(t *testing.T) {
	tw := startTwin(t, twinKind{central: true})
	if said := tw.ask("restore latest:SRV --host web --target DIR"); said.Exit != 1 || tw.answer(said.Stderr) != "old pay2" {
		t.Errorf("latest of the wider path exits %d: %s", said.Exit, said.Stderr)
	}
	target, share := t.TempDir(), filepath.Join(tw.source, "share.txt")
	night := func(paths ...string) (kept bool) {
		tw.run(tw.a, append([]string{"job", "set", "files", "--host", "web", "--path"}, paths...)...)
		tw.runJob(0, tw.a, "files", "web")
		tw.anywhere(tw.a, "restore-hosts", "web", "--target", target)
		_, err := os.Stat(filepath.Join(target, "web", "files", share))
		return err == nil
	}
	tw.change(1 << 20) // So that no snapshot seems shrunken, after which nothing is deleted anyway.
	if !night(filepath.Join(tw.source, "*")) || !night(filepath.Join(tw.source, "*.bin"), filepath.Join(tw.source, "pay")) {
		t.Error("restore-hosts has deleted a file that the host still has")
	}
	night(filepath.Join(tw.source, "*"))
	if tw.check(os.Remove(share)); night(filepath.Join(tw.source, "*")) {
		t.Error("restore-hosts has kept a file that the same wildcard no longer matches")
	}
}

func TestOptionsThatWouldNotNarrowAChangeAreRefused(t *testing.T) {
	w := start(t, 1, 3)
	id := w.backup(w.Sites[0])
	for _, flag := range []string{"--tag", "--path"} {
		w.refused(w.Sites[0], flag+" is empty", "forget", "--host", "web", flag, "", "--yes")
	}
	w.refused(w.Sites[0], "--dataset does not narrow", "forget", id, "--dataset", "other")
	w.awaitExactly(w.Sites[0], id)
}

func TestSnapshotsTellsTheJobsOfAFencedHostApart(t *testing.T) {
	tw := startTwin(t, twinKind{fence: true})
	var list []struct{ Job string }
	if tw.check(tw.a.Ask(tw.ctx, &list, "snapshots")); len(list) != 3 || list[0].Job == list[1].Job || list[1].Job != list[2].Job {
		t.Errorf("the jobs are %v", list)
	}
}
