package shard

import (
	"errors"
	"io"
	"slices"
	"syscall"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/meshvault/meshvault/internal/buffer"
	"github.com/meshvault/meshvault/internal/site/vfsutil"
)

// A read that fails is repeated in steps of searchStep, and such a step page by page. That can take a disk
// seconds for each, so once longestScratch pages in a row have failed, a step that fails counts as bad throughout.
const searchStep, longestScratch = 16 * PageSize, 64

// alignedBuffer returns size bytes that suit direct I/O, and the buffer to put back after them.
func alignedBuffer(size int64) (data, whole []byte) {
	if whole = buffer.Get(int(size)); !isAligned(whole) {
		buffer.Put(whole)
		whole = buffer.Get(int(size) + PageSize)
	}
	skip := -address(whole) % PageSize
	return whole[skip:][:size], whole
}

// bufferFor is alignedBuffer, and takes more care if it is for direct I/O on a spindle. A request holds a few hundred
// stretches of memory at most, so the kernel splits one of some MiB unless it lies on huge pages.
func bufferFor(spindle bool, size int64) (data, whole []byte) {
	const hugePage, scattered = 2 << 20, 256 << 10
	if size <= 2*scattered || !spindle {
		return alignedBuffer(size)
	}
	huge := (size - scattered + hugePage - 1) / hugePage * hugePage
	whole = buffer.Get(int(max(size, huge)) + hugePage)
	data = whole[-address(whole)%hugePage:]
	useHugePages(data[:huge])
	return data[:size], whole
}

func address(b []byte) uintptr { return uintptr(unsafe.Pointer(unsafe.SliceData(b))) } //nolint:gosec // It is only looked at.

func isAligned(b []byte) bool { return address(b)%PageSize == 0 && len(b)%PageSize == 0 }

// writeAt writes whole pages in one call. With direct, it tries to keep them out of the kernel's
// cache, and with slow also to make them few requests.
func writeAt(f vfs.File, parts [][]byte, offset int64, direct, slow bool) error {
	direct = direct && setDirect(f, true)
	if direct && !slow {
		parts = wholePages(parts)
	}
	if !direct || !slices.ContainsFunc(parts, func(b []byte) bool { return !isAligned(b) }) {
		if done, err := writeParts(f, parts, offset); done && (!direct || !errors.Is(err, syscall.EINVAL)) {
			return err
		}
	}
	joined, whole := bufferFor(direct && slow, lengthOf(parts))
	defer buffer.Put(whole)
	join(joined, parts)
	_, err := f.WriteAt(joined, offset)
	if direct && errors.Is(err, syscall.EINVAL) && setDirect(f, false) {
		_, err = f.WriteAt(joined, offset)
	}
	return err
}

// wholePages moves the last bytes of each part that the next one fills up to a page into a page of their own.
func wholePages(parts [][]byte) (paged [][]byte) {
	for i := 0; i < len(parts); i++ {
		whole := len(parts[i]) / PageSize * PageSize
		if rest := parts[i][whole:]; i+1 < len(parts) && len(rest) > 0 && len(rest)+len(parts[i+1]) == PageSize {
			paged = append(paged, parts[i][:whole], slices.Concat(rest, parts[i+1]))
			i++
		} else {
			paged = append(paged, parts[i])
		}
	}
	return slices.DeleteFunc(paged, func(part []byte) bool { return len(part) == 0 })
}

func join(into []byte, parts [][]byte) {
	for _, part := range parts {
		into = into[copy(into, part):]
	}
}

// readAt fills buf, which is aligned, and returns the offsets of the pages that
// the disk can't read or the file lacks. Those are zeros in buf.
func readAt(f vfs.File, buf []byte, offset int64, direct bool) (bad []int64, err error) {
	if direct = direct && setDirect(f, true); !direct {
		readNoMore(f)
	}
	failures := 0
	var read func(buf []byte, offset int64) error
	read = func(buf []byte, offset int64) error {
		n, err := f.ReadAt(buf, offset)
		switch {
		case err == nil:
			failures = 0
			return nil
		case direct && errors.Is(err, syscall.EINVAL) && setDirect(f, false):
			direct = false
			return read(buf, offset)
		case vfsutil.IsDiskFault(err) && (len(buf) > searchStep || len(buf) > PageSize && failures < longestScratch):
			direct = direct || setDirect(f, true) // The cache fails many pages together.
			step := PageSize
			if len(buf) > searchStep {
				step = searchStep
			}
			for at := 0; at < len(buf); at += step {
				if err := read(buf[at:min(at+step, len(buf))], offset+int64(at)); err != nil {
					return err
				}
			}
			return nil
		case vfsutil.IsDiskFault(err):
			failures, n = failures+1, 0
		case !errors.Is(err, io.EOF):
			return err
		}
		bad = append(bad, blank(buf, offset, n)...)
		return nil
	}
	err = read(buf, offset)
	return bad, err
}

// blank clears what follows the first n bytes of a read, and returns the offsets of those pages.
func blank(buf []byte, offset int64, n int) (bad []int64) {
	clear(buf[n:])
	for at := n / PageSize * PageSize; at < len(buf); at += PageSize {
		bad = append(bad, offset+int64(at))
	}
	return bad
}
