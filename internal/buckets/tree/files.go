package tree

import (
	"context"
	"maps"
	"net/url"
	"slices"
	"strings"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
)

const (
	// OddKeys is the folder of Files for the objects whose keys can't be paths.
	OddKeys = ".meshvault-keys"
	// AllVersions is the folder of OwnFiles. It has the bucket's tree as that is stored, but for names that are too long.
	AllVersions = ".meshvault-versions"
	// longestName is what file systems allow a file's name, in bytes.
	longestName = 255
)

// Files is a bucket's current objects as a tree of folders, in which each key is a path.
type Files struct {
	Root chunk.Name
	// Nodes has the folders. The objects' own nodes and chunks are those of the bucket.
	Nodes chunk.Map
	// Odd counts the objects in OddKeys.
	Odd int
}

// Files reads the whole list of keys.
func (s State) Files(ctx context.Context, src chunk.Source) (*Files, error) {
	files, top, last := &Files{Nodes: chunk.Map{}}, &file{}, ""
	for item, err := range s.Versions(ctx, src, "", "") {
		if err != nil {
			return nil, err
		}
		current := item.Key != last && !item.DeleteMarker
		if last = item.Key; !current {
			continue
		}
		e := manifest.Entry{Type: manifest.File, Mode: 0o600, ModTime: manifest.TimeOf(item.LastModified()), Content: item.Content}
		if path := strings.Split(item.Key, "/"); !isPath(path, item.Size) || !top.add(path, e) {
			top.add([]string{OddKeys, oddName(item)}, e)
			files.Odd++
		}
	}
	return files, files.fill(top)
}

// OwnFiles returns only the folder AllVersions.
func (s State) OwnFiles(ctx context.Context, src chunk.Source) (*Files, error) {
	stored, err := readFolders(ctx, src, s.Root)
	if err != nil {
		return nil, err
	}
	files, top := &Files{Nodes: chunk.Map{}}, &file{}
	top.add([]string{AllVersions, stored.logs.Name}, stored.logs)
	for _, list := range []manifest.Entry{stored.removed, stored.versions} {
		top.inside[AllVersions].inside[list.Name] = withShortNames(ctx, src, list)
	}
	return files, files.fill(top)
}

// withShortNames returns a key list as a folder whose names fit a file system.
// A list that can't be read whole stays as it is, so that its reader gets what is left, and reports the rest.
func withShortNames(ctx context.Context, src chunk.Source, list manifest.Entry) *file {
	folder, changed := &file{Entry: manifest.Entry{Type: manifest.Dir, Mode: list.Mode}}, false
	for v, err := range versionsFrom(ctx, src, &list, "") {
		if err != nil {
			return &file{Entry: list}
		}
		name := shortened(v.name(), v.id)
		changed = changed || name != v.name()
		folder.add([]string{name}, manifest.Entry{Type: manifest.File, Mode: 0o600, ModTime: manifest.TimeOf(v.modified), Content: v.content})
	}
	if !changed {
		return &file{Entry: list}
	}
	return folder
}

func (f *Files) fill(top *file) error {
	err := top.emit(func(n manifest.Node) error {
		f.Nodes[n.Name] = n.Data
		return nil
	})
	f.Root = top.Tree
	return err
}

// isPath reports whether the parts of a key are names of files. An empty object whose key ends in a slash stands for a folder.
func isPath(parts []string, size int64) bool {
	if size == 0 && parts[len(parts)-1] == "" {
		parts = parts[:len(parts)-1]
	}
	return parts[0] != OddKeys && parts[0] != AllVersions && !slices.ContainsFunc(parts, func(name string) bool {
		return name == "" || name == "." || name == ".." || len(name) > longestName || strings.Contains(name, "\x00")
	})
}

// oddName is the escaped key.
func oddName(item Item) string {
	return shortened(strings.ReplaceAll(url.PathEscape(item.Key), ".", "%2E"), item.ID)
}

// shortened puts a version's ID in place of the end of a name that is too long.
func shortened(name, id string) string {
	if len(name) > longestName {
		return name[:max(0, longestName-1-len(id))] + "#" + id
	}
	return name
}

// file is an entry, and what it holds if it is a folder.
type file struct {
	manifest.Entry
	inside map[string]*file
}

// add reports false if an object is in the way. Keys come in order, so that object has come before any below it.
func (f *file) add(path []string, e manifest.Entry) bool {
	for i, name := range path {
		if f.Type == manifest.File {
			return false
		} else if name == "" {
			break
		}
		if f.inside == nil {
			f.inside = map[string]*file{}
		}
		if i == len(path)-1 {
			f.inside[name] = &file{Entry: e}
		} else if f.inside[name] == nil {
			f.inside[name] = &file{Entry: manifest.Entry{Type: manifest.Dir, Mode: 0o700, ModTime: e.ModTime}}
		}
		f = f.inside[name]
	}
	return true
}

// emit gives a folder its Tree.
func (f *file) emit(emit manifest.Emit) (err error) {
	b := manifest.NewDirBuilder(nil, emit)
	for _, name := range slices.Sorted(maps.Keys(f.inside)) {
		child := f.inside[name]
		if child.Name = name; child.Type == manifest.Dir && child.Tree.IsZero() {
			err = child.emit(emit)
		}
		if err == nil {
			err = b.Add(&child.Entry)
		}
		if err != nil {
			return err
		}
	}
	f.inside = nil
	f.Tree, err = b.Finish()
	return err
}
