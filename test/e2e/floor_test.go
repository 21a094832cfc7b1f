//go:build linux

package e2e

import (
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

// floorOff is for tests that count what a policy keeps.
func (w *world) floorOff(site *mesh.Site) {
	w.run(site, "policy", "floor", "--host", "*", "--off", "--kit", w.Kit)
}

// saveAsIs backs up the host's folder without changing it.
func (w *world) saveAsIs(flags ...string) string {
	w.t.Helper()
	var reply struct{ ID string }
	w.check(json.Unmarshal(w.run(w.Sites[0], append([]string{"backup", w.source, "--host", "web"}, flags...)...), &reply))
	w.saved[reply.ID] = w.list(w.source)
	return reply.ID
}

type dryRun struct {
	Snapshots []api.Verdict
	Floor     api.FloorCost
}

func (w *world) tryKeepLast(n string) (plan dryRun) {
	w.t.Helper()
	w.check(w.Sites[0].Ask(w.ctx, &plan, "policy", "set", "all", "--host", "*", "--keep-last", n, "--dry-run"))
	return plan
}

// tryOnceJudged is tryKeepLast once nothing is kept for the lack of a verdict.
func (w *world) tryOnceJudged(n string) (plan dryRun) {
	w.t.Helper()
	w.eventually("every snapshot to be judged", func() bool {
		plan = w.tryKeepLast(n)
		return !slices.ContainsFunc(plan.Snapshots, func(v api.Verdict) bool { return slices.Contains(v.Reasons, "verdict pending") })
	})
	return plan
}

// keepLast applies a policy, frees what it expires, verifies the rest, and returns that.
func (w *world) keepLast(n string) []string {
	w.t.Helper()
	site := w.Sites[0]
	w.run(site, "policy", "set", "all", "--host", "*", "--keep-last", n)
	w.tryOnceJudged(n)
	w.eventually("the policy to be applied", func() bool { return site.Ask(w.ctx, nil, "policy", "apply") == nil })
	w.run(site, "gc")
	listed := w.listed(site)
	maps.DeleteFunc(w.saved, func(id string, _ listing) bool { return !slices.Contains(listed, id) })
	w.verify(site)
	return listed
}

func (w *world) photo(n int) string {
	data, path := make([]byte, 40_000), filepath.Join(w.source, fmt.Sprintf("%d.jpg", n))
	_, _ = w.random.Read(data[copy(data, "\xff\xd8\xff\xe0\x00\x10JFIF\x00"):]) // It never fails.
	w.check(os.WriteFile(path, data, 0o600))
	return path
}

// Before each backup, a twentieth of the photos gives way to noise behind a JPEG header, under new names.
func TestAnAttackThatLooksLikeARotationLeavesAGoodSnapshot(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		goodNights int
		dated      bool
	}{"from the second backup": {1, false}, "from the fifth": {4, false}, "after twenty days": {20, true}} {
		t.Run(name, func(t *testing.T) {
			w, made := start(t, 1, 3), map[string]time.Time{}
			night := func() string {
				date, flags := time.Now(), []string{}
				if c.dated {
					date = date.Add(time.Duration(len(made)-c.goodNights-23) * 24 * time.Hour).Truncate(time.Hour)
					flags = []string{"--time", date.Format(time.DateTime)}
				}
				id := w.saveAsIs(flags...)
				made[id] = date
				return id
			}
			var photos, good []string
			for i := range 100 {
				photos = append(photos, w.photo(i))
			}
			for range c.goodNights {
				good = append(good, night())
			}
			for i, photo := range photos {
				w.check(os.Remove(photo))
				if w.photo(100 + i); i%5 == 4 {
					night()
				}
			}
			for range 3 {
				night()
			}

			plan, listed := w.tryKeepLast("3"), w.keepLast("3")
			if !slices.ContainsFunc(good, func(id string) bool {
				return slices.Contains(listed, id) && made[good[len(good)-1]].Sub(made[id]) <= 7*24*time.Hour
			}) {
				t.Error("no good snapshot is left that is at most a week older than the last")
			}
			named := slices.DeleteFunc(plan.Snapshots, func(v api.Verdict) bool { return !strings.HasPrefix(v.Reasons[0], "floor") })
			if f := plan.Floor; len(named) != f.Snapshots || len(listed) != 3+f.Snapshots || f.Snapshots > 1+len(made)/7 || f.EventualBytes <= f.Bytes {
				t.Errorf("%d snapshots are left; the dry run named the floor for %d, and said that it adds %+v", len(listed), len(named), f)
			}
		})
	}
}

func TestWhatWasKeptForAFlawStaysWhenAMeshIsUpgraded(t *testing.T) {
	w, install := startPrevious(t, 1, 3, "0s")
	for i := range 50 {
		w.check(os.WriteFile(w.photo(i), []byte(strings.Repeat(fmt.Sprintf("line of %02d", i), 4000)), 0o600))
	}
	var ids []string
	for night := range 12 {
		if night >= 4 { // Text turns to noise, too slowly for a flag.
			w.photo(night)
		}
		ids = append(ids, w.saveAsIs())
	}
	var forFlaws []string
	for _, v := range w.tryOnceJudged("1").Snapshots {
		if v.Keep && v.ID.String() != ids[len(ids)-1] {
			forFlaws = append(forFlaws, v.ID.String())
		}
	}
	if len(forFlaws) == 0 {
		t.Skip("that release keeps nothing for a slow attack")
	}

	for _, n := range w.Nodes() {
		n.Stop()
	}
	install("")
	w.upgrade(w.Nodes()...)
	w.check(w.WaitHealthy(w.ctx))
	w.floorOff(w.Sites[0])
	for range 3 {
		for range 5 {
			w.saveAsIs()
		}
		listed := w.keepLast("1")
		if len(listed) > len(forFlaws)+2 || slices.ContainsFunc(forFlaws, func(id string) bool { return !slices.Contains(listed, id) }) {
			t.Fatalf("%.8s are left, and the previous release kept %.8s", listed, forFlaws)
		}
	}
}
