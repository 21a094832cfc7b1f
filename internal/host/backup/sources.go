package backup

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/host/filter"
)

// sourceTree arranges the sources by their paths in the snapshot.
type sourceTree struct {
	root *place
	all  []Source
	// paths are those of the sources in the snapshot, sorted.
	paths   []string
	streams bool
	// named has the paths on this host of the sources that are not Found.
	named map[string]bool
}

// place is a path in the snapshot that is a source, leads to one, or both.
type place struct {
	// source is nil if the place only leads to others.
	source *Source
	// path is where the place is on this host, or empty if it is nowhere.
	path string
	// inCopy says that path lies below a folder that was said to stand for another.
	inCopy   bool
	children map[string]*place
	// named says that it is, or leads to, a source that is not Found.
	named bool
}

// bypassSavedLinks gives its real path to each source that lies behind a symlink which is itself
// being saved. With / and /lib/modules, /lib must stay a link, and can't also be a folder.
func bypassSavedLinks(sources []Source, notify func(Event)) []Source {
	if len(sources) < 2 {
		return sources
	}
	follows := map[string]bool{}
	for _, s := range sources {
		if s.As == "" {
			follows[s.Path] = follows[s.Path] || s.Follow
		}
	}
	type state struct{ saved, behindLink bool }
	known := map[string]state{}
	var stateOf func(dir string) state
	stateOf = func(dir string) state {
		st, ok := known[dir]
		if ok {
			return st
		}
		if above := filepath.Dir(dir); above != dir {
			st = stateOf(above)
		}
		followed, named := follows[dir]
		st.saved = st.saved || named
		if st.saved && !st.behindLink && !followed {
			info, err := os.Lstat(dir)
			st.behindLink = err == nil && info.Mode()&os.ModeSymlink != 0
		}
		known[dir] = st
		return st
	}
	sources = slices.Clone(sources)
	for i, s := range sources {
		if s.As != "" || !stateOf(filepath.Dir(s.Path)).behindLink {
			continue
		}
		if dir, err := filepath.EvalSymlinks(filepath.Dir(s.Path)); err == nil {
			sources[i].Path = filepath.Join(dir, filepath.Base(s.Path))
			notify(Event{Kind: Notice, Path: s.Path, Text: "a symlink on the way is saved as one, so this source is saved as " + sources[i].Path})
		}
	}
	return sources
}

// BypassAliases lets patterns follow the sources that are saved under their real paths.
func BypassAliases(sources []Source) (aliases []filter.Alias) {
	known := map[filter.Alias]bool{}
	for i, s := range bypassSavedLinks(sources, func(Event) {}) {
		alias := filter.Alias{From: filepath.Dir(sources[i].Path), To: filepath.Dir(s.Path)}
		if alias.From != alias.To && !known[alias] {
			known[alias], aliases = true, append(aliases, alias)
		}
	}
	return aliases
}

func arrange(sources []Source) (*sourceTree, error) {
	if len(sources) == 0 {
		return nil, errors.New("nothing to back up: name at least one path")
	}
	t := &sourceTree{root: &place{}, all: sources, named: map[string]bool{}}
	for i := range sources {
		s := &sources[i]
		names := filter.Components(cmp.Or(s.As, s.Path))
		stored := "/" + strings.Join(names, "/")
		if slices.Contains(names, "..") || s.Path == "" && len(names) == 0 {
			return nil, fmt.Errorf("%q can't be a path in a snapshot", s.As)
		}
		at := t.root.grow(names, s.Path, s)
		if at.source != nil && at.path != s.Path {
			return nil, fmt.Errorf("both %q and %q would be stored as %q", at.path, s.Path, stored)
		}
		if earlier := at.source; earlier != nil { // The data behind it is saved if any mention asks for that.
			s.Found = s.Found && earlier.Found
			s.Follow, s.ReadDevice = s.Follow || earlier.Follow, s.ReadDevice || earlier.ReadDevice
		}
		at.source = s
		at.locate(s.Path, s)
		if !s.Found {
			t.named[s.Path] = true
			way := t.root
			for _, name := range names {
				way = way.children[name]
				way.named = true
			}
		}
		t.paths = append(t.paths, stored)
		t.streams = t.streams || s.Stream != nil
	}
	slices.Sort(t.paths)
	t.paths = slices.Compact(t.paths)
	return t, nil
}

// grow adds the places down to a source that is at path on this host. A folder
// on the way takes its metadata from the matching folder above path, for as
// long as that has the same name, or was said to stand for it.
func (p *place) grow(names []string, path string, s *Source) *place {
	if len(names) == 0 {
		return p
	}
	name, above := names[len(names)-1], ""
	if dir := filepath.Dir(path); filepath.Base(path) == name &&
		(s.As == "" || dir == s.MappedFrom || len(names) > 1 && filepath.Base(dir) == names[len(names)-2]) {
		above = dir
	}
	parent := p.grow(names[:len(names)-1], above, s)
	if parent.children == nil {
		parent.children = map[string]*place{}
	}
	if parent.children[name] == nil {
		parent.children[name] = &place{}
	}
	if at := parent.children[name]; at.source == nil && at.path == "" {
		at.locate(path, s) // A real folder is better than a made-up one.
	}
	return parent.children[name]
}

// locate says where the place is on this host, which is at or above s.
func (p *place) locate(path string, s *Source) {
	p.path, p.inCopy = path, s.MappedFrom != "" && len(path) > len(s.MappedFrom)
}

func (p *place) role() (role manifest.Role) {
	if p != nil && p.source != nil {
		role |= manifest.IsSource
	}
	if p != nil && len(p.children) > 0 {
		role |= manifest.LeadsToSource
	}
	return role
}

func (p *place) isNamed() bool { return p != nil && p.named }

func (p *place) child(name string) *place {
	if p == nil {
		return nil
	}
	return p.children[name]
}

func (p *place) childNames() []string {
	if p == nil {
		return nil
	}
	return slices.Sorted(maps.Keys(p.children))
}
