package report

import (
	"crypto/ed25519"
	"fmt"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/admin/usage"
	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/format/record/recordtest"
	"github.com/meshvault/meshvault/internal/observe/failures"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/follow/followtest"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/pin"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/members"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/settings"
	"github.com/meshvault/meshvault/internal/version"
)

var morning = time.Date(2027, 1, 5, 8, 0, 0, 0, time.UTC)

// site is the catalog of the first of the given sites.
type site struct {
	*catalog.Catalog
	t     *testing.T
	tx    *followtest.State
	sites Conditions
	kept  *figures
}

func newSite(t *testing.T, names ...string) *site {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	var founders []record.Site
	for _, name := range names {
		founders = append(founders, record.Site{Name: name, Nodes: []string{name + ":1"}, Key: []byte(key[32:])})
	}
	s := &site{catalog.New(members.Mesh{Site: names[0], Founders: founders}, key, pin.Holds, failures.RemoveEndedBy), t, followtest.New(), Conditions{}, nil}
	s.kept = s.newFigures()
	s.Log.Open(s.tx, [16]byte{names[0][0]})
	members.Introduce(s.Log, s.tx, founders)
	return s
}

func (s *site) newFigures() *figures { return &figures{cat: s.Catalog, fleet: new(usage.Fleet)} }

func (s *site) commit(host string, age time.Duration, snapshot record.Snapshot) record.ID {
	return s.commitAs(host, age, snapshot, record.Verdict{Judged: true})
}

func flawed(flaws record.Flaws) record.Verdict { return record.Verdict{Judged: true, Flaws: flaws} }

func (s *site) commitAs(host string, age time.Duration, snapshot record.Snapshot, verdict record.Verdict) record.ID {
	snapshot.Host, snapshot.Time, snapshot.Key = host, morning.Add(-age), record.NewKey()
	if snapshot.Dataset == "" {
		snapshot.Dataset = "default"
	}
	if own := s.Site; snapshot.Origin != "" { // as if it had been made there
		s.Listings.Site = snapshot.Origin
		defer func() { s.Listings.Site = own }()
	}
	id, err := s.Listings.Commit(s.tx, snapshot)
	if err != nil {
		s.t.Fatal(err)
	}
	s.Listings.Judge(s.tx, record.Judgement{ID: id, Verdict: verdict})
	return id
}

func (s *site) expect(e api.Expectation) error {
	_, err := expectCommand(s.Catalog.Log).Apply(s.tx, 0, &expecting{e, settings.Try{Key: record.NewKey()}})
	return err
}

func (s *site) shows(want string) *api.HostReport {
	s.t.Helper()
	hosts, got := s.kept.judge(s.tx, morning, s.sites), ""
	for _, row := range hosts.Datasets {
		got += fmt.Sprintf("%s%v ", row.Host, row.Findings)
	}
	if got != want+" " {
		s.t.Fatalf("the report shows\n%s\nwant\n%s", got, want)
	}
	return hosts
}

func TestFindings(t *testing.T) {
	s := newSite(t, "a")
	bad := s.commitAs("recovered", 40*time.Hour, record.Snapshot{Omitted: 3}, flawed(record.Shrunken))
	s.commit("recovered", 25*time.Hour, record.Snapshot{Parents: []record.ID{bad}})
	s.commit("late", 27*time.Hour, record.Snapshot{})
	s.commit("late", 27*time.Hour, record.Snapshot{Dataset: "second", Omitted: 1})
	s.commitAs("shrunken", 0, record.Snapshot{}, flawed(record.Shrunken))
	s.commitAs("pending", 0, record.Snapshot{}, record.Verdict{})
	s.commit("database", 0, record.Snapshot{Changed: 1})
	s.commit("forked", time.Hour, record.Snapshot{Origin: "b"})
	s.commit("forked", 0, record.Snapshot{})
	s.Listings.Unlist(s.tx, s.commit("damaged", 0, record.Snapshot{}))
	old := s.commit("forgot-newest", 3*day, record.Snapshot{})
	newest := s.commit("forgot-newest", 0, record.Snapshot{Parents: []record.ID{old}})
	if err := s.Lives.Forget(s.tx, newest, s.commit("forgot-all", 0, record.Snapshot{})); err != nil {
		t.Fatal(err)
	}

	hosts := s.shows("damaged[lost] shrunken[shrunken] forgot-newest[late] late[late] late[late partial] forgot-all[in_trash] database[torn] pending[verdict_pending] forked[siblings] recovered[]")
	if hosts.Hosts != 9 || hosts.Troubled != 8 || hosts.Counts[api.Late] != 2 || len(Troubled(hosts)) != 9 {
		t.Errorf("hosts are miscounted: %+v", hosts)
	}
}

func TestOneSiteIsAFindingOnlyAmongSeveral(t *testing.T) {
	s := newSite(t, "a", "b")
	s.commit("web", 0, record.Snapshot{})
	s.shows("web[one_site]")
}

// hear gives the site all of another's records.
func (s *site) hear(from *site) {
	have := ledger.Vector(s.tx)
	batch, _ := ledger.Missing(from.tx, ledger.Peer{Log: ledger.Now(s.tx).Log, Confirmed: have, Expected: have})
	if err := s.Log.Receive(s.tx, batch); err != nil {
		s.t.Fatal(err)
	}
}

func TestOnlyCopiesInReachCount(t *testing.T) {
	a, b, c := newSite(t, "a", "b", "c"), newSite(t, "b", "a", "c"), newSite(t, "c", "a", "b")
	c.commit("c", 0, record.Snapshot{})
	holders := map[string][]*site{"ab": {b}, "abc": {b, c}, "ac": {c}}
	for host, others := range holders {
		id := a.commit(host, 0, record.Snapshot{})
		for _, other := range others {
			other.hear(a)
			other.Listings.List(other.tx, id)
		}
	}
	a.hear(b)
	a.hear(c)
	a.shows("c[one_site] ab[] abc[] ac[]")
	a.sites = Conditions{Away: []string{"c"}}
	a.shows("c[out_of_reach] ac[one_site] ab[missing_copies] abc[]")
	a.sites = Conditions{Full: []string{"b"}}
	a.shows("c[one_site] ac[missing_copies] ab[] abc[]")
	a.sites = Conditions{}
	a.Trash.Tick(a.tx, 13*time.Hour)
	a.shows("c[one_site] ab[missing_copies] ac[missing_copies] abc[]")
}

func TestEveryHeadAndEveryJobIsJudged(t *testing.T) {
	s := newSite(t, "a")
	etc, srv := [][]byte{[]byte("/etc")}, [][]byte{[]byte("/srv")}
	chain := func(host string, ages []int, snapshots ...record.Snapshot) {
		var parents []record.ID
		for i, snapshot := range snapshots {
			snapshot.Parents = parents
			parents = []record.ID{s.commit(host, time.Duration(ages[i])*time.Hour, snapshot)}
		}
	}
	empty := s.commitAs("apart", 0, record.Snapshot{Origin: "b"}, flawed(record.Shrunken))
	s.commit("apart", 30*time.Hour, record.Snapshot{}) // older by the clock, and later in order
	ruined := s.commitAs("hidden", 2*time.Hour, record.Snapshot{Paths: srv}, flawed(record.Rewritten))
	s.commit("hidden", time.Hour, record.Snapshot{Paths: etc, Parents: []record.ID{ruined}})
	chain("stopped", []int{49, 30, 1}, record.Snapshot{Paths: etc}, record.Snapshot{Paths: srv}, record.Snapshot{Paths: etc})
	chain("moved", []int{30, 1}, record.Snapshot{Paths: srv}, record.Snapshot{Paths: etc})
	hosts := s.shows("hidden[rewritten] apart[shrunken siblings] stopped[late] moved[]")
	if hosts.Datasets[1].Snapshot != empty {
		t.Errorf("the row shows %+v, not the shrunken sibling", hosts.Datasets[1])
	}
}

func TestARegularJobThatStopsStaysLateForDays(t *testing.T) {
	s := newSite(t, "a")
	for host, nights := range map[string]int{"once": 1, "regular": 3} {
		var parents []record.ID
		run := func(age time.Duration, path string) {
			parents = []record.ID{s.commit(host, age, record.Snapshot{Paths: [][]byte{[]byte(path)}, Parents: parents})}
		}
		for age := 9; age >= 0; age-- {
			if age >= 6 && age < 6+nights {
				run(time.Duration(age)*day, "/db")
			}
			for range 50 { // The other job is a busy one.
				run(time.Duration(age)*day, "/etc")
			}
		}
	}
	s.shows("regular[late] once[]")
}

func TestAJobThatStopsStaysLateWhenAPolicyThinsTheOther(t *testing.T) {
	t.Run("verdicts", func(t *testing.T) { stopOneOfTwoJobs(t, false) })
	t.Run("old records", func(t *testing.T) { stopOneOfTwoJobs(t, true) })
}

func stopOneOfTwoJobs(t *testing.T, old bool) {
	s := newSite(t, "a")
	run := func(host string, age time.Duration, path string, earlier int, parents ...record.ID) record.ID {
		paths := [][]byte{[]byte(path)}
		if old {
			return s.commit(host, age, recordtest.Old(record.OldSnapshot{
				Host: host, Dataset: "default", Time: morning.Add(-age), Paths: paths, MadeBy: record.JobOf(paths), Turnover: 1 << earlier, Parents: parents,
			}))
		}
		snapshot := record.Snapshot{Paths: paths, MadeBy: record.JobOf(paths), Parents: parents}
		return s.commitAs(host, age, snapshot, record.Verdict{Judged: true, Compared: make([]record.ID, min(1, earlier))})
	}
	// Only the last snapshot of each job is left, and the others have been freed.
	run("stopped", 0, "/etc", 9, run("stopped", 4*day, "/db", 5))
	// Here the trash shows that the new job began after the old one's end.
	first := run("moved", 3*day, "/etc", 0, run("moved", 4*day, "/db", 5))
	run("moved", 0, "/etc", 1, first)
	if err := s.Lives.Forget(s.tx, first); err != nil {
		t.Fatal(err)
	}
	run("widened", 0, "/srv", 9, run("widened", 4*day, "/srv/db", 5))
	s.shows("stopped[late] moved[] widened[]")
}

func TestManyHostsWithOneFindingHideNoOther(t *testing.T) {
	s := newSite(t, "a")
	for i := range 10 {
		s.commitAs(fmt.Sprint("shrunken-", i), 0, record.Snapshot{}, flawed(record.Shrunken))
	}
	s.commit("partial", 0, record.Snapshot{Omitted: 1})
	s.commit("late", 2*day, record.Snapshot{})
	got := ""
	rows, _ := Gravest(s.kept.judge(s.tx, morning, Conditions{}), 4)
	for _, row := range rows {
		got += row.Host + " "
	}
	if got != "shrunken-0 shrunken-1 late partial " {
		t.Errorf("the gravest are %s", got)
	}
}

func TestADateInTheFutureExcusesNoHost(t *testing.T) {
	s := newSite(t, "a")
	s.commit("web", -1000*day, record.Snapshot{})
	s.shows("web[]")
	s.Trash.Tick(s.tx, 27*time.Hour)
	s.shows("web[late]")
}

func TestExpectations(t *testing.T) {
	s := newSite(t, "a")
	for _, host := range []string{"db-1", "db-10", "mail", "web"} {
		s.commit(host, 3*day, record.Snapshot{})
	}
	for _, e := range []api.Expectation{
		{Hosts: "db-*", Datasets: "*", Within: time.Hour},
		{Hosts: "db-1*", Datasets: "*", Within: 8 * day},
		{Hosts: "db-1", Datasets: "*", Within: 2 * day},
		{Hosts: "web", Datasets: "other", Never: true},
		{Hosts: "mail", Datasets: "*", Never: true},
	} {
		if err := s.expect(e); err != nil {
			t.Fatal(err)
		}
	}
	s.shows("db-1[late] web[late] db-10[] mail[]")
	if err := s.expect(api.Expectation{Hosts: "mail", Datasets: "*"}); err != nil {
		t.Fatal(err)
	}
	s.shows("db-1[late] mail[late] web[late] db-10[]")
	for _, pattern := range []string{"", "[", "web/etc"} {
		if err := s.expect(api.Expectation{Hosts: pattern, Datasets: "*", Never: true}); rpc.CodeOf(err) != rpc.Invalid {
			t.Errorf("pattern %q: %v", pattern, err)
		}
	}
}

// A site gains 500 each night and frees 400 each noon. The forecast must be the
// same at every hour.
func TestForecastIgnoresTheTimeOfDay(t *testing.T) {
	tx, bytes := kv.NewMemory(), uint64(1000)
	for hour := range 12 * 24 {
		now := morning.Add(time.Duration(hour) * time.Hour)
		switch now.Hour() {
		case 2:
			bytes += 500
		case 12:
			bytes -= 400
		}
		if _, err := sampleCommand.Apply(tx, 0, &sample{Time: now, Bytes: bytes}); err != nil {
			t.Fatal(err)
		}
		s := &api.SiteStatus{Storage: api.StorageStatus{Bytes: bytes, UsedBytes: 3 * int64(bytes), FreeBytes: 6000}}
		forecast(s, loadSamples(tx), now.Add(10*time.Minute))
		want := "full in 20 days"
		if hour < 24 {
			want = "no forecast yet"
		}
		if got := s.Storage.Outlook(); got != want || (len(s.Warnings) == 1) != (hour >= 24) {
			t.Fatalf("hour %d: %q and warnings %q, want %q", hour, got, s.Warnings, want)
		}
	}
	if n := len(loadSamples(tx)); n > 8*24 {
		t.Errorf("%d samples are kept", n)
	}
}

func TestWhatIsExpectedByNameIsMissed(t *testing.T) {
	s := newSite(t, "here")
	s.commit("db", time.Hour, record.Snapshot{Files: 1, Bytes: 1})
	for _, e := range []api.Expectation{
		{Hosts: "ghost", Datasets: "*", Within: time.Hour}, {Hosts: "ghost", Datasets: "weekly", Within: time.Hour},
		{Hosts: "db", Datasets: "dump", Within: time.Hour}, {Hosts: "db", Datasets: "default", Within: 2 * time.Hour},
		{Hosts: "web-*", Datasets: "*", Within: time.Hour}, {Hosts: "retired", Datasets: "*", Never: true},
	} {
		if err := s.expect(e); err != nil {
			t.Fatal(err)
		}
	}
	if rows := s.shows("db[never_seen] ghost[never_seen] db[]").Datasets; rows[0].Dataset != "dump" {
		t.Errorf("the dataset that is missed is %q", rows[0].Dataset)
	}
}

func TestADatasetThatALimitHasEmptiedIsStillLate(t *testing.T) {
	s := newSite(t, "a")
	kv.Store(s.tx, []byte(kv.FormatKey), version.Latest)
	free := func() {
		s.Trash.Release(s.tx, s.Trash.Due(s.tx, 0), 0)
		s.Log.Tidy(s.tx)
	}
	s.commit("hr", 0, record.Snapshot{Dataset: "files"})
	s.check(s.Lives.Forget(s.tx, s.commit("hr", 16*day, record.Snapshot{Dataset: "forgotten"})))
	s.Lives.EndKnowing(s.tx, ledger.Vector(s.tx), []record.ID{s.commit("hr", 16*day, record.Snapshot{Dataset: "payroll"})})
	free()
	if row := s.shows("hr[late] hr[]").Datasets[0]; row.Dataset != "payroll" || morning.Sub(row.LastBackup).Round(day) != 16*day {
		t.Errorf("the report has %+v", row)
	}

	s.check(s.expect(api.Expectation{Hosts: "hr", Datasets: "payroll", Never: true}))
	s.shows("hr[]")
	s.check(s.expect(api.Expectation{Hosts: "hr", Datasets: "payroll"}))
	s.shows("hr[late] hr[]")
	s.check(s.Lives.Forget(s.tx, s.commit("hr", 3*day, record.Snapshot{Dataset: "payroll"})))
	free()
	s.shows("hr[]")
}
