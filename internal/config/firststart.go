package config

import (
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/meshvault/meshvault/internal/clock"
)

const (
	// firstStartFile lies beside node.toml until the node's site has first formed.
	// Without it, an empty node can't tell a new site from one that has lost its disks.
	firstStartFile = "first-start"
	firstStartText = "This node's site had never run. The node removes this file. Written "
	// firstStartLife is how long the mark counts. A kit keeps it if its folders are copied to
	// the nodes, and may be copied from again on the day that the site is rebuilt.
	firstStartLife = 7 * 24 * time.Hour
)

// MarkFirstStart notes in a node's folder that its site has never run.
func MarkFirstStart(dir string) error {
	return WriteFile(filepath.Join(dir, firstStartFile), []byte(firstStartText+clock.Now().UTC().Format(time.RFC3339)+"\n"))
}

// ClearFirstStart removes the mark from a node's folder, and reports whether it
// counts. One that is old, or can't be removed, proves nothing.
func ClearFirstStart(dir string) bool {
	path := filepath.Join(dir, firstStartFile)
	text, err := os.ReadFile(path)
	if dir == "" || err != nil || os.Remove(path) != nil {
		return false
	}
	SyncDir(dir)
	written, err := time.Parse(time.RFC3339, strings.TrimSpace(strings.TrimPrefix(string(text), firstStartText)))
	return err == nil && clock.Now().Sub(written).Abs() < firstStartLife
}
