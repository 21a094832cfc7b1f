package gossip

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/rpc"
)

var hearsMethod = rpc.Method[question, []string]{Path: "/gossip/hears", Allow: rpc.MeshNodes, MaxBytes: 64 << 10}

// question asks which of the Sites are heard. It is passed along Via, and the last of those answers.
type question struct {
	Sites, Via []string
	// Sought are the sites that the survey is about. The others are only wanted as witnesses.
	Sought []string
}

// Survey is what the mesh knows of whether some sites are running.
type Survey struct {
	// Running are sites that were asked about, and are heard. There may be more.
	Running []string
	// Unasked are running, but have not said whom they hear. Unless there are none, silence proves nothing.
	Unasked []string
}

// Survey finds out whether any of the given sites is running. Every site that is heard is a witness,
// member or not, and is asked whom it hears, through the site that heard it.
func (g *Gossip) Survey(ctx context.Context, sites []string) (survey Survey, err error) {
	var unheard []string
	for _, site := range g.sites() {
		if site.Name != g.config.Catalog.Site {
			unheard = append(unheard, site.Name)
		}
	}
	var ways [][]string // Each ends in a witness.
	note := func(via, heard []string) {
		for _, site := range unheard {
			switch {
			case !slices.Contains(heard, site):
			case slices.Contains(sites, site):
				survey.Running = append(survey.Running, site)
			default:
				ways = append(ways, append(slices.Clone(via), site))
			}
		}
		unheard = without(unheard, heard)
	}
	heard, err := g.hears(ctx, unheard, sites)
	if err != nil {
		return survey, err
	}
	for note(nil, heard); len(ways) > 0 && len(survey.Running) == 0; {
		asked, told := ways, make([]*[]string, len(ways))
		var calls sync.WaitGroup
		for i, way := range asked {
			calls.Go(func() {
				if heard, err := g.testify(ctx, &question{Sites: unheard, Via: way, Sought: sites}); err == nil {
					told[i] = heard
				}
			})
		}
		calls.Wait()
		ways = nil
		for i, way := range asked {
			if told[i] == nil {
				survey.Unasked = append(survey.Unasked, way[len(way)-1])
			} else {
				note(way, *told[i])
			}
		}
	}
	return survey, ctx.Err()
}

// testify answers a question, or passes it on.
func (g *Gossip) testify(ctx context.Context, q *question) (*[]string, error) {
	if len(q.Via) == 0 {
		heard, err := g.hears(ctx, q.Sites, q.Sought)
		if _, led := g.config.Group.Leader(); !led { // Then the site has no links.
			err = ctx.Err()
		}
		return &heard, err
	}
	ctx, cancel := context.WithTimeout(ctx, time.Duration(len(q.Via)+1)*hearsTime+2*dialTimeout)
	defer cancel()
	return askWithin(ctx, g, q.Via[0], hearsTime, hearsMethod, &question{Sites: q.Sites, Via: q.Via[1:], Sought: q.Sought})
}
