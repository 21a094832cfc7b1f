package report

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/observe/failures"
	"github.com/meshvault/meshvault/internal/redact"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/formats"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
	"github.com/meshvault/meshvault/internal/version"
)

func (s *site) report(host, dataset string, cause api.Cause, message string) error {
	req := api.FailureRequest{Host: host, Dataset: dataset, Job: new(record.Snapshot).Job(), Cause: cause, Message: redact.Text(message)}
	return failures.Book{Catalog: s.Catalog}.Add(s.tx, &failures.Report{FailureRequest: req, Time: morning.Add(-time.Hour)})
}

func (s *site) fail(host, dataset string, cause api.Cause, message string) {
	s.t.Helper()
	if err := s.report(host, dataset, cause, message); err != nil {
		s.t.Fatal(err)
	}
}

func (s *site) commitAfter(parent record.ID, host, origin string, age time.Duration) record.ID {
	return s.commit(host, age, record.Snapshot{Origin: origin, Parents: []record.ID{parent}})
}

func TestAFailureStandsUntilItsDatasetHasALaterSnapshot(t *testing.T) {
	s := newSite(t, "a")
	last := s.commit("db", 0, record.Snapshot{Origin: "b"}) // by a clock that is ahead
	s.fail("db", "default", api.CauseCommand, "no")
	s.shows("db[failed]")
	s.commit("db", 0, record.Snapshot{Dataset: "other"})
	s.shows("db[failed] db[]")
	last = s.commitAfter(last, "db", "b", 2*time.Hour) // It was made earlier, and is heard of only now.
	s.shows("db[failed] db[]")
	last = s.commitAfter(last, "db", "b", 0)
	s.shows("db[] db[]")

	s.fail("db", "default", api.CauseCommand, "no")
	s.fail("db", "", api.CauseConfig, "no jobs")
	s.shows("db[failed] db[failed] db[]")
	last = s.commitAfter(last, "db", "", 3*time.Hour) // The site's own clock has gone back.
	s.shows("db[] db[]")
	if err := s.Lives.Forget(s.tx, last); err != nil {
		t.Fatal(err)
	}
	s.shows("db[] db[]")

	s.fail("db", "new", api.CauseSource, "no")
	hosts := s.kept.endedFailures(s.tx, morning)
	if err := (failures.Book{Catalog: s.Catalog}).Tidy(s.tx, &hosts); err != nil {
		t.Fatal(err)
	}
	s.shows("db[failed] db[] db[]")
	if left := s.kept.failures.Values["db"]; len(left) != 1 {
		t.Errorf("the catalog still has %+v", left)
	}
	if err := s.expect(api.Expectation{Hosts: "db", Datasets: "new", Never: true}); err != nil {
		t.Fatal(err)
	}
	s.shows("db[] db[]")
}

func TestAnotherJobEndsAFailureOnlyOnceItsOwnWouldBeLate(t *testing.T) {
	s := newSite(t, "a")
	book := failures.Book{Catalog: s.Catalog}
	fail := func(path string) {
		req := api.FailureRequest{Host: "db", Dataset: "default", Job: record.JobOf([]string{path}), Message: redact.Text(path)}
		if err := book.Add(s.tx, &failures.Report{FailureRequest: req, Time: morning.Add(-10 * time.Hour), LateAfter: 5 * time.Hour}); err != nil {
			t.Fatal(err)
		}
	}
	fail("/db")
	fail("/mistyped")
	fail("/db")
	var parents []record.ID
	for _, step := range []struct {
		path  string
		age   time.Duration
		stand int
	}{{"/etc", 9 * time.Hour, 2}, {"/db", 8 * time.Hour, 1}, {"/etc", 6 * time.Hour, 1}, {"/etc", 4 * time.Hour, 0}} {
		parents = []record.ID{s.commit("db", step.age, record.Snapshot{Paths: [][]byte{[]byte(step.path)}, Parents: parents})}
		reported := s.kept.judge(s.tx, morning, s.sites).Counts[api.Failed] > 0
		shown := book.Standing(s.tx, catalog.DatasetName{Host: "db", Dataset: "default"}) != nil
		if err := book.Tidy(s.tx, new(s.kept.endedFailures(s.tx, morning))); err != nil {
			t.Fatal(err)
		}
		kept, _ := book.Records(s.tx).Read("db")
		if want := step.stand > 0; reported != want || shown != want || len(kept) != step.stand {
			t.Errorf("after %+v: in the report %t, on the dataset's page %t, and the catalog has %+v", step, reported, shown, kept)
		}
	}
}

func TestAFailureStaysEndedOnceItsJobsSuccessIsFreed(t *testing.T) {
	s := newSite(t, "a")
	free := func(id record.ID) {
		s.check(s.Lives.Forget(s.tx, id))
		if s.Trash.Release(s.tx, s.Trash.Due(s.tx, 0), 0); s.Snapshots.Counts(s.tx).Trashed > 0 {
			t.Fatal("the snapshot is not freed")
		}
	}
	earlier := s.commit("db", 2*time.Hour, record.Snapshot{})
	for _, dataset := range []string{"default", "other", ""} {
		s.fail("db", dataset, api.CauseOther, "no")
	}
	free(earlier)
	s.shows("db[failed] db[failed] db[failed]")
	free(s.commit("db", 0, record.Snapshot{}))
	if rows := s.shows("db[failed]").Datasets; len(rows) != 1 || rows[0].Dataset != "other" {
		t.Errorf("the report has %+v", rows)
	}
}

func TestAFailureStaysEndedWhenItsSiteIsRetired(t *testing.T) {
	for _, order := range []string{
		"hear retire release", "hear release retire", "release hear tidy retire",
		"upgrade hear retire release", "upgrade hear release retire", "upgrade release hear tidy retire", "upgrade release hear retire",
	} {
		t.Run(order, func(t *testing.T) {
			s, gone := newSite(t, "a", "b"), newSite(t, "b", "a")
			book := failures.Book{Catalog: s.Catalog}
			for range 3 {
				gone.hear(s)
				s.hear(gone)
			}
			gone.fail("db", "default", api.CauseOther, "mended")
			gone.fail("db", "other", api.CauseOther, "never mended")
			id := s.commit("db", 0, record.Snapshot{})
			s.check(s.Lives.Forget(s.tx, id))
			for step := range strings.FieldsSeq(order) {
				map[string]func(){
					"upgrade": func() { kv.Store(s.tx, []byte(kv.FormatKey), version.Latest) },
					"hear":    func() { s.hear(gone) },
					"retire":  func() { s.check(s.Mesh.Retire(s.Log, s.tx, "b")) },
					"release": func() { s.Trash.Release(s.tx, s.Trash.Due(s.tx, 0), 0) },
					"tidy":    func() { s.check(book.Tidy(s.tx, new(s.kept.endedFailures(s.tx, morning)))) },
				}[step]()
			}
			if s.Log.Tidy(s.tx); s.Snapshots.Counts(s.tx).Trashed > 0 {
				t.Fatal("the snapshot is not freed")
			}
			if rows := s.shows("db[failed]").Datasets; rows[0].Dataset != "other" {
				t.Errorf("the report has %+v", rows)
			}
		})
	}
}

func TestEndingAFailureHidesNoLaterOneOfASiteThatIsCutOff(t *testing.T) {
	s, apart := newSite(t, "a", "b"), newSite(t, "b", "a")
	apart.fail("db", "default", api.CauseOther, "first")
	s.hear(apart)
	s.commit("db", 0, record.Snapshot{})
	s.check(failures.Book{Catalog: s.Catalog}.Tidy(s.tx, &[]string{"db"}))
	again := &failures.Report{FailureRequest: api.FailureRequest{Host: "db", Dataset: "default"}, Time: morning.Add(time.Minute)}
	s.check(failures.Book{Catalog: apart.Catalog}.Add(apart.tx, again))
	s.hear(apart)
	s.shows("db[failed one_site]")
}

func TestFailuresAreGroupedByCause(t *testing.T) {
	s := newSite(t, "a")
	s.fail("a", "x", api.CauseBefore, "rare")
	s.fail("b", "x", api.CauseRefused, "quota")
	s.fail("c", "x", api.CauseRefused, "full")
	s.fail("c", "y", api.CauseRefused, "full")
	want := []api.FailureGroup{{Cause: api.CauseRefused, Hosts: 2, Datasets: 3, Message: "full"}, {Cause: api.CauseBefore, Hosts: 1, Datasets: 1, Message: "rare"}}
	if hosts := s.shows("a[failed] b[failed] c[failed] c[failed]"); !slices.Equal(hosts.Failures, want) || hosts.Counts[api.Failed] != 3 {
		t.Errorf("the report has %+v", hosts)
	}
}

func TestAHostCannotFloodTheCatalogWithFailures(t *testing.T) {
	s := newSite(t, "a")
	s.fail("quiet", "default", api.CauseOther, "no")
	before := ledger.Version(s.tx)
	for range 1000 {
		s.fail("loop", "default", api.CauseOther, "the same")
	}
	if added := ledger.Version(s.tx) - before; added != 1 {
		t.Errorf("one failure that is repeated made %d records", added)
	}
	for hour := range 3 {
		s.Trash.Tick(s.tx, time.Duration(hour)*time.Hour)
		before = ledger.Version(s.tx)
		for i := range 200 {
			_ = s.report("flood", fmt.Sprint("d", hour, "-", i), api.CauseOther, "no") // The count below shows how many are refused.
		}
		if added := ledger.Version(s.tx) - before; added != 128 {
			t.Errorf("an hour made %d records", added)
		}
	}
	s.fail("quiet", "second", api.CauseOther, "no")
	if hosts := s.kept.judge(s.tx, morning, s.sites); len(hosts.Datasets) != 2+1+64 {
		t.Errorf("the report has %d rows", len(hosts.Datasets))
	}
}

func TestASnapshotThatARolledBackSiteGetsBackEndsNoLaterFailure(t *testing.T) {
	s := newSite(t, "a", "b")
	kv.Store(s.tx, []byte(kv.FormatKey), version.Latest)
	s.check(formats.Use(s.Log, s.tx, version.Latest))
	standing := func() int { return s.kept.judge(s.tx, morning, s.sites).Counts[api.Failed] }
	s.fail("db", "default", api.CauseCommand, "no") // The site has yet to hear from the other.
	forgotten := s.commit("db", 2*time.Hour, record.Snapshot{})
	if standing() != 1 {
		t.Error("an earlier snapshot ended the failure")
	}
	if s.commitAfter(forgotten, "db", "", 0); standing() != 0 {
		t.Error("a later snapshot did not end the failure")
	}
}
