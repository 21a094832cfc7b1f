package qemu

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/host/disk/inuse"
	"github.com/meshvault/meshvault/internal/host/image"
)

// RawName returns the name for the disk in a qcow2 file. A snapshot has the guest's bytes, and must not pass them off as qcow2.
func RawName(file string) string { return strings.TrimSuffix(file, ".qcow2") + ".raw" }

// OpenFile opens the disk in a qcow2 file or device, whose path is absolute, to be saved at stored. It fails if that is being written to.
func OpenFile(ctx context.Context, path, stored string) (*image.View, error) {
	return openFile(ctx, File{Path: path, Format: "qcow2"}, stored)
}

// openFile writes nothing to the image, and uses none of its bitmaps: any program may have written to it since QEMU stored them.
func openFile(ctx context.Context, file File, stored string) (*image.View, error) {
	if err := inuse.CheckWriters(file.Path); err != nil {
		return nil, err
	}
	info, err := inspect(ctx, file)
	if err != nil {
		return nil, err
	}
	own := slices.Compact([]string{file.Path, info.holder()})
	if err := cmp.Or(checkWriters(own[1:]), info.checkWhole(ctx)); err != nil {
		return nil, err
	}
	disk := &image.Disk{Path: stored, Torn: watchFiles(info.backingFiles())}
	for _, layer := range info.layers() {
		disk.Files, disk.Formats = append(disk.Files, layer.files()...), append(disk.Formats, layer.Format)
		if layer.Specific.Data.Corrupt {
			disk.Warning = fmt.Sprintf("QEMU has marked %s as corrupt, so the guest's data may be damaged; see qemu-img check", layer.Filename)
		}
	}
	if disk.Intact, err = watchWrites(own); err != nil {
		return nil, err
	}
	served, err := serve(ctx, file)
	if err != nil {
		return nil, err
	}
	disk.Export = served
	return &image.View{Disks: []*image.Disk{disk}, Close: func(record.ID) error {
		_ = served.Close() // It has written nothing.
		return nil
	}}, nil
}

func checkWriters(paths []string) (err error) {
	for _, path := range paths {
		err = cmp.Or(err, inuse.CheckWriters(path))
	}
	return err
}

// watchWrites returns a check that none of an image's files has been written to since this call.
func watchWrites(paths []string) (unwritten func() error, err error) {
	versions := make([]string, len(paths))
	for i, path := range paths {
		if versions[i], err = inuse.Version(path); err != nil {
			return nil, err
		}
	}
	return func() (err error) {
		for i, path := range paths {
			err = cmp.Or(err, checkUnwritten(path, versions[i]))
		}
		return err
	}, nil
}

// checkUnwritten fails if an image has changed since it had that version. QEMU's locks don't keep a machine off a raw file or a device that is being read.
func checkUnwritten(path, version string) error {
	if err := inuse.CheckWriters(path); err != nil {
		return err
	}
	now, err := inuse.Version(path)
	if err == nil && now != version {
		err = errors.New("the disk was written to while it was read")
	}
	return err
}
