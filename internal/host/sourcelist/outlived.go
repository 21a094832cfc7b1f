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

// LookFor looks on the host for the sources of a dataset's other jobs.
//
// A job is outlived if it seems to be this one, from before some names under its wildcards were deleted. Each source that only
// the other job names must be gone, and must fit a wildcard together with a source that both name.
// That it is gone proves nothing by itself, since a job may delete a dump as soon as it has saved it.
func LookFor(sources []backup.Source, others []api.JobSources) (found record.OtherJobs) {
	if len(others) == 0 {
		return found
	}
	own, beside := map[string]*backup.Source{}, wildcards{}
	for i, s := range sources {
		name := filepath.ToSlash(cmp.Or(s.As, s.Path))
		own[name] = &sources[i]
		beside.add(name, &sources[i])
	}
	delete(beside, wildcard{folder: "/"}) // The names of streams and disks lie there, and are on no host.
	for _, other := range others {
		var lacked []string
		shared := wildcards{}
		for _, source := range other.Sources {
			if s := own[string(source)]; s == nil {
				lacked = append(lacked, string(source))
			} else {
				shared.add(string(source), s)
			}
		}
		switch {
		case len(other.Sources) == 0: // The site could not tell them.
		case len(lacked) > 0 && !slices.ContainsFunc(lacked, func(source string) bool { return !shared.haveLost(source) }):
			found.Outlived = append(found.Outlived, other.Job)
		case slices.ContainsFunc(lacked, beside.haveLost):
			found.Depleted = append(found.Depleted, other.Job)
		default:
			found.Intact = append(found.Intact, other.Job)
		}
	}
	return found
}

// wildcards has for each a source that it matches.
type wildcards map[wildcard]*backup.Source

func (all wildcards) add(path string, s *backup.Source) {
	for w := range wildcardsFor(path) {
		if s.Path != "" {
			all[w] = s
		}
	}
}

// haveLost reports whether one of them fits a source, and no longer finds it.
func (all wildcards) haveLost(source string) bool {
	for w, name := range wildcardsFor(source) {
		if s := all[w]; s != nil && w.hasLost(name, s) {
			return true
		}
	}
	return false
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
