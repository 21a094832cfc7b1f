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
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/host/restore"
	"github.com/meshvault/meshvault/internal/host/restore/dirfs"
	"github.com/meshvault/meshvault/internal/rpc"
)

// removeLeftovers removes what an earlier run restored for a job, and the job's newer snapshot lacks, so that the target
// does not mix two nights. It removes only files that are unchanged, and whose snapshot a site still lists.
// What the newer snapshot may lack by mistake stays, with a warning, until a later run can tell.
func (d *datasetRestore) removeLeftovers(ctx context.Context, job *locatedJob) {
	for _, h := range d.note.held {
		if deleted := d.Delete && h.Job == jobOf(job.info); deleted || !h.precedes(job) {
			continue
		}
		for _, id := range append(slices.Clip(h.Over), h.ID) {
			if id == job.info.ID {
				continue
			}
			if err := d.removeLeftoversOf(ctx, id, job); err != nil {
				job.caveat = fmt.Sprintf("the target may keep files that only %s had: %v", id.Short(), err)
				if rpc.CodeOf(err) != rpc.NotFound {
					job.over = append(job.over, id)
				}
			}
		}
	}
}

func (d *datasetRestore) removeLeftoversOf(ctx context.Context, id record.ID, job *locatedJob) error {
	found, err := job.sites[0].Resolve(ctx, api.ResolveRequest{Spec: id.String()})
	if err != nil {
		return err
	}
	lack, err := job.layer.Lacks(ctx, d.layerOf(ctx, &found.Snapshot, job.sites))
	if err != nil {
		return err
	}
	if flawOf(job.info) != "" || job.info.Snapshot.Busy {
		lack = restore.Lack{Unsure: append(lack.Deleted, lack.Unsure...)}
	}
	older, newer := d.note.onlyHere(job, d.plan)
	others := layers(slices.DeleteFunc(slices.Clone(d.plan), func(other *locatedJob) bool { return other == job }), append(older, newer...))
	isAnothers := func(c manifest.Change) bool {
		return slices.ContainsFunc(others, func(l *restore.Layer) bool { return l.MayHave(ctx, c.Path) })
	}
	if err := d.removeUnchanged(job.out.Target, slices.DeleteFunc(lack.Deleted, isAnothers)); err != nil {
		return err
	}
	for _, c := range lack.Unsure {
		if info, err := os.Lstat(job.out.Target + filepath.FromSlash(c.Path.String())); err == nil && !info.IsDir() && isAsRestored(info, c.Old) && !isAnothers(c) {
			d.Notify("warning: %s keeps files that only %s had, such as %s, which may have been deleted since, or left out", job.out.Target, id.Short(), c.Path)
			job.over = append(job.over, id)
			break
		}
	}
	return nil
}

// removeUnchanged removes the files that are as they were restored, and the folders that this leaves empty.
func (r *Restore) removeUnchanged(target string, gone []manifest.Change) error {
	root, err := os.OpenRoot(target)
	if err != nil {
		return err
	}
	defer root.Close()
	for _, c := range slices.Backward(gone) {
		name := filepath.FromSlash(c.Path.String()[1:])
		if info, failure := root.Lstat(name); failure == nil && isAsRestored(info, c.Old) {
			err = cmp.Or(err, r.detach(filepath.Join(target, name), info, func() error { return remove(root, name) }))
		}
	}
	return err
}

// detach is restore.Detach for a path.
func (r *Restore) detach(path string, found fs.FileInfo, take func() error) error {
	if !found.Mode().IsRegular() {
		return take()
	}
	dir, err := dirfs.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	defer dir.Close()
	info, err := dir.Lstat(filepath.Base(path))
	if err != nil {
		return err
	}
	return restore.Detach(dir, filepath.Base(path), info, r.Replace, take)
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
