package sources

import (
	"iter"
	"path"
	"slices"
	"strings"
)

// The search hashes at most maxGuesses lists, and fewer if they would have over maxHashed paths in all.
const maxGuesses, maxHashed = 4096, 1 << 18

// guesses yields lists that may be the sources of a snapshot without marks, given what it holds whole below top.
// A source from which something was left out looks like a folder that only leads to sources, so each list
// puts some of those folders in the place of all below them. The caller checks each list against the record's hash.
func guesses(top string, whole []string) iter.Seq[[]string] {
	return func(yield func([]string) bool) {
		left := max(1, min(maxGuesses, maxHashed/max(1, len(whole))))
		try := func(folders ...string) bool {
			left--
			return yield(folded(whole, folders)) && left > 0
		}
		folders := foldersAbove(top, whole)
		if !try() {
			return
		}
		for _, level := range byDepth(folders) { // One source, or all that a wildcard has matched.
			if !yield(folded(whole, level)) {
				return
			}
		}
		for count := 1; count <= len(folders); count++ {
			if !combine(folders, count, nil, try) {
				return
			}
		}
	}
}

// foldersAbove returns top and the folders between it and the paths.
func foldersAbove(top string, paths []string) (folders []string) {
	seen := map[string]bool{}
	for _, at := range paths {
		for len(at) > len(top) && !seen[path.Dir(at)] {
			at = path.Dir(at)
			seen[at], folders = true, append(folders, at)
		}
	}
	slices.Sort(folders)
	return folders
}

// byDepth groups folders, and leaves out those that lie deeper than anybody names a source.
func byDepth(folders []string) [][]string {
	levels := make([][]string, 16)
	for _, folder := range folders {
		if depth := strings.Count(strings.TrimSuffix(folder, "/"), "/"); depth < len(levels) {
			levels[depth] = append(levels[depth], folder)
		}
	}
	return slices.DeleteFunc(levels, func(level []string) bool { return level == nil })
}

// combine calls try with chosen and each choice of count more folders, until that returns false.
func combine(folders []string, count int, chosen []string, try func(...string) bool) bool {
	if count == 0 {
		return try(chosen...)
	}
	for i := 0; i+count <= len(folders); i++ {
		if !combine(folders[i+1:], count-1, append(chosen, folders[i]), try) {
			return false
		}
	}
	return true
}

// folded returns the paths with each of the folders in the place of all that is below it.
func folded(paths, folders []string) (list []string) {
	stands := map[string]bool{}
	for _, folder := range folders {
		stands[folder] = true
	}
	for _, own := range paths {
		for at := own; at != "/"; {
			if at = path.Dir(at); stands[at] {
				own = at
			}
		}
		list = append(list, own)
	}
	return slices.Compact(list)
}
