package collect

import (
	"fmt"
	"testing"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/test/virtual"
)

// deepHistory saves snapshots of three hosts, each of which adds a file six folders down.
func (s *site) deepHistory(from, to int) {
	for night := from; night < to; night++ {
		snap := meshtest.Build(manifesttest.Tree{"/a/b/c/d/e/f/file": manifesttest.File(fmt.Sprint("night ", night))})
		snap.Host = fmt.Sprint("host", night%3)
		s.Save(snap)
	}
}

func TestAMarkOfSmallTreesRaisesTheirMarksInOneRoundForEachOrder(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s := startSite(t, options{})
		k, err := s.leader().openSessions(t.Context())
		meshtest.Must(t, err)
		m := newMarker(k, new(stopwatch))
		for round := range 2 { // The second marks differences.
			s.deepHistory(60*round, 60*round+60)
			calls := s.countCalls()
			meshtest.Must(t, m.mark(t.Context(), func(kv.Reader, uint64) {}))
			if calls(doMark.Path) > calls(doWalk.Path)*len(s.Nodes) {
				t.Errorf("%d orders made %d calls", calls(doWalk.Path), calls(doMark.Path))
			}
		}
	})
}

func TestAWalkWhoseMarksWereRefusedIsNotRemembered(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s := startSite(t, options{})
		listed, other := s.backup(fresh(4)), s.backup(fresh(4))
		k, err := s.leader().openSessions(t.Context())
		meshtest.Must(t, err)
		for _, o := range []walkOrder{{Listed: []chunk.Name{listed.Root}}, {Trees: []chunk.Name{other.Root}}} {
			o.Mark, o.Pass = kept, 1
			s.Intercept(meshtest.Refuse(doMark.Path))
			if _, err := send(t.Context(), k, k.Workers[0], doWalk, o); err == nil {
				t.Fatal("the walk did not fail")
			}
			calls := s.countCalls()
			if _, err := send(t.Context(), k, k.Workers[0], doWalk, o); err != nil || calls(doMark.Path) == 0 {
				t.Errorf("the next walk raised no mark: %v", err)
			}
		}
	})
}
