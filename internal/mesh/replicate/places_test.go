package replicate

import (
	"testing"

	"meshvault/internal/site/consensus"
)

func TestASiteWithANodeForEachLinkGivesThemDifferentGateways(t *testing.T) {
	for n := 2; n <= 8; n++ {
		sites, nodes := []string{"a", "b", "c", "d", "e", "f", "g", "h"}[:n], n-1+n%2
		for _, site := range sites {
			taken := map[int]bool{}
			for _, other := range sites {
				if other == site {
					continue
				}
				place := gatewayPlace(sites, site, other)
				if taken[place%nodes] || place != gatewayPlace(sites, other, site) {
					t.Errorf("among %d sites of %d nodes, the link from %s to %s has place %d", n, nodes, site, other, place)
				}
				taken[place%nodes] = true
			}
		}
	}
}

func TestOnlyALargeSiteSparesItsLeader(t *testing.T) {
	for nodes, first := range map[int]uint64{1: 1, largeSite - 1: 1, largeSite: 2} {
		var live []consensus.Member
		for id := range uint64(nodes) {
			live = append(live, consensus.Member{ID: id + 1})
		}
		if got := workers(live, live[0]); got[0].ID != first || len(got) != nodes+1-int(first) {
			t.Errorf("of %d nodes, %v work", nodes, got)
		}
	}
}
