package gossip

import (
	"context"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
)

// Hearing is how much this site has learnt of another by asking it.
type Hearing int

// The outcomes of Level.
const (
	// Silent means that no node answered which is up to date with its site.
	Silent Hearing = iota
	// Partly means that one did, and that some of its records have not arrived. Those of a retired site include the seals that it has yet to make.
	Partly
	// Unreadable means that all of them have, and that the other site can't read all that it lists.
	Unreadable
	// Wholly means that this site has every record which the other had when it was asked, and that those hold.
	Wholly
)

// Level fetches all the records of the given sites until ctx ends, and gives each
// so long to answer. Unlike CatchUp, it says whether anything may be missing.
func (g *Gossip) Level(ctx context.Context, sites []string, patience time.Duration) []Hearing {
	heard := make([]Hearing, len(sites))
	var calls sync.WaitGroup
	for i, site := range sites {
		calls.Go(func() { heard[i] = newPeer(g, site).level(ctx, patience) })
	}
	calls.Wait()
	return heard
}

func (p *peer) level(ctx context.Context, patience time.Duration) Hearing {
	p.current = true
	dialing, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	opened, ok := p.connect(dialing)
	if !ok {
		return Silent
	}
	defer opened.route.close()
	if _, err := p.exchangeSummaries(ctx, opened, p.timeout(maxPageBytes)); err != nil {
		return Partly
	}
	for stuck := false; ; {
		var short uint64
		p.config.Group.Look(func(r kv.Reader) { short = ledger.Short(r, opened.answer.Inquiry.Have) })
		switch {
		case short == 0 && opened.answer.Unsealed > 0 && p.site(p.name).Retired:
			return Partly
		case short == 0 && opened.answer.Unreadable:
			return Unreadable
		case short == 0:
			return Wholly
		case stuck:
			return Partly
		}
		done := p.pullBatch(ctx, opened.route)
		stuck = done.err != nil || done.reply.Pulled == nil || done.reply.Problem != ""
	}
}

// pullBatch fetches the first of the records that this site lacks.
func (p *peer) pullBatch(ctx context.Context, way route) result {
	var have ledger.Progress
	p.config.Group.Look(func(r kv.Reader) { have = ledger.ProgressSince(r, ledger.Cursor{}) })
	return p.exchange(ctx, way, &Exchange{Request: Request{Pull: &have}}, 3*replyTimeout)
}
