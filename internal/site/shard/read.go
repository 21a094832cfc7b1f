package shard

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"meshvault/internal/buffer"
	"meshvault/internal/format/pack"
)

// Reading is the outcome of reading a shard. What it says is certain; a read
// that cannot tell returns an error instead.
type Reading struct {
	// Parts holds the bytes of each range, unless the file is Gone.
	Parts [][]byte `cbor:"-"`
	// Buffers hold the Parts, and may go back to package buffer after them.
	Buffers [][]byte `cbor:"-"`
	// Gone says that there is no such file.
	Gone bool
	// Rotten lists the pages that failed their check. Their bytes are in Parts
	// all the same, or zeros where the file is cut short.
	Rotten []uint32
}

// Good reports whether every byte is as it was stored.
func (r Reading) Good() bool { return !r.Gone && len(r.Rotten) == 0 }

// Read returns ranges, in ascending order, of a shard of the given size. Ranges
// that lie close together cost one read.
func (d *Disk) Read(n Name, size uint32, ranges []pack.Range) (Reading, error) {
	var previous uint32
	for _, r := range ranges {
		if r.Offset < previous || r.Length == 0 || r.Offset > size || r.Length > size-r.Offset {
			return Reading{}, fmt.Errorf("shard %s: ranges must ascend and lie within its %d bytes", n, size)
		}
		previous = r.End()
	}
	f, err := d.fs.Open(d.path(n))
	if errors.Is(err, fs.ErrNotExist) {
		return Reading{Gone: true}, nil
	} else if err != nil {
		return Reading{}, err
	}
	defer f.Close()

	reading := Reading{Parts: make([][]byte, 0, len(ranges))}
	for len(ranges) > 0 {
		run := 1
		for run < len(ranges) && ranges[run].Offset-ranges[run-1].End() < 2*PageSize {
			run++
		}
		first := int(ranges[0].Offset) / PageSize
		data, rotten, err := readPages(f, n, int(size), first, pages(int(ranges[run-1].End())))
		if err != nil {
			return Reading{}, err
		}
		reading.Rotten, reading.Buffers = append(reading.Rotten, rotten...), append(reading.Buffers, data)
		for _, r := range ranges[:run] {
			reading.Parts = append(reading.Parts, data[int(r.Offset)-first*PageSize:][:r.Length])
		}
		ranges = ranges[run:]
	}
	return reading, nil
}

// readPages reads and checks the pages from first up to end.
func readPages(f io.ReaderAt, n Name, size, first, end int) (data []byte, rotten []uint32, err error) {
	data = buffer.Get(min(end*PageSize, size) - first*PageSize)
	sums := make([]byte, (end-first)*sumSize)
	if err := errors.Join(readAt(f, data, first*PageSize), readAt(f, sums, size+first*sumSize)); err != nil {
		return nil, nil, err
	}
	for i := range end - first {
		if n.pageSum(first+i, data[i*PageSize:min(len(data), (i+1)*PageSize)]) != binary.LittleEndian.Uint32(sums[i*sumSize:]) {
			rotten = append(rotten, uint32(first+i))
		}
	}
	return data, rotten, nil
}

// readAt leaves zeros where the file has ended, for the checks to find.
func readAt(f io.ReaderAt, buf []byte, offset int) error {
	n, err := f.ReadAt(buf, int64(offset))
	if !errors.Is(err, io.EOF) {
		return err
	}
	clear(buf[n:])
	return nil
}

// Verify reads a shard's whole file, and reports whether it is as it was stored.
func (d *Disk) Verify(n Name, size uint32) (bool, error) {
	const step = 64 // pages at a time
	f, err := d.fs.Open(d.path(n))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	defer f.Close()
	for first, end := 0, pages(int(size)); first < end; first += step {
		data, rotten, err := readPages(f, n, int(size), first, min(first+step, end))
		if buffer.Put(data); err != nil || len(rotten) > 0 {
			return false, err
		}
	}
	footer := make([]byte, footerSize)
	err = readAt(f, footer, int(FileSize(size))-footerSize)
	return err == nil && validFooter(footer), err
}
