package qemu

import (
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"

	"github.com/meshvault/meshvault/internal/host/disk/inuse"
)

// backing is the state of the files beneath an image. No bitmap marks what a change to those does to the disk.
type backing struct {
	// hash differs after any such change. It is empty if there are no backing files.
	hash string
	// unknown, unless empty, says why a change would not show.
	unknown string
}

// takesBacking reports whether an image of that format can have a backing file.
func takesBacking(format string) bool {
	return slices.Contains([]string{"qcow2", "qcow", "qed", "vmdk", "parallels"}, format)
}

// layers returns the image that the guest writes to, and then its backing files. It leaves out filters, such as a throttle.
func (i *imageInfo) layers() (all []*imageInfo) {
	for ; i != nil; i = i.Backing {
		if i.Backing == nil || takesBacking(i.Format) {
			all = append(all, i)
		}
	}
	return all
}

// file returns QEMU's name for the image's file, if it has one.
func (i *imageInfo) file() string {
	name := i.Filename
	if text, ok := strings.CutPrefix(name, "json:"); ok { // QEMU's name for an image that is opened otherwise than its header says
		var options struct{ File struct{ Filename string } }
		if json.Unmarshal([]byte(text), &options) == nil && options.File.Filename != "" {
			name = options.File.Filename
		}
	}
	return name
}

// process is a running QEMU.
type process struct {
	// pid is zero if it can't be seen.
	pid    int
	locate finder
	// known are its names for all the files that it is known to use.
	known []string
}

func (p process) folder() string { return fmt.Sprint("/proc/", p.pid) }

// watchBacking returns the state of an image's backing files, and a check for a write to any of them since this call.
// It looks at the files that QEMU has open, since QEMU goes on reading a file that is renamed or replaced.
func (p process) watchBacking(i *imageInfo) (_ backing, written func() bool) {
	names := i.backingFiles()
	if len(names) == 0 {
		return backing{}, nil
	}
	open := p.openFiles()
	if len(open) == 0 { // Only the names are left to go by.
		for n, name := range names {
			names[n] = p.locate(name)
		}
		return backing{unknown: "QEMU's backing files can't be seen from here"}, watchFiles(names)
	}
	state, watched := i.backingIn(open, p.locate), map[inuse.ID]string{}
	for _, name := range names {
		ids := []inuse.ID{inuse.IDOf(p.locate(name))}
		if open[ids[0]] == "" && !isRemote.MatchString(name) {
			ids = p.nameless(open)
		}
		for _, id := range ids {
			watched[id] = writesTo(open[id])
		}
	}
	return state, func() bool {
		open := p.openFiles()
		for id, before := range watched {
			if writesTo(open[id]) != before {
				return true
			}
		}
		return false
	}
}

// isRemote matches QEMU's name for an export, or for a volume of a storage cluster.
var isRemote = regexp.MustCompile(`^[^/]*:`)

// openFiles returns a path to each file that QEMU may read as an image.
func (p process) openFiles() map[inuse.ID]string {
	paths := map[inuse.ID]string{}
	for _, f := range inuse.OpenBy(p.pid) {
		if name, _ := os.Readlink(f.Path); f.Readable && !strings.HasPrefix(name, "/memfd:") {
			paths[f.ID] = f.Path
		}
	}
	return paths
}

// nameless returns the open files to which none of QEMU's names leads. A backing file that has lost its name is among them.
func (p process) nameless(open map[inuse.ID]string) []inuse.ID {
	rest := maps.Clone(open)
	for _, name := range p.known {
		delete(rest, inuse.IDOf(p.locate(name)))
	}
	return slices.Collect(maps.Keys(rest))
}

func (i *imageInfo) backingIn(open map[inuse.ID]string, locate finder) backing {
	var state strings.Builder
	for _, layer := range i.layers()[1:] {
		path := open[inuse.IDOf(locate(layer.file()))]
		version, err := inuse.Version(path)
		inOneFile := layer.Format == "raw" || layer.Format == "file" || layer.Format == "qcow2" && layer.Specific.Data.DataFile == ""
		switch {
		case path == "" && !isRemote.MatchString(layer.file()):
			return backing{unknown: "QEMU does not read the backing files that now have those names"}
		case err != nil || !inOneFile || !isPlainFile(path):
			return backing{unknown: fmt.Sprintf("a change to its backing file %.200q would not show", layer.Filename)}
		}
		fmt.Fprintf(&state, "%q %s %s\n", layer.Filename, layer.Format, version)
	}
	return backing{hash: shortHash(state.String())}
}

func (i *imageInfo) backingFiles() (names []string) {
	for _, layer := range i.layers()[1:] {
		names = slices.Concat(names, []string{layer.file()}, layer.files()[1:])
	}
	return names
}

// watchFiles returns a check for whether a file has been written to, or replaced, since this call.
func watchFiles(paths []string) (written func() bool) {
	look := func() (states []string) {
		for _, path := range paths {
			states = append(states, fmt.Sprint(inuse.IDOf(path), writesTo(path)))
		}
		return states
	}
	before := look()
	return func() bool { return !slices.Equal(look(), before) }
}

// writesTo returns a text that differs after a write. It leaves out the change time, since libvirt relabels a template whenever a clone starts.
func writesTo(path string) string {
	if file, err := os.Stat(path); err == nil && file.Mode().IsRegular() {
		return fmt.Sprint(file.Size(), file.ModTime().UnixNano())
	}
	version, _ := inuse.Version(path) // An export has none.
	return version
}

func isPlainFile(path string) bool {
	info, err := os.Stat(path)
	return err == nil && info.Mode().IsRegular()
}
