package shard

import (
	"cmp"
	"context"
	"slices"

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

// sizeFlash works out how much of the data folder the flash tier may take: the
// disks' share, less the log and the index, and not the last quarter of its file system. Of
// one that others have mostly filled, it takes a quarter of what is left. There is no
// tier if a disk is on that same device.
func (s *Store) sizeFlash() {
	var capacity, used int64
	for _, v := range s.volumesWhere(func(v *volume) bool { return v.Flash }) {
		s.mu.Lock()
		used += v.Length
		s.mu.Unlock()
	}
	s.flashUsed.Store(used)
	info, err := s.fs.Stat(s.cfg.Dir)
	for d, r := range s.rooms() {
		device := d.condition.Load().device
		if err != nil || d.path == s.defaultDisk() || device == info.DeviceID() && device != (vfs.DeviceID{}) {
			s.flashLimit.Store(0)
			return
		}
		capacity += r.total
	}
	if s.cfg.Capacity > 0 {
		capacity = min(capacity, s.cfg.Capacity)
	}
	if capacity == 0 {
		return // The disks may be back in a moment, and the cache is worth keeping.
	}
	others := []string{s.flash.path}
	for _, d := range s.diskList() {
		others = append(others, d.path)
	}
	// The log and the index may grow before the next look.
	limit := capacity/flashShare*15/16 - s.sizeOf(s.cfg.Dir, others...)
	if usage, err := s.fs.GetDiskUsage(s.cfg.Dir); err == nil {
		left := used + int64(usage.AvailBytes)
		limit = min(limit, max(left-int64(usage.TotalBytes/4), left/4))
	}
	if limit < leastFlash {
		limit = 0
	}
	s.flashLimit.Store(limit)
}

// sizeOf returns the bytes of the files under a path, but for those under some others.
func (s *Store) sizeOf(path string, except ...string) (size int64) {
	if slices.Contains(except, path) {
		return 0
	}
	info, err := s.fs.Stat(path)
	if err != nil {
		return 0
	} else if !info.IsDir() {
		return info.Size()
	}
	names, _ := s.fs.List(path) // It may have just gone.
	for _, name := range names {
		size += s.sizeOf(s.fs.PathJoin(path, name), except...)
	}
	return size
}

// flashMargin is how much of flash eviction keeps free. A shard that finds no room costs a spindle five operations.
func (s *Store) flashMargin() int64 {
	limit := s.flashLimit.Load()
	return max(limit/8, min(limit/3, 2*runSize))
}

// flashTakes reports whether some bytes fit on flash. It has the cache trimmed before they no longer would.
func (s *Store) flashTakes(size int64) bool {
	if state, _ := s.flash.state(); state != Working || s.flashLimit.Load() == 0 {
		return false
	}
	free := s.flashLimit.Load() - s.flashUsed.Load() - s.flash.writing.Load() - size
	if free < s.flashMargin()*3/4 {
		s.wakeTidier()
	}
	return free >= 0
}

// evictions returns the volumes that must leave flash to keep its margin free,
// the oldest first. Metadata goes last while it takes under half. The caller holds s.mu.
func (s *Store) evictions() []*volume {
	var idle []*volume
	var used, kept int64
	for _, v := range s.volumes {
		if !v.Flash || v.disk == nil {
			continue
		}
		used += v.Length
		if v.Content == metadata {
			kept += v.Length
		}
		if v.spent() {
			idle = append(idle, v)
		}
	}
	limit := s.flashLimit.Load()
	rank := func(v *volume) int {
		if v.Content == metadata && kept < limit/2 {
			return 1
		}
		return 0
	}
	slices.SortFunc(idle, func(a, b *volume) int { return cmp.Or(rank(a)-rank(b), cmp.Compare(a.Created, b.Created)) })
	count := 0
	for ; count < len(idle) && used > limit-s.flashMargin(); count++ {
		used -= idle[count].Length
	}
	return idle[:count]
}

// liveCopies returns an entry without the copy and the excerpts that have lapsed.
func (s *Store) liveCopies(found *entry) *entry {
	if found.Copy == nil && len(found.Excerpts) == 0 {
		return found
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	live := *found
	if live.Copy != nil && !s.caches(*live.Copy) {
		live.Copy = nil
	}
	live.Excerpts = slices.DeleteFunc(slices.Clone(live.Excerpts), func(c cached) bool { return !s.caches(c.At) })
	return &live
}

func (s *Store) forgetCopies(n Name, whole bool) {
	_ = s.edit(func(e *edit) { // If this fails, the next read meets the same fault.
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

// cacheOnFlash has a copy of some bytes kept on flash as r, if that is not too busy.
func (s *Store) cacheOnFlash(r *record, c content, data []byte) {
	size, margin := int64(len(data)), int64(0)
	if c == wasRead { // It must leave room for the shards that hosts wait for.
		margin = s.caching.Load() + s.flashMargin()/2
	}
	if s.caching.Load() > cacheBacklogBytes || !s.flashTakes(size+margin) {
		return
	}
	own := buffer.Get(len(data))
	copy(own, data)
	r.parts = padded(own)
	select {
	case s.toCache <- cacheable{r, c, own}:
		s.caching.Add(size)
	default:
	}
}

// cacheMetadata keeps on flash the part of a shard that walks, collection and the index read without the rest.
func (s *Store) cacheMetadata(h header, data []byte) {
	if part := h.metadataPart(); part.Length > 0 {
		s.cacheOnFlash(&record{header: h, part: &part}, metadata, data[part.Offset:part.End()])
	}
}

func (s *Store) cacheForever(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case c := <-s.toCache:
			s.cacheWaiting([]cacheable{c})
		}
	}
}

// cacheWaiting writes batch to flash, with all else that waits.
func (s *Store) cacheWaiting(batch []cacheable) {
	for range len(s.toCache) {
		batch = append(batch, <-s.toCache)
	}
	var records [contents][]*record
	for _, c := range batch {
		records[c.content] = append(records[c.content], c.record)
	}
	for c := range contents {
		if len(records[c]) > 0 {
			_ = s.flash.appenders[c].append(records[c]...) // The tier's state shows a failure.
		}
	}
	for _, c := range batch {
		s.caching.Add(-int64(len(c.buffer)))
		buffer.Put(c.buffer)
	}
}
