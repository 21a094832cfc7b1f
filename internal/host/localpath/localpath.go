// Package localpath gives paths on this machine the meaning that they have in a shell.
package localpath

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"

	"github.com/meshvault/meshvault/internal/host/accounts"
)

const separator = string(filepath.Separator)

// Abs is filepath.Abs, except that ".." after a symlink leads where the kernel takes it: above what the
// link points to. Symlinks that make no such difference, the working folder's too, stay in the path.
func Abs(path string) (string, error) {
	plain, err := filepath.Abs(path)
	if err != nil || runtime.GOOS == "windows" || !slices.Contains(strings.Split(path, separator), "..") {
		return plain, err
	}
	if !filepath.IsAbs(path) {
		here, err := os.Getwd()
		if err != nil {
			return "", err
		}
		path = here + separator + path
	}
	at := separator
	for name := range strings.SplitSeq(path, separator) {
		if name == ".." {
			if at, err = above(at); err != nil {
				return "", fmt.Errorf("%s: %w", path, err)
			}
		} else {
			at = filepath.Join(at, name)
		}
	}
	return at, nil
}

// above returns the folder that dir/.. is.
func above(dir string) (string, error) {
	info, err := os.Lstat(dir)
	if err == nil && info.Mode()&os.ModeSymlink != 0 {
		dir, err = filepath.EvalSymlinks(dir)
	}
	return filepath.Dir(dir), err
}

// Beside resolves a path that is written in a file against that file's folder.
func Beside(file, path string) string {
	if filepath.IsAbs(path) {
		return path
	}
	dir, _ := filepath.Split(file) // Dir and Join would take ".." and a final slash away.
	return dir + path
}

// home finds ~/ and ~name/, but not the ~* and ~$* that stand for editors' spare files.
var home = regexp.MustCompile(`^~([\w.@-]*)(/|$)`)

// ExpandHome replaces a leading ~ or ~name by that user's home folder, as spell writes it.
func ExpandHome(path string, spell func(string) string) (string, error) {
	found := home.FindStringSubmatch(path)
	if found == nil {
		return path, nil
	}
	name, alone := found[1], found[2] == ""
	dir := accounts.Home(name)
	switch {
	case alone && name == "":
		return "", errors.New("write ~/ for the home folder, or *~ for names that end in ~")
	case alone && dir == "":
		return path, nil // It is a file's name.
	case dir == "":
		return "", fmt.Errorf("~%s has no home folder on this machine; write the whole path", name)
	}
	return spell(strings.TrimSuffix(dir, "/")) + path[1+len(name):], nil
}
