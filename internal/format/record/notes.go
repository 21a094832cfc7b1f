package record

import (
	"fmt"
	"unicode/utf8"
)

// The annotations of a snapshot of disks.
const (
	// NoteCheckpoint names the moment that its disks show, so that a list of changed blocks can start from it.
	NoteCheckpoint = "checkpoint"
	// NoteUnlisted is "true" if a disk was read in full because its list of changed blocks proved wrong.
	NoteUnlisted = "unlisted_change"
)

// The annotations that tell which command made a backup.
const (
	// NoteConfig is a hash of the path of its config file.
	NoteConfig = "config"
	// NotePatterns is a hash of its sources as they were written, before any wildcard was matched.
	NotePatterns = "patterns"
	// NoteAbridged is the SourceSet of a snapshot whose record does not list its sources, and whose manifest marks them.
	// It is "true" if a central job's has no such marks. That one's Job, being no hash of the sources, does not show that it is abridged.
	NoteAbridged = "abridged"
)

// maxNote is the longest name of a bitmap in a qcow2 file.
const maxNote = 1023

// CheckNote refuses what can't be the value of one of those.
func CheckNote(value string) error {
	if len(value) > maxNote || !utf8.ValidString(value) {
		return fmt.Errorf("it must be UTF-8 text of at most %d bytes", maxNote)
	}
	return nil
}
