package cache

import (
	"cmp"
	"hash/crc32"
	"os"
	"path/filepath"
	"time"
)

// "latest" compares all the datasets of a host, so each has these files in a folder that they share.
const (
	orderExtension       = ".order"
	unconfirmedExtension = ".unconfirmed"
)

// LastOrder returns the Order of the host's last snapshot, whatever its dataset and paths, or zero.
// unconfirmed says that a site may have saved a later one, of which the host was not told.
func (c *Cache) LastOrder() (order uint64, unconfirmed bool) {
	if c == nil {
		return 0, false
	}
	entries, _ := os.ReadDir(c.hostDir)
	for _, entry := range entries {
		switch filepath.Ext(entry.Name()) {
		case unconfirmedExtension:
			unconfirmed = true
		case orderExtension:
			order = max(order, c.readOrder(entry.Name()))
		}
	}
	return order, unconfirmed
}

// FirstOrder returns the lowest Order that a dataset of the host has noted since a time, or next if that is lower.
// It covers what was saved at one site, of which another has not heard.
func (c *Cache) FirstOrder(since time.Time, next uint64) uint64 {
	if c == nil {
		return next
	}
	entries, _ := os.ReadDir(c.hostDir)
	for _, entry := range entries {
		info, err := entry.Info()
		if err == nil && filepath.Ext(entry.Name()) == orderExtension && info.ModTime().After(since) && !info.ModTime().After(time.Now()) {
			next = min(next, cmp.Or(c.readOrder(entry.Name()), next))
		}
	}
	return next
}

// readOrder returns zero if the file can't be read.
func (c *Cache) readOrder(name string) uint64 {
	frame, _ := os.ReadFile(filepath.Join(c.hostDir, name))
	if payload := checked(frame); len(payload) == 8 {
		return le.Uint64(payload)
	}
	return 0
}

// SetUnconfirmed notes that a commit is about to be sent. That lasts until SetLastOrder.
func (c *Cache) SetUnconfirmed() {
	if c != nil {
		_ = os.WriteFile(c.orderFile(unconfirmedExtension), nil, 0o600)
	}
}

// SetLastOrder notes the Order of a snapshot that has just been saved. An imported one has none.
func (c *Cache) SetLastOrder(order uint64) {
	if c == nil || order == 0 {
		return
	}
	payload := le.AppendUint64(nil, order)
	if os.WriteFile(c.orderFile(orderExtension), le.AppendUint32(payload, crc32.ChecksumIEEE(payload)), 0o600) == nil {
		_ = os.Remove(c.orderFile(unconfirmedExtension))
	}
}

func (c *Cache) orderFile(extension string) string {
	return filepath.Join(c.hostDir, filepath.Base(c.dir)+extension)
}
