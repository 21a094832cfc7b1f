package replicate

import "testing"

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
