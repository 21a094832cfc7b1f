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
	"github.com/meshvault/meshvault/internal/snapshots/catalog/settings"
)

// BenchmarkLimits plans 12,000 hosts of 55 nights each, without limits and with all of them retired.
func BenchmarkLimits(b *testing.B) {
	const hosts, nights = 12_000, 55
	s, _, _ := catalogtest.Found(b)
	for h := range hosts {
		var parents []record.ID
		for n := range nights {
			id, err := s.Listings.Commit(s.Disk, record.Snapshot{Host: fmt.Sprint("host-", h), Dataset: "d", Time: monday.AddDate(0, 0, n), Parents: parents})
			if parents = []record.ID{id}; err != nil {
				b.Fatal(err)
			}
		}
	}
	s.Set(policyTopic, "p", `{"name":"p","hosts":["*"],"keep":{"daily":55}}`)
	t := &Retention{config: Config{Catalog: s.Catalog, Register: func(kv.Reader, string) Enrolment { return Enrolment{} }}}
	plan := func(b *testing.B) {
		for b.Loop() {
			p, err := t.planner(s.Disk, &api.PlanRequest{}, monday.Add(year))
			if err != nil {
				b.Fatal(err)
			}
			p.jobs = &t.jobs
			for name := range s.Snapshots.Datasets(s.Disk, catalog.DatasetName{}) {
				p.limits = p.limitsOf(s.Disk, name)
				p.plan(p.covering(name), slices.Collect(s.Snapshots.Dataset(s.Disk, name.Host, name.Dataset)))
			}
		}
	}
	b.Run("plan", plan)
	for h := range hosts {
		rt, err := t.retirementOf(s.Disk, fmt.Sprint("host-", h), api.Retirement{Keep: time.Duration(0), WithKit: true})
		if err == nil {
			err = settings.Assign(s.Log, s.Disk, settings.Assignment{Topic: retirementTopic, Name: fmt.Sprint("host-", h), Value: kv.Encode(rt), Try: settings.Try{Key: record.NewKey()}})
		}
		if err != nil {
			b.Fatal(err)
		}
	}
	b.Run("plan of retired hosts", plan)
	b.Run("list of retired hosts", func(b *testing.B) {
		for b.Loop() {
			if n := len(Retired(s.Disk, t.config.Register)); n != hosts {
				b.Fatalf("%d hosts are retired", n)
			}
		}
	})
}
