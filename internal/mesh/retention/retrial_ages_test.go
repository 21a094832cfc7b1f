package retention

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/catalogtest"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/settings"
)

// Site a has run for 100 days and site b for one, as after a rebuild. Site b changes a setting while a ends a snapshot.
func TestAnEndIsJudgedAgainByTheAgeThatItsSiteHadCounted(t *testing.T) {
	type change func(*catalogtest.Site)
	name, now := catalog.DatasetName{Host: "web", Dataset: "d"}, monday.Add(200*day)
	assign := func(s *catalogtest.Site, topic, name string, value []byte) {
		if err := settings.Assign(s.Log, s.Disk, settings.Assignment{Topic: topic, Name: name, Value: value, Try: settings.Try{Key: record.NewKey()}, Retains: true}); err != nil {
			t.Fatal(err)
		}
	}
	limit := func(name, host string, days int) change {
		return func(s *catalogtest.Site) {
			assign(s, policyTopic, name, fmt.Appendf(nil, `{"name":%q,"hosts":[%q],"delete_after_s":%d,"with_kit":true}`, name, host, days*24*3600))
		}
	}
	retire := func(s *catalogtest.Site) {
		rt := retirement{Key: record.NewKey(), Date: monday, Keep: 90 * day, WithKit: true, Last: map[string]lastSnapshot{"a": {1 << 62, now}}}
		assign(s, retirementTopic, "web", kv.Encode(rt))
		kv.Store(s.Disk, heardKey(rt.Key), time.Second)
	}
	plannerAt := func(s *catalogtest.Site, now time.Time) *planner {
		p, err := (&Retention{config: Config{Catalog: s.Catalog}}).planner(s.Disk, &api.PlanRequest{}, now)
		if err != nil {
			t.Fatal(err)
		}
		p.jobs = &oldJobs{}
		p.limits = p.limitsOf(s.Disk, name)
		return p
	}
	for title, c := range map[string]struct {
		end, meanwhile change
		slow           time.Duration
		stands         bool
	}{
		"a limit, and another policy":       {end: limit("hr", "web", 90), meanwhile: limit("other", "db", 9), stands: true},
		"the same, beside a slow clock":     {end: limit("hr", "web", 90), meanwhile: limit("other", "db", 9), slow: 150 * day, stands: true},
		"a limit that is set again":         {end: limit("hr", "web", 90), meanwhile: limit("hr", "w*", 90), stands: true},
		"a limit that only the date passes": {end: limit("hr", "web", 90), meanwhile: limit("hr", "web", 101)},
		"a retirement, and a policy":        {end: retire, meanwhile: limit("other", "db", 9), stands: true},
		"a retirement that is begun again":  {end: retire, meanwhile: retire},
	} {
		a, b, third := catalogtest.Found(t)
		id, err := a.Listings.Commit(a.Disk, record.Snapshot{Host: name.Host, Dataset: name.Dataset, Time: monday})
		if err != nil {
			t.Fatal(err)
		}
		c.end(a)
		catalogtest.Talk(a, b, third)
		a.Trash.Tick(a.Disk, 100*day)
		b.Trash.Tick(b.Disk, day)
		p := plannerAt(a, now)
		going := slices.Concat(p.planJobs(nil, p.byJob(slices.Collect(a.Snapshots.Dataset(a.Disk, name.Host, name.Dataset)))...)...)
		if len(going) != 1 || going[0].kept() {
			t.Fatalf("%s: site a does not end the snapshot", title)
		}
		if _, err := a.Lives.Thin(a.Disk, thinningOf(going, ledger.Vector(a.Disk))); err != nil {
			t.Fatal(err)
		}
		c.meanwhile(b)
		catalogtest.Talk(a, b)
		var retrial catalog.Retrial
		plannerAt(b, now.Add(-c.slow)).rejudge(b.Catalog, b.Disk, name, &retrial)
		if slices.Contains(retrial.Upheld, id) != c.stands || slices.Contains(retrial.Kept, id) == c.stands {
			t.Errorf("%s: site b upholds %d ends and undoes %d", title, len(retrial.Upheld), len(retrial.Kept))
		}
	}
}
