package retention

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
	"github.com/meshvault/meshvault/internal/format/record"
)

func TestJobsOfOldRecordsAreReadFromTheirManifests(t *testing.T) {
	for name, c := range map[string]struct {
		partial bool
		files   int
		jobs    int
		want    []int
	}{
		"two long lists":              {true, 400, 2, []int{2, 5}},
		"one folder":                  {false, 400, 2, []int{5}},
		"one with something left out": {true, 4, 1, []int{5}},
		"two lists of a few folders":  {true, 4, 2, []int{2, 5}},
	} {
		h, store := nights(6), chunk.Map{}
		for i := range h {
			tree := manifesttest.Tree{"/data": manifesttest.Dir().With(func(e *manifest.Entry) { e.Partial = c.partial })}
			for file := range c.files {
				tree[fmt.Sprintf("/data/job%d-%d", i/3%c.jobs, file)] = manifesttest.File(fmt.Sprint(i))
			}
			h[i].Snapshot.Paths, h[i].Snapshot.Root = [][]byte{[]byte("/data")}, tree.Build(store)
		}
		p := h.planner(time.UTC, 0, api.Policy{Keep: counts{api.Last: 1}})
		for _, nodes := range []chunk.Map{{}, store} {
			if got := kept(h.judgedBy(p)); len(got) != len(h) {
				t.Errorf("%s: kept nights %v while their jobs were in doubt", name, got)
			}
			p.jobs.read(t.Context(), nodes, p.unread)
		}
		if got := kept(h.judgedBy(p)); !slices.Equal(got, c.want) {
			t.Errorf("%s: kept nights %v, want %v", name, got, c.want)
		}
	}
}

func TestAnOldSnapshotGivesWayOnlyToANewOneThatHasItsFiles(t *testing.T) {
	// Each night saves /data in part: the files from one number up to another. The last two are of version 3.
	for name, c := range map[string]struct {
		files func(night int) (from, to int)
		want  []int
	}{
		"a growing folder with something left out": {func(n int) (int, int) { return 0, 400 + n }, []int{6, 7}},
		"a list beside the rest of its folder": {func(n int) (int, int) {
			if n < 6 && n%2 == 0 {
				return 0, 2
			}
			return 2, 4
		}, []int{2, 4, 6, 7}},
		"a list beside far more": {func(n int) (int, int) {
			if n < 6 && n%2 == 0 {
				return 0, 2
			}
			return 0, 9
		}, []int{2, 4, 6, 7}},
	} {
		h, store := nights(8), chunk.Map{}
		for i := range h {
			tree := manifesttest.Tree{"/data": manifesttest.Dir().With(func(e *manifest.Entry) { e.Partial = true })}
			for file, to := c.files(i); file < to; file++ {
				tree[fmt.Sprint("/data/file-", file)] = manifesttest.File(fmt.Sprint(i))
			}
			s := &h[i].Snapshot
			if s.Paths, s.Root = [][]byte{[]byte("/data")}, tree.Build(store); i >= 6 {
				s.MadeBy = record.JobOf(s.Paths)
			}
		}
		p := h.planner(time.UTC, 0, api.Policy{Keep: counts{api.Last: 2}})
		h.judgedBy(p)
		p.jobs.read(t.Context(), store, p.unread)
		if got := kept(h.judgedBy(p)); !slices.Equal(got, c.want) {
			t.Errorf("%s: kept nights %v, want %v", name, got, c.want)
		}
	}
}
