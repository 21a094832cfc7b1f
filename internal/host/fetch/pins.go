package fetch

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
)

// A pin holds back the site's collection, so only the last few snapshots that were read keep theirs, and not for ever.
const maxPins, pinIdle = 16, time.Hour

// Pins is for a reader that goes from one snapshot to another, and does not know when it has done with one.
type Pins struct {
	Site *client.Site
	// located has the sites that Locate has named.
	located sync.Map

	mu sync.Mutex
	// held are in the order of their last use.
	held    []*heldPin
	closed  bool
	holders sync.WaitGroup
}

type heldPin struct {
	id      record.ID
	tried   chan struct{}
	idle    *time.Timer
	release context.CancelFunc
}

// Locate says from which site to read a snapshot, in place of p.Site.
func (p *Pins) Locate(id record.ID, site *client.Site) { p.located.Store(id, site) }

func (p *Pins) siteOf(id record.ID) *client.Site {
	if site, ok := p.located.Load(id); ok {
		return site.(*client.Site)
	}
	return p.Site
}

// Source reads a snapshot, and keeps it from being freed meanwhile. Reading goes on if that can't be had.
func (p *Pins) Source(id record.ID) chunk.Source {
	src := p.siteOf(id).Source(id)
	return sourceFunc(func(ctx context.Context, names []chunk.Name) ([][]byte, error) {
		if held := p.use(ctx, id); held != nil {
			select {
			case <-held.tried:
			case <-ctx.Done():
			}
		}
		return src.Get(ctx, names)
	})
}

func (p *Pins) use(ctx context.Context, id record.ID) *heldPin {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.closed {
		return nil
	}
	var held *heldPin
	if i := slices.IndexFunc(p.held, func(h *heldPin) bool { return h.id == id }); i >= 0 {
		held = p.held[i]
		p.held = slices.Delete(p.held, i, i+1)
	}
	if held == nil || !held.idle.Reset(pinIdle) {
		held = p.take(context.WithoutCancel(ctx), id)
	}
	if p.held = append(p.held, held); len(p.held) > maxPins {
		p.held[0].release()
		p.held = p.held[1:]
	}
	return held
}

func (p *Pins) take(ctx context.Context, id record.ID) *heldPin {
	ctx, release := context.WithCancel(ctx)
	held := &heldPin{id: id, tried: make(chan struct{}), idle: time.AfterFunc(pinIdle, release), release: release}
	p.holders.Go(func() {
		unpin, err := p.siteOf(id).Pin(ctx, id)
		if code := rpc.CodeOf(err); err != nil && code != rpc.Denied && code != rpc.NotFound {
			held.idle.Stop() // So the next read tries again.
			release()
		}
		close(held.tried)
		if err == nil {
			<-ctx.Done()
			unpin()
		}
	})
	return held
}

// Close ends all pins.
func (p *Pins) Close() {
	p.mu.Lock()
	p.closed = true
	for _, held := range p.held {
		held.release()
	}
	p.mu.Unlock()
	p.holders.Wait()
}
