package repair_test

import (
	"errors"
	"testing"

	"github.com/meshvault/meshvault/internal/site/store"
	"github.com/meshvault/meshvault/test/virtual"
)

func TestANodeIsNotDrainedWhilePacksNeedItsDiskThatIsAway(t *testing.T) {
	t.Parallel()
	for _, beside := range []string{"dead nodes", "other disks that are away"} {
		virtual.Run(t, beside, func(t *testing.T) {
			s := start(t, options{nodes: 6})
			chunks := s.fill(1, 3)
			s.awaitHealth()
			leaver := s.Nodes[1].Group.Self()
			unmount := func(i int) error { return s.Nodes[i].FS.Rename("/shards", "/away") }
			if s.check(unmount(1)); beside == "dead nodes" {
				s.Kill(4, 5)
			} else {
				s.check(errors.Join(unmount(4), unmount(5)))
			}
			s.Settle()
			s.Eventually("the shards to be missed", func() bool { return s.repair(0).RecentHealth().UnreadablePacks == 3 })
			s.check(s.Nodes[0].Group.Drain(t.Context(), leaver.Name, true))
			if packs := s.repair(0).Needing(leaver.ID); packs != 3 || s.repair(0).Health(t.Context()).Nodes[1].Drained {
				t.Fatalf("the node may go, with %d of 3 packs needing it", packs)
			}
			s.check(s.Nodes[1].FS.Rename("/away", "/shards"))
			s.Eventually("no pack to need the node", func() bool { return s.repair(0).Needing(leaver.ID) == 0 })
			s.Expect(0, store.Durable, chunks)
		})
	}
}
