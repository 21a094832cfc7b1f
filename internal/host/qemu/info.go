package qemu

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"os/exec"
	"slices"

	"github.com/meshvault/meshvault/internal/host/disk/rawfile"
)

// maxChain bounds a chain of backing files, which may be a loop.
const maxChain = 256

// unknownSize is that of an image which only a domain's own QEMU can open.
const unknownSize = -1

// imageInfo is what QEMU tells of an image.
type imageInfo struct {
	Cluster          int64 `json:"cluster-size"`
	Filename, Format string
	Encrypted        bool
	Size             int64      `json:"virtual-size"`
	BackingName      string     `json:"full-backing-filename"`
	BackingFormat    string     `json:"backing-filename-format"`
	Backing          *imageInfo `json:"backing-image"`
	Specific         struct {
		Data struct {
			Compat      string
			Corrupt     bool
			DataFile    string `json:"data-file"`
			RawData     bool   `json:"data-file-raw"`
			Compression string `json:"compression-type"`
			Subclusters bool   `json:"extended-l2"`
			// Extents are the files of a VMDK image.
			Extents []part
			Bitmaps []struct{ Name string }
		}
	} `json:"format-specific"`
}

// part is a file that has the next so many of a disk's bytes.
type part struct {
	Filename string
	Size     int64 `json:"virtual-size"`
}

// storesBitmaps reports whether a bitmap can be stored in the image. A raw data file is there for other programs to use.
func (i *imageInfo) storesBitmaps() bool {
	return i.Format == "qcow2" && i.Specific.Data.Compat != "0.10" && !i.Specific.Data.RawData && i.Size != 0
}

// holder returns the file that has the guest's bytes.
func (i *imageInfo) holder() string { return cmp.Or(i.Specific.Data.DataFile, i.Filename) }

// files returns all the files of one image, without its backing files.
func (i *imageInfo) files() []string {
	files := []string{i.Filename, i.holder()}
	for _, extent := range i.Specific.Data.Extents {
		files = append(files, extent.Filename)
	}
	return slices.Compact(files)
}

// inspect describes an image, and fails unless the format of each file behind it is stated too.
func inspect(ctx context.Context, file File) (*imageInfo, error) {
	top := &imageInfo{}
	info := top
	for range maxChain {
		if file.Format == "" {
			return nil, fmt.Errorf("the format of %q is not recorded, and a guess is not safe; state that of a backing file with qemu-img rebase -u -F", file.Path)
		}
		rawfile.Refresh(file.Path)
		if err := info.read(ctx, file); err != nil {
			return nil, err
		}
		rawfile.Refresh(info.Specific.Data.DataFile)
		if file = *cmp.Or(file.Backing, &File{Path: info.BackingName, Format: info.BackingFormat}); file.Path == "" {
			return top, nil
		}
		info.Backing = &imageInfo{}
		info = info.Backing
	}
	return nil, fmt.Errorf("the image has more than %d backing files", maxChain)
}

// read describes one image, without its backing files.
func (i *imageInfo) read(ctx context.Context, file File, options ...string) error {
	args := slices.Concat([]string{"info", "--output=json"}, options, []string{"-f", file.Format, "--", file.Path})
	out, err := output(exec.CommandContext(ctx, "qemu-img", args...))
	if err != nil {
		return err
	}
	return json.Unmarshal(out, i)
}
