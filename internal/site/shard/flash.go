package shard

import (
	"context"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/meshvault/meshvault/internal/buffer"
)

const (
	// flashShare is how many times as much as the data folder the disks can hold.
	flashShare = 20
	// leastFlash is the smallest tier that is worth having.
	leastFlash = 4 * inMemoryVolume
	// What waits to be cached is bounded in number and in bytes.
	cacheBacklog, cacheBacklogBytes = 1024, 64 << 20
)

// flashTier is the part of the data folder that takes shards before the disks do, and caches theirs.
type flashTier struct {
	*env
	disk    *disk
	disks   *diskSet
	volumes *volumeSet
	// wakeTidier has space freed.
	wakeTidier func()
	// toCache holds what was read and waits to be written to flash. What doesn't fit is not cached.
	toCache chan cacheable
	caching atomic.Int64
	// apart says that no disk is on the data folder's device.
	apart atomic.Bool
	// renewBefore is when the newest of the small volumes was made that will soon lose their place, in Unix nanoseconds.
	renewBefore atomic.Int64
}

// resize works out how much of the data folder the flash tier may take: the
// disks' share, less the log and the index, and not the last quarter of its file system. Of
// one that others have mostly filled, it takes a quarter of what is left. There is no
// tier if a disk is on that same device.
func (t *flashTier) resize() {
	var capacity, used int64
	for _, v := range t.volumes.where(func(v *volume) bool { return v.Flash }) {
		t.volumes.mu.Lock()
		used += v.Length
		t.volumes.mu.Unlock()
	}
	t.volumes.flashUsed.Store(used)
	info, err := t.fs.Stat(t.cfg.Dir)
	for d, r := range t.disks.rooms() {
		device := d.condition.Load().device
		if err != nil || d.path == t.defaultDisk() || device == info.DeviceID() && device != (vfs.DeviceID{}) {
			t.disk.limit.Store(0)
			t.apart.Store(false)
			return
		}
		capacity += r.total
	}
	if t.cfg.Capacity > 0 {
		capacity = min(capacity, t.cfg.Capacity)
	}
	if capacity == 0 {
		return // The disks may be back in a moment, and the cache is worth keeping.
	}
	t.apart.Store(true)
	others := []string{t.disk.path}
	for _, d := range t.disks.all() {
		others = append(others, d.path)
	}
	// The log and the index may grow before the next look.
	limit := capacity/flashShare*15/16 - t.sizeOf(t.cfg.Dir, others...)
	if usage, err := t.fs.GetDiskUsage(t.cfg.Dir); err == nil {
		left := used + int64(usage.AvailBytes)
		limit = min(limit, max(left-int64(usage.TotalBytes/4), left/4))
	}
	if limit < leastFlash {
		limit = 0
	}
	t.disk.limit.Store(limit)
}

// sizeOf returns the bytes of the files under a path, but for those under some others.
func (t *flashTier) sizeOf(path string, except ...string) (size int64) {
	if slices.Contains(except, path) {
		return 0
	}
	info, err := t.fs.Stat(path)
	if err != nil {
		return 0
	} else if !info.IsDir() {
		return info.Size()
	}
	names, _ := t.fs.List(path) // It may have just gone.
	for _, name := range names {
		size += t.sizeOf(t.fs.PathJoin(path, name), except...)
	}
	return size
}

// margin is how much of flash eviction keeps free. A shard that finds no room costs a spindle five operations.
func (t *flashTier) margin() int64 {
	limit := t.disk.limit.Load()
	return max(limit/8, min(limit/3, 2*runSize))
}

// takes reports whether some bytes fit on flash. It has the cache trimmed before they no longer would.
func (t *flashTier) takes(size int64) bool {
	if state, _ := t.disk.state(); state != Working || t.disk.limit.Load() == 0 {
		return false
	}
	free := t.disk.limit.Load() - t.volumes.flashUsed.Load() - t.disk.writing.Load() - size
	if free < t.margin()*3/4 {
		t.wakeTidier()
	}
	return free >= 0
}

// liveCopies returns an entry without the copy and the excerpts that have lapsed.
func (vs *volumeSet) liveCopies(found *entry) *entry {
	if found.Copy == nil && len(found.Excerpts) == 0 {
		return found
	}
	vs.mu.Lock()
	defer vs.mu.Unlock()
	live := *found
	if live.Copy != nil && !vs.caches(*live.Copy) {
		live.Copy = nil
	}
	live.Excerpts = slices.DeleteFunc(slices.Clone(live.Excerpts), func(c cached) bool { return !vs.caches(c.At) })
	return &live
}

func (vs *volumeSet) forgetCopies(n Name, whole bool) {
	_ = vs.edit(func(e *edit) { // If this fails, the next read meets the same fault.
		if found := e.find(n); found != nil {
			e.uncache(found, whole)
			e.store(n, found)
		}
	})
}

// cacheable is a copy or an excerpt, and the buffer that holds its bytes.
type cacheable struct {
	*record
	content content
	buffer  []byte
}

// cache has a copy of some bytes kept on flash as r, if that is not too busy.
func (t *flashTier) cache(r *record, c content, data []byte) {
	if c == small && (t.cfg.Format == nil || t.cfg.Format() < 6) {
		c = wasRead
	}
	size, margin := int64(len(data)), int64(0)
	if c != metadata { // It must leave room for the shards that hosts wait for.
		margin = t.caching.Load() + t.margin()/2
	}
	if t.caching.Load() > cacheBacklogBytes || !t.takes(size+margin) {
		return
	}
	own := buffer.Get(len(data))
	copy(own, data)
	r.parts = padded(own)
	select {
	case t.toCache <- cacheable{r, c, own}:
		t.caching.Add(size)
	default:
	}
}

// cacheMetadata keeps on flash the part of a shard that walks, collection and the index read without the rest.
func (t *flashTier) cacheMetadata(h header, data []byte) {
	if part := h.metadataPart(); part.Length > 0 {
		t.cache(&record{header: h, part: &part}, metadata, data[part.Offset:part.End()])
	}
}

func (t *flashTier) cacheForever(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case c := <-t.toCache:
			t.cacheWaiting([]cacheable{c})
		}
	}
}

// cacheWaiting writes batch to flash, with all else that waits.
func (t *flashTier) cacheWaiting(batch []cacheable) {
	for range len(t.toCache) {
		batch = append(batch, <-t.toCache)
	}
	var records [contents][]*record
	for _, c := range batch {
		records[c.content] = append(records[c.content], c.record)
	}
	for c := range contents {
		if len(records[c]) > 0 {
			_ = t.disk.appenders[c].append(records[c]...) // The tier's state shows a failure.
		}
	}
	for _, c := range batch {
		t.caching.Add(-int64(len(c.buffer)))
		buffer.Put(c.buffer)
	}
}
