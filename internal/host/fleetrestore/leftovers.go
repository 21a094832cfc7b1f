package fleetrestore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/host/disk/inuse"
	"github.com/meshvault/meshvault/internal/host/restore"
	"github.com/meshvault/meshvault/internal/host/restore/dirfs"
)

// removeLeftovers removes what an earlier run restored for a job, and the job's newer snapshot lacks, so that the target
// does not mix two nights. It removes only files that are unchanged, and whose snapshot a site still lists.
// A snapshot that may lack files by mistake removes none.
func (d *datasetRestore) removeLeftovers(ctx context.Context, job *locatedJob) {
	if flawOf(job.info) != "" || job.info.Snapshot.Busy {
		return
	}
	for _, h := range d.note.held {
		if deleted := d.Delete && h.Job == jobOf(job.info); deleted || h.ID == job.info.ID || !h.precedes(job) {
			continue
		}
		gone, err := d.goneSince(ctx, h, job)
		if err == nil {
			err = removeUnchanged(job.out.Target, gone)
		}
		if err != nil {
			job.caveat = fmt.Sprintf("the target may keep files that only %s had: %v", h.ID.Short(), err)
		}
	}
}

// goneSince returns the entries that a held snapshot has, and no other snapshot of the target. A folder comes before what it holds.
func (d *datasetRestore) goneSince(ctx context.Context, h *heldSnapshot, job *locatedJob) (gone []manifest.Change, err error) {
	found, err := job.sites[0].Resolve(ctx, api.ResolveRequest{Spec: h.ID.String()})
	if err != nil {
		return nil, err
	}
	older, newer := d.note.onlyHere(job, d.plan)
	others := layers(slices.DeleteFunc(slices.Clone(d.plan), func(other *locatedJob) bool { return other == job }), append(older, newer...))
	gone, _, err = job.layer.Deleted(ctx, d.layerOf(ctx, &found.Snapshot, job.sites))
	return slices.DeleteFunc(gone, func(c manifest.Change) bool {
		return slices.ContainsFunc(others, func(l *restore.Layer) bool { return l.MayHave(ctx, c.Path) })
	}), err
}

// removeUnchanged removes the files that are as they were restored, and the folders that this leaves empty.
func removeUnchanged(target string, gone []manifest.Change) error {
	root, err := os.OpenRoot(target)
	if err != nil {
		return err
	}
	defer root.Close()
	var attached inuse.Disks
	for _, c := range slices.Backward(gone) {
		name := filepath.FromSlash(c.Path.String()[1:])
		if info, failure := root.Lstat(name); failure == nil && isAsRestored(info, c.Old) {
			if info.Mode().IsRegular() {
				failure = checkDetached(&attached, filepath.Join(target, name))
			}
			if failure == nil {
				failure = remove(root, name)
			}
			err = cmp.Or(err, failure)
		}
	}
	return err
}

// checkDetached fails if a file is a disk in use.
func checkDetached(attached *inuse.Disks, path string) error {
	dir, err := dirfs.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	defer dir.Close()
	info, err := dir.Lstat(filepath.Base(path))
	if err != nil {
		return err
	}
	return attached.Check(info.ID.Device, info.ID.Inode)
}

// remove removes a file or an empty folder, also from a folder that is read-only.
func remove(root *os.Root, name string) error {
	dir := filepath.Dir(name)
	if info, err := root.Stat(dir); err == nil && info.Mode()&0o200 == 0 && root.Chmod(dir, info.Mode()|0o200) == nil {
		defer root.Chmod(dir, info.Mode()) //nolint:errcheck // The restore sets the folder's mode too.
	}
	if err := root.Remove(name); !errors.Is(err, fs.ErrExist) {
		return err
	}
	return nil
}

func isAsRestored(info fs.FileInfo, e *manifest.Entry) bool {
	if info.IsDir() || e.Type == manifest.Dir {
		return info.IsDir() && e.Type == manifest.Dir
	}
	return manifest.TimeOf(info.ModTime()) == e.ModTime && (e.Type != manifest.File || uint64(info.Size()) == e.Size)
}
