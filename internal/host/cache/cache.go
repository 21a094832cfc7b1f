// Package cache keeps what a host remembers between backups of one dataset:
// the state of its files at the last one, and the receipts of one that was
// interrupted.
//
// Losing any of it costs only time. So nothing is synced, everything carries a
// checksum, and a failure to read or write looks like an empty cache.
package cache

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/format/chunk"
)

// keptStates is how many different sets of paths a dataset's cache remembers.
const keptStates = 4

// TagFile marks a folder as a cache, and TagSignature is how it must begin.
// See https://bford.info/cachedir/.
const (
	TagFile      = "CACHEDIR.TAG"
	TagSignature = "Signature: 8a477f597d28d172789f06886806bc55"
)

// Cache is the folder of one dataset. A nil Cache is empty and keeps nothing.
// Backups that share one at the same time may lose each other's updates, and nothing more.
type Cache struct {
	dir string
	// hostDir is shared with the other datasets of the host.
	hostDir string
}

// DefaultRoot returns $XDG_CACHE_HOME/meshvault, or the system's usual place.
func DefaultRoot() (string, error) {
	if dir := os.Getenv("XDG_CACHE_HOME"); dir != "" {
		return filepath.Abs(filepath.Join(dir, "meshvault"))
	}
	dir, err := os.UserCacheDir()
	return filepath.Join(dir, "meshvault"), err
}

// Open returns the cache of a dataset under root, creating it if need be.
func Open(root, host, dataset string) (*Cache, error) {
	c := &Cache{dir: filepath.Join(root, fileName(host, dataset)), hostDir: filepath.Join(root, fileName(host))}
	if err := os.MkdirAll(c.dir, 0o700); err != nil {
		return nil, err
	}
	_ = os.MkdirAll(c.hostDir, 0o700)
	tag := filepath.Join(root, TagFile)
	if _, err := os.Lstat(tag); err != nil {
		_ = os.WriteFile(tag, []byte(TagSignature+"\n"), 0o600)
	}
	for _, leftover := range c.files(".tmp") {
		_ = os.Remove(leftover)
	}
	return c, nil
}

// Dir returns a folder for temporary files whose names end in ".tmp", or "".
func (c *Cache) Dir() string {
	if c == nil {
		return ""
	}
	return c.dir
}

func fileName(parts ...string) string {
	return chunk.Sum(fmt.Appendf(nil, "%q", parts)).String()[:32]
}

// files returns the cache's files with the given extension, newest first.
func (c *Cache) files(extension string) (paths []string) {
	entries, _ := os.ReadDir(c.dir)
	written := map[string]time.Time{}
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) != extension {
			continue
		}
		if info, err := entry.Info(); err == nil {
			path := filepath.Join(c.dir, entry.Name())
			paths, written[path] = append(paths, path), info.ModTime()
		}
	}
	slices.SortFunc(paths, func(a, b string) int { return written[b].Compare(written[a]) })
	return paths
}
