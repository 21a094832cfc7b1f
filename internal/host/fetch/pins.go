package fetch

import (
	"context"
	"errors"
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
	site    string
	id      record.ID
	tried   chan struct{}
	idle    *time.Timer
	release context.CancelFunc
}

// Locate says from which sites to read a snapshot, in place of p.Site. The first lists it.
func (p *Pins) Locate(id record.ID, sites ...*client.Site) { p.located.Store(id, sites) }

func (p *Pins) sitesOf(id record.ID) []*client.Site {
	if sites, ok := p.located.Load(id); ok {
		return sites.([]*client.Site)
	}
	return []*client.Site{p.Site}
}

// Source reads a snapshot, and keeps it from being freed meanwhile. Reading goes on if that can't be had.
// If the snapshot's site is unreachable or no longer lists it, the next one that serves it takes its place.
func (p *Pins) Source(id record.ID) chunk.Source {
	return sourceFunc(func(ctx context.Context, names []chunk.Name) ([][]byte, error) {
		sites := p.sitesOf(id)
		data, err := p.read(ctx, sites[0], id, names)
		for i := 1; i < len(sites) && (errors.Is(err, client.ErrUnreachable) || rpc.CodeOf(err) == rpc.NotFound); i++ {
			if data, err := p.read(ctx, sites[i], id, names); err == nil {
				p.Locate(id, slices.Concat(sites[i:], sites[:i])...)
				return data, nil
			}
		}
		return data, err
	})
}

func (p *Pins) read(ctx context.Context, site *client.Site, id record.ID, names []chunk.Name) ([][]byte, error) {
	held := p.use(ctx, site, id)
	if held != nil {
		select {
		case <-held.tried:
		case <-ctx.Done():
		}
	}
	data, err := site.Source(id).Get(ctx, names)
	if held != nil && rpc.CodeOf(err) == rpc.NotFound { // The site may yet get the snapshot, and must then be asked again.
		held.idle.Stop()
		held.release()
	}
	return data, err
}

func (p *Pins) use(ctx context.Context, site *client.Site, id record.ID) *heldPin {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.closed {
		return nil
	}
	var held *heldPin
	if i := slices.IndexFunc(p.held, func(h *heldPin) bool { return h.id == id && h.site == site.Name }); i >= 0 {
		held = p.held[i]
		p.held = slices.Delete(p.held, i, i+1)
	}
	if held == nil || !held.idle.Reset(pinIdle) {
		held = p.take(context.WithoutCancel(ctx), site, id)
	}
	if p.held = append(p.held, held); len(p.held) > maxPins {
		p.held[0].release()
		p.held = p.held[1:]
	}
	return held
}

func (p *Pins) take(ctx context.Context, site *client.Site, id record.ID) *heldPin {
	ctx, release := context.WithCancel(ctx)
	held := &heldPin{site: site.Name, id: id, tried: make(chan struct{}), idle: time.AfterFunc(pinIdle, release), release: release}
	p.holders.Go(func() {
		unpin, err := site.Pin(ctx, id)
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
