package glob

import (
	"errors"
	"os"
	"slices"
	"strings"
	"syscall"
)

// readDir is os.ReadDir, but leaves the access time alone where it may: only root and the owner can.
func readDir(path string) ([]os.DirEntry, error) {
	dir, err := os.OpenFile(path, os.O_RDONLY|syscall.O_DIRECTORY|syscall.O_NOATIME, 0)
	if errors.Is(err, syscall.EPERM) {
		return os.ReadDir(path)
	} else if err != nil {
		return nil, err
	}
	defer dir.Close()
	entries, err := dir.ReadDir(-1)
	slices.SortFunc(entries, func(a, b os.DirEntry) int { return strings.Compare(a.Name(), b.Name()) })
	return entries, err
}
