package retention

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/catalogtest"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/formats"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/settings"
	"github.com/meshvault/meshvault/internal/snapshots/detect"
	"github.com/meshvault/meshvault/internal/version"
)

// model runs the real catalog, detector and planner at three sites, and remembers what truly happened.
type model struct {
	*rand.Rand
	t *testing.T
	// The first site applies the policy, and the last may be cut off or lost.
	sites  []*catalogtest.Site
	cut    bool
	wrong  [3]time.Duration
	chunks chunk.Map
	now    time.Time
	made   []*fact
	last   int
	// emptied is when each job's disk was unmounted. From then on its snapshots are shrunken.
	emptied [2]time.Time
}

type fact struct {
	id             record.ID
	job            int
	at             time.Time
	good, imported bool
	// gone means that it has expired when the manual allowed that, or was lost with its site.
	gone bool
}

var modelDataset = catalog.DatasetName{Host: "web", Dataset: "d"}

func newModel(t *testing.T, seed uint64) *model {
	a, b, c := catalogtest.Found(t)
	return &model{Rand: rand.New(rand.NewPCG(seed, 0)), t: t, sites: []*catalogtest.Site{a, b, c}, chunks: chunk.Map{}, now: monday}
}

func (m *model) upgrade() {
	for _, s := range m.sites {
		m.must(formats.Use(s.Log, s.Disk, version.Latest))
	}
}

func (m *model) must(err error) {
	m.t.Helper()
	if err != nil {
		m.t.Fatal(err)
	}
}

func (m *model) setPolicy() {
	m.last = 1 + m.IntN(4)
	value, err := json.Marshal(api.Policy{Name: "p", Hosts: []string{"*"}, Keep: counts{api.Last: m.last}})
	m.must(err)
	s, try := m.sites[m.IntN(2)], settings.Try{Key: record.Key(fmt.Appendf(nil, "%016x", m.Uint64()))}
	m.must(settings.Assign(s.Log, s.Disk, settings.Assignment{Topic: policyTopic, Name: "p", Value: value, Try: try, Retains: true}))
}

func (m *model) commit(site, job int, at time.Time) {
	f, s := &fact{job: job, at: at, good: at.Before(m.emptied[job]), imported: at.Before(monday)}, m.sites[site]
	tree, files := manifesttest.Tree{}, 2
	if f.good {
		files = 9
	}
	for i := range files {
		tree[fmt.Sprintf("/%d/%d", job, i)] = manifesttest.File("text")
	}
	paths := [][]byte{fmt.Appendf(nil, "/%d", job)}
	snapshot := record.Snapshot{
		Host: "web", Dataset: "d", Time: at, Imported: f.imported, Paths: paths, MadeBy: record.JobOf(paths),
		Root: tree.Build(m.chunks), Files: uint64(files), Bytes: uint64(4 * files),
	}
	if clock := m.now.Add(m.wrong[site]); f.imported {
		snapshot.ImportedAt = clock
	} else {
		snapshot.Time = clock
		s.Listings.Overtake(s.Disk, clock)
	}
	for _, head := range s.Snapshots.Heads(s.Disk, "web", "d") {
		snapshot.Parents = append(snapshot.Parents, head.ID)
	}
	var err error
	f.id, err = s.Listings.Commit(s.Disk, snapshot)
	m.must(err)
	m.made = append(m.made, f)
}

// settle has the sites that are in contact exchange records and data, and reach all verdicts.
func (m *model) settle(sites ...*catalogtest.Site) {
	for turn, busy := 0, true; busy; turn++ {
		if busy = false; turn == 200 {
			m.t.Fatal("the verdicts never settle")
		}
		catalogtest.Talk(sites...)
		for _, s := range sites {
			before := ledger.Version(s.Disk)
			for _, e := range slices.Collect(s.Snapshots.Pending(s.Disk, 0)) {
				if !e.Lost() {
					s.Listings.List(s.Disk, e.ID)
				}
			}
			if detect.MayReopen(s.Disk) {
				s.Listings.Judge(s.Disk, detect.Review(s.Catalog, s.Disk, modelDataset)...)
			}
			var batch []record.Judgement
			for _, id := range s.Snapshots.Unjudged(s.Disk) {
				var err error
				batch, err = detect.Prepare(s.Catalog, s.Disk, id)(m.t.Context(), m.chunks, m.chunks)
				m.must(err)
				break
			}
			s.Listings.Judge(s.Disk, batch...)
			busy = busy || ledger.Version(s.Disk) != before
		}
	}
}

// apply runs the policy, and checks that nothing expires which the manual keeps.
func (m *model) apply() {
	s := m.sites[0]
	p, err := (&Retention{config: Config{Catalog: s.Catalog}}).planner(s.Disk, &api.PlanRequest{}, m.now.Add(m.wrong[0]))
	m.must(err)
	jobs := p.planJobs(p.covering(modelDataset), p.byJob(slices.Collect(s.Snapshots.Dataset(s.Disk, "web", "d")))...)
	going := slices.DeleteFunc(slices.Concat(jobs...), func(c *candidate) bool { return c.Expired || c.kept() })
	m.must(s.Lives.Thin(s.Disk, thinningOf(going, ledger.Vector(s.Disk))))
	for _, f := range m.made {
		if e, _ := s.Snapshots.Lookup(s.Disk, f.id); !f.gone && e.Expired {
			later := 0
			for _, other := range m.made {
				if !other.gone && other.job == f.job && other.at.After(f.at) && (other.good || !f.good) {
					later++
				}
			}
			if later < m.last {
				m.t.Fatalf("%+v has expired under --keep-last %d, with %d later ones that are no worse", *f, m.last, later)
			}
		}
	}
	for _, f := range m.made {
		e, _ := s.Snapshots.Lookup(s.Disk, f.id)
		f.gone = f.gone || e.Expired
	}
}

func (m *model) loseLastSite() {
	for _, f := range m.made {
		e, _ := m.sites[0].Snapshots.Lookup(m.sites[0].Disk, f.id)
		f.gone = f.gone || !e.Listed
	}
	s := m.sites[2]
	s.StartOn(kv.NewMemory())
	m.must(formats.Use(s.Log, s.Disk, version.Latest))
	m.cut = false
}

func TestWhatTheManualKeepsIsKept(t *testing.T) {
	for seed := range uint64(16) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			m := newModel(t, seed)
			m.upgrade()
			for job := range m.emptied {
				m.emptied[job] = monday.Add([]time.Duration{-10 * day, -3 * day, 0, 30 * time.Minute, year}[m.IntN(5)])
			}
			m.setPolicy()
			m.settle(m.sites...)
			m.run()
			if !slices.ContainsFunc(m.made, func(f *fact) bool { return f.gone }) {
				t.Error("nothing has expired")
			}
		})
	}
}

func (m *model) run() {
	for _, ago := range m.Perm(80) {
		m.now = m.now.Add(time.Minute)
		switch site, job, step := m.IntN(3), m.IntN(2), m.IntN(40); {
		case step < 18:
			m.commit(site, job, m.now)
		case step < 30:
			m.commit(site, job, monday.Add(-time.Duration(ago+1)*6*time.Hour))
		case step < 33:
			m.wrong[site] = []time.Duration{0, -10 * time.Minute, 10 * time.Minute, -3 * time.Hour, -2 * year, 2 * year}[m.IntN(6)]
		case step < 37:
			m.cut = !m.cut
		case step < 39:
			m.setPolicy()
		default:
			m.loseLastSite()
		}
		together := m.sites
		if m.cut {
			together = m.sites[:2]
			m.settle(m.sites[2])
		}
		catalogtest.Talk(together...)
		m.apply() // The records have come, but no verdict has been reached again.
		m.settle(together...)
		m.apply()
	}
}

func TestImportsThatAwaitAnUpgradeStayWhileLaterBackupsExpire(t *testing.T) {
	for _, emptied := range []time.Duration{year, -25 * time.Hour} {
		m := newModel(t, 0)
		m.emptied[0] = monday.Add(emptied)
		m.setPolicy()
		step := func(at time.Time) {
			m.commit(0, 0, at)
			m.settle(m.sites...)
			m.apply()
		}
		for _, ago := range []int{10, 20, 30, 40} {
			step(monday.Add(-time.Duration(ago) * time.Hour))
		}
		for range 9 {
			m.now = m.now.Add(time.Minute)
			step(m.now)
		}
		for i, f := range m.made { // The first backup is yet to be compared with the imports again, and the floor keeps the second.
			if want := i > 5 && i < len(m.made)-m.last; f.gone != want {
				t.Errorf("under --keep-last %d, snapshot %d has expired: %t", m.last, i, f.gone)
			}
		}
		m.upgrade()
		step(m.now.Add(time.Minute))
		newest, _ := m.sites[0].Snapshots.Lookup(m.sites[0].Disk, m.made[len(m.made)-1].id)
		if shrunken := emptied < 0; newest.Verdict.Shrunken() != shrunken || m.made[2].gone == shrunken {
			t.Errorf("after the upgrade the verdict is %+v, and the import of 30 hours ago has expired: %t", newest.Verdict, m.made[2].gone)
		}
	}
}
