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
	// rules hold at the first site. apart are those that the last has set during a cut, and disputed means that the others have too.
	rules
	apart    *rules
	disputed bool
	// emptied is when each job's disk was unmounted. From then on its snapshots are shrunken.
	emptied [2]time.Time
}

type rules struct{ last, daily int }

type fact struct {
	id  record.ID
	job int
	// dated is what its site's clock made of at.
	at, dated      time.Time
	good, imported bool
	// copied means that every site has had it, and protected that an operator has held, locked or undeleted it.
	copied, protected bool
	// gone means that it has expired when the manual allowed that, or was lost with its site.
	gone, expired bool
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

func (m *model) setPolicy(site int, set rules) {
	if m.cut && site == 2 {
		m.apart = &set
	} else {
		m.rules, m.disputed = set, m.cut
	}
	keep := counts{api.Last: set.last}
	if set.daily > 0 {
		keep[api.Daily] = set.daily
	}
	value, err := json.Marshal(api.Policy{Name: "p", Hosts: []string{"*"}, Keep: keep})
	m.must(err)
	s, try := m.sites[site], settings.Try{Key: record.Key(fmt.Appendf(nil, "%016x", m.Uint64()))}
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
	if !f.imported {
		snapshot.Previous = s.Snapshots.Previous(s.Disk, &snapshot)
	}
	var err error
	f.id, err = s.Listings.Commit(s.Disk, snapshot)
	m.must(err)
	f.dated, m.made = snapshot.Time, append(m.made, f)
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
				reopened, _ := detect.Review(s.Catalog, s.Disk, modelDataset)
				s.Listings.Judge(s.Disk, reopened...)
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
	for _, f := range m.made {
		f.copied = f.copied || !f.gone && len(sites) == len(m.sites)
	}
}

// apply runs the policy, and checks that nothing expires which the manual keeps.
func (m *model) apply() {
	s := m.sites[0]
	p, err := (&Retention{config: Config{Catalog: s.Catalog}}).planner(s.Disk, &api.PlanRequest{}, m.now.Add(m.wrong[0]))
	m.must(err)
	jobs := p.planJobs(p.covering(modelDataset), p.byJob(slices.Collect(s.Snapshots.Dataset(s.Disk, "web", "d")))...)
	going := slices.DeleteFunc(slices.Concat(jobs...), func(c *candidate) bool { return c.Expired() || c.kept() })
	_, err = s.Lives.Thin(s.Disk, thinningOf(going, ledger.Vector(s.Disk)))
	m.must(err)
	var went []*fact
	for _, f := range m.made {
		if e, _ := s.Snapshots.Lookup(s.Disk, f.id); !f.gone && e.Expired() {
			if reason := m.keeps(f); reason != "" {
				m.t.Fatalf("%+v has expired under %+v, although %s", *f, m.rules, reason)
			}
			went = append(went, f)
		}
	}
	for _, f := range went {
		f.gone, f.expired = true, true
	}
	for _, f := range m.made { // None is five weeks old.
		if f.expired && !slices.ContainsFunc(m.peers(f), func(left *fact) bool { return !left.at.After(f.at) && f.at.Sub(left.at) <= week }) {
			m.t.Fatalf("the floor has nothing from the week before %+v", *f)
		}
	}
}

// peers returns the other snapshots of f's job that are left, and no worse.
func (m *model) peers(f *fact) []*fact {
	return slices.DeleteFunc(slices.Clone(m.made), func(other *fact) bool {
		return other == f || other.gone || other.job != f.job || f.good && !other.good
	})
}

// keeps returns why the manual keeps a snapshot, or "".
func (m *model) keeps(f *fact) string {
	future := func(f *fact) bool { return f.dated.After(m.now.Add(m.wrong[0] + time.Hour)) }
	later, laterDays := 0, map[time.Time]bool{}
	for _, other := range m.peers(f) {
		if other.copied && other.at.After(f.at) {
			later++
		}
		if other.copied && !other.dated.Before(f.dated) && future(other) == future(f) {
			laterDays[other.dated.Truncate(day)] = true
		}
	}
	switch {
	case f.protected:
		return "an operator keeps it"
	case !f.copied:
		return "it has not reached every site"
	case later < m.last:
		return "it is among the last"
	case !laterDays[f.dated.Truncate(day)] && len(laterDays) < m.daily:
		return "it is the newest of its day"
	}
	return ""
}

// protect holds, locks or undeletes one of the last few snapshots, if every site has had it.
func (m *model) protect() {
	i := len(m.made) - 1 - m.IntN(4)
	if i < 0 || !m.made[i].copied {
		return
	}
	f, s := m.made[i], m.sites[m.IntN(2)]
	lock := func(tx kv.Tx, ids ...record.ID) error { return s.Lives.Lock(tx, *record.NewLock(m.now, week), ids...) }
	m.must([]func(kv.Tx, ...record.ID) error{s.Lives.Hold, s.Lives.Undelete, lock}[m.IntN(3)](s.Disk, f.id))
	f.protected, f.gone, f.expired = true, false, false
}

// cutOrHeal begins or ends a cut. Policies that were set on both sides of it both hold.
func (m *model) cutOrHeal() {
	if m.apart != nil && m.disputed {
		m.rules = rules{max(m.last, m.apart.last), max(m.daily, m.apart.daily)}
	} else if m.apart != nil {
		m.rules = *m.apart
	}
	m.cut, m.apart, m.disputed = !m.cut, nil, false
}

func (m *model) loseLastSite() {
	for _, f := range m.made {
		e, _ := m.sites[0].Snapshots.Lookup(m.sites[0].Disk, f.id)
		f.gone = f.gone || !e.Listed()
	}
	s := m.sites[2]
	s.StartOn(kv.NewMemory())
	m.must(formats.Use(s.Log, s.Disk, version.Latest))
	m.cut, m.apart, m.disputed = false, nil, false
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
			m.setPolicy(0, rules{last: 1 + m.IntN(4)})
			m.settle(m.sites...)
			m.run()
			if !slices.ContainsFunc(m.made, func(f *fact) bool { return f.expired }) {
				t.Error("nothing has expired")
			}
		})
	}
}

func (m *model) run() {
	for _, ago := range m.Perm(80) {
		m.now = m.now.Add(time.Minute)
		switch site, job, step := m.IntN(3), m.IntN(2), m.IntN(45); {
		case step < 18:
			m.commit(site, job, m.now)
		case step < 30:
			m.commit(site, job, monday.Add(-time.Duration(ago+1)*6*time.Hour))
		case step < 33:
			m.wrong[site] = []time.Duration{0, -10 * time.Minute, 10 * time.Minute, -3 * time.Hour, -2 * year, 2 * year}[m.IntN(6)]
		case step < 37:
			m.cutOrHeal()
		case step < 42:
			m.setPolicy(site, rules{1 + m.IntN(4), 6 * m.IntN(3)})
		case step < 44:
			m.protect()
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
	m.settle(m.sites...)
	m.setPolicy(0, rules{last: 1})
	m.apply()
}

func TestImportsThatAwaitAnUpgradeStayWhileLaterBackupsExpire(t *testing.T) {
	for _, emptied := range []time.Duration{year, -25 * time.Hour} {
		m := newModel(t, 0)
		m.emptied[0] = monday.Add(emptied)
		m.setPolicy(0, rules{last: 3})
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
