package qemu

import (
	"encoding/json"
	"errors"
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

// watchBackingOfStopped returns a check that no backing file has been written to or replaced since this call.
func (i *imageInfo) watchBackingOfStopped() (unwritten func() error) {
	return watchBacking(i.backingFiles(), func(string, bool) bool { return true })
}

// watchBackingOfRunning is for an image that a QEMU has open, and so goes on reading if a file is moved or replaced.
// It passes over the files that QEMU itself may write to, as a commit does, since that leaves the disk's bytes as they are.
func (i *imageInfo) watchBackingOfRunning(locate finder, written []string) (unwritten func() error) {
	var paths []string
	for _, name := range i.backingFiles() {
		if !slices.Contains(written, name) {
			paths = append(paths, locate(name))
		}
	}
	return watchBacking(paths, func(path string, sameFile bool) bool {
		return sameFile && mayBeReadWith(locate(i.layers()[0].file()), path)
	})
}

// mayBeReadWith is false if the reader of an image can be seen, and does not have the file open that now has that path.
func mayBeReadWith(image, path string) bool {
	_, seen := inuse.WhoHasOpen(image)
	_, hasBoth := inuse.WhoHasOpen(image, path)
	return hasBoth || !seen
}

func (i *imageInfo) backingFiles() (names []string) {
	for _, layer := range i.layers()[1:] {
		names = slices.Concat(names, []string{layer.file()}, layer.files()[1:])
	}
	return names
}

// watchBacking goes only by writes, since libvirt relabels a template whenever a clone starts.
func watchBacking(paths []string, matters func(path string, sameFile bool) bool) (unwritten func() error) {
	look := func(path string) (os.FileInfo, string) {
		file, err := os.Stat(path)
		if err == nil && file.Mode().IsRegular() {
			return file, fmt.Sprint(file.Size(), file.ModTime().UnixNano())
		}
		version, _, _ := inuse.Version(path) // An export has none.
		return file, version
	}
	files, versions := make([]os.FileInfo, len(paths)), make([]string, len(paths))
	for i, path := range paths {
		files[i], versions[i] = look(path)
	}
	return func() error {
		for i, path := range paths {
			if file, version := look(path); version != versions[i] && matters(path, os.SameFile(file, files[i])) {
				return errors.New("a backing file was written to while the disk was read")
			}
		}
		return nil
	}
}

func isPlainFile(path string) bool {
	info, err := os.Stat(path)
	return err == nil && info.Mode().IsRegular()
}
