package jobs_test

import (
	"crypto/ed25519"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/admin/jobs"
	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/pin"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/members"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/settings"
	"github.com/meshvault/meshvault/internal/timetable"
)

type site struct {
	*catalog.Catalog
	t   *testing.T
	tx  *kv.Memory
	now time.Time
}

func twoSites(t *testing.T) (a, b *site) {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	founders := []record.Site{{Name: "a", Nodes: []string{"a:1"}, Key: []byte(key[32:])}, {Name: "b", Nodes: []string{"b:1"}, Key: []byte(key[32:])}}
	open := func(name string) *site {
		s := &site{catalog.New(members.Mesh{Site: name, Founders: founders}, key, pin.Holds), t, kv.NewMemory(), time.Unix(1e9, 0)}
		s.Log.Open(s.tx, [16]byte{name[0]})
		members.Introduce(s.Log, s.tx, founders)
		return s
	}
	return open("a"), open("b")
}

func (s *site) try(action jobs.Action, job api.CentralJob, try settings.Try) error {
	return jobs.Apply(s.Catalog, s.tx, &jobs.Edit{Action: action, Job: jobs.Stored{CentralJob: job}, Time: s.now, Try: try})
}

func (s *site) edit(action jobs.Action, job api.CentralJob) {
	s.t.Helper()
	if err := s.try(action, job, settings.Try{Key: record.NewKey()}); err != nil {
		s.t.Fatal(err)
	}
}

func meet(a, b *site) {
	for _, pair := range [][2]*site{{a, b}, {b, a}, {a, b}, {b, a}} {
		to, have := pair[0], ledger.Vector(pair[0].tx)
		batch, _ := ledger.Missing(pair[1].tx, ledger.Peer{Log: ledger.Now(to.tx).Log, Confirmed: have, Expected: have})
		if err := to.Log.Receive(to.tx, batch); err != nil {
			a.t.Fatal(err)
		}
	}
}

func files(paths ...string) api.CentralJob {
	return api.CentralJob{Name: "files", Hosts: []string{"web-*"}, Recipe: api.Recipe{Paths: paths}}
}

func TestChangesMadeApartSaveWhatEitherNames(t *testing.T) {
	a, b := twoSites(t)
	one, other := files("/etc"), files("/srv")
	one.Exclude, other.Exclude = []string{"*.tmp", "*.log"}, []string{"*.tmp", "!keep.tmp"}
	one.Hosts, other.Schedule = []string{"web-1"}, timetable.Schedule{Every: time.Hour}
	a.edit(jobs.Set, one)
	b.edit(jobs.Set, other)
	meet(a, b)
	for _, s := range []*site{a, b} {
		book := jobs.Load(s.Catalog, s.tx)
		if both := book.Job("web-1", "files"); fmt.Sprint(both.Paths, both.Exclude, both.Every) != "[/srv /etc] [*.tmp !keep.tmp] 1h0m0s" {
			t.Errorf("site %s runs %+v", s.Site, both)
		}
		if len(book.Job("web-2", "files").Paths) != 1 || len(settings.Disputes(s.tx)) != 1 {
			t.Errorf("site %s has %+v", s.Site, book.All())
		}
	}
	if err := a.try(jobs.Pause, one, settings.Try{Key: record.NewKey()}); rpc.CodeOf(err) != rpc.Conflict {
		t.Errorf("a pause chose among the versions: %v", err)
	}

	// A change outlasts a removal or a pause that did not know of it, and the same change on both sides is no dispute.
	for _, action := range []jobs.Action{jobs.Remove, jobs.Pause} {
		a.edit(jobs.Set, other)
		b.edit(jobs.Set, other)
		if meet(a, b); len(settings.Disputes(a.tx)) != 0 {
			t.Error("the same change is disputed")
		}
		a.edit(action, other)
		b.edit(jobs.Set, files("/home"))
		if meet(a, b); jobs.Load(a.Catalog, a.tx).Job("web-1", "files").Paused {
			t.Error("the job does not run")
		}
	}
}

func TestASiteThatIsBehindTellsAnAgentNothing(t *testing.T) {
	a, b := twoSites(t)
	a.now = a.now.AddDate(1, 0, 0) // Its clock is wrong.
	says := func(s *site, held []api.AgentJob, want string) []api.AgentJob {
		t.Helper()
		for i := range held { // However wrong the clocks, so that each change seems newer than the agent's.
			held[i].Age = time.Hour
		}
		justNow := func(string, time.Time) (time.Duration, bool) { return 0, true }
		changed, dropped := jobs.Load(s.Catalog, s.tx).News(jobs.Agent{Host: "web-1", Held: held, Ago: justNow})
		if got := fmt.Sprint(len(changed), len(dropped)); got != want {
			t.Fatalf("site %s says %s, want %s", s.Site, got, want)
		}
		return append(changed, dropped...)
	}
	a.edit(jobs.Set, files("/etc"))
	says(b, says(a, nil, "1 0"), "0 0")
	meet(a, b)
	b.edit(jobs.Set, files("/srv"))
	held := says(b, says(a, nil, "1 0"), "1 0")
	says(a, held, "0 0")
	b.edit(jobs.Remove, files())
	held = says(b, held, "0 1")
	says(b, held, "0 0")
	says(a, held, "0 0")
	meet(a, b)
	a.edit(jobs.Set, files("/home"))
	says(b, says(a, nil, "1 0"), "0 0")
}

func TestAChangeReplacesAnEarlierOneFromAFastClock(t *testing.T) {
	for _, action := range []jobs.Action{jobs.Pause, jobs.Remove} {
		fast, b := twoSites(t)
		b.edit(jobs.Set, files("/etc"))
		meet(fast, b)
		fast.now = fast.now.Add(time.Hour)
		fast.edit(jobs.Set, files("/srv"))
		news := func(s *site, held api.AgentJob, age time.Duration) []api.AgentJob {
			held.Age = age
			changed, dropped := jobs.Load(s.Catalog, s.tx).News(jobs.Agent{
				Host: "web-1", Held: []api.AgentJob{held},
				Ago: func(site string, shown time.Time) (time.Duration, bool) { return s.now.Sub(shown), site == s.Site },
			})
			return append(changed, dropped...)
		}
		pass := func(d time.Duration) { fast.now, b.now = fast.now.Add(d), b.now.Add(d) }
		pass(time.Minute)
		held := news(fast, api.AgentJob{Name: "files"}, 0)[0]
		if pass(time.Minute); len(news(b, held, time.Minute)) != 0 {
			t.Fatal("a site that is behind brings its version back")
		}
		b.edit(action, files())
		sent := news(b, held, time.Minute)
		if len(sent) != 1 {
			t.Fatalf("after action %d the agent hears of %v", action, sent)
		}
		if pass(time.Minute); len(news(b, sent[0], time.Minute))+len(news(fast, sent[0], time.Minute)) != 0 {
			t.Error("the agent does not keep the later change")
		}
	}
}

func TestALateRequestUndoesNothing(t *testing.T) {
	a, _ := twoSites(t)
	first := settings.Try{Key: record.NewKey(), Seen: ledger.Version(a.tx)}
	if err := a.try(jobs.Set, files("/etc"), first); err != nil {
		t.Fatal(err)
	}
	late := settings.Try{Key: record.NewKey(), Seen: ledger.Version(a.tx)}
	a.edit(jobs.Set, files("/srv"))
	revision := jobs.Load(a.Catalog, a.tx).Revision("files")
	if err := a.try(jobs.Remove, files(), late); rpc.CodeOf(err) != rpc.Overtaken {
		t.Errorf("a late removal got %v", err)
	}
	_ = a.try(jobs.Set, files("/etc"), first)
	if book := jobs.Load(a.Catalog, a.tx); book.Job("web-1", "files").Paths[0] != "/srv" || book.Revision("files") != revision {
		t.Errorf("a repeated request has left %+v", book.All())
	}
}

func TestAnAgentTakesBothOfTwoLongVersions(t *testing.T) {
	a, b := twoSites(t)
	long := strings.Repeat("x", api.MaxJobBytes*3/4)
	a.edit(jobs.Set, files("/a/"+long))
	b.edit(jobs.Set, files("/b/"+long))
	meet(a, b)
	sent, _ := jobs.Load(a.Catalog, a.tx).News(jobs.Agent{Host: "web-1", TakesUnions: true})
	if job := kv.Decode[api.CentralJob](sent[0].Encoded); job.CheckRunnable() != nil || len(job.Paths) != 2 {
		t.Errorf("the agent gets %d paths: %v", len(job.Paths), job.CheckRunnable())
	}
	sent, _ = jobs.Load(a.Catalog, a.tx).News(jobs.Agent{Host: "web-1"})
	if job := kv.Decode[api.CentralJob](sent[0].Encoded); job.Check() != nil {
		t.Errorf("an agent that takes no unions refuses its job: %v", job.Check())
	}
	if err := a.try(jobs.Set, files("/a/"+long, "/b/"+long), settings.Try{Key: record.NewKey()}); rpc.CodeOf(err) != rpc.Invalid {
		t.Errorf("an operator has passed the limit: %v", err)
	}
}
