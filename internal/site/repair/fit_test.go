package repair

import (
	"strings"
	"testing"

	"github.com/meshvault/meshvault/internal/site/packtable"
)

func TestADrainMovesNothingUnlessAllOfItFits(t *testing.T) {
	for _, c := range []struct {
		nodes, data, percentUsed, draining, added, gone int
		large, fits                                     bool
	}{
		{nodes: 4, data: 2, percentUsed: 40, draining: 1, fits: true},
		{nodes: 4, data: 2, percentUsed: 60, draining: 1},
		{nodes: 4, data: 2, percentUsed: 60, draining: 1, large: true},
		{nodes: 6, data: 4, percentUsed: 65, draining: 1, fits: true},
		{nodes: 6, data: 4, percentUsed: 85, draining: 1},
		{nodes: 4, data: 2, percentUsed: 60, draining: 1, added: 1, fits: true},
		{nodes: 4, data: 2, percentUsed: 98, draining: 1, added: 1, fits: true},
		{nodes: 4, data: 2, percentUsed: 90, draining: 4, added: 4, fits: true},
		{nodes: 4, data: 2, percentUsed: 60, draining: 1, added: 1, gone: 1},
	} {
		p := filled(c.nodes, nodeSize/100*int64(100-c.percentUsed), c.data, c.nodes)
		if c.large {
			p.nodes[c.nodes-1].Report.Space.Free += 4 * nodeSize
		}
		for range c.added {
			p.addNode().Report.Space = spaceWith(nodeSize)
		}
		for _, n := range p.nodes[:c.draining] {
			n.Draining = true
		}
		for _, n := range p.nodes[len(p.nodes)-c.gone:] {
			n.Up, n.Gone = false, true
		}
		s := p.assess()
		problems := strings.Join(s.health(packtable.Summary{}).Problems, "\n")
		if moves := len(s.backlogs()) > 0; moves != c.fits || strings.Contains(problems, "a drain waits") == c.fits {
			t.Errorf("%+v: packs move: %v; the problems are %q", c, moves, problems)
		}
	}
}
