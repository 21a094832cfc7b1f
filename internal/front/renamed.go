package front

import (
	"context"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
)

// maxListed is how many files of one folder, and of all together, can be found renamed as a series. Any more count as lost.
const maxListed = 1 << 16

// renamedSeries pairs the files of folders in which many were renamed alike, as by a new date or a new first number.
type renamedSeries struct {
	nodes chunk.Source
	// pairs holds, for each folder that has been read, the other tree's file for some of its names.
	pairs map[[2]chunk.Name]map[string]*manifest.Entry
	count int
}

// counterpart returns the file of the other tree that has the place of file in a renamed series, or nil.
func (r *renamedSeries) counterpart(ctx context.Context, file *manifest.Versions) (*manifest.Entry, error) {
	if len(file.Folder.Old) == 0 {
		return nil, nil
	}
	folders := [2]chunk.Name{file.Folder.Tree, file.Folder.Old[0].Tree}
	if _, read := r.pairs[folders]; !read && r.count < maxListed {
		own, err := r.files(ctx, folders[0])
		if err != nil {
			return nil, err
		}
		other, err := r.files(ctx, folders[1])
		if err != nil {
			return nil, err
		}
		r.pairs[folders] = pairSeries(lacking(own, other), lacking(other, own))
		r.count += 1 + len(r.pairs[folders])
	}
	return r.pairs[folders][file.Name], nil
}

// files returns those of a folder by name, or none if they are too many.
func (r *renamedSeries) files(ctx context.Context, folder chunk.Name) (map[string]*manifest.Entry, error) {
	files := map[string]*manifest.Entry{}
	if folder.IsZero() {
		return files, nil
	}
	for e, err := range manifest.Entries(ctx, r.nodes, folder) {
		if err != nil || len(files) == maxListed {
			return nil, err
		}
		if e.Type == manifest.File {
			files[e.Name] = &manifest.Entry{Name: e.Name, Type: e.Type, Content: e.Content}
		}
	}
	return files, nil
}

// lacking returns, by their ending, the files whose names the others lack.
func lacking(files, others map[string]*manifest.Entry) map[manifest.Ending][]*manifest.Entry {
	found := map[manifest.Ending][]*manifest.Entry{}
	for name, e := range files {
		if ending := manifest.EndingOf(name); others[name] == nil {
			found[ending] = append(found[ending], e)
		}
	}
	return found
}

// pairSeries pairs files of one ending whose names agree but for what all on their side share. It leaves out a series
// if half as many files of a new kind have come: those may be its encrypted forms, and the others new files that resemble it.
func pairSeries(gone, come map[manifest.Ending][]*manifest.Entry) map[string]*manifest.Entry {
	foreign := 0
	for ending, files := range come {
		if len(gone[ending]) == 0 {
			foreign += len(files)
		}
	}
	pairs := map[string]*manifest.Entry{}
	for ending, files := range gone {
		if 2*foreign >= len(files) {
			continue
		}
		theirs := byOwnPart(come[ending])
		for part, e := range byOwnPart(files) {
			if theirs[part] != nil {
				pairs[e.Name] = theirs[part]
			}
		}
	}
	return pairs
}

// byOwnPart returns files by their names without the beginning and the end that all of them share.
func byOwnPart(files []*manifest.Entry) map[string]*manifest.Entry {
	if len(files) == 0 {
		return nil
	}
	first := files[0].Name
	head, tail := len(first), len(first)
	for _, e := range files {
		for head > len(e.Name) || e.Name[:head] != first[:head] {
			head--
		}
		for tail > len(e.Name) || e.Name[len(e.Name)-tail:] != first[len(first)-tail:] {
			tail--
		}
	}
	parts := map[string]*manifest.Entry{}
	for _, e := range files {
		parts[e.Name[head:max(head, len(e.Name)-tail)]] = e
	}
	return parts
}
