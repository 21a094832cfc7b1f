package record

import (
	"slices"
	"strings"

	"github.com/meshvault/meshvault/internal/text"
)

// NoteGaps has the Gaps of a partial snapshot, separated by spaces.
const NoteGaps = "gaps"

// Gap is a cause for which a backup has left something out, other than an error in reading it. It names no file.
type Gap string

// The causes.
const (
	GapCredential Gap = "credential"
	GapMount      Gap = "mount"
	GapHook       Gap = "hook"
	GapDisk       Gap = "disk"
	GapLink       Gap = "link"
	GapLeft       Gap = "left"
)

var gapWords = map[Gap]string{ //nolint:gosec // These are messages.
	GapCredential: "a file quotes a credential",
	GapMount:      "a mapped copy lacks a mounted disk",
	GapHook:       "the hook left something out",
	GapLink:       "a path is a symlink, and lacks a final slash",
	GapDisk:       "a disk that a wildcard used to find is not mounted",
	GapLeft:       "a file left before the backup started over",
}

// KnownGaps returns a NoteGaps with those of the words that this release knows, each once.
func KnownGaps(words ...string) string {
	known := slices.DeleteFunc(slices.Sorted(slices.Values(words)), func(word string) bool { return gapWords[Gap(word)] == "" })
	return strings.Join(slices.Compact(known), " ")
}

// WhyPartial says how much a backup has left out, and for which of the causes in a NoteGaps.
func WhyPartial(omitted uint64, gaps string) string {
	why := []string{text.Count(omitted, "item") + " could not be read"}
	for gap := range strings.FieldsSeq(KnownGaps(strings.Fields(gaps)...)) {
		why = append(why, gapWords[Gap(gap)])
	}
	return strings.Join(why, "; ")
}
