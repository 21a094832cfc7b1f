package scan

import (
	"io"
	"sync"
	"unsafe"
)

// A read past the cache must be aligned, in memory, offset and length.
const alignment, rereadSize = 4 << 10, 512 << 10

var rereadBuffers = sync.Pool{New: func() any { return new([alignment + rereadSize]byte) }}

// ReadAgain passes the first size bytes of f to visit, in order and without the holes.
// With pastCache, they come from the file system and not from the kernel's cache.
func (f *File) ReadAgain(size int64, pastCache bool, visit func(data []byte, offset int64) error) error {
	if pastCache {
		if err := f.bypassCache(); err != nil {
			f.DropCache() // That is all that this file system allows.
		}
		defer f.useCache()
	}
	room := rereadBuffers.Get().(*[alignment + rereadSize]byte)
	defer rereadBuffers.Put(room)
	buf := room[alignment-uintptr(unsafe.Pointer(room))%alignment:] //nolint:gosec // only the address is used
	for offset, end := int64(0), int64(0); ; {
		if offset >= end {
			offset, end = f.NextData(offset, size)
		}
		if offset >= size {
			return nil
		}
		skip := offset % alignment
		n, err := f.readOnce(buf[:min(rereadSize, (skip+end-offset+alignment-1)&^(alignment-1))], offset-skip)
		if err != nil {
			return err
		} else if int64(n) <= skip {
			return io.ErrUnexpectedEOF
		}
		data := buf[skip:min(int64(n), skip+end-offset)]
		if err := visit(data, offset); err != nil {
			return err
		}
		offset += int64(len(data))
	}
}
