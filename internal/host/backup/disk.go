package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/cespare/xxhash/v2"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/host/fetch"
	"github.com/meshvault/meshvault/internal/host/image"
	"github.com/meshvault/meshvault/internal/host/scan"
	"github.com/meshvault/meshvault/internal/rpc"
)

// diskCache gives the manifest nodes of an old disk 8 MiB, which is their share of a fetch.Cache.
const diskCache = 64 << 20

// diskBase returns the image.Changes.Base that saves the most reading, or nothing. A backup has only one base.
func (b *Backup) diskBase() (best string) {
	saved := map[string]int64{}
	for _, s := range b.Sources {
		if s.Disk == nil || s.Disk.Changes.Base == "" {
			continue
		}
		base := s.Disk.Changes.Base
		if saved[base] += s.Disk.Size(); saved[base] >= saved[best] {
			best = base
		}
	}
	return best
}

// findDiskBase returns the ID of diskBase, or zero.
func (b *Backup) findDiskBase(ctx context.Context, site *client.Site) (id record.ID, _ error) {
	base := b.diskBase()
	if base == "" || id.UnmarshalText([]byte(base)) == nil {
		return id, nil
	}
	found, err := client.Call(ctx, site, api.Resolve, &api.ResolveRequest{Spec: base, Host: b.Host, Dataset: b.Dataset})
	switch code := rpc.CodeOf(err); {
	case code == rpc.NotFound || code == rpc.Invalid || code == rpc.Denied:
		return record.ID{}, nil
	case err != nil:
		return record.ID{}, err
	}
	return found.Snapshot.ID, nil
}

// listedPaths returns the sources as the snapshot's record is to list them.
func (b *Backup) listedPaths() [][]byte {
	if b.Fence.Known().Fenced {
		return [][]byte{[]byte("/")}
	}
	return record.Abridge(b.sources.paths)
}

func (p *pass) annotations() map[string]string {
	notes := map[string]string{}
	if p.Checkpoint != "" {
		notes[record.NoteCheckpoint] = p.Checkpoint
	}
	if p.unlisted.Load() {
		notes[record.NoteUnlisted] = "true"
	}
	if p.marksSources {
		notes[record.NoteAbridged] = record.SourceSetOf(p.sources.paths).String()
	}
	return notes
}

// saveDisk saves an export as a file. Like a stream, it fails the backup if it can't be read.
func (t *task) saveDisk(at *target) {
	t.describeMadeUp(at)
	disk, old := at.source().Disk, t.stretch.was[at.index]
	if disk.Unreadable != nil {
		t.finish(at, disk.Unreadable)
		return
	}
	if disk.Warning != "" {
		t.report(Notice, t.path, at.out.Name, disk.Warning)
	}
	if t.old.onlyAlike { // The folder of another machine may well have a disk of this name.
		old = nil
	}
	note := manifest.DiskNote{SliceOffset: disk.Slice.From, SliceSize: disk.Slice.Size()}
	stamp := t.stampOfFiles(disk)
	var why string
	var err error
	switch item := t.stretch.item[at.index]; {
	case stamp != 0 && !t.reread && len(t.lost) == 0 && old != nil && item != nil && item.Stamp == stamp && old.Equal(item.Content):
		at.out.Content = old.Content
		t.unchanged++
	case len(disk.Files) > 0:
		err = t.readDisk(at, disk)
	default:
		if why, err = t.updateDisk(at, disk, old); why == "" {
			note.Turn = old.DiskNote().Turn + 1
			break
		}
		t.report(Notice, t.path, at.out.Name, "reading the whole disk, because "+why)
		err = t.readDisk(at, disk)
	}
	at.out.SetDiskNote(note)
	if disk.Torn != nil && disk.Torn() {
		at.out.Changed = true
		t.report(Changed, t.path, at.out.Name, "")
	} else {
		at.out.stamp = stamp
	}
	if disk.Intact != nil && t.ctx.Err() == nil {
		err = cmp.Or(disk.Intact(), err)
	}
	if err != nil {
		t.fail(fmt.Errorf("nothing was saved: %s: %w", disk.Path, err))
	}
	t.finish(at, nil)
}

// stampOfFiles digests the state of the files that hold a stopped machine's disk. It is zero unless any write to them will change it.
func (t *task) stampOfFiles(disk *image.Disk) uint64 {
	if len(disk.Files) == 0 {
		return 0
	}
	state, now := fmt.Sprint(disk.Formats), t.now()
	for _, path := range disk.Files {
		at := target{dir: scan.Top(), name: path, follow: true}
		if at.look() != nil || at.info.Type != manifest.File || !at.info.Settled(now) {
			return 0
		}
		state += fmt.Sprint(" ", t.stamp(&at, &manifest.Entry{}))
	}
	return max(looseStamp+1, xxhash.Sum64String(state))
}

func (t *task) readDisk(at *target, disk *image.Disk) error {
	c := t.newContent(at)
	c.expected = uint64(disk.Size())
	if err := disk.Copy(image.Range{To: c.expected}, wholeDisk{t, c}); err != nil {
		return err
	}
	return t.finishContent(c, at)
}

// updateDisk reads only around what has changed, or else says why all must be read.
func (t *task) updateDisk(at *target, disk *image.Disk, old *manifest.Entry) (why string, err error) {
	switch mismatch := disk.Mismatch(t.base, old); {
	case t.Force:
		return "of --force", nil
	case t.reread || len(t.lost) > 0:
		return "the site lacks some of its chunks", nil
	case t.unlisted.Load():
		return "a bitmap has proved wrong", nil
	case disk.Changes.Base != "" && disk.Changes.Base != t.diskBase():
		return "its bitmap is of another snapshot than those of the other disks", nil
	case mismatch != "":
		return mismatch, nil
	}
	update := image.Update{
		Disk: disk, Old: old, Nodes: fetch.NewCache(diskCache).Over(t.ctx, t.past.nodes),
		Emit: t.emit, Cut: t.cutLong, Verified: &t.counts.Read,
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
