package content

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/replicate"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/pin"
	"github.com/meshvault/meshvault/internal/wait"
)

const (
	// joinFor is how long a pin takes new holders. So it outlasts the requests that it began with by no more than that.
	joinFor = 2 * time.Second
	// pinStep is how often the pins are looked over.
	pinStep = joinFor / 4
)

// pins lets the requests that begin at about the same time share a pin. However busy a node is, its pins cost
// the site's log an entry a second, and end soon. No request waits for its pin, since safety never rests on one.
type pins struct {
	wake chan struct{}

	mu   sync.Mutex
	open []*sharedPin // the newest last
}

type sharedPin struct {
	key            record.Key
	began, renewed time.Time
	holders        int
}

func (p *pins) join() *sharedPin {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.open) == 0 || time.Since(p.open[len(p.open)-1].began) > joinFor {
		p.open = append(p.open, &sharedPin{key: replicate.NewObjectsKey(), began: time.Now()})
		wait.Wake(p.wake)
	}
	newest := p.open[len(p.open)-1]
	newest.holders++
	return newest
}

func (p *pins) leave(shared *sharedPin) {
	p.mu.Lock()
	defer p.mu.Unlock()
	shared.holders--
}

// closeAll lets the open pins take no new holders.
func (p *pins) closeAll() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, shared := range p.open {
		shared.began = time.Time{}
	}
}

// due returns the pins to open or renew, and forgets and returns those to end. idle says that none is left.
func (p *pins) due() (renew []*sharedPin, end []pin.Pin, idle bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.open = slices.DeleteFunc(p.open, func(shared *sharedPin) bool {
		over := shared.holders == 0 && time.Since(shared.began) > joinFor
		if over {
			end = append(end, pin.Pin{Key: shared.key})
		} else if time.Since(shared.renewed) > pin.Lease/3 {
			renew = append(renew, shared)
		}
		return over
	})
	return renew, end, len(p.open) == 0
}

// Run opens, renews and ends the node's pins until ctx ends.
func (s *Store) Run(ctx context.Context) {
	var condemned consensus.Position
	for pause := time.Duration(0); wait.Nap(ctx, pause, s.pins.wake); {
		if last := s.chunks.Table.Summary().Disturbed; last != condemned { // Collection waits only briefly for the pins from before.
			condemned = last
			s.pins.closeAll()
		}
		renew, end, idle := s.pins.due()
		var proposals sync.WaitGroup
		for _, shared := range renew {
			proposals.Go(func() {
				if _, err := pin.Extend.Propose(ctx, s.group, &pin.Pin{Key: shared.key}); err == nil {
					shared.renewed = time.Now() // Only Run uses it.
				}
			})
		}
		if len(end) > 0 {
			_, _ = pin.Finish.Propose(ctx, s.group, &end) // or they lapse
		}
		proposals.Wait()
		if pause = pinStep; idle {
			pause = time.Hour
		}
	}
}
