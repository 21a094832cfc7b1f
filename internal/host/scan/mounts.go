package scan

import (
	"path/filepath"
	"strings"
)

// MountsAt counts the file systems that are entered by the last step of a folder's path.
// Only a symlink can enter more than one.
func MountsAt(folder string) (int, error) {
	behind, err := filepath.EvalSymlinks(folder)
	if err != nil {
		return 0, err
	}
	from, err := filepath.EvalSymlinks(filepath.Dir(folder))
	if err != nil {
		return 0, err
	}
	return MountsBetween(from, behind)
}

// MountsBetween counts the mount points that lie at or above to, and not at or above from.
// Both are absolute paths without symlinks.
func MountsBetween(from, to string) (n int, err error) {
	const slash = string(filepath.Separator)
	for ; to != filepath.Dir(to) && !strings.HasPrefix(from+slash, to+slash); to = filepath.Dir(to) {
		info, err := Top().Look(to, true)
		if err != nil {
			return 0, err
		}
		if Top().IsMount(to, &info) {
			n++
		}
	}
	return n, nil
}
