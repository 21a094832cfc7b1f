package record

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"slices"

	"github.com/meshvault/meshvault/internal/format/chunk"
)

// SourceSet is the hash of a snapshot's sources. What is true of one snapshot's paths holds for another
// only if the two have the same SourceSet. Their Job says nothing of that, since a central job keeps it when its paths change.
type SourceSet [32]byte

// SourceSetOf hashes paths, in any order.
func SourceSetOf[Path string | []byte](paths []Path) SourceSet {
	list := make([][]byte, len(paths))
	for i, path := range paths {
		list[i] = []byte(path)
	}
	slices.SortFunc(list, bytes.Compare)
	return SourceSet(chunk.Sum(bytes.Join(slices.CompactFunc(list, bytes.Equal), []byte{0})))
}

// String returns the hash as NoteAbridged has it.
func (set SourceSet) String() string { return hex.EncodeToString(set[:]) }

// SourceSet returns the hash of all of the sources, also of those that the record leaves out.
// It is not known for a central job's abridged snapshot that does not MarkSources.
func (s *Snapshot) SourceSet() (set SourceSet, known bool) {
	switch noted, ok := s.notedSourceSet(); {
	case ok:
		return noted, true
	case !s.MadeBy.Central():
		return SourceSet(s.Job()), true
	case s.Annotations[NoteAbridged] != "" || s.NamesHidden():
		return set, false
	}
	return SourceSetOf(s.Paths), true
}

func (s *Snapshot) notedSourceSet() (set SourceSet, ok bool) {
	note := s.Annotations[NoteAbridged]
	return set, note != "" && unhex(set[:], []byte(note), "hash") == nil
}

// MarksSources reports whether the entries of the manifest say which of them are sources.
func (s *Snapshot) MarksSources() bool {
	_, ok := s.notedSourceSet()
	return ok
}

// HasSources reports whether these are known to be all of the snapshot's sources.
func (s *Snapshot) HasSources(paths []string) bool {
	set, known := s.SourceSet()
	return known && set == SourceSetOf(paths)
}

// Wording is equal for two snapshots of one Job only if it is known to have been told the same paths for both.
// A wildcard among those may have matched other names. It is empty unless the job is central.
func (s *Snapshot) Wording() string {
	if !s.MadeBy.Central() {
		return ""
	}
	set, known := s.SourceSet()
	if !known {
		set = SourceSet(s.Root) // Only the same tree is sure to have the same sources.
	}
	return cmp.Or(s.Annotations[NotePatterns], set.String())
}
