//go:build linux

package e2e

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/test/harness"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

// withTrash returns two sites, and a snapshot that both have in their trash.
func withTrash(t *testing.T) (w *world, id string) {
	t.Parallel()
	w = startWith(t, mesh.Config{Sites: 2, Nodes: 3, Trash: "168h"})
	id = w.backup(w.Sites[0], "--wait-for", "all")
	w.run(w.Sites[0], "forget", id)
	w.awaitStatus(w.Sites[1], "the expiry", func(s *api.SiteStatus) bool { return s.Snapshots.Trashed == 1 })
	return w, id
}

// undelete demands that the snapshot comes back whole at every site.
func (w *world) undelete(id string) {
	w.t.Helper()
	w.eventually("the undelete to be confirmed", func() bool { return w.Sites[0].Ask(w.ctx, nil, "undelete", id) == nil })
	w.awaitAll(w.Sites...)
}

func TestTheTrashOutlastsTheRebuildOfEachSiteInTurn(t *testing.T) {
	w, id := withTrash(t)
	for _, site := range w.Sites {
		w.destroy(site.Nodes...)
		w.heal(site)
	}
	w.undelete(id)
}

func TestALongTrashOutlastsTheRebuildOfASiteThatHasReleasedIt(t *testing.T) {
	w, id := withTrash(t)
	w.run(w.Sites[1], "trash", "empty", id, "--kit", w.Kit)
	w.eventually("the first site to hear of the release", func() bool {
		var trash []api.Trashed
		return w.Sites[0].Ask(w.ctx, &trash, "trash") == nil && len(trash) == 1 && slices.Equal(trash[0].WaitingFor, []string{w.Sites[0].Name})
	})
	for _, site := range []*mesh.Site{w.Sites[1], w.Sites[0]} {
		w.destroy(site.Nodes...)
		w.heal(site)
	}
	w.undelete(id)
}

// checkData returns what a check finds. The site may have come upon any damage first.
func (w *world) checkData(site *mesh.Site) (found api.CheckResponse) {
	w.t.Helper()
	result := harness.Run(w.t, site, nil, "check", "--read-data")
	if err := json.Unmarshal(result.LastLine(), &found); err != nil || result.Exit != min(found.DamagedSnapshots, 1) {
		w.t.Fatalf("the check exited with %d: %s%s", result.Exit, result.Stdout, result.Stderr)
	}
	return found
}

func TestDamageToTheTrashIsMended(t *testing.T) {
	w, id := withTrash(t)
	for _, site := range w.Sites {
		w.harm(site, editAt(1, slices.Repeat([]byte{1}, 8<<10)...))
		w.checkData(site)
		w.heal(site)
		w.eventually("the repair", func() bool { return w.checkData(site).DamagedSnapshots == 0 })
	}
	w.undelete(id)
}

func TestAnUndeleteOfWhatNoSiteHasFails(t *testing.T) {
	w, id := withTrash(t)
	site := w.Sites[0]
	w.heal(site) // so that no shard lands later, unharmed
	kill(w.Sites[1].Nodes...)
	w.run(site, "site", "retire", w.Sites[1].Name, "--force")
	w.harm(site, ruin)
	if found := w.checkData(site); found.DamagedSnapshots+found.LostInTrash != 1 {
		t.Errorf("the check found %+v", found)
	}
	w.refused(site, "can't be restored", "undelete", id)
}

func TestASnapshotComesBackIfItsSuccessorWasForgottenMeanwhile(t *testing.T) {
	w, network := cutOff(t, 0, 1000)
	first, second := w.Sites[0], w.Sites[1]
	network.Heal()
	w.backup(first, "--wait-for", "all") // The floor keeps this one.
	old := w.backup(first, "--wait-for", "all")
	bad := w.backup(first, "--wait-for", "all")
	network.Partition(1)
	w.run(second, "forget", bad)
	w.run(first, "policy", "set", "all", "--host", "*", "--keep-last", "1")
	w.eventually("the policy to expire the older one", func() bool {
		return first.Ask(w.ctx, nil, "policy", "apply") == nil && strings.Contains(string(w.run(first, "trash")), old)
	})
	network.Heal()
	for _, site := range w.Sites {
		w.eventually("it to be listed again", func() bool {
			listed := string(w.run(site, "snapshots"))
			return strings.Contains(listed, `"id":"`+old) && !strings.Contains(listed, `"id":"`+bad)
		})
	}
}

func TestASiteThatRestartedAloneTakesAHold(t *testing.T) {
	w, id := withTrash(t)
	site, away := w.Sites[0], w.Sites[1]
	kill(away.Nodes...)
	kill(site.Nodes...)
	harness.Heal(t, site)
	w.eventually("the hold to take effect", func() bool {
		_ = site.Ask(w.ctx, nil, "hold", id) // It exits 4, since no second site hears of it.
		var snapshots []struct{ ID string }
		return site.Ask(w.ctx, &snapshots, "snapshots") == nil && len(snapshots) == 1
	})
	w.heal(away)
	w.awaitAll(w.Sites...)
	w.refused(away, "is held", "forget", id)
}
