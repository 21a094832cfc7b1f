package config

import (
	"os"
	"path/filepath"
)

// firstStartFile lies beside node.toml until the node's site has first formed.
// Without it, an empty node can't tell a new site from one that has lost its disks.
const firstStartFile = "first-start"

// MarkFirstStart notes in a node's folder that its site has never run.
func MarkFirstStart(dir string) error {
	return WriteFile(filepath.Join(dir, firstStartFile), []byte("This node's site has never run. The node removes this file.\n"))
}

// ClearFirstStart removes the mark from a node's folder, and reports whether it
// did. A mark that can't be removed proves nothing.
func ClearFirstStart(dir string) bool {
	defer SyncDir(dir)
	return dir != "" && os.Remove(filepath.Join(dir, firstStartFile)) == nil
}
