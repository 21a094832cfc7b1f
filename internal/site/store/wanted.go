package store

import (
	"context"
	"slices"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/site/index"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/roster"
)

// Repair gives up no pack that a node or disk may yet bring back, so no snapshot is hidden and fetched again
// for it. Meanwhile its rotten chunks can't be read, nor can the patches on them, which may be at this site
// only. So the store wants a second copy of each such chunk that a read misses, be that a user's or the Scout's. See journal/rot.md.

// mostWanted bounds the names that wait for Wanted. The next read that needs one of the others adds it again.
const mostWanted = 4096

// noteWanted is given what the index said of the pending names, and those of them that have no copy left to try.
func (f *fetcher) noteWanted(found located, pending, unread []int) {
	if len(unread) == 0 || len(f.failed) == 0 {
		return
	}
	v, halted := f.roster.View(), f.health.Halted() != ""
	waits := func(c index.Location) bool {
		p := found.packs[c.Pack]
		return p != nil && shortForDamage(v, p) && (halted || !v.Beyond(p.Shape()))
	}
	for j := 0; len(unread) > 0; j++ { // They are in the same order.
		if pending[j] != unread[0] {
			continue
		}
		if unread = unread[1:]; slices.ContainsFunc(found.copies[j], waits) {
			select {
			case f.locator.wanted <- f.names[pending[j]]:
			default:
			}
		}
	}
}

// shortForDamage reports whether a pack has too few good shards, and the nodes and disks that are away
// are too few to explain that. A mere outage must not have the site fetch all that is read.
func shortForDamage(v *roster.View, p *packtable.Pack) bool {
	present := 0
	for _, held := range p.Shards {
		if n := v.Node(held.Node); n != nil && n.Up && (!held.Bad || !slices.ContainsFunc(n.Report.Disks, isMissed)) {
			present++
		}
	}
	return v.Spares(p) < 0 && present >= p.Code().Data
}

// Wanted waits for chunks that should be fetched from another site and written. It has one caller at a time.
func (lc *Locator) Wanted(ctx context.Context) (lacking []chunk.Name, err error) {
	for len(lacking) == 0 {
		var names []chunk.Name
		select {
		case name := <-lc.wanted:
			names = append(names, name)
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		for range len(lc.wanted) {
			names = append(names, <-lc.wanted)
		}
		names, _ = distinct(names)
		homes, err := lc.homes(ctx, names) // Another node may have been quicker.
		if err != nil {
			return nil, err
		}
		for i, home := range homes {
			if home == 0 {
				lacking = append(lacking, names[i])
			}
		}
	}
	return lacking, nil
}
