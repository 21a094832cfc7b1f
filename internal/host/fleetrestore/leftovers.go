package fleetrestore

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/host/choose"
	"github.com/meshvault/meshvault/internal/host/restore"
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
	old, now := choose.Open(found.Snapshot, "/", job.sites, d.warn), choose.Open(*job.info, "/", job.sites, d.warn)
	older, newer := d.note.onlyHere(job, d.plan)
	others := layers(slices.DeleteFunc(slices.Clone(d.plan), func(other *locatedJob) bool { return other == job }), append(older, newer...))
	top := manifest.Change{Path: manifest.NewPath("/"), Old: manifest.Root(old.Snapshot.Root), New: manifest.Root(now.Snapshot.Root)}
	err = manifest.Compare(ctx, old.Src, now.Src, top, nil, func(c manifest.Change) error {
		if c.New == nil && !slices.ContainsFunc(others, func(l *restore.Layer) bool { return l.MayHave(ctx, c.Path) }) {
			gone = append(gone, c)
		}
		return nil
	})
	return gone, err
}

// removeUnchanged removes the files that are as they were restored, and the folders that this leaves empty.
func removeUnchanged(target string, gone []manifest.Change) error {
	root, err := os.OpenRoot(target)
	if err != nil {
		return err
	}
	defer root.Close()
	for _, c := range slices.Backward(gone) {
		name := filepath.FromSlash(c.Path.String()[1:])
		if info, err := root.Lstat(name); err != nil || !isAsRestored(info, c.Old) {
			continue
		}
		if err := root.Remove(name); err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
	}
	return nil
}

func isAsRestored(info fs.FileInfo, e *manifest.Entry) bool {
	if info.IsDir() || e.Type == manifest.Dir {
		return info.IsDir() && e.Type == manifest.Dir
	}
	return manifest.TimeOf(info.ModTime()) == e.ModTime && (e.Type != manifest.File || uint64(info.Size()) == e.Size)
}
