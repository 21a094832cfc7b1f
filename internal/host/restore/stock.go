package restore

import (
	"context"
	"encoding/binary"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/host/restore/dirfs"
)

// Stock lets restores fetch a chunk once, however many files or hosts have it. It remembers where in the targets each chunk
// was written, and the next file that needs it reads it there and hashes it. See journal/restore-reuse.md.
type Stock struct {
	// places gives each chunk's file as an address in files.
	places *places

	mu sync.Mutex
	// coming has the chunks that a worker has undertaken to get, until they are in places.
	coming map[chunk.Name]arrival
	// files has a record for each: its length, and the target, the folder below that, the temporary name and the name, with NULs between.
	files     spool
	filesSize uint64
}

// filesInMemory is how many bytes of a Stock's files are.
const filesInMemory = 4 << 20

// NewStock returns an empty stock, which must be closed.
func NewStock() *Stock {
	return &Stock{places: newPlaces(mostFirstBuckets * bucketLoad), coming: map[chunk.Name]arrival{}, files: spool{memory: make([]byte, filesInMemory)}}
}

// Close removes its temporary files.
func (s *Stock) Close() {
	s.places.close()
	s.files.close()
}

// arrival is a chunk on its way. Once done is closed, the patch has its data or never will.
type arrival struct {
	*patch
	done <-chan struct{}
}

// claim returns the patches that the caller must get before it closes done, and for each of the others what will bring it.
func (s *Stock) claim(patches []*patch, done <-chan struct{}) (own []*patch, others map[*patch]arrival) {
	s.mu.Lock()
	defer s.mu.Unlock()
	others = map[*patch]arrival{}
	for _, p := range patches {
		if a, ok := s.coming[p.Name]; ok {
			others[p] = a
		} else {
			s.coming[p.Name], own = arrival{p, done}, append(own, p)
		}
	}
	return own, others
}

func (s *Stock) release(claimed []*patch) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, p := range claimed {
		delete(s.coming, p.Name)
	}
}

func (s *Stock) addFile(names ...string) (address uint64) {
	text := strings.Join(names, "\x00")
	record := append(binary.LittleEndian.AppendUint32(nil, uint32(len(text))), text...)
	s.mu.Lock()
	defer s.mu.Unlock()
	if address = s.filesSize; address+uint64(len(record)) > filesInMemory {
		address = max(address, filesInMemory)
	}
	s.files.write(record, address)
	s.filesSize = address + uint64(len(record))
	return address
}

// file returns what addFile was given, or less if that could not be kept.
func (s *Stock) file(address uint64) []string {
	s.mu.Lock()
	defer s.mu.Unlock()
	var length [4]byte
	s.files.read(length[:], address)
	text := make([]byte, min(uint64(binary.LittleEndian.Uint32(length[:])), s.filesSize-min(address, s.filesSize)))
	s.files.read(text, address+uint64(len(length)))
	return strings.Split(string(text), "\x00")
}

// obtain gives the patches their data, from the stock as far as that has it. A worker gets all that it has claimed before
// it waits for another, so no two wait for each other.
func (w *worker) obtain(ctx context.Context, patches []*patch) error {
	if w.Stock == nil || w.DryRun {
		return w.fetch(ctx, patches)
	}
	done := make(chan struct{})
	var others map[*patch]arrival
	w.claimed, others = w.Stock.claim(patches, done)
	var from stockReader
	for _, p := range w.claimed {
		if at, ok := w.Stock.places.get(p.Name); ok && runtime.GOOS != "windows" { // There a reader would keep the file from taking its name.
			p.data = from.read(w.Stock, at, *p)
		}
	}
	from.close()
	err := w.fetch(ctx, w.claimed)
	if close(done); err != nil {
		return err
	}
	for p, a := range others {
		select {
		case <-a.done:
			p.data = a.data
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	// Another restore's site may lack what this one's has.
	return w.fetch(ctx, slices.DeleteFunc(patches, func(p *patch) bool { return others[p].patch == nil || others[p].done == done }))
}

// stockBatch follows the last write to a batch's files. It notes the chunks that were fetched, and any that the target
// had and the stock did not know of.
func (w *worker) stockBatch(ctx context.Context, b *batch) {
	if w.Stock == nil || w.DryRun {
		return
	}
	fetched := map[chunk.Name]bool{}
	for _, p := range w.claimed {
		fetched[p.Name] = p.fetched
	}
	for _, p := range b.pieces {
		if ctx.Err() == nil && !p.item.kept {
			w.stockPiece(p, fetched)
		}
	}
	w.Stock.release(w.claimed)
	w.claimed = nil
}

func (w *worker) stockPiece(p piece, fetched map[chunk.Name]bool) {
	it := p.item
	file := sync.OnceValue(func() uint64 { return w.Stock.addFile(w.Target, it.in.path.Below(w.base.Depth()), it.temp, it.Name) })
	offset := p.start
	for _, x := range p.extents {
		news := fetched[x.Name]
		if !news && !x.Hole() && (it.exists || it.resumed) {
			_, known := w.Stock.places.get(x.Name)
			news = !known
		}
		if news {
			w.Stock.places.put(x.Name, place{file(), offset})
		}
		offset += x.Size
	}
}

// stockReader reads chunks at their places. It keeps the last folder and file open.
type stockReader struct {
	target, folder string
	dir            *dirfs.Dir
	// file is nil, or the one at address.
	file    *os.File
	address uint64
}

// read returns nil unless the place has the patch's chunk.
func (r *stockReader) read(s *Stock, at place, p patch) []byte {
	if at.file == r.address {
		if data := readChunk(r.file, at.offset, p); data != nil {
			return data
		}
	}
	names := s.file(at.file)
	if len(names) != 4 || !r.enter(names[0], names[1]) {
		return nil
	}
	for _, name := range names[2:] { // In this order, a rename between the two can't hide the file.
		// A later layer may have put a device there, and opening one can do harm.
		if info, err := r.dir.Lstat(name); err != nil || info.Type != manifest.File {
			continue
		}
		_ = r.file.Close()
		r.file, _ = r.dir.OpenFile(name, os.O_RDONLY)
		r.address = at.file
		if data := readChunk(r.file, at.offset, p); data != nil {
			return data
		}
	}
	return nil
}

// enter opens a folder below a target, through no symlink.
func (r *stockReader) enter(target, folder string) bool {
	if target != r.target || folder != r.folder {
		r.close()
		r.target, r.folder = target, folder
		r.dir, _ = dirfs.Open(target)
		for name := range strings.SplitSeq(folder, "/") {
			if above := r.dir; above != nil && name != "" {
				r.dir, _ = above.OpenDir(name)
				above.Close()
			}
		}
	}
	return r.dir != nil
}

func (r *stockReader) close() {
	_ = r.file.Close()
	if r.dir != nil {
		r.dir.Close()
	}
	*r = stockReader{}
}
