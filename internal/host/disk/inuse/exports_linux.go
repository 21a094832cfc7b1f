package inuse

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
)

// exportsTable lists the folders that the kernel's NFS server has lately served. Only tests change it.
var exportsTable = "/proc/fs/nfs/exports"

// isExported reports whether a file lies in such a folder. A client of NFS 3 keeps no file open on its server.
// Folders are compared by identity, since an export is often a bind mount.
func isExported(f *os.File) bool {
	table, _ := os.ReadFile(exportsTable) // Only a server has one.
	var exports []os.FileInfo
	for line := range strings.Lines(string(table)) {
		escaped, options, _ := strings.Cut(line, "\t")
		path, err := strconv.Unquote(`"` + strings.ReplaceAll(escaped, `"`, `\"`) + `"`) // The kernel writes a space as \040.
		if err != nil || !filepath.IsAbs(path) || strings.Contains(options, "v4root") {  // That only leads to exports.
			continue
		}
		if info, err := os.Stat(path); err == nil {
			exports = append(exports, info)
		}
	}
	if len(exports) == 0 {
		return false
	}
	path, err := os.Readlink(fmt.Sprint("/proc/self/fd/", f.Fd()))
	for err == nil && path != filepath.Dir(path) {
		path = filepath.Dir(path)
		folder, err := os.Stat(path)
		if err == nil && slices.ContainsFunc(exports, func(export os.FileInfo) bool { return os.SameFile(export, folder) }) {
			return true
		}
	}
	return err != nil
}

// unprovenIfExported is the outcome for a file on which the kernel has granted a lease.
func unprovenIfExported(f *os.File) error {
	if isExported(f) {
		return unproven("this host exports it over NFS")
	}
	return nil
}
