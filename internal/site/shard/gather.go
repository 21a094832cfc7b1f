package shard

import (
	"context"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/meshvault/meshvault/internal/buffer"
)

// The shards that repair sends to a spindle have an appender, and so a volume, of their own.
// They wait for each other, since a sync costs four seeks, and nobody else waits for them.

// GatherFor is the least time between two of their writes that are no full runs, unless the disk has nothing else to do.
const GatherFor = 1 * time.Second

// gather returns when the waiting records are due.
func (a *appender) gather() {
	for time.Since(a.began) < GatherFor && a.waitingBytes() < runSize && a.disk.queue.occupied() {
		time.Sleep(slowSeek)
	}
	a.began = time.Now()
}

func (a *appender) waitingBytes() (size int64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, s := range a.waiting {
		size += s.size
	}
	return size
}

// writeInSlices writes and syncs as upkeep, in steps between which others go first.
func (d *disk) writeInSlices(v *volume, parts [][]byte, offset int64) error {
	step := func(sync bool, f func(vfs.File) error) error {
		return d.inUpkeepTurn(func() error { return d.volumes.change(v, d, sync, f) })
	}
	joined, whole := bufferFor(d.env.native, lengthOf(parts))
	defer buffer.Put(whole)
	join(joined, parts)
	for at := 0; at < len(joined); at += upkeepSlice {
		slice := joined[at:min(at+upkeepSlice, len(joined))]
		err := step(false, func(f vfs.File) error {
			if at == 0 {
				_ = f.Preallocate(offset, int64(len(joined))) // It only keeps the slices side by side.
			}
			return writeAt(f, [][]byte{slice}, offset+int64(at), true, true)
		})
		if err != nil {
			return err
		}
	}
	return step(true, func(vfs.File) error { return nil })
}

// inUpkeepTurn is change for work that must have ended when it returns, even if the disk hangs.
func (d *disk) inUpkeepTurn(work func() error) error {
	once := sync.OnceValue(work)
	_ = d.change(context.Background(), true, once)
	return once()
}
