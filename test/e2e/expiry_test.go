//go:build linux

package e2e

import (
	"slices"
	"strings"
	"testing"

	"github.com/meshvault/meshvault/internal/api"
)

// These sites have no trash period, so each releases an expiry as soon as it hears of it.
func TestAForgetYieldsToAHoldAndWaitsForEverySite(t *testing.T) {
	w := start(t, 2, 3)
	a, b := w.Sites[0], w.Sites[1]
	id := w.backup(a, "--wait-for", "all")
	w.run(a, "hold", "latest", "--host", "web")
	w.refused(a, "is held", "forget", id)
	if out, warning := w.say(0, "hold", "--remove", id); !strings.Contains(out, "Removed the hold on") || strings.Contains(warning, "knows of no hold") {
		t.Errorf("the removal of a hold says %q, and warns %q", out, warning)
	}
	out, warning := w.say(0, "hold", "--remove", id)
	w.contains(out, "Found no hold on", id[:8])
	w.contains(warning, "warning: this site knows of no hold on", id[:8], "one that it has yet to hear of will stay")
	w.refused(a, "no snapshot", "forget", id, "feedbeef")

	kill(b.Nodes...)
	w.run(a, "forget", id[:8])
	w.eventually("the trash to wait for the other site alone", func() bool {
		var trash []api.Trashed
		w.check(a.Ask(w.ctx, &trash, "trash"))
		return len(trash) == 1 && trash[0].Released && slices.Equal(trash[0].WaitingFor, []string{b.Name})
	})
	w.refused(a, "may still be in the trash at "+b.Name, "undelete", id)

	w.heal(b)
	w.eventually("the snapshot to be freed", func() bool {
		var trash []api.Trashed
		w.check(a.Ask(w.ctx, &trash, "trash"))
		return len(trash) == 0 && len(w.listed(b)) == 0
	})
}

func TestAPolicyWaitsForASiteUntilItIsRetired(t *testing.T) {
	w := start(t, 2, 3)
	a, b := w.Sites[0], w.Sites[1]
	first, second := w.backup(a, "--wait-for", "all"), w.backup(a, "--wait-for", "all")
	w.refused(a, "still answers", "site", "retire", b.Name)
	kill(b.Nodes...)
	third := w.backup(a)

	w.refused(a, "would expire nearly everything", "policy", "set", "all", "--host", "*", "--keep-last", "0")
	w.floorOff(a)
	w.run(a, "policy", "set", "all", "--host", "*", "--keep-last", "1")
	w.run(a, "policy", "apply")
	if listed := w.listed(a); len(listed) != 2 || slices.Contains(listed, first) {
		t.Fatalf("the site lists %.8s, want %.8s, which both sites have, and %.8s", listed, second, third)
	}

	w.run(a, "site", "retire", b.Name)
	w.run(a, "policy", "apply")
	if listed := w.listed(a); !slices.Equal(listed, []string{third}) {
		t.Fatalf("the site lists %.8s, want %.8s", listed, third)
	}
}
