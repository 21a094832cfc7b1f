package collect

import (
	"testing"

	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/test/virtual"
)

func TestCollectionGoesOnWhenTwoFollowersCannotReachEachOther(t *testing.T) {
	t.Parallel()
	for name, midway := range map[string]bool{"from the start": false, "from the middle": true} {
		virtual.Run(t, name, func(t *testing.T) {
			s := startSite(t, options{})
			sc := s.scene()
			for _, host := range []string{"one", "two", "three", "four"} { // so that every node walks
				snap := treeOf(fresh(20))
				snap.Host = host
				s.Save(snap)
			}
			sever := func() {
				lead := s.Leader().Index
				a, b := s.Nodes[(lead+1)%3], s.Nodes[(lead+2)%3]
				s.Sever(a.Index, b.Index)
				s.Eventually("them to notice", func() bool { return !a.Group.Up(b.Group.Self().ID) && !b.Group.Up(a.Group.Self().ID) })
			}
			if midway {
				_, err := s.gcAround(stepMark, sever)
				meshtest.Must(t, err)
			} else {
				sever()
				s.gc()
			}
			if left := s.stored(sc.garbage); left > 0 {
				t.Errorf("%d chunks of garbage are left", left)
			}
			s.Restore(sc.kept)
		})
	}
}
