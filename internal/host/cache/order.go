package cache

import (
	"hash/crc32"
	"os"
	"path/filepath"
)

const orderFile = "order"

// LastOrder returns the Order of the dataset's last snapshot, whatever its paths, or zero.
func (c *Cache) LastOrder() uint64 {
	if c == nil {
		return 0
	}
	frame, _ := os.ReadFile(filepath.Join(c.dir, orderFile))
	if payload := checked(frame); len(payload) == 8 {
		return le.Uint64(payload)
	}
	return 0
}

// SetLastOrder notes the Order of a snapshot that has just been saved. An imported one has none.
func (c *Cache) SetLastOrder(order uint64) {
	if c != nil && order > 0 {
		payload := le.AppendUint64(nil, order)
		_ = os.WriteFile(filepath.Join(c.dir, orderFile), le.AppendUint32(payload, crc32.ChecksumIEEE(payload)), 0o600)
	}
}
