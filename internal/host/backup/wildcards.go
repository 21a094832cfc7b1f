package backup

import (
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/meshvault/meshvault/internal/glob"
	"github.com/meshvault/meshvault/internal/host/scan"
)

// mapping says that what is read under from is stored under to. The zero value stores each path as it is.
type mapping struct{ from, to string }

// mappingOf returns the mapping that has given a source its path in the snapshot.
func mappingOf(s Source) mapping {
	if s.MappedFrom == "" {
		return mapping{}
	}
	to := s.As
	for dir := s.Path; len(dir) > len(s.MappedFrom); dir = filepath.Dir(dir) {
		to = filepath.Dir(to)
	}
	return mapping{s.MappedFrom, to}
}

// readAt returns where a path of the snapshot is read.
func (m mapping) readAt(stored string) string {
	if rest, below := cutFolder(filepath.FromSlash(stored), m.to); below && m.from != "" {
		return filepath.Join(m.from, rest)
	}
	return stored
}

// missingSource returns the source for a path of the snapshot that can't be read.
func (m mapping) missingSource(stored string, why error) Source {
	s := Source{Path: m.readAt(stored), Found: true, Follow: true, missing: why}
	if m.from != "" {
		s.As, s.MappedFrom = stored, m.from
	}
	return s
}

// cutFolder returns what follows a folder in a path, and whether the path is at or below the folder.
func cutFolder(path, folder string) (rest string, below bool) {
	const slash = string(filepath.Separator)
	rest, below = strings.CutPrefix(path+slash, strings.TrimSuffix(folder, slash)+slash)
	return strings.TrimSuffix(rest, slash), below
}

// wildcard is one of the Wildcards, as a pattern of the snapshot's paths.
type wildcard struct {
	pattern string
	mapping mapping
}

// storedWildcards returns each of the Wildcards under each mapping that covers it, or else as it is.
func (b *Backup) storedWildcards() (all []wildcard) {
	if len(b.Wildcards) == 0 {
		return nil
	}
	var mappings []mapping
	for _, s := range b.Sources {
		if m := mappingOf(s); m.from != "" && !slices.Contains(mappings, m) {
			mappings = append(mappings, m)
		}
	}
	quoted := func(path string) string { return strings.TrimSuffix(glob.Quote(path), "/") + "/" }
	for _, pattern := range b.Wildcards {
		before := len(all)
		for _, m := range mappings {
			if rest, covered := strings.CutPrefix(pattern, quoted(m.from)); covered {
				all = append(all, wildcard{quoted(m.to) + rest, m})
			}
		}
		if len(all) == before {
			all = append(all, wildcard{pattern: pattern})
		}
	}
	return all
}

// missingFromCopies returns what the wildcards match on the live disks of which a mapped copy has only the mount point.
func (b *Backup) missingFromCopies(wildcards []wildcard) (missing []Source) {
	if !b.Time.IsZero() || b.Exclude.OtherFileSystems {
		return nil
	}
	for _, w := range wildcards {
		bare := b.bareMountPoints(w.mapping)
		if len(bare) == 0 {
			continue
		}
		live, _ := glob.Files(w.pattern) // A folder that can't be listed has no match to name.
		for _, path := range live {
			path = filepath.Clean(path)
			onBare := slices.ContainsFunc(bare, func(point string) bool { _, below := cutFolder(path, point); return below })
			if _, err := os.Lstat(w.mapping.readAt(path)); onBare && err != nil {
				missing = append(missing, w.mapping.missingSource(path, errBareMountPoint))
			}
		}
	}
	return missing
}

// bareMountPoints returns the paths in the snapshot where a mapping's live folder has a disk mounted, and its copy has none.
func (b *Backup) bareMountPoints(m mapping) (bare []string) {
	live, err := filepath.EvalSymlinks(m.to)
	if m.from == "" || err != nil { // The copy stands for no folder of this host.
		return nil
	}
	for _, point := range b.withoutCopies(scan.DiskMounts()) {
		if rest, below := cutFolder(point, live); below && rest != "" && !entersDisk(filepath.Join(m.from, rest)) {
			bare = append(bare, filepath.Join(m.to, rest))
		}
	}
	return bare
}
