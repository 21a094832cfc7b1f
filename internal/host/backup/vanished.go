package backup

import (
	"errors"
	"io/fs"
	"maps"
	"slices"
	"sync"

	"github.com/meshvault/meshvault/internal/text"
)

// relistings is how often in a row a name must be listed and not found. A lock file that comes and goes may be so once or twice.
const relistings = 8

// notFound holds the names that a folder listed, and that were not there when their turn came.
type notFound struct {
	mu    sync.Mutex
	names []string
}

func (n *notFound) add(name string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.names = append(n.names, name)
}

// accountForNotFound tells the names that have gone from those that a damaged disk or a file
// server lists but can't find. If there are any of the latter, it returns the folder's mark.
func (f *folder) accountForNotFound() (omitted string) {
	if len(f.notFound.names) == 0 {
		return ""
	}
	slices.Sort(f.notFound.names)
	remain := map[string]bool{}
	for _, name := range f.notFound.names {
		remain[name] = true
	}
	for i := 0; i < relistings && len(remain) > 0; i++ {
		remain = f.stillListed(remain)
	}
	for _, name := range f.notFound.names {
		if remain[name] {
			f.report(Omitted, f.path, name, "its folder lists it, but it was not found by that name")
		} else {
			f.report(Vanished, f.path, name, "")
		}
	}
	if len(remain) == 0 {
		return ""
	}
	return text.Count(len(remain), "name") + " that it lists could not be found"
}

// stillListed returns those of names that the folder has, other than for a file that came during the pass, which the second look saves.
func (f *folder) stillListed(names map[string]bool) map[string]bool {
	listed := map[string]bool{}
	err := f.dir.EachName(func(name string) {
		if names[name] {
			listed[name] = true
		}
	})
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return names // Nothing shows that they have gone.
	}
	maps.DeleteFunc(listed, func(name string, _ bool) bool {
		info, err := f.dir.Look(name, false)
		return err == nil && !info.Settled(f.began)
	})
	return listed
}
