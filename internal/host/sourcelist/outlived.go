package sourcelist

import (
	"cmp"
	"errors"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/host/backup"
)

// Outlived returns those of a dataset's other jobs that seem to be this one, from before some names under its wildcards were deleted.
//
// Each source that only the other job names must be gone, and must fit a wildcard together with a source that both name.
// That it is gone proves nothing by itself, since a job may delete a dump as soon as it has saved it.
func Outlived(sources []backup.Source, others []api.JobSources) (jobs []record.Job) {
	if len(others) == 0 {
		return nil
	}
	own := map[string]*backup.Source{}
	for i, s := range sources {
		own[filepath.ToSlash(cmp.Or(s.As, s.Path))] = &sources[i]
	}
	for _, other := range others {
		var lacked []string
		shared := map[wildcard]*backup.Source{}
		for _, source := range other.Sources {
			if s := own[string(source)]; s == nil {
				lacked = append(lacked, string(source))
			} else if s.Path != "" {
				for w := range wildcardsFor(string(source)) {
					shared[w] = s
				}
			}
		}
		mayExist := func(source string) bool {
			for w, name := range wildcardsFor(source) {
				if s := shared[w]; s != nil && w.hasLost(name, s) {
					return false
				}
			}
			return true
		}
		if len(lacked) > 0 && !slices.ContainsFunc(lacked, mayExist) {
			jobs = append(jobs, other.Job)
		}
	}
	return jobs
}

// wildcard is a path in a snapshot with one name left open: /home/*/Mail has the folder "/home/" and the rest "/Mail".
type wildcard struct{ folder, rest string }

// wildcardsFor yields those that match a path, each with the name that it leaves open.
func wildcardsFor(path string) iter.Seq2[wildcard, string] {
	return func(yield func(wildcard, string) bool) {
		at := 0
		for name := range strings.SplitSeq(path, "/") {
			if name != "" && !yield(wildcard{path[:at], path[at+len(name):]}, name) {
				return
			}
			at += len(name) + 1
		}
	}
}

// hasLost reports whether the wildcard's folder lacks a name. match is a source that shows that the folder's disk is there.
func (w wildcard) hasLost(name string, match *backup.Source) bool {
	folder := match.Path
	for range 1 + strings.Count(w.rest, "/") {
		if folder == match.MappedFrom { // The wildcard's folder is not among what is read.
			return false
		}
		folder = filepath.Dir(folder)
	}
	absent := func(path string) bool {
		_, err := os.Lstat(path)
		return errors.Is(err, fs.ErrNotExist)
	}
	// A copy that is read in the folder's place may hold only a part of it.
	return !absent(match.Path) && absent(filepath.Join(folder, name)) && (match.MappedFrom == "" || absent(filepath.FromSlash(w.folder+name)))
}
