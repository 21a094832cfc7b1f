package detect

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/formats"
	"github.com/meshvault/meshvault/internal/version"
)

func (s *site) upgrade() *site {
	kv.Store(s.tx, []byte(kv.FormatKey), version.Latest)
	if err := formats.Use(s.cat.Log, s.tx, version.Latest); err != nil {
		s.t.Fatal(err)
	}
	return s
}

// settle does the detector's work until none is left, and returns how many verdicts it has reached.
func (s *site) settle() (verdicts int) {
	for ; verdicts < 1000; verdicts++ {
		if MayReopen(s.tx) {
			reopened, _ := Review(s.cat, s.tx, catalog.DatasetName{Host: "web", Dataset: "d"})
			s.cat.Listings.Judge(s.tx, reopened...)
		}
		var oldest record.ID
		for _, oldest = range s.cat.Snapshots.Unjudged(s.tx) {
			break
		}
		if oldest.IsZero() {
			return verdicts
		}
		batch, err := Prepare(s.cat, s.tx, oldest)(s.t.Context(), s.chunks, s.chunks)
		if err != nil {
			s.t.Fatal(err)
		}
		s.cat.Listings.Judge(s.tx, batch...)
	}
	s.t.Fatal("the verdicts never settle")
	return verdicts
}

func (s *site) verdict(id record.ID) record.Verdict {
	e, _ := s.cat.Snapshots.Lookup(s.tx, id)
	return e.Verdict
}

// findings describes the flaws and keeps of some snapshots by their places among those.
func (s *site) findings(ids []record.ID) (all string) {
	for _, id := range ids {
		v, keeps := s.verdict(id), []int{}
		for _, k := range v.Keeps {
			keeps = append(keeps, slices.Index(ids, k.ID))
		}
		slices.Sort(keeps)
		all += fmt.Sprintf("%c%v%t ", ".srb"[v.Flaws], keeps, v.Pending())
	}
	return all
}

func TestVerdictsDoNotDependOnTheOrderOfArrival(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for _, nights := range []string{"AAAA1111", "AAAsss", "AA11AAA", "123456", "1222222"} {
		imports := len(nights) - 2
		tell := func(order []int, upgradeLast bool) string {
			s, ids, backups := newSite(t), make([]record.ID, len(nights)), imports
			if !upgradeLast {
				s.upgrade()
			}
			for _, n := range order {
				if n < imports {
					ids[n] = s.commit(documents(nights[n]), daysAgo(imports-n))
				} else {
					ids[backups] = s.commit(documents(nights[backups]))
					backups++
				}
				s.settle()
			}
			s.upgrade().settle()
			return s.findings(ids)
		}
		want := tell(slices.Sorted(slices.Values(random.Perm(len(nights)))), false)
		for try := range 12 {
			if order := random.Perm(len(nights)); tell(order, try%4 == 0) != want {
				t.Errorf("%s in the order %v has\n%s, want\n%s", nights, order, tell(order, try%4 == 0), want)
			}
		}
	}
}

func TestALateImportReopensABoundedNumberOfVerdicts(t *testing.T) {
	s := newSite(t).upgrade()
	for age := 100; age > 0; age-- {
		if s.commit(documents('s'), daysAgo(age)); s.settle() != 1 {
			t.Fatal("an import that came in order has reopened a verdict")
		}
	}
	s.commit(documents('s'), daysAgo(101))
	if got := s.settle(); got > remembered+2 {
		t.Errorf("it took %d verdicts", got)
	}
}

func TestALateImportIsComparedAcrossWhatHasExpired(t *testing.T) {
	ruined := folder(noise, 9, 0, 20)
	some := func(files int) tree { return folder(prose, 0, 0, files) }
	for name, c := range map[string]struct {
		nights []tree
		want   record.Flaws
	}{
		"an attack":          {[]tree{some(20), ruined, ruined, ruined, ruined, ruined}, record.Rewritten},
		"a sudden shrinking": {[]tree{some(20), some(5), some(5), some(5), some(5), some(5)}, record.Shrunken},
		"a slow one":         {[]tree{some(20), some(17), some(14), some(11), some(9), some(8)}, 0},
	} {
		for _, expired := range [][]int{{1, 2, 3, 4}, {2, 3, 4}, {1, 3}} {
			s := newSite(t).upgrade()
			for n, files := range c.nights[1:] {
				s.commit(files, daysAgo(8-n))
				s.settle()
			}
			last := s.ids[4]
			for _, n := range expired {
				s.cat.Lives.Displace(s.tx, []catalog.Displacement{{ID: s.ids[n-1], Successor: last}})
			}
			first := s.commit(c.nights[0], daysAgo(9))
			if s.settle(); s.verdict(last).Flaws != c.want || c.want != 0 && !slices.Contains(s.verdict(last).LastGood(), first) {
				t.Errorf("%s, with the nights %v expired: %s", name, expired, s.findings(s.ids))
			}
		}
	}
}

func TestWhatCouldNotBeComparedIsPendingUntilItIs(t *testing.T) {
	for name, hinder := range map[string]func(s *site, good record.ID) (data chunk.Source){
		"it has not arrived": func(s *site, good record.ID) chunk.Source { s.cat.Listings.Unlist(s.tx, good); return s.chunks },
		"its nodes are away": func(*site, record.ID) chunk.Source { return chunk.Map{} },
	} {
		s := newSite(t).upgrade()
		good, bad := s.backup(folder(prose, 0, 0, 20)), s.commit(folder(noise, 9, 0, 20))
		c := prepare(s.cat, s.tx, bad)
		data := hinder(s, good)
		_, listed := s.cat.Snapshots.Tree(s.tx, good)
		c.previous[0].State = c.previous[0].WithListed(listed)
		verdict, _ := c.judge(t.Context(), trees{s.chunks, data})
		if s.cat.Listings.Judge(s.tx, c.conclude(verdict)...); !s.verdict(bad).Pending() {
			t.Errorf("%s, and the verdict is not pending", name)
		}
		s.cat.Listings.List(s.tx, good)
		if s.settle(); s.verdict(bad).Pending() || !s.verdict(bad).Rewritten() {
			t.Errorf("%s, and the verdict ends as %+v", name, s.verdict(bad))
		}
	}
}

func TestANewJobIsPendingUntilItIsComparedWithTheJobsBeforeIt(t *testing.T) {
	for _, continues := range []bool{true, false} {
		s := newSite(t).upgrade()
		matched := func(path, patterns string) func(*record.Snapshot) {
			return func(snapshot *record.Snapshot) {
				snapshot.Paths, snapshot.MadeBy = [][]byte{[]byte(path)}, record.JobOf([]string{path})
				snapshot.Annotations = map[string]string{record.NotePatterns: patterns}
			}
		}
		later, files := matched("/d/renamed", "/d/*"), folder(noise, 9, 0, 20)
		if !continues {
			later, files = matched("/other", "/other"), tree{"/other/small": manifesttest.File("text")}
		}
		s.backup(folder(prose, 0, 0, 20), matched("/d/before", "/d/*"))
		var ids []record.ID
		for range 2 {
			id := s.commit(files, later)
			c := prepare(s.cat, s.tx, id)
			for _, other := range c.otherJobs { // It is at another site.
				other.previous[0].State = other.previous[0].WithListed(false)
			}
			verdict, _ := c.judge(t.Context(), trees{s.chunks, s.chunks})
			s.cat.Listings.Judge(s.tx, c.conclude(verdict)...)
			ids = append(ids, id)
		}
		for i, id := range ids {
			if v := s.verdict(id); !v.Pending() || v.Flaws != 0 {
				t.Errorf("continues: %t; without the earlier job, verdict %d is %+v", continues, i, v)
			}
		}
		s.settle()
		for i, id := range ids {
			if v := s.verdict(id); v.Pending() || v.Rewritten() != continues || (len(v.Keeps) > 0) != continues {
				t.Errorf("continues: %t; verdict %d ends as %+v", continues, i, v)
			}
		}
	}
}
