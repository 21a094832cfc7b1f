//go:build linux

package e2e

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/sample"
	"github.com/meshvault/meshvault/internal/version"
	"github.com/meshvault/meshvault/test/harness"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

// startPair returns two sites that use the latest format between them.
func startPair(t *testing.T) (w *world, a, b *mesh.Site) {
	w = start(t, 2, 3)
	for _, site := range w.Sites {
		w.awaitStatus(site, "the latest format", func(s *api.SiteStatus) bool { return s.Formats.BetweenSites == version.Latest })
	}
	return w, w.Sites[0], w.Sites[1]
}

func TestOldMachinesOfTheOnlyKeeperHandOverToTheNewOnes(t *testing.T) {
	w, keeper, branch := startPair(t)
	w.place("default", "--sites", keeper.Name)
	w.backup(keeper)
	w.awaitStatus(branch, "word of the backup", func(s *api.SiteStatus) bool { return s.Snapshots.Elsewhere == 1 })
	kill(keeper.Nodes...)
	old, atOld := w.replace(keeper, 0)
	w.heal(keeper)

	w.launch(old)
	w.awaitDismissal(old, atOld)
	kill(old.Nodes...)
	w.verify(keeper)
}

func TestAWaitCountsABranchOnlyForARecentCopy(t *testing.T) {
	w, keeper, branch := startPair(t)
	w.place("default", "--sites", keeper.Name)
	w.backup(branch, "--wait-for", "2")
	older := []string{"backup", w.source, "--host", "web", "--time", "2020-01-01 00:00:00", "--wait-for"}
	w.contains(string(harness.Exits(t, 1, branch, nil, append(older, "2")...).Stderr), "only "+keeper.Name+" will have it")
	harness.Exits(t, 0, branch, nil, append(older, "1")...)
}

func TestAHostFollowsItsRuleOnceThatIsChangedAfterALostChange(t *testing.T) {
	for name, change := range map[string]func(w *world, to *mesh.Site){
		"set":     func(w *world, to *mesh.Site) { w.place("hr", "--host", "web", "--sites", to.Name, "--only", to.Name) },
		"removed": func(w *world, to *mesh.Site) { w.run(to, "placement", "remove", "hr", "--kit", w.Kit) },
	} {
		t.Run(name, func(t *testing.T) {
			w, outside, inside := startPair(t)
			backup := []string{"backup", w.source, "--host", "web"}
			w.place("hr", "--host", "web", "--sites", outside.Name)

			// The fence never leaves its site. So all that the other site has is older than what the host has heard.
			kill(outside.Nodes...)
			w.run(inside, "placement", "set", "hr", "--host", "web", "--sites", inside.Name, "--only", inside.Name, "--kit", w.Kit)
			w.run(inside, backup...)
			w.destroy(inside.Nodes...)
			w.restart(outside)
			w.eventually("a change that knows nothing of the loss", func() bool {
				return outside.Ask(w.ctx, nil, "placement", "set", "hr", "--host", "web", "--sites", outside.Name, "--recent", "2", "--kit", w.Kit) == nil
			})
			w.eventually("the retirement", func() bool { return outside.Ask(w.ctx, nil, "site", "retire", inside.Name) == nil })
			w.contains(string(harness.Exits(t, 12, outside, nil, backup...).Stderr), "fence")
			w.place("lab", "--host", "lab", "--sites", outside.Name)
			w.place("all", "--host", "*", "--sites", outside.Name)
			w.contains(string(harness.Exits(t, 12, outside, nil, backup...).Stderr), "fence")

			change(w, outside)
			if id := w.backup(outside); !slices.Contains(w.listed(outside), id) {
				t.Errorf("%.8s is not listed", id)
			}
		})
	}
}

func TestRenamedAndEncryptedSourcesAreFlaggedAfterABackupAtABranch(t *testing.T) {
	w, keeper, branch := startPair(t)
	w.place("default", "--sites", keeper.Name)
	folder := t.TempDir()
	night := func(at *mesh.Site, suffix string, content func(i int) []byte) {
		args := []string{"backup", "--host", "files", "--wait-for", "all"}
		for i := range 20 {
			args = append(args, filepath.Join(folder, fmt.Sprint("doc", i, suffix)))
			w.check(os.WriteFile(args[len(args)-1], content(i), 0o600))
		}
		w.run(at, args...)
	}
	for range 2 {
		night(keeper, ".txt", func(i int) []byte { return fmt.Append(nil, rand.New(rand.NewPCG(uint64(i), 0)).Perm(15_000)) })
	}
	w.awaitStatus(branch, "word of both", func(s *api.SiteStatus) bool { return s.Snapshots.Elsewhere == 2 })
	w.check(errors.Join(os.RemoveAll(folder), os.Mkdir(folder, 0o700)))
	night(branch, ".locked", func(i int) []byte { return sample.Noise(uint64(i), 80_000) })
	w.eventually("the keeper to flag the snapshot", func() bool {
		var listed []struct{ Rewritten bool }
		return keeper.Ask(w.ctx, &listed, "snapshots") == nil && slices.Contains(listed, struct{ Rewritten bool }{true})
	})
}

func TestOldMachinesHandOverToTheNewOnesWhileTheOtherKeeperIsGone(t *testing.T) {
	w := start(t, 3, 3)
	keeper, gone, branch := w.Sites[0], w.Sites[1], w.Sites[2]
	w.place("default", "--sites", names(keeper, gone))
	w.destroy(gone.Nodes...)
	id := w.backup(keeper)
	w.awaitStatus(branch, "word of the backup", func(s *api.SiteStatus) bool { return s.Snapshots.Elsewhere == 1 })
	kill(keeper.Nodes...)
	old, _ := w.replace(keeper, 0)
	w.launch(keeper)
	w.launch(old)
	w.eventually("the new machines to have the snapshot", func() bool {
		var listed []struct{ ID string }
		return keeper.Ask(w.ctx, &listed, "snapshots") == nil && len(listed) == 1 && listed[0].ID == id
	})
}
