package qemu

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strconv"
	"strings"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/host/disk/inuse"
	"github.com/meshvault/meshvault/internal/host/image"
)

// RawName returns the name for the disk in a qcow2 file. A snapshot has the guest's bytes, and must not pass them off as qcow2.
func RawName(file string) string { return strings.TrimSuffix(file, ".qcow2") + ".raw" }

// OpenFile opens the disk in a qcow2 file or device, whose path is absolute, to be saved at stored. It fails if that is being written to.
func OpenFile(ctx context.Context, job Job, path, stored string) (*image.View, error) {
	return openFile(ctx, job, File{Path: path, Format: "qcow2"}, stored, newCheckpoint())
}

func openFile(ctx context.Context, job Job, file File, stored, checkpoint string) (*image.View, error) {
	if err := inuse.CheckWriters(file.Path); err != nil {
		return nil, err
	}
	info, err := inspect(ctx, file)
	if err != nil {
		return nil, err
	}
	if info.holder() != file.Path {
		err = inuse.CheckWriters(info.holder())
	}
	if err := cmp.Or(err, info.checkWhole(ctx)); err != nil {
		return nil, err
	}
	var bitmaps []bitmap
	for _, b := range info.Specific.Data.Bitmaps {
		bitmaps = append(bitmaps, bitmap{b.Name, len(b.Flags) == 1 && b.Flags[0] == "auto", true})
	}
	t := job.track(stored, tracked{top: info, beneath: info.backingOfStopped()}, checkpoint, bitmaps)
	if doubt := inuse.Doubt(file.Path); doubt != "" {
		t = tracking{changes: image.Changes{Unknown: doubt + ", so no bitmap is written to it"}}
	}
	remove := func(names []string) (err error) {
		for _, name := range names {
			err = errors.Join(err, file.editBitmap(name, "--remove"))
		}
		return err
	}
	// It starts before the export. Should a machine run in between, it marks too much, which is harmless.
	size := "--granularity=" + strconv.Itoa(granularity)
	if t.next != "" {
		if err := file.editBitmap(t.next, "--add", size); err != nil {
			job.Notify(noBitmap, stored, err)
			if t = (tracking{changes: t.changes}); errors.Is(err, errDamaged) {
				t.changes = image.Changes{Unknown: "the bitmaps of a damaged image are not trusted"}
			}
		} else {
			t.failed = append(t.failed, t.next)
		}
	}
	file.Bitmap = t.changes.Bitmap
	unwritten, err := watchWrites(slices.Compact([]string{file.Path, info.holder()}))
	if err != nil {
		return nil, errors.Join(err, remove(t.failed))
	}
	unchangedBeneath := info.watchBackingOfStopped()
	served, err := serve(ctx, file)
	if err != nil {
		return nil, errors.Join(err, remove(t.failed))
	}
	view := &image.View{Disks: []*image.Disk{{Export: served, Path: stored, Changes: t.changes}}, Checkpoint: checkpoint}
	view.Disks[0].Intact = func() error { return cmp.Or(unwritten(), unchangedBeneath()) }
	view.Close = func(saved record.ID) (err error) {
		_ = served.Close() // It has written nothing.
		if !saved.IsZero() && t.next != "" {
			// qemu-img can't rename. If it stops halfway, the copy is not enabled, and so is never used.
			err = file.editBitmap(t.confirmed(saved), "--add", size, "--disable", "--merge", t.next, "--enable")
		}
		if !saved.IsZero() && err == nil {
			err = remove(t.superseded)
		}
		return errors.Join(err, remove(t.failed))
	}
	return view, nil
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
		if versions[i], _, err = inuse.Version(path); err != nil {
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
	now, _, err := inuse.Version(path)
	if err == nil && now != version {
		err = errors.New("the disk was written to while it was read")
	}
	return err
}
