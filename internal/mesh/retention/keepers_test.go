package retention

import (
	"testing"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/catalogtest"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/members"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/settings"
)

func keptAt(sites ...string) members.Rule {
	return members.Rule{Name: members.DefaultRule, Sites: sites, Copies: len(sites), Recent: 1}
}

func TestAPolicyWaitsForTheKeepersAlone(t *testing.T) {
	e := &catalog.Entry{Sites: []string{"a", "b"}}
	for keeper, missing := range map[string]int{"b": 0, "c": 1, "retired": 1} {
		p := planner{placed: members.PlacementAmong("a", "b", "c").Under(keptAt(keeper))}
		if got := p.missing(e); len(got) != missing {
			t.Errorf("with the keeper %s, it waits for %v", keeper, got)
		}
	}
}

// The new keeper has none of the trash, so the floor must still run at the former one.
func TestAFormerKeepersFloorCountsWhatIsElsewhere(t *testing.T) {
	for _, forgetAll := range []bool{false, true} {
		former, keeper, third := catalogtest.Found(t)
		var ids []record.ID
		for n := range 3 {
			id, err := former.Listings.Commit(former.Disk, record.Snapshot{Host: "web", Dataset: "d", Time: monday.AddDate(0, 0, n), Parents: ids[max(n-1, 0):]})
			if ids = append(ids, id); err != nil {
				t.Fatal(err)
			}
		}
		forgotten, kept := ids[1:2], []record.ID{ids[0], ids[2]}
		if forgetAll {
			forgotten, kept = ids, nil
		}
		rule := keptAt(keeper.Site).Assignment()
		if rule.Key = record.NewKey(); former.Lives.Forget(former.Disk, forgotten...) != nil || settings.Assign(former.Log, former.Disk, rule) != nil {
			t.Fatal("the site has refused a change")
		}
		catalogtest.Talk(former, keeper, third)
		keeper.Listings.List(keeper.Disk, kept...)
		catalogtest.Talk(former, keeper, third)
		h, _, _ := former.Surplus.Ask(former.Disk, kept)
		if h.Hear(keeper.Site, kept); former.Surplus.Drop(former.Disk, &h) != len(kept) {
			t.Fatal("the surplus stays")
		}
		former.Trash.Tick(former.Disk, day)
		former.Trash.Tick(former.Disk, day+week)
		due := former.Trash.Due(former.Disk, week)
		if needed := FloorNeeds(former.Catalog, former.Disk, due, week); len(due) != len(forgotten) || forgetAll != (len(needed) > 0) {
			t.Errorf("of %d forgotten snapshots, %d are due, and the floor needs %d", len(forgotten), len(due), len(needed))
		}
		third.Trash.Tick(third.Disk, day)
		third.Trash.Tick(third.Disk, day+week)
		if needed := FloorNeeds(third.Catalog, third.Disk, third.Trash.Due(third.Disk, week), week); forgetAll != (len(needed) > 0) {
			t.Errorf("of %d forgotten snapshots, the floor needs %d at a site that never had them", len(forgotten), len(needed))
		}
	}
}

func TestAHostWithoutKeepersHasAppliers(t *testing.T) {
	if got := appliers(members.PlacementAmong("a", "b").Under(keptAt("retired")), "web"); len(got) != 2 {
		t.Errorf("its limits are applied by %v", got)
	}
}
