package cache

import (
	"hash/crc32"
	"io"
	"os"
	"path/filepath"

	"github.com/fxamacker/cbor/v2"

	"github.com/meshvault/meshvault/internal/filelock"
	"github.com/meshvault/meshvault/internal/format/record"
)

const (
	stampFile = "stamp"
	// stampSize is the fixed size of that file, so that one write replaces it, even on a full disk.
	stampSize = 64
)

// Stamp returns the dataset's last stamp, or zero.
func (c *Cache) Stamp() (s record.Stamp) {
	if c == nil {
		return s
	}
	frame, _ := os.ReadFile(filepath.Join(c.dir, stampFile))
	return decodeStamp(frame)
}

// NextStamp stores and returns the stamp for a commit. If it can't store one it returns
// the last, since a site must never have a later stamp than the cache that made it.
func (c *Cache) NextStamp(m record.Machine, known []record.Stamp) record.Stamp {
	if c == nil {
		return record.Stamp{}
	}
	f, err := os.OpenFile(filepath.Join(c.dir, stampFile), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return c.Stamp()
	}
	defer f.Close()
	if filelock.Try(f) != nil {
		return c.Stamp()
	}
	frame, _ := io.ReadAll(io.LimitReader(f, stampSize))
	last := decodeStamp(frame)
	next := last.Next(m, known)
	if _, err := f.WriteAt(encodeStamp(next), 0); err != nil {
		return last
	}
	return next
}

func encodeStamp(s record.Stamp) []byte {
	encoded, _ := cbor.Marshal(s) // It has only numbers.
	payload := make([]byte, stampSize-crc32.Size)
	copy(payload, encoded)
	return le.AppendUint32(payload, crc32.ChecksumIEEE(payload))
}

func decodeStamp(frame []byte) (s record.Stamp) {
	if _, err := cbor.UnmarshalFirst(checked(frame[:min(len(frame), stampSize)]), &s); err != nil {
		return record.Stamp{}
	}
	return s
}
