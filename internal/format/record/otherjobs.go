package record

import (
	"encoding/hex"
	"slices"
	"strings"
)

// A backup looks for the sources of its dataset's other recent jobs. These annotations list the jobs that it has not outlived.
const (
	// NoteIntact has those of which it has missed none beside its own sources.
	NoteIntact = "intact-jobs"
	// NoteDepleted has those of which it has missed some there. Nothing tells whether those were deleted, or dumped, saved and cleared away.
	NoteDepleted = "depleted-jobs"
)

// OtherJobs is what a backup has found of the sources of its dataset's other recent jobs. One that is in no list was not looked for.
type OtherJobs struct{ Outlived, Intact, Depleted []Job }

func (j Job) mark() string { return hex.EncodeToString(j[len(j)-5:]) }

// JobsNote returns a NoteIntact or a NoteDepleted.
func JobsNote(jobs []Job) string {
	marks := make([]string, len(jobs))
	for i, job := range jobs {
		marks[i] = job.mark()
	}
	return strings.Join(marks, " ")
}

// Notes reports whether the NoteIntact or NoteDepleted of s has the job of an earlier snapshot.
func (s *Snapshot) Notes(note string, earlier *Snapshot) bool {
	return slices.Contains(strings.Fields(s.Annotations[note]), earlier.Job().mark())
}
