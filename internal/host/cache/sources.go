package cache

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"

	"github.com/meshvault/meshvault/internal/format/record"
)

const sourcesExtension = ".sources"

// keptSources is how many lists of sources a dataset's cache remembers.
const keptSources = 32

func (c *Cache) sourcesFile(job record.Job) string {
	return filepath.Join(c.dir, record.SourceSet(job).String()+sourcesExtension)
}

// RememberSources keeps the paths of a backup whose record does not list them. A site that lacks its snapshot can't tell them.
func (c *Cache) RememberSources(paths []string) {
	if c == nil {
		return
	}
	_ = os.WriteFile(c.sourcesFile(record.JobOf(paths)), []byte(strings.Join(paths, "\x00")), 0o600)
	all := c.files(sourcesExtension)
	for _, old := range all[min(len(all), keptSources):] {
		_ = os.Remove(old)
	}
}

// SourcesOf returns the paths of a job that is no central one, or nil if they are not remembered.
func (c *Cache) SourcesOf(job record.Job) [][]byte {
	if c == nil {
		return nil
	}
	text, _ := os.ReadFile(c.sourcesFile(job))
	if paths := bytes.Split(text, []byte{0}); record.JobOf(paths) == job {
		return paths
	}
	return nil
}
