package qemu

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// maxChain bounds a chain of backing files, which may be a loop.
const maxChain = 256

// imageInfo is what QEMU tells of an image.
type imageInfo struct {
	Filename, Format string
	Size             int64      `json:"virtual-size"`
	BackingName      string     `json:"full-backing-filename"`
	BackingFormat    string     `json:"backing-filename-format"`
	Backing          *imageInfo `json:"backing-image"`
	Specific         struct {
		Data struct {
			Compat  string
			RawData bool `json:"data-file-raw"`
			Bitmaps []struct {
				Name  string
				Flags []string
			}
		}
	} `json:"format-specific"`
}

// storesBitmaps reports whether a bitmap can outlive QEMU and stay true. A raw data file is there for other programs to use.
func (i *imageInfo) storesBitmaps() bool {
	return i.Format == "qcow2" && i.Specific.Data.Compat != "0.10" && !i.Specific.Data.RawData && i.Size > 0
}

// backingState returns a hash of the names, sizes and times of the backing files, or nothing if there are none.
// No bitmap marks what a change to those does to the disk. Relative names start from dir.
func (i *imageInfo) backingState(dir string) string {
	if i.Backing == nil {
		return ""
	}
	var state strings.Builder
	for ; i.Backing != nil; i = i.Backing {
		name := i.Backing.Filename
		fmt.Fprintf(&state, "%q", name)
		if !filepath.IsAbs(name) {
			name = dir + "/" + name
		}
		// Under a filter, which names no backing file, lies the image that the guest writes to.
		if info, err := os.Stat(name); err == nil && info.Mode().IsRegular() && i.BackingName != "" {
			fmt.Fprint(&state, info.Size(), info.ModTime().UnixNano())
		}
	}
	return shortHash(state.String())
}

// inspect describes an image, and fails unless the format of each file behind it is stated too.
func inspect(ctx context.Context, path, format string) (*imageInfo, error) {
	top := &imageInfo{}
	info := top
	for range maxChain {
		if format == "" {
			return nil, fmt.Errorf("the format of %q is not recorded, and a guess is not safe; state that of a backing file with qemu-img rebase -u -F", path)
		}
		out, err := output(exec.CommandContext(ctx, "qemu-img", "info", "--output=json", "-f", format, "--", path))
		if err == nil {
			err = json.Unmarshal(out, info)
		}
		if err != nil || info.BackingName == "" {
			return top, err
		}
		info.Backing = &imageInfo{}
		path, format, info = info.BackingName, info.BackingFormat, info.Backing
	}
	return nil, fmt.Errorf("the image has more than %d backing files", maxChain)
}
