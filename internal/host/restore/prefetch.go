package restore

import (
	"context"
	"sync"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/host/restore/dirfs"
)

const (
	// The plan runs up to leadBytes or leadItems ahead of the workers. That keeps
	// several reads queued at each of a site's disks, while they hold about a pack's worth.
	leadBytes, leadItems = 256 << 20, 16384
	// An announcement covers about announceBytes, and announcers are under way at once.
	announceBytes, announcers = 24 << 20, 5
	// Small chunks share blocks, so an announcement names one for every sampleBytes.
	sampleBytes = 32 << 10
)

// prefetcher announces the chunks of batches, and holds those back until they are due.
type prefetcher struct {
	held           []*batch
	bytes          uint64
	items, folders int

	announcements chan []chunk.Name
	// names is the next announcement, which covers covered bytes. unsampled are those since its last name.
	names              []chunk.Name
	covered, unsampled uint64
}

// prefetch passes batches from in to out, and closes that once in is closed. Its announcements end with ctx.
func (r *restorer) prefetch(ctx context.Context, in <-chan *batch, out chan<- *batch) {
	p := prefetcher{announcements: make(chan []chunk.Name, leadBytes/announceBytes)}
	var calls sync.WaitGroup
	for range announcers {
		calls.Go(func() {
			for names := range p.announcements {
				r.Prefetch(ctx, names)
			}
		})
	}
	mostFolders := dirfs.MaxOpen() / 8
	for in != nil || len(p.held) > 0 {
		take, give, first := in, out, (*batch)(nil)
		if len(p.held) == 0 {
			give = nil
		} else if first = p.held[0]; p.bytes >= leadBytes || p.items >= leadItems || p.folders >= mostFolders {
			take = nil
		}
		select {
		case b, open := <-take:
			if open {
				p.add(b)
			} else {
				in = nil
				p.announce()
			}
		case give <- first:
			p.removeFirst()
		}
	}
	close(out)
	close(p.announcements)
	calls.Wait()
}

func (p *prefetcher) add(b *batch) {
	p.held = append(p.held, b)
	p.bytes += b.bytes
	p.items += len(b.pieces)
	p.folders += b.folders
	for _, piece := range b.pieces {
		if !piece.item.in.fresh { // The target may have the data already.
			continue
		}
		for _, x := range piece.extents {
			if x.Hole() {
				continue
			}
			p.covered += x.Size
			p.unsampled += x.Size
			if p.unsampled >= sampleBytes {
				p.names = append(p.names, x.Name)
				p.unsampled = 0
			}
		}
	}
	if p.covered >= announceBytes {
		p.announce()
	}
}

func (p *prefetcher) removeFirst() {
	b := p.held[0]
	p.held[0], p.held = nil, p.held[1:]
	p.bytes -= b.bytes
	p.items -= len(b.pieces)
	p.folders -= b.folders
}

func (p *prefetcher) announce() {
	if len(p.names) > 0 {
		select {
		case p.announcements <- p.names:
		default: // The site is so far behind that this would come after the reads.
		}
	}
	p.names, p.covered = nil, 0
}
