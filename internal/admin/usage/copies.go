package usage

import (
	"encoding/binary"
	"maps"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/clock"
	"github.com/meshvault/meshvault/internal/format/block"
)

// Uploads of the same bytes at the same time each find those missing, and store them. Collection keeps one copy, so only the first pays.
// The others count as they would if they had come later, and had found the bytes there.

const (
	// A chunk is in the index within copyWithin of being charged. The book remembers it for up to twice as long.
	copyWithin = time.Minute
	// rememberedChunks ends that time early. It is 4 GiB of chunks.
	rememberedChunks = 1 << 16
)

// storedChunk is a chunk that an upload stores, with its share of its block.
type storedChunk struct {
	_ struct{} `cbor:",toarray"`
	// Name has half of the chunk's, which is still too much for a host to find two chunks with one.
	Name  [2]uint64
	Bytes uint64
}

// chunksOf returns the chunks of some blocks, and the size of those.
func chunksOf(blocks []block.Block) (chunks []storedChunk, size uint64) {
	for _, b := range blocks {
		encoded, plain := uint64(len(b.Encoded)), uint64(max(b.Size(), 1))
		for _, c := range b.Chunks {
			name := [2]uint64{binary.LittleEndian.Uint64(c.Name[:]), binary.LittleEndian.Uint64(c.Name[8:])}
			chunks = append(chunks, storedChunk{Name: name, Bytes: encoded * uint64(len(c.Data)) / plain})
		}
		size += encoded
	}
	return chunks, size
}

// copies is the book's memory of the chunks for which hosts have just been charged. The zero value has none.
type copies struct {
	fresh, old map[hostChunk]bool
	since      time.Time
	// excused has what each host's copies have added for nothing. They lie on the disks until the next collection.
	excused map[string]spared
}

type hostChunk struct {
	host string
	name [2]uint64
}

// excuse notes some chunks of a host, and returns the size of those for which it need not pay again.
// In a night that is at most as much as it may leave behind in backups that never finish.
func (c *copies) excuse(host string, quota *api.Quota, chunks []storedChunk) (bytes uint64) {
	if quota == nil {
		return 0
	}
	if age := time.Since(c.since); age > copyWithin || len(c.fresh) >= rememberedChunks {
		c.turn(age)
	}
	for _, stored := range chunks {
		key := hostChunk{host, stored.Name}
		if c.fresh[key] || c.old[key] {
			bytes += stored.Bytes
		} else {
			c.fresh[key] = true
		}
	}
	tonight, has := c.excused[host]
	if bytes == 0 || (tonight.bytes+bytes)/abandonedQuotas > quota.NightlyBytes {
		return 0
	}
	if !has {
		tonight.since = clock.Now()
	}
	tonight.bytes += bytes
	c.excused[host] = tonight
	return bytes
}

// turn begins a fresh set of chunks, after the last has had some age.
func (c *copies) turn(age time.Duration) {
	c.fresh, c.old, c.since = map[hostChunk]bool{}, c.fresh, time.Now()
	if age > 2*copyWithin {
		c.old = nil
	}
	if c.excused == nil {
		c.excused = map[string]spared{}
	}
	maps.DeleteFunc(c.excused, func(_ string, s spared) bool { return isOver(s.since) })
}
