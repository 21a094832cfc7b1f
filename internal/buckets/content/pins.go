package content

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/pin"
	"github.com/meshvault/meshvault/internal/wait"
)

const (
	// joinFor is how long a pin takes new holders. So it outlasts the requests that it began with by no more than that.
	// Collection waits two seconds for the pins that precede a condemnation, and otherwise leaves the packs to its next run.
	joinFor = time.Second
	// pinStep is how often the pins are looked over.
	pinStep = joinFor / 4
)

// pins lets the requests that begin at about the same time share a pin. However busy a node is, its pins cost
// the site's log two entries a second, and end soon. No request waits for its pin, since safety never rests on one.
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
		p.open = append(p.open, &sharedPin{key: record.NewKey(), began: time.Now()})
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
	for pause := time.Duration(0); wait.Nap(ctx, pause, s.pins.wake); {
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
