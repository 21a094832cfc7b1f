package sectors

import (
	"errors"
	"io"
	"os"

	"golang.org/x/sys/unix"
)

// uncached reads within one sector, past the page cache. The cache reads up to 2 MiB as a unit,
// and fails all of it for one bad sector.
type uncached struct{ file *os.File }

func (u uncached) ReadAt(p []byte, offset int64) (int, error) {
	n, err := u.readDirect(p, offset)
	if errors.Is(err, unix.EINVAL) { // The file system has no direct I/O.
		return u.file.ReadAt(p, offset)
	}
	return n, err
}

func (u uncached) readDirect(p []byte, offset int64) (int, error) {
	f, err := os.OpenFile(u.file.Name(), os.O_RDONLY|unix.O_DIRECT, 0)
	if err != nil {
		return 0, err
	}
	defer f.Close()
	// Direct I/O needs aligned memory.
	sector, err := unix.Mmap(-1, 0, Size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return 0, err
	}
	defer func() { _ = unix.Munmap(sector) }()
	skipped := int(offset % Size)
	if _, err := f.Seek(offset-int64(skipped), io.SeekStart); err != nil {
		return 0, err
	}
	read, err := f.Read(sector) // ReadAt would go on after the file's end, at an offset that is not aligned.
	n := copy(p, sector[min(skipped, read):read])
	if err == nil && n < len(p) {
		err = io.EOF
	}
	return n, err
}
