package record

import (
	"bytes"
	"maps"

	"github.com/meshvault/meshvault/internal/format/chunk"
)

// MaxPathBytes bounds the Paths of a new snapshot, which every site keeps in its catalog.
const MaxPathBytes = 4 << 10

// Job identifies the backups of a dataset that name the same paths, in any order, or that one central job has made. Only snapshots
// of one job are compared with each other, take each other's place, or make each other outdated.
type Job [32]byte

// centralPrefix is too long for a hash of paths to begin with it.
const centralPrefix = "meshvault job 1\x00"

// CentralJob returns the job of the backups that a central job makes, whatever their paths.
func CentralJob(name string) (job Job) {
	sum := chunk.Sum([]byte(name))
	copy(job[copy(job[:], centralPrefix):], sum[:])
	return job
}

// Central reports whether j comes from CentralJob.
func (j Job) Central() bool { return string(j[:len(centralPrefix)]) == centralPrefix }

// JobOf returns the job that names these paths.
func JobOf[Path string | []byte](paths []Path) Job { return Job(SourceSetOf(paths)) }

// Job returns the job that made s. See also MaybeAbridged.
func (s *Snapshot) Job() Job {
	if s.MadeBy == (Job{}) {
		return JobOf(s.Paths)
	}
	return s.MadeBy
}

// Abridged reports that the sources were too many to list, so that Paths has only a folder above them all.
func (s *Snapshot) Abridged() bool {
	set, known := s.SourceSet()
	return !known || set != SourceSetOf(s.Paths)
}

// MaybeAbridged reports that s may be abridged without saying so, as versions 1 and 2 were, and so may
// share its Job with another's snapshots. Whoever would destroy s for one of those must ask its manifest.
func (s *Snapshot) MaybeAbridged() bool { return s.MadeBy == Job{} && len(s.Paths) == 1 }

// SourcesHash is equal for snapshots with the same Paths, which are likely to have similar data.
func (s *Snapshot) SourcesHash() chunk.Name { return chunk.Name(SourceSetOf(s.Paths)) }

// Abridge returns what a record lists of a job's paths, which are absolute and clean: all
// of them, or if they pass MaxPathBytes, the deepest folder that holds them all and does not.
func Abridge(paths []string) (listed [][]byte) {
	total := 0
	for _, path := range paths {
		listed, total = append(listed, []byte(path)), total+len(path)
	}
	if total <= MaxPathBytes {
		return listed
	}
	common := []byte(paths[0] + "/")
	common = common[:min(len(common), MaxPathBytes)]
	for _, path := range listed[1:] {
		path = append(path, '/')
		same := 0
		for same < min(len(common), len(path)) && common[same] == path[same] {
			same++
		}
		common = common[:same]
	}
	return [][]byte{common[:max(1, bytes.LastIndexByte(common, '/'))]}
}

// AbridgeToRoot makes a draft name no file, as the record of a host with a fence must. Its manifest still shows the sources.
// Unlike the result of HideNames, it is stored, and has an ID of its own.
func (s *Snapshot) AbridgeToRoot() {
	root := [][]byte{[]byte("/")}
	if s.MadeBy = s.Job(); s.MadeBy.Central() && SourceSetOf(s.Paths) != SourceSetOf(root) {
		notes := map[string]string{NoteAbridged: "true"}
		maps.Copy(notes, s.Annotations)
		s.Annotations = notes
	}
	s.Paths = root
}

// noteHidden marks what HideNames has made.
const noteHidden = "names_hidden"

// HideNames implements redact.Namer. It abridges the paths to the root folder, so the result has another ID.
func (s *Snapshot) HideNames() {
	if len(s.Paths) > 0 {
		notes := map[string]string{noteHidden: "true"}
		maps.Copy(notes, s.Annotations)
		s.MadeBy, s.Paths, s.Annotations, s.encoded = s.Job(), [][]byte{[]byte("/")}, notes, ""
	}
}

// NamesHidden reports whether s comes from HideNames.
func (s *Snapshot) NamesHidden() bool { return s.Annotations[noteHidden] != "" }
