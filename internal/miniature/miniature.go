// Package miniature lets test/scale give a store of tiny chunks the counts of a
// real one: a block for each chunk, as many packs, shards and segments, and short days.
// Nothing else turns it on, and the meshvault program cannot.
package miniature

import (
	"context"
	"os"
	"sync/atomic"
	"time"
)

const (
	// ChunkSize is the size of the chunks that stand for real ones.
	ChunkSize = 8
	// FrameSize is what one takes among the blocks of a pack, and trailerEntrySize what it takes in the trailer.
	FrameSize, trailerEntrySize = 35, 35
	// PackChunks is how many real chunks fill a pack.
	PackChunks = 225
	// RealChunkSize is what a real chunk takes in a pack.
	RealChunkSize = 16 << 20 / PackChunks
)

// SegmentChunks is how many real chunks fill a segment between sites. It is 16 to 64, by how well they compress.
// A link carries 256 segments at a time, so a night of 50 million chunks needs larger ones to pass in minutes.
var SegmentChunks = 32

// day is zero in a real store.
var day time.Duration

// Enable makes this process part of a miniature store whose days last that long. It must come before any other work.
func Enable(dayLength time.Duration) { day = dayLength }

// Enabled reports whether this process is part of a miniature store.
func Enabled() bool { return day > 0 }

// Shorten returns the time that stands for d, which is a wait of minutes or hours in a site's daily round.
func Shorten(d time.Duration) time.Duration {
	if !Enabled() {
		return d
	}
	return time.Duration(float64(d) * float64(day) / float64(24*time.Hour))
}

// StandsForLarge reports whether a chunk of that size is to be treated as a large one that does not compress.
func StandsForLarge(size int) bool { return size == ChunkSize && Enabled() }

// Overfull reports whether so many chunks would be too many for a pack, were they real. A pack takes at least one segment.
func Overfull(chunks int) bool { return Enabled() && chunks > max(PackChunks, SegmentChunks) }

// FillsSegment reports whether so many chunks would fill a segment, were they real.
func FillsSegment(chunks int) bool { return Enabled() && chunks >= SegmentChunks }

// Resignations takes the signals that ask a miniature's leader to resign. So a site has years of elections in a minute.
var Resignations = make(chan os.Signal, 1)

// ResignOnRequest calls resign for each of the Resignations, until ctx ends.
func ResignOnRequest(ctx context.Context, resign func(context.Context)) {
	for {
		select {
		case <-Resignations:
			briefly, cancel := context.WithTimeout(ctx, 2*time.Second) // The leadership may never pass, or be back already.
			resign(briefly)
			cancel()
		case <-ctx.Done():
			return
		}
	}
}

// Haste makes a miniature's entries of bulk work take that many times as long again. On many shared machines some node is always behind,
// so bulk work gets a tenth of the applier, and a collection takes most of an hour. Commits pay for it: see journal/aged-store.md.
var Haste atomic.Int64

// Hasten returns the time that stands for d, which is what an entry of bulk work may take.
func Hasten(d time.Duration) time.Duration { return d * time.Duration(1+Haste.Load()) }

// PacksInFlight returns how many packs a node may write at once in place of a real node's limit, which bounds its memory.
// Tiny packs spend their time in round trips.
func PacksInFlight(limit int) int {
	if !Enabled() {
		return limit
	}
	return 8 * limit
}

// ReadPacks takes as long as a node's two spindles need for that many real packs. A site of over twelve nodes has only the spindles of twelve.
// Repair would otherwise give the log more entries than a node can apply.
func ReadPacks(count, nodes int) {
	if Enabled() {
		time.Sleep(time.Duration(count*max(nodes, 12)) * 70 * time.Millisecond / 12)
	}
}

// Enlarge returns the bytes of real packs for which so many bytes of this store's packs of file data stand.
func Enlarge(bytes uint64) uint64 {
	if !Enabled() {
		return bytes
	}
	return bytes * (RealChunkSize / (FrameSize + trailerEntrySize))
}

// OfFileData returns the share of all stored bytes that stands for a share of a real store's.
// Manifest nodes keep their real size, and so are a third of a miniature.
func OfFileData(share uint64) uint64 {
	if !Enabled() {
		return share
	}
	return share * 2 / 3
}
