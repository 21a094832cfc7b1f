package sourcelist

import (
	"cmp"
	"fmt"
	"iter"
	"path/filepath"
	"slices"

	"github.com/meshvault/meshvault/internal/host/backup"
	"github.com/meshvault/meshvault/internal/host/filter"
)

// OtherNames lets a pattern name a source by where it really lies, as well as by its path in the snapshot.
// It doesn't where the snapshot has that place too: the pattern is then about what is stored there.
func OtherNames(sources []backup.Source) (aliases []filter.Alias) {
	const mostSources = 1000 // A longer list is one of files, which have nothing below them to exclude.
	for _, s := range sources[:min(len(sources), mostSources)] {
		if s.As != "" && s.Path != "" {
			aliases = append(aliases, filter.Alias{From: s.Path, To: s.As})
		}
		if resolved, err := filepath.EvalSymlinks(s.Path); err == nil && s.Path != "" && resolved != s.Path {
			aliases = append(aliases, filter.Alias{From: resolved, To: cmp.Or(s.As, s.Path)})
		}
	}
	if len(aliases) == 0 {
		return nil
	}
	// stored is true for the sources that keep their paths, and false for the folders above them.
	stored := map[string]bool{}
	for _, s := range sources {
		if s.As == "" {
			for dir := range upFrom(s.Path) {
				stored[dir] = stored[dir] || dir == s.Path
			}
		}
	}
	return slices.DeleteFunc(aliases, func(alias filter.Alias) bool {
		_, leads := stored[alias.From]
		return leads || slices.ContainsFunc(slices.Collect(upFrom(alias.From)), func(dir string) bool { return stored[dir] })
	})
}

// upFrom yields a path, and the folders above it.
func upFrom(path string) iter.Seq[string] {
	return func(yield func(string) bool) {
		for yield(path) && filepath.Dir(path) != path {
			path = filepath.Dir(path)
		}
	}
}

// Anchor makes a pattern such as ./cache absolute, as long as it then has to do with some source.
// It starts in the folder of file, if one is given, and failing that in the working folder.
func Anchor(file, pattern string, sources []backup.Source) (string, error) {
	absolute, err := filter.AbsoluteBeside(file, pattern)
	if err != nil {
		return "", err
	}
	var candidate filter.Patterns
	if err := candidate.Add(absolute, false); err != nil {
		return "", err
	}
	if !slices.ContainsFunc(sources, func(s backup.Source) bool { return candidate.MayMatchBelow(s.Path) }) {
		if file != "" {
			return Anchor("", pattern, sources)
		}
		return "", fmt.Errorf("it means %s, which is in no source; write the whole path, or leave out ./ to match at any depth", absolute)
	}
	return absolute, nil
}
