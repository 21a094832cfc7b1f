package seed

import (
	"cmp"
	"context"
	"io"
	"iter"
	"os"
	"slices"

	"github.com/meshvault/meshvault/internal/buffer"
	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/pack"
)

// readVolume calls found for each block that is as it was sealed, and counts the packs that are whole.
func readVolume(ctx context.Context, dir string, volume int, key [32]byte, found func(block.Block)) (whole int, err error) {
	f, err := os.Open(packsPath(dir, volume))
	if err != nil {
		return 0, err
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	readable := &sectorSkipper{file: f, sectors: uncached{f}, stopped: ctx.Err}
	return salvageVolume(ctx, readable, info.Size(), readLayout(trailersPath(dir, volume), info.Size(), key), key, found)
}

// placement says where a pack's bytes are in its volume.
type placement struct {
	id     pack.ID
	start  int64
	length int
}

// readLayout returns the places of a volume's packs, from its file of trailers. It returns
// nil unless every trailer is authentic, and the packs add up to the volume's size.
func readLayout(path string, size int64, key [32]byte) (layout []placement) {
	f, err := os.Open(path)
	if err != nil {
		return nil
	}
	defer f.Close()
	var end int64
	for p, err := range pieces(f) {
		if err == nil {
			_, err = pack.NewCipher(key, p.id).Open(p.bytes, p.offset)
		}
		at := placement{p.id, end + int64(headerSize), int(p.offset) + len(p.bytes)}
		if err != nil || at.length > maxPiece {
			return nil
		}
		layout, end = append(layout, at), at.start+int64(at.length)
	}
	if end != size {
		return nil
	}
	return layout
}

// packsOf yields a volume's packs. With a layout it needs none of their headers.
func packsOf(volume io.ReaderAt, size int64, layout []placement) iter.Seq2[piece, error] {
	if layout == nil {
		return pieces(io.NewSectionReader(volume, 0, size))
	}
	return func(yield func(piece, error) bool) {
		var body []byte
		for _, at := range layout {
			body = slices.Grow(body[:0], at.length)[:at.length]
			n, err := volume.ReadAt(body, at.start)
			if !yield(piece{id: at.id, bytes: body[:n]}, err) || err != nil {
				return
			}
		}
	}
}

// salvageVolume is readVolume for one that is open.
func salvageVolume(ctx context.Context, readable *sectorSkipper, size int64, layout []placement, key [32]byte, found func(block.Block)) (whole int, err error) {
	for p, err := range packsOf(readable, size, layout) {
		cipher := pack.NewCipher(key, p.id)
		if cipher.Intact(p.bytes) && len(p.bytes) > 0 {
			whole++
		}
		for encoded := range cipher.Salvage(p.bytes) {
			var loan buffer.Loan
			if b, err := block.DecodeLent(encoded, &loan); err == nil && len(b) == 1 {
				found(b[0])
			}
			loan.End()
		}
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return whole, err
		}
	}
	return whole, readable.firstErr
}
