package latest

import (
	"strings"
	"testing"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/format/record"
)

func TestLatestAsksAgainASiteThatAnsweredJustBeforeACommit(t *testing.T) {
	older := &api.SnapshotInfo{ID: record.ID{1}, Snapshot: record.Snapshot{Order: 1}, Sites: []string{"a", "b"}}
	newer := &api.SnapshotInfo{ID: record.ID{2}, Snapshot: record.Snapshot{Order: 2}, Sites: []string{"a"}}
	// latest has site a answer with first, and then always with later. Site b has heard that a lists the newer.
	latest := func(first, later *api.SnapshotInfo) (*reply, error) {
		return askUntilAgreed(t.Context(), api.LatestRequest{}, func(*api.LatestRequest) replies {
			listed := first
			first = later
			return replies{
				{site: &client.Site{Name: "a"}, LatestResponse: &api.LatestResponse{Listed: listed}},
				{site: &client.Site{Name: "b"}, LatestResponse: &api.LatestResponse{Listed: older, Pending: newer}},
			}
		}).decide(false)
	}
	if best, err := latest(older, newer); err != nil || best.Listed != newer {
		t.Errorf("with a commit between the two answers, it found %+v, %v", best, err)
	}
	if best, err := latest(older, older); err == nil || !strings.Contains(err.Error(), newer.ID.Short()) {
		t.Errorf("with a site that has lost the newer, it found %+v, %v", best, err)
	}
}

func TestAnUndeleteOutweighsAnExpiryWhileTheSnapshotIsOnItsWay(t *testing.T) {
	older := &api.SnapshotInfo{ID: record.ID{1}, Snapshot: record.Snapshot{Order: 1}}
	newer := &api.SnapshotInfo{ID: record.ID{2}, Snapshot: record.Snapshot{Order: 2}}
	for _, revived := range []bool{false, true} {
		lives := []api.Life{{Of: newer.ID, Expired: revived}}
		if revived {
			lives = append(lives, api.Life{Of: newer.ID, Born: record.Dot{Seq: 1}})
		}
		all := replies{
			{site: &client.Site{Name: "a"}, LatestResponse: &api.LatestResponse{Listed: older, Lives: []api.Life{{Of: newer.ID, Expired: true}}}},
			{site: &client.Site{Name: "b"}, LatestResponse: &api.LatestResponse{Listed: older, Pending: newer, Lives: lives}},
		}
		if got := all.forgotten(); (len(got) == 0) != revived {
			t.Errorf("undeleted: %v, and passed over: %v", revived, got)
		}
	}
}

func TestAnAnswerWithThePathBeatsANewerOneWithout(t *testing.T) {
	with := &api.SnapshotInfo{ID: record.ID{1}, Snapshot: record.Snapshot{Order: 1}}
	without := &api.SnapshotInfo{ID: record.ID{2}, Snapshot: record.Snapshot{Order: 2}}
	best, err := replies{
		{site: &client.Site{Name: "a"}, LatestResponse: &api.LatestResponse{Listed: without, Astray: true}},
		{site: &client.Site{Name: "b"}, LatestResponse: &api.LatestResponse{Listed: with}},
	}.decide(false)
	if err != nil || best.Listed != with {
		t.Errorf("it found %+v, %v", best, err)
	}
}

func TestARetiredSiteIsNeitherAwaitedNorWarnedOf(t *testing.T) {
	for name, c := range map[string]struct {
		aSays, bSays bool
		ignored      bool
	}{"both call it retired": {true, true, true}, "one has taken it back": {true, false, false}, "it is a member": {false, false, false}} {
		answer := func(site string, retired bool) *reply {
			r := &reply{site: &client.Site{Name: site}, LatestResponse: &api.LatestResponse{Listed: &api.SnapshotInfo{}}}
			r.site.SetMesh([]api.SiteNodes{{Name: "gone", Retired: retired}})
			return r
		}
		all, warned := replies{answer("a", c.aSays), answer("b", c.bSays), {site: &client.Site{Name: "gone"}}}, false
		all.explain(all[0], func(format string, _ ...any) { warned = warned || strings.Contains(format, "may have a newer") })
		if warned == c.ignored || all.lackOnlyRetired() != c.ignored {
			t.Errorf("%s: warned %v, and no longer waits %v", name, warned, all.lackOnlyRetired())
		}
	}
}
