package workload

import (
	"context"
	"errors"
)

const scatteredHosts, bytesPerEdit = 4, 3_333_333

// scattered is four hosts with one full disk each. Each night 300 blocks of the gigabyte are written, anywhere.
func scattered(l *layout) {
	for _, h := range l.hosts("disk", scatteredHosts, 0) {
		l.add(h, l.scatteredDisk(h, 1000*mb/scatteredHosts, bytesPerEdit))
	}
}

// hotBlocks is scattered, but each night writes the same blocks.
func hotBlocks(l *layout) {
	for _, h := range l.hosts("disk", scatteredHosts, 0) {
		d := l.scatteredDisk(h, 1000*mb/scatteredHosts, bytesPerEdit)
		d.heat(l, d.edits)
		l.add(h, d)
	}
}

// A scatteredDisk has no holes and shares nothing, so each of its edits has a base of its own.
type scatteredDisk struct {
	image
	edits int
	// hot are the blocks that every night writes, as the first of its edits.
	hot []int
}

func (l *layout) scatteredDisk(h host, bytes float64, bytesPerEdit int) *scatteredDisk {
	blocks := max(4, l.size(bytes)/(extentBlocks*blockSize)) * extentBlocks
	return &scatteredDisk{image: image{path: h.path(DiskName), blocks: blocks, corpus: l.corpus}, edits: 1 + blocks*blockSize/bytesPerEdit}
}

// heat makes so many of each night's edits fall on the same blocks.
func (d *scatteredDisk) heat(l *layout, edits int) {
	for range edits {
		d.hot = append(d.hot, l.rng.IntN(d.blocks))
	}
}

func (d *scatteredDisk) plan(n night) []task {
	return []task{func(_ context.Context, e *editor) (err error) {
		old := ""
		if n > 0 {
			if old, err = e.keepCopy(d.path); err != nil {
				return err
			}
		}
		e.changed(d.path, old)
		f, err := create(d.path, 0)
		if err != nil {
			return err
		}
		for block := 0; n == 0 && block < d.blocks && err == nil; block += extentBlocks {
			err = d.writeBlocks(f, block, extentBlocks, e.rng)
		}
		for i := 0; n > 0 && i < d.edits && err == nil; i++ {
			block := e.rng.IntN(d.blocks)
			if i < len(d.hot) {
				block = d.hot[i]
			}
			err = d.writeBlocks(f, block, 1, e.rng)
		}
		return errors.Join(err, f.Close())
	}}
}
