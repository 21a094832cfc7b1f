//go:build linux

package e2e

import (
	"bufio"
	"io"
	"strings"
	"testing"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

func TestBackupsLeaveAFullSite(t *testing.T) {
	w := start(t, 2, 3)
	full, other := w.Sites[0], w.Sites[1]
	w.smallDisks(full)
	w.fill(full.Nodes...)
	w.awaitStatus(full, "three full nodes", func(s *api.SiteStatus) bool { return len(s.Warnings) >= len(full.Nodes) })
	w.change(1 << 20)
	for _, source := range [][]string{{w.source}, {"--dataset", "db", "--stdin-from-command", "--", "echo", "dump"}} {
		if r := w.backupExits(0, source...); r.Origin != other.Name {
			t.Errorf("%q: %+v", source, r)
		}
	}

	// With nowhere to go, the refusal is the news, and not that the other site is down.
	kill(other.Nodes...)
	w.change(1 << 20)
	if _, said := w.say(1, "backup", w.source); !strings.Contains(said[strings.LastIndex(said, "meshvault:"):], "is full") {
		t.Errorf("it said %q", said)
	}
}

// backupUntil starts a backup, and returns once it has said the given text. finish demands that it succeed.
func (w *world) backupUntil(text string, flags ...string) (finish func()) {
	w.t.Helper()
	w.change(1 << 20)
	cmd := w.Sites[0].Command(nil, append([]string{"backup", w.source, "--host", "web"}, flags...)...)
	stderr, err := cmd.StderrPipe()
	w.check(err)
	w.check(cmd.Start())
	w.t.Cleanup(func() { _ = cmd.Process.Kill() }) // It has usually ended.
	for lines := bufio.NewScanner(stderr); !strings.Contains(lines.Text(), text); {
		if !lines.Scan() {
			w.t.Fatalf("the backup ended without saying %q", text)
		}
	}
	return func() {
		w.t.Helper()
		rest, _ := io.ReadAll(stderr)
		if err := cmd.Wait(); err != nil {
			w.t.Fatalf("%v: %s", err, rest)
		}
	}
}

func TestABackupReturnsToASiteThatHasComeBack(t *testing.T) {
	w := start(t, 3, 3)
	first, second, last := w.Sites[0], w.Sites[1], w.Sites[2]
	kill(first.Nodes...)
	kill(last.Nodes...)
	kill(second.Nodes[1:]...)
	second.Nodes[0].Pause() // It holds the host up until it resumes, and then for seconds more.
	finish := w.backupUntil("trying " + second.Name)
	w.heal(first)
	second.Nodes[0].Resume()
	finish()
	w.expectOneSnapshot(first)
}

func TestABackupKeepsTryingForAsLongAsItIsTold(t *testing.T) {
	w := start(t, 1, 3)
	site := w.Sites[0]
	kill(site.Nodes...)
	w.backupExits(10, w.source, "--retry-for", "300ms")
	finish := w.backupUntil("trying again in", "--retry-for", "2m")
	w.heal(site)
	finish()
	w.expectOneSnapshot(site)
}

func (w *world) expectOneSnapshot(site *mesh.Site) {
	w.t.Helper()
	if listed := w.listed(site); len(listed) != 1 {
		w.t.Fatalf("%s lists %v", site.Name, listed)
	}
}
