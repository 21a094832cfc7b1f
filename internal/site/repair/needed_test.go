package repair_test

import (
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/store"
	"github.com/meshvault/meshvault/test/virtual"
)

// A disk serves upkeep's reads after all others, so their counts show what has given way.
func TestRepairGivesWayToThePacksThatAHostWaitsFor(t *testing.T) {
	t.Parallel()
	for name, hostWaits := range map[string]bool{"a host waits": true, "none waits": false} {
		virtual.Run(t, name, func(t *testing.T) {
			s := start(t, options{nodes: 6})
			chunks := s.fill(1, 12)
			s.Eventually("4+2", func() bool { return s.everyPack(whole(6)) })
			time.Sleep(time.Minute)
			packs, before := s.Store(0).Table.Packs(0, 12), s.upkeepReads()
			if hostWaits {
				s.Store(1).HostsWaiting.Add(1)
			}
			s.Kill(4, 5)
			hasSpare := func(p *packtable.Pack) bool { return s.Store(0).Roster.View().Spares(p) >= 1 }
			s.Eventually("the nodes to be missed", func() bool { return !hasSpare(packs[0]) })

			s.repair(0).AddSpares(t.Context(), []packtable.Number{packs[3].Number}, true)
			if gaveWay := s.upkeepReads() - before; gaveWay > 0 || !hasSpare(s.Store(0).Table.Pack(packs[3].Number)) {
				t.Fatalf("the host's pack has no spare, or %d of its bytes gave way", gaveWay)
			}
			s.Eventually("a spare for all", func() bool { return s.everyPack(hasSpare) })
			if gaveWay := s.upkeepReads() - before; gaveWay >= 11*uint64(packs[0].Size) != hostWaits {
				t.Errorf("%d bytes gave way", gaveWay)
			}
			s.Expect(0, store.Durable, chunks)
		})
	}
}
