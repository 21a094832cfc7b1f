package backup

import (
	"cmp"
	"errors"
	"fmt"
	"io"

	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/host/fetch"
	"github.com/meshvault/meshvault/internal/host/image"
)

// diskCache gives the manifest nodes of an old disk 8 MiB, which is their share of a fetch.Cache.
const diskCache = 64 << 20

// diskBase returns the snapshot that the disks' lists of changes start from, or zero.
func (b *Backup) diskBase() (id record.ID) {
	for _, s := range b.Sources {
		if s.Disk != nil {
			id = cmp.Or(id, s.Disk.Changes.Base)
		}
	}
	return id
}

func (b *Backup) annotations() map[string]string {
	notes := map[string]string{}
	if b.Checkpoint != "" {
		notes[record.NoteCheckpoint] = b.Checkpoint
	}
	if b.unlisted.Load() {
		notes[record.NoteUnlisted] = "true"
	}
	return notes
}

// saveDisk saves an export as a file. Like a stream, it fails the backup if it can't be read.
func (t *task) saveDisk(at *target) {
	t.describeMadeUp(at)
	disk, old := at.source().Disk, t.stretch.was[at.index]
	if t.old.onlyAlike { // The folder of another machine may well have a disk of this name.
		old = nil
	}
	why, err := t.updateDisk(at, disk, old)
	if why != "" {
		t.report(Notice, t.path, at.out.Name, "reading the whole disk, because "+why)
		c := t.newContent(at)
		c.expected = uint64(disk.Size())
		if err = disk.Copy(image.Range{To: c.expected}, wholeDisk{t, c}); err == nil {
			err = t.finishContent(c, at)
		}
	}
	if disk.Intact != nil && t.ctx.Err() == nil {
		err = cmp.Or(disk.Intact(), err)
	}
	if err != nil {
		t.fail(fmt.Errorf("nothing was saved: %s: %w", disk.Path, err))
	}
	t.finish(at, nil)
}

// updateDisk reads only around what has changed, or else says why all must be read.
func (t *task) updateDisk(at *target, disk *image.Disk, old *manifest.Entry) (why string, err error) {
	switch doubt := disk.Doubt(t.base, old); {
	case t.Force:
		return "of --force", nil
	case t.reread || len(t.lost) > 0:
		return "the site lacks some of its chunks", nil
	case t.unlisted.Load():
		return "a bitmap has proved wrong", nil
	case doubt != "":
		return doubt, nil
	}
	update := image.Update{
		Disk: disk, Old: old, Nodes: fetch.NewCache(diskCache).Over(t.ctx, t.past.nodes),
		Emit: t.emit, Cut: t.cutLong, Sampled: &t.counts.Read,
	}
	at.out.Content, err = update.Run(t.ctx)
	switch {
	case errors.As(err, new(image.UnlistedError)):
		t.unlisted.Store(true)
		return err.Error(), nil
	case errors.As(err, new(*manifest.MissingError)):
		return "the site can't read its last version", nil
	case err == nil:
		t.reportRead(at)
	}
	return "", err
}

// wholeDisk saves a disk as any sparse file is.
type wholeDisk struct {
	task    *task
	content *content
}

func (w wholeDisk) Hole(size uint64)       { w.content.addHole(size) }
func (w wholeDisk) Data(r io.Reader) error { return w.task.readLong(w.content, r) }
