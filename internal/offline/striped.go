package offline

import (
	"context"
	"io"
	"math/bits"
	"sync"

	"github.com/meshvault/meshvault/internal/buffer"
	"github.com/meshvault/meshvault/internal/format/pack"
	"github.com/meshvault/meshvault/internal/recent"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/shard"
	"github.com/meshvault/meshvault/internal/site/stripe"
)

// mendedBytes bounds the packs that are kept after they were put together page by page.
const mendedBytes = 64 << 20

// stripedPack is a pack, as far as the disks have shards of it.
type stripedPack struct {
	*disks
	ctx    context.Context
	label  shard.Label
	cipher *pack.Cipher
	// shards may have several copies of one. encoded is all of them, as the index has them.
	shards  []foundShard
	encoded []byte
}

func (d *disks) packOf(ctx context.Context, encoded []byte) *stripedPack {
	p := &stripedPack{disks: d, ctx: ctx, encoded: encoded}
	for rest := encoded; len(rest) > 0; {
		var f foundShard
		if f, rest = kv.DecodeFirst[foundShard](rest); len(p.shards) == 0 {
			p.label, p.cipher = f.Shard.Label, pack.NewCipher(d.secret, f.Shard.Name.Pack)
		}
		if f.Shard.Label.Code == p.label.Code {
			p.shards = append(p.shards, f)
		}
	}
	return p
}

func (p *stripedPack) hasEnoughShards() bool {
	var there uint
	for _, f := range p.shards {
		there |= 1 << f.Shard.Label.Index
	}
	return bits.OnesCount(there) >= p.label.Code.Data
}

func (p *stripedPack) reader() *packReader {
	return &packReader{p.cipher, []func([]byte, uint32){p.readDirectly, p.readMended}}
}

// entries returns those of the trailer, or nil if that is lost.
func (p *stripedPack) entries() (entries []pack.Entry) {
	p.reader().read([]pack.Range{{Offset: p.label.Trailer, Length: p.label.Code.Size - p.label.Trailer}}, func(_ pack.Range, trailer []byte) {
		entries, _ = pack.ParseTrailer(trailer)
	})
	return entries
}

// readDirectly reads only the bytes that are wanted, or of a missing shard the same ones of others. It checks no page.
func (p *stripedPack) readDirectly(buf []byte, offset uint32) {
	for index, part := range p.label.Code.Locate(pack.Range{Offset: offset, Length: uint32(len(buf))}) {
		if into := buf[:part.Length]; !p.readShard(index, into, part.Offset) {
			p.reconstruct(index, into, part.Offset)
		}
		buf = buf[part.Length:]
	}
}

// readShard reports whether some copy of a shard has filled buf.
func (p *stripedPack) readShard(index int, buf []byte, offset uint32) bool {
	for _, f := range p.shards {
		if f.Shard.Label.Index == index && p.withVolume(f, func(volume io.ReaderAt) error { return f.Shard.ReadAt(volume, buf, offset) }) == nil {
			return true
		}
	}
	return false
}

func (p *stripedPack) withVolume(f foundShard, read func(io.ReaderAt) error) error {
	return withFile(p.ctx, p.volumes[f.Folder][f.Volume], read)
}

func (p *stripedPack) reconstruct(index int, buf []byte, offset uint32) {
	var loan buffer.Loan
	defer loan.End()
	code := p.label.Code
	parts, needed := make([][]byte, code.Width()), code.Data
	for other := 0; other < len(parts) && needed > 0; other++ {
		if part := loan.Get(len(buf)); other != index && p.readShard(other, part, offset) {
			parts[other] = part
			needed--
		}
	}
	if parts[index] = buf[:0:len(buf)]; code.Reconstruct(parts, index) == nil {
		copy(buf, parts[index])
	}
}

// assemble reads every shard and checks its pages. It returns the pack, maybe with holes, and how many shards are rotten.
func (p *stripedPack) assemble() (whole []byte, rotten int) {
	remnants := make([]stripe.Remnant, p.label.Code.Width())
	for _, f := range p.shards {
		_ = p.withVolume(f, func(volume io.ReaderAt) error { // A shard that can't be opened is gone.
			data, pages := f.Shard.ReadAll(volume)
			if best := &remnants[f.Shard.Label.Index]; best.Data == nil || len(pages) < len(best.Rotten) {
				*best = stripe.Remnant{Data: data, Rotten: pages}
			}
			return nil
		})
	}
	for _, r := range remnants {
		rotten += min(len(r.Rotten), 1)
	}
	whole, _ = stripe.Assemble(p.cipher, p.label.Code, remnants)
	return whole, rotten
}

// mended keeps the packs that were assembled lately, by their shards. One is assembled at a time, which bounds the memory.
type mended struct {
	sync.Mutex
	packs recent.Map[string, []byte]
}

func (p *stripedPack) readMended(buf []byte, offset uint32) {
	p.mended.Lock()
	defer p.mended.Unlock()
	whole, known := p.mended.packs.Get(string(p.encoded))
	if !known {
		if whole, _ = p.assemble(); p.ctx.Err() == nil {
			p.mended.packs.Limit = mendedBytes
			p.mended.packs.Put(string(p.encoded), whole, int64(len(whole)+len(p.encoded)))
		}
	}
	copy(buf, whole[min(int(offset), len(whole)):])
}
