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

// avoidFor is how long a site that was unreachable is asked last.
const avoidFor = time.Minute

// Pins is for a reader that goes from one snapshot to another, and does not know when it has done with one.
type Pins struct {
	Site *client.Site
	// SkipFor is how long a site that was unreachable is not asked at all, so that thousands of snapshots don't each wait for it.
	SkipFor time.Duration
	// located has the sites that Locate has named.
	located sync.Map
	// outages has the outcome of the last read that found each site unreachable.
	outages sync.Map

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

// Source reads a snapshot through At.
func (p *Pins) Source(id record.ID) chunk.Source {
	return sourceFunc(func(ctx context.Context, names []chunk.Name) (data [][]byte, err error) {
		err = p.At(ctx, id, func(site *client.Site) (err error) {
			data, err = site.Source(id).Get(ctx, names)
			return err
		})
		return data, err
	})
}

// At runs read at a site that has a snapshot, and keeps that from being dropped or freed meanwhile. Reading goes on if no pin can be had.
// If the site fails or does not list the snapshot, the next one that serves it takes its place.
func (p *Pins) At(ctx context.Context, id record.ID, read func(*client.Site) error) (failure error) {
	var sites, failing []*client.Site
	for _, site := range p.sitesOf(id) {
		if p.outage(site, avoidFor) == nil {
			sites = append(sites, site)
		} else {
			failing = append(failing, site)
		}
	}
	sites = append(sites, failing...)
	for i, site := range sites {
		err := p.outage(site, p.SkipFor)
		if err == nil {
			err = p.read(ctx, site, id, read)
		}
		if err == nil && i > 0 {
			p.Locate(id, slices.Concat(sites[i:], sites[:i])...)
		}
		if err == nil || ctx.Err() != nil {
			return err
		}
		if failure == nil || rpc.CodeOf(failure) == rpc.NotFound && rpc.CodeOf(err) != rpc.NotFound {
			failure = err
		}
	}
	return failure
}

// outage returns why a site was unreachable within some time, or nil.
func (p *Pins) outage(site *client.Site, within time.Duration) error {
	if last, ok := p.outages.Load(site.Name); ok && time.Since(last.(outcome).at) < within {
		return last.(outcome).err
	}
	return nil
}

func (p *Pins) read(ctx context.Context, site *client.Site, id record.ID, read func(*client.Site) error) error {
	held := p.use(ctx, site, id)
	if held != nil {
		select {
		case <-held.tried:
		case <-ctx.Done():
		}
	}
	err := read(site)
	if errors.Is(err, client.ErrUnreachable) {
		p.outages.Store(site.Name, outcome{err, time.Now()})
	}
	if held != nil && rpc.CodeOf(err) == rpc.NotFound { // The site may yet get the snapshot, and must then be asked again.
		held.idle.Stop()
		held.release()
	}
	return err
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
