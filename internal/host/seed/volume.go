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
	"github.com/meshvault/meshvault/internal/sectors"
)

// storedBlock is a block, and where it was found.
type storedBlock struct {
	block.Block
	pack  placement
	frame pack.Range
}

// readVolume calls found for each block that is as it was sealed, and counts the packs that are whole.
func readVolume(ctx context.Context, dir string, volume int, key [32]byte, found func(storedBlock)) (whole int, err error) {
	return readPacks(ctx, packsPath(dir, volume), readLayout(dir, volume, key), key, found)
}

// readPacks is readVolume for any file of packs. The layout may be nil.
func readPacks(ctx context.Context, path string, layout []placement, key [32]byte, found func(storedBlock)) (whole int, err error) {
	f, err := os.Open(path)
	if err != nil {
		return 0, err
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return salvageVolume(ctx, sectors.Of(ctx, f), info.Size(), layout, key, found)
}

// placement says where a pack's bytes are in its volume.
type placement struct {
	id     pack.ID
	start  int64
	length int
	// trailer is opened. It is nil in a pack that was found by its header.
	trailer []byte
}

// readLayout returns the places of a volume's packs, from its file of trailers. It returns
// nil unless every trailer is authentic, and the packs add up to the volume's size.
func readLayout(dir string, volume int, key [32]byte) (layout []placement) {
	packs, err := os.Stat(packsPath(dir, volume))
	if err != nil {
		return nil
	}
	f, err := os.Open(trailersPath(dir, volume))
	if err != nil {
		return nil
	}
	defer f.Close()
	var end int64
	for p, err := range pieces(f) {
		at := placement{id: p.id, start: end + int64(headerSize), length: int(p.offset) + len(p.bytes)}
		if err == nil {
			at.trailer, err = pack.NewCipher(key, p.id).Open(slices.Clone(p.bytes), p.offset)
		}
		if err != nil || at.length > maxPiece {
			return nil
		}
		layout, end = append(layout, at), at.start+int64(at.length)
	}
	if end != packs.Size() {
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
			if !yield(piece{id: at.id, bytes: body[:n], start: at.start}, err) || err != nil {
				return
			}
		}
	}
}

// salvageVolume is readVolume for one that is open.
func salvageVolume(ctx context.Context, readable *sectors.Skipper, size int64, layout []placement, key [32]byte, found func(storedBlock)) (whole int, err error) {
	for p, err := range packsOf(readable, size, layout) {
		cipher := pack.NewCipher(key, p.id)
		if cipher.Intact(p.bytes) && len(p.bytes) > 0 {
			whole++
		}
		for frame, encoded := range cipher.Frames(p.bytes) {
			var loan buffer.Loan
			if b, err := block.DecodeLent(encoded, &loan); err == nil && len(b) == 1 {
				found(storedBlock{b[0], placement{id: p.id, start: p.start}, frame})
			}
			loan.End()
		}
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return whole, err
		}
	}
	return whole, readable.FirstErr
}
