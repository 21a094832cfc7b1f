package qemu

import (
	"encoding/json"
	"fmt"
	"os"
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

// backingOfStopped is for an image that is about to be opened.
func (i *imageInfo) backingOfStopped() backing { return i.backingAsReadBy(nil, from(".")) }

// backingOfRunning is for an image that a QEMU has open.
func (i *imageInfo) backingOfRunning(locate finder) backing {
	var paths []string
	for _, layer := range i.layers() {
		paths = append(paths, locate(layer.file()))
	}
	if state := i.backingAsReadBy(nil, locate); state.hash == "" {
		return state
	}
	reader, found := inuse.WhoHasOpen(paths...)
	if !found {
		return backing{unknown: "QEMU can't be seen to read the backing files that now have those names"}
	}
	return i.backingAsReadBy(&reader, locate)
}

func (i *imageInfo) backingAsReadBy(reader *inuse.Process, locate finder) backing {
	var state strings.Builder
	for _, layer := range i.layers()[1:] {
		path := locate(layer.file())
		version, changed, err := inuse.Version(path)
		inOneFile := layer.Format == "raw" || layer.Format == "file" || layer.Format == "qcow2" && layer.Specific.Data.DataFile == ""
		if err != nil || !inOneFile || !isPlainFile(path) {
			return backing{unknown: fmt.Sprintf("a change to its backing file %.200q would not show", layer.Filename)}
		}
		fmt.Fprintf(&state, "%q %s %s\n", layer.Filename, layer.Format, version)
		if reader != nil && changed.After(reader.Started) { // This QEMU may have cached the file's old tables, and the next will not.
			fmt.Fprintln(&state, reader.Run)
		}
	}
	if state.Len() == 0 {
		return backing{}
	}
	return backing{hash: shortHash(state.String())}
}

func isPlainFile(path string) bool {
	info, err := os.Stat(path)
	return err == nil && info.Mode().IsRegular()
}
