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
	stampSize = 96
)

// placedStamp is a stamp with the place where it was made. A clone that needs stamps has its cache at the same place as its original.
type placedStamp struct {
	_       struct{} `cbor:",toarray"`
	Stamp   record.Stamp
	Machine record.Machine
	// Folder is a checksum of the cache's path.
	Folder uint32
}

// Stamp returns the dataset's last stamp, or zero.
func (c *Cache) Stamp() record.Stamp {
	if c == nil {
		return record.Stamp{}
	}
	frame, _ := os.ReadFile(filepath.Join(c.dir, stampFile))
	return decodeStamp(frame).Stamp
}

// NextStamp stores and returns the stamp for a machine's commit. If it can't store one it returns
// the last, since a site must never have a later stamp than the cache that made it.
func (c *Cache) NextStamp(m record.Machine, known record.KnownStamps) record.Stamp {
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
	next := placedStamp{Stamp: last.Stamp, Machine: m, Folder: crc32.ChecksumIEEE([]byte(c.dir))}
	if !last.Stamp.IsZero() && (last.Machine.Differs(m) || last.Folder != next.Folder) {
		next.Stamp = last.Stamp.Apart()
	}
	next.Stamp = next.Stamp.Next(known)
	if _, err := f.WriteAt(encodeStamp(next), 0); err != nil {
		return last.Stamp
	}
	return next.Stamp
}

func encodeStamp(s placedStamp) []byte {
	encoded, _ := cbor.Marshal(s) // It has only numbers.
	payload := make([]byte, stampSize-crc32.Size)
	copy(payload, encoded)
	return le.AppendUint32(payload, crc32.ChecksumIEEE(payload))
}

func decodeStamp(frame []byte) (s placedStamp) {
	if _, err := cbor.UnmarshalFirst(checked(frame[:min(len(frame), stampSize)]), &s); err != nil {
		return placedStamp{}
	}
	return s
}
