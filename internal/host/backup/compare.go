package backup

import (
	"encoding/binary"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/meshvault/meshvault/internal/host/scan"
)

// Steady times mean steady bytes only where every edit moves a time. Elsewhere a file is read twice, and counts
// as steady if both readings agree: each byte was then the same from the end of the first to the start of the second.

// mayHideEdits reports whether a file, which at described at the time opened, could be edited without a change of its times.
func (p *pass) mayHideEdits(at *target, tracking scan.Tracking, opened time.Time) bool {
	switch kind := p.kindOf(at); {
	case kind == scan.Image || !p.Time.IsZero(): // Imported history no longer changes.
		return false
	case kind == scan.Kernel || at.info.Size == 0: // Such content is made up for each reading.
		return false
	default:
		return kind != scan.Reliable && !p.TrustTimes || tracking == scan.Untracked || !at.info.Settled(opened)
	}
}

// digest hashes bytes with their offsets, which must not decrease. It can't tell
// zeros from a hole, since reading a file may change which of the two a file system reports.
type digest struct {
	sum xxhash.Digest
	// block has the bytes from start on.
	start int64
	block [4 << 10]byte
}

func newDigest() *digest {
	d := new(digest)
	d.sum.Reset()
	return d
}

func (d *digest) add(data []byte, offset int64) {
	for len(data) > 0 {
		if start := offset - offset%int64(len(d.block)); start != d.start {
			d.flush()
			d.start = start
		}
		n := copy(d.block[offset-d.start:], data)
		data, offset = data[n:], offset+int64(n)
	}
}

// flush ends the block, and returns the hash so far.
func (d *digest) flush() uint64 {
	if d.block != [len(d.block)]byte{} {
		_, _ = d.sum.Write(binary.AppendVarint(nil, d.start)) // It can't fail.
		_, _ = d.sum.Write(d.block[:])
		clear(d.block[:])
	}
	return d.sum.Sum64()
}

// digestedFile adds all that is read from a file to a digest, unless that is nil.
type digestedFile struct {
	*scan.File
	digest *digest
	held   heldHead
}

func (f digestedFile) ReadAt(p []byte, offset int64) (int, error) {
	n, err := f.held.readAt(f.File, p, offset)
	if f.digest != nil {
		f.digest.add(p[:n], offset)
	}
	return n, err
}

// readsTheSame reads the file at once more, and reports whether that agrees with its digest.
func (t *task) readsTheSame(at *target, file digestedFile) bool {
	again := newDigest()
	// The cache of a local file system has every edit. That of any other may be behind its server.
	err := file.ReadAgain(at.info.Size, t.kindOf(at) == scan.Unknown, func(data []byte, offset int64) error {
		again.add(data, offset)
		return t.ctx.Err()
	})
	return err == nil && again.flush() == file.digest.flush()
}
