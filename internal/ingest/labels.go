package ingest

import (
	"maps"
	"slices"
	"strings"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
)

// maxLabelBytes leaves room for a snapshot's paths, and for as many bytes of tags.
const maxLabelBytes = 2 * record.MaxPathBytes

// LabelBytes returns the size of a snapshot's paths and tags.
func LabelBytes(paths [][]byte, tags []string) int { return totalLength(paths) + totalLength(tags) }

func totalLength[Text string | []byte](texts []Text) (total int) {
	for _, text := range texts {
		total += max(1, len(text))
	}
	return total
}

// checkLabels refuses paths, tags and annotations that would swell every site's catalog.
func checkLabels(req *api.CommitRequest) error {
	if size := LabelBytes(req.Paths, req.Tags); size > maxLabelBytes {
		return rpc.Errorf(rpc.Invalid, "the snapshot's paths and tags take %d bytes, and the limit is %d", size, maxLabelBytes)
	}
	if count := len(req.Outlived) + len(req.Intact) + len(req.Depleted); count > record.MaxOutlived {
		return rpc.Errorf(rpc.Invalid, "the backup tells of %d other jobs, and the limit is %d", count, record.MaxOutlived)
	}
	for name, value := range notesOf(req) {
		if !slices.Contains(hostNotes, name) || record.CheckNote(value) != nil {
			return rpc.Errorf(rpc.Invalid, "a backup may not have the annotation %.100q = %.100q", name, value)
		}
	}
	return nil
}

// hostNotes are the annotations that a host may set.
var hostNotes = []string{record.NoteCheckpoint, record.NoteUnlisted, record.NoteConfig, record.NotePatterns, record.NoteAbridged, record.NoteGaps}

func annotationsOf(req *api.CommitRequest) map[string]string {
	notes := notesOf(req)
	for name, jobs := range map[string][]record.Job{record.NoteIntact: req.Intact, record.NoteDepleted: req.Depleted} {
		if len(jobs) > 0 {
			notes[name] = record.JobsNote(jobs)
		}
	}
	return notes
}

// notesOf returns the annotations whose text comes from the host.
func notesOf(req *api.CommitRequest) map[string]string {
	notes := map[string]string{record.NoteConfig: req.Config, record.NotePatterns: req.Patterns}
	notes[record.NoteGaps] = record.KnownGaps(strings.Fields(req.Gaps)...)
	maps.DeleteFunc(notes, func(_, value string) bool { return value == "" })
	maps.Copy(notes, req.Annotations)
	return notes
}
