package gate_test

import (
	"testing"

	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/test/openbug"
	"github.com/meshvault/meshvault/test/virtual"
)

// This shows an open bug of docs/known-issues.md.
func TestKnownBugEachCommitAtALoneSiteReadsAllThatItReuses(t *testing.T) {
	t.Parallel()
	const stored = 2
	for name, c := range map[string]struct {
		sites int
		cut   bool
		reads int64
	}{
		"the site is alone":        {1, false, stored},
		"its only peer is cut off": {2, true, stored},
		"its peer is in reach":     {2, false, 0},
	} {
		virtual.Run(t, name, func(t *testing.T) {
			m, sites := meshtest.Start(t, meshtest.Options{Sites: c.sites, Idle: []string{"replicate"}})
			a, tree := sites[0], adding(adding(nil, 1), 2)
			base := a.Save(meshtest.Build(tree))
			for _, b := range sites[1:] {
				counted := func() bool { return a.Follower().Gossip.Counted(t.Context())["b"] }
				b.Copy(base.ID)
				a.AwaitListed(base, 2)
				a.Eventually("site b to count", counted)
				if c.cut {
					m.Cut(a.Site, b.Site)
					a.Eventually("site b not to count", func() bool { return !counted() })
				}
			}
			for night := range 2 {
				_, got := commitReads(t, a, tree, base.ID, nil)
				if got > stored {
					t.Errorf("unchanged backup %d reads %d MiB, which is more than all that it has", night, got)
				}
				openbug.Report(t, c.reads > 0, got > 0, "unchanged backup %d reads %d of its %d MiB", night, got, stored)
			}
		})
	}
}
