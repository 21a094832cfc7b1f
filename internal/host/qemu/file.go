package qemu

import (
	"context"
	"errors"
	"strconv"
	"strings"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/host/image"
)

// RawName returns the name for the disk in a qcow2 file. A snapshot has the guest's bytes, and must not pass them off as qcow2.
func RawName(file string) string { return strings.TrimSuffix(file, ".qcow2") + ".raw" }

// OpenFile opens the disk in a qcow2 file, whose path is absolute, to be saved at stored. QEMU's locks keep machines off it.
func OpenFile(ctx context.Context, job Job, path, stored string) (*image.View, error) {
	return openFile(ctx, job, File{Path: path, Format: "qcow2"}, stored, newCheckpoint())
}

func openFile(ctx context.Context, job Job, file File, stored, checkpoint string) (*image.View, error) {
	info, err := inspect(ctx, file.Path, file.Format)
	if err != nil {
		return nil, err
	}
	var bitmaps []bitmap
	for _, b := range info.Specific.Data.Bitmaps {
		bitmaps = append(bitmaps, bitmap{b.Name, len(b.Flags) == 1 && b.Flags[0] == "auto"})
	}
	t := job.track(stored, info.backingState("."), checkpoint, bitmaps)
	if !info.storesBitmaps() {
		t = tracking{changes: image.Changes{Unknown: "no bitmap lasts in an image that is raw or empty, has compat=0.10 or has a raw data file"}}
	}
	edit := func(name string, steps ...string) error {
		return change(append(append([]string{"bitmap", "-f", "qcow2"}, steps...), "--", file.Path, name)...)
	}
	remove := func(names []string) (err error) {
		for _, name := range names {
			err = errors.Join(err, edit(name, "--remove"))
		}
		return err
	}
	// It starts before the export. Should a machine run in between, it marks too much, which is harmless.
	size := "--granularity=" + strconv.Itoa(granularity)
	if t.next != "" {
		if err := edit(t.next, "--add", size); err != nil {
			job.Notify(noBitmap, stored, err)
			t = tracking{changes: t.changes}
		} else {
			t.failed = append(t.failed, t.next)
		}
	}
	file.Bitmap = t.changes.Bitmap
	served, err := serve(ctx, file)
	if err != nil {
		return nil, errors.Join(err, remove(t.failed))
	}
	view := &image.View{Disks: []*image.Disk{{Export: served, Path: stored, Changes: t.changes}}, Checkpoint: checkpoint}
	view.Close = func(saved record.ID) (err error) {
		_ = served.Close() // It has written nothing.
		if !saved.IsZero() && t.next != "" {
			// qemu-img can't rename. If it stops halfway, the copy is not enabled, and so is never used.
			err = edit(t.confirmed(saved), "--add", size, "--disable", "--merge", t.next, "--enable")
		}
		if !saved.IsZero() && err == nil {
			err = remove(t.superseded)
		}
		return errors.Join(err, remove(t.failed))
	}
	return view, nil
}
