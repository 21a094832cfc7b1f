package cache

import (
	"bufio"
	"hash/crc32"
	"io"
	"iter"
	"os"
	"path/filepath"

	"github.com/meshvault/meshvault/internal/api"
)

// The journal holds the receipts since the last commit, each in one write:
//
//	+----------+-------------------+--------+
//	| length:4 | api.EncodeReceipt | CRC-32 |
//	+----------+-------------------+--------+
const (
	journalName = "receipts.v1"
	maxReceipt  = 1 << 20
)

func (c *Cache) journal() string { return filepath.Join(c.dir, journalName) }

// AddReceipt notes an upload, so that an interrupted backup need not repeat it.
func (c *Cache) AddReceipt(r api.Receipt) {
	if c == nil {
		return
	}
	payload, err := api.EncodeReceipt(r)
	if err != nil {
		return
	}
	file, err := os.OpenFile(c.journal(), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return
	}
	defer file.Close()
	entry := append(le.AppendUint32(nil, uint32(len(payload)+crc32.Size)), payload...)
	_, _ = file.Write(le.AppendUint32(entry, crc32.ChecksumIEEE(payload)))
}

// Receipts yields the receipts since the last ForgetReceipts. It cuts off a
// torn end, so that those added later can be read.
func (c *Cache) Receipts() iter.Seq[api.Receipt] {
	return func(yield func(api.Receipt) bool) {
		if c == nil {
			return
		}
		file, err := os.OpenFile(c.journal(), os.O_RDWR, 0)
		if err != nil {
			return
		}
		defer file.Close()
		in := bufio.NewReader(file)
		for sound := int64(0); ; {
			r, size := readReceipt(in)
			if size == 0 {
				_ = file.Truncate(sound)
				return
			}
			sound += size
			if !yield(r) {
				return
			}
		}
	}
}

// readReceipt returns the next receipt and its size in the journal, or 0.
func readReceipt(in io.Reader) (api.Receipt, int64) {
	var length [4]byte
	if _, err := io.ReadFull(in, length[:]); err != nil || le.Uint32(length[:]) > maxReceipt {
		return api.Receipt{}, 0
	}
	frame := make([]byte, le.Uint32(length[:]))
	if _, err := io.ReadFull(in, frame); err != nil {
		return api.Receipt{}, 0
	}
	receipts, err := api.DecodeReceipts(checked(frame))
	if err != nil || len(receipts) != 1 {
		return api.Receipt{}, 0
	}
	return receipts[0], int64(len(length) + len(frame))
}

// ForgetReceipts empties the journal.
func (c *Cache) ForgetReceipts() {
	if c != nil {
		_ = os.Remove(c.journal())
	}
}
