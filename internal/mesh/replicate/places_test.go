package replicate

import (
	"testing"

	"github.com/meshvault/meshvault/internal/site/consensus"
)

func TestASiteWithNodesToSpareGivesEachLinkAndThenEachDirectionItsOwnGateway(t *testing.T) {
	for n := 2; n <= 8; n++ {
		sites, links := []string{"a", "b", "c", "d", "e", "f", "g", "h"}[:n], n-1+n%2
		for nodes := links; nodes <= 2*links+2; nodes++ {
			for _, site := range sites {
				serves := map[int]string{}
				for _, other := range sites {
					if other == site {
						continue
					}
					in, out := gatewayRank(sites, other, site, nodes)%nodes, gatewayRank(sites, site, other, nodes)%nodes
					if serves[in]+serves[out] != "" || nodes > links && in*out == 0 || nodes > 2*links && in == out {
						t.Errorf("among %d sites of %d nodes, %s has nodes %d and %d for %s, beside %v", n, nodes, site, in, out, other, serves)
					}
					serves[in], serves[out] = other, other
				}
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
