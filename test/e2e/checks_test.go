//go:build linux

package e2e

import (
	"encoding/json"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/meshvault/meshvault/test/harness"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

func TestATestRestoreReadsAJobThatRunsSeldom(t *testing.T) {
	w := start(t, 1, 3)
	site := w.Sites[0]
	nightly := filepath.Dir(w.write(filepath.Join(t.TempDir(), "file"), "text"))
	var monthly struct{ ID string }
	for _, age := range []int{42, 12} {
		w.change(1 << 10)
		date := time.Now().AddDate(0, 0, -age).Format(time.RFC3339)
		w.check(json.Unmarshal(w.run(site, "backup", w.source, "--host", "web", "--time", date), &monthly))
	}
	w.run(site, "backup", nightly, "--host", "web")
	if out, _ := w.say(0, "test-restore", "--host", "web"); !strings.Contains(out, monthly.ID[:8]) || strings.Count(out, "passed") != 2 {
		t.Errorf("the monthly job's newest is %.8s, and the test says: %s", monthly.ID, out)
	}
}

func TestATestRestoreReadsAJobThatRanOnceAndOneThatSeemsReplaced(t *testing.T) {
	w := start(t, 1, 3)
	site := w.Sites[0]
	folder := func() string { return filepath.Dir(w.write(filepath.Join(t.TempDir(), "archive"), "text")) }
	once, srv, etc := folder(), folder(), folder()
	w.write(filepath.Join(etc, "hosts"), "text")
	w.run(site, "backup", once, "--host", "web", "--time", time.Now().AddDate(0, 0, -12).Format(time.RFC3339))
	w.run(site, "backup", srv, "--host", "web")
	w.run(site, "backup", srv, etc, "--exclude", "archive", "--host", "web")
	if out, _ := w.say(0, "test-restore", "--host", "web"); strings.Count(out, "passed") != 3 {
		t.Errorf("there are three jobs, and the test says: %s", out)
	}
}

func TestAnUnknownIDNamesTheSiteThatCouldNotBeAsked(t *testing.T) {
	w := start(t, 2, 3)
	if _, said := w.say(1, "restore", "abcd1234", "--target", t.TempDir()); strings.Contains(said, "could not be asked") {
		t.Errorf("with both sites up: %s", said)
	}
	kill(w.Sites[1].Nodes...)
	if _, said := w.say(1, "restore", "abcd1234", "--target", t.TempDir()); !strings.Contains(said, w.Sites[1].Name+" could not be asked") {
		t.Errorf("with one site down: %s", said)
	}
}

func TestACheckFailsWhileTheTrashAwaitsRepair(t *testing.T) {
	w, id := withTrash(t)
	a, b := w.Sites[0], w.Sites[1]
	kill(b.Nodes...)
	w.heal(a) // so that no shard lands later, unharmed
	w.harm(a, ruin)
	for range 2 {
		if out, _ := w.say(1, "check", "--read-data", "--site", a.Name); !strings.Contains(out, id[:8]) || !strings.Contains(out, "in the trash") {
			t.Errorf("the check says: %s", out)
		}
	}
	w.heal(b)
	w.eventually("the repair", func() bool { return harness.Run(t, a, nil, "check").Exit == 0 })
	w.undelete(id)
}

// To forget a snapshot is how an operator accepts its loss.
func TestACheckCountsALostSnapshotThatWasForgottenButPasses(t *testing.T) {
	t.Parallel()
	w := startWith(t, mesh.Config{Sites: 1, Nodes: 3, Trash: "168h"})
	site := w.Sites[0]
	id := w.backup(site)
	w.heal(site)
	w.harm(site, ruin)
	w.say(1, "check", "--read-data")
	w.run(site, "forget", id)
	if out, _ := w.say(0, "check", "--read-data"); !strings.Contains(out, "1 snapshot in the trash") || strings.Contains(out, "Every snapshot is whole") {
		t.Errorf("the check says: %s", out)
	}
}
