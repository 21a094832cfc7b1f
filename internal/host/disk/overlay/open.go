package overlay

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/host/disk/rawfile"
	"github.com/meshvault/meshvault/internal/nbd"
)

const (
	firstLine  = "meshvault overlay 1\n"
	headerSize = 512
	// maxSize is that of the largest disk, whose states take 4 GiB.
	maxSize = 64 << 40
)

// file is a rawfile.File, or one that a test can cut the power of.
type file interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Truncate(size int64) error
	Sync() error
	Punch(offset, length int64) error
	NextData(offset int64) int64
}

// Open opens the overlay at path, or makes one if the file is missing or empty.
// name says what base is. An overlay that was made under another name, or is in use, is refused.
func Open(path, name string, base nbd.Disk) (*Overlay, error) {
	if base.Size() > maxSize {
		return nil, fmt.Errorf("a disk with an overlay can have at most %d TiB", maxSize>>40)
	}
	f, err := rawfile.Open(path)
	if err != nil {
		return nil, err
	}
	var o *Overlay
	length, err := f.Seek(0, io.SeekEnd)
	if err == nil {
		o, err = load(f, length, name, thisBoot(), base)
	}
	if err = cmp.Or(err, rawfile.SyncName(path)); err != nil {
		_ = f.Close()
		return nil, fmt.Errorf("overlay %s: %w", path, err)
	}
	return o, nil
}

func load(f file, length int64, name, boot string, base nbd.Disk) (*Overlay, error) {
	pages := (base.Size() + pageBlocks*blockSize - 1) / (pageBlocks * blockSize)
	o := &Overlay{base: base, file: f, boot: boot, start: pageAt(pages), states: states{make([]*page, pages), map[int64]bool{}}}
	want, got := header(name, base.Size()), make([]byte, headerSize)
	if _, err := f.ReadAt(got, 0); err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	own := bytes.Equal(got, want)
	rest, isOverlay := strings.CutPrefix(string(got), firstLine)
	switch {
	case length == 0, length == headerSize && (own || bytes.Equal(got, make([]byte, headerSize))): // as a crash in create leaves it
		return o, o.create(want)
	case !isOverlay:
		return nil, errors.New("the file holds something else, and was left alone")
	case !own:
		other, _, _ := strings.Cut(rest, "\n")
		return nil, fmt.Errorf("it has the writes to %s, and not to %s; serve that, or name another file", other, name)
	case length != o.closedLength() && length != o.openLength():
		return nil, fmt.Errorf("it is damaged: it has %d bytes, and should have %d", length, o.closedLength())
	}
	err := o.readPages(0, func(n int64, p *page) error {
		o.states.pages[n] = p
		return nil
	})
	if err == nil && length == o.openLength() {
		err = o.readTail()
	}
	if err == nil {
		err = o.Flush() // A server that was killed may also have left states unsynced, and no later flush would write them again.
	}
	if err != nil {
		return nil, err
	}
	return o, o.startTail()
}

// header fits a sector, so that it is never torn.
func header(name string, size int64) []byte {
	h := make([]byte, headerSize)
	copy(h, fmt.Sprintf("%s%s\n%s\n%d\n", firstLine, name[:min(len(name), 384)], chunk.Sum([]byte(name)), size))
	return h
}

// pageAt returns where in the file a page of states is.
func pageAt(n int64) int64 { return (1 + n) * pageSize }

// create makes the header durable before the length.
func (o *Overlay) create(header []byte) error {
	_, err := o.file.WriteAt(header, 0)
	if err = cmp.Or(err, o.file.Sync()); err != nil {
		return err
	}
	return cmp.Or(o.startTail(), o.file.Sync())
}

// readPages visits the pages that are not empty, of the states that follow the header at an offset.
func (o *Overlay) readPages(offset int64, visit func(n int64, p *page) error) error {
	for at := o.file.NextData(offset + pageAt(0)); at < offset+o.start; {
		n, p := (at-offset)/pageSize-1, new(page)
		if _, err := o.file.ReadAt(p[:], offset+pageAt(n)); err != nil {
			return err
		}
		for _, four := range p {
			if four&(four>>1)&0x55 != 0 {
				return errors.New("it is damaged: a block has no valid state")
			}
		}
		if *p != (page{}) {
			if err := visit(n, p); err != nil {
				return err
			}
		}
		at = o.file.NextData(offset + pageAt(n+1))
	}
	return nil
}
