// Package sourcelist turns the paths that a user gives into a backup's sources, and relates patterns to those.
package sourcelist

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/meshvault/meshvault/internal/host/backup"
	"github.com/meshvault/meshvault/internal/host/localpath"
)

// ErrEmptyPath refuses a path that would otherwise mean the working folder.
var ErrEmptyPath = errors.New("one of the paths is empty; is a variable not set?")

// Options say how some of the sources are stored.
type Options struct {
	// Mappings are FROM=TO. Sources under FROM are stored as if they were under TO.
	Mappings []string
	// MadeUp are the sources that were made only to hold their contents.
	MadeUp []string
	// Matched has the indexes of the arguments that a wildcard has found.
	Matched []int
}

// Sources returns a source for each argument, and then for each path that was read from a list.
func (o Options) Sources(args, listed []string) ([]backup.Source, error) {
	paths := slices.Concat(args, listed)
	sources := make([]backup.Source, len(paths))
	for i, given := range paths {
		if given == "" {
			return nil, ErrEmptyPath
		}
		absolute, err := localpath.Abs(given)
		if err != nil {
			return nil, err
		}
		if len(paths) == 1 && absolute == "/dev/stdin" || filepath.Dir(absolute) == "/dev/fd" && !namesFolder(given) && i < len(args) {
			return nil, fmt.Errorf("%s would be saved as a link, without the data behind it; use --stdin-from-command or --stdin", given)
		}
		sources[i] = backup.Source{Path: absolute, Follow: namesFolder(given), ReadDevice: true, Found: i >= len(args)}
	}
	for _, i := range o.Matched {
		sources[i].Found = true
	}
	skipFoundDevices(sources[len(args):])
	return sources, errors.Join(o.markMadeUp(sources), o.mapPaths(sources))
}

func (o Options) markMadeUp(sources []backup.Source) error {
	for _, given := range o.MadeUp {
		path, err := localpath.Abs(given)
		if err != nil {
			return err
		}
		i := slices.IndexFunc(sources, func(s backup.Source) bool { return s.Path == path })
		if i < 0 {
			return fmt.Errorf("--made-up %q: that is not one of the sources", given)
		}
		sources[i].MadeUp = true
	}
	return nil
}

// skipFoundDevices keeps a list that comes from find from reading every disk: what it
// names together with its folder is saved as it would be in that folder.
func skipFoundDevices(listed []backup.Source) {
	named := make(map[string]bool, len(listed))
	for _, s := range listed {
		named[s.Path] = true
	}
	for i, s := range listed {
		listed[i].ReadDevice = !named[filepath.Dir(s.Path)]
	}
}

// namesFolder reports whether a path means the folder behind it if it is a symlink, as "link/" and "." do.
func namesFolder(given string) bool {
	_, last := filepath.Split(given)
	return last == "" || last == "." || last == ".."
}

// mapPaths applies to each source the first --map-path that covers it.
func (o Options) mapPaths(sources []backup.Source) error {
	for _, mapping := range o.Mappings {
		from, to, found := strings.Cut(mapping, "=")
		for found && !filepath.IsAbs(to) { // That one is part of a name.
			var more string
			more, to, found = strings.Cut(to, "=")
			from += "=" + more
		}
		if from == "" || !filepath.IsAbs(to) {
			return fmt.Errorf("--map-path %q: write FROM=TO, where TO is an absolute path", mapping)
		}
		from, err := localpath.Abs(from)
		if err != nil {
			return err
		}
		used := false
		for i, s := range sources {
			if below, err := filepath.Rel(from, s.Path); err == nil && filepath.IsLocal(below) && s.As == "" {
				sources[i].As, sources[i].MappedFrom, used = filepath.Join(to, below), from, true
			}
		}
		if !used {
			return fmt.Errorf("--map-path %q: no source is at or under %s", mapping, from)
		}
	}
	return nil
}
