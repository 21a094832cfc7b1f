package qemu

import (
	"crypto/rand"
	"fmt"
	"strings"
	"time"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/host/image"
)

// granularity is the bytes for each bit. A finer bitmap would save little, since whole chunks are read.
const granularity = 64 << 10

const noBitmap = "%s: no bitmap could be added: %v"

// Job is the series of backups that some bitmaps belong to. Their names hold all of its state:
//
//	meshvault/JOB/DISK/CHECKPOINT           is being saved, or its backup has failed
//	meshvault/JOB/DISK/CHECKPOINT/SNAPSHOT  marks all that was written since that snapshot
//
// DISK is a hash of the disk's path, one of the run of QEMU, and then one of its backing files if it has any.
// So a bitmap counts only within the run of QEMU that made it: any program may write to an image that is not running.
// The second kind records until a later snapshot is confirmed, so a failed backup costs nothing.
type Job struct {
	Host, Dataset string
	// DryRun starts no bitmap.
	DryRun bool
	// LastSavedWithout reports whether the dataset has snapshots with one path, and the last of them lacks another.
	LastSavedWithout func(path, other string) bool
	// Notify tells the user something.
	Notify func(format string, args ...any)
}

// bitmap is one that a disk has.
type bitmap struct {
	name string
	// sound says that it is recording.
	sound bool
}

// tracked is a disk, with all that decides whether a bitmap marks each change to it.
type tracked struct {
	// top is the image that the guest writes to.
	top     *imageInfo
	beneath backing
	// run is that of the QEMU which has the disk.
	run string
	// shared says that the guest lets others write to the disk.
	shared bool
	// inMemory says that its bitmaps end with this run of QEMU. Those of libvirt lie in the image.
	inMemory bool
}

// whyNoBitmap is empty if the disk can have a bitmap that is to be trusted.
func (d tracked) whyNoBitmap() string {
	switch {
	case d.shared:
		return "it is shared, and no bitmap marks what other machines write"
	case !d.inMemory && !d.top.storesBitmaps():
		return "libvirt keeps a bitmap only in qcow2 that is not empty, and has neither compat=0.10 nor a raw data file"
	case !d.inMemory && d.run == "":
		return "its QEMU can't be seen from here, and so a bitmap may be older than that"
	}
	return d.beneath.unknown
}

// tracking is what one backup does with the bitmaps of one disk.
type tracking struct {
	changes image.Changes
	// next is the bitmap to start, or empty.
	next string
	// failed are left from backups that failed. superseded may go once this one is confirmed.
	failed, superseded []string
}

func newCheckpoint() string {
	return time.Now().UTC().Format("20060102T150405Z-") + rand.Text()[:16]
}

func shortHash(text string) string { return chunk.Sum([]byte(text)).String()[:16] }

// isOurBitmap also knows those that are libvirt's checkpoints.
func isOurBitmap(name string) bool {
	return strings.HasPrefix(checkpointName(name), checkpointName("meshvault/"))
}

func isUnconfirmed(name string) bool {
	return strings.HasPrefix(name, "meshvault/") && strings.Count(name, "/") == 3
}

// prefix begins the names of the job's bitmaps.
func (j Job) prefix() string { return "meshvault/" + shortHash(j.Host+"/"+j.Dataset) + "/" }

// prefixOf begins the names of its bitmaps for the disk that is saved at path.
func (j Job) prefixOf(path string) string { return j.prefix() + shortHash(path) }

// track plans for a disk that is saved at path.
func (j Job) track(path string, d tracked, checkpoint string, bitmaps []bitmap) tracking {
	ofJob := j.prefix()
	ofRun := j.prefixOf(path) + shortHash(d.run)
	ofDisk := ofRun + d.beneath.hash + "/"
	t := tracking{next: ofDisk + checkpoint, changes: image.Changes{Unknown: "it has no bitmap from this run of QEMU"}}
	for _, b := range bitmaps {
		var base record.ID
		switch parts := strings.Split(b.name, "/"); {
		case !strings.HasPrefix(b.name, ofJob):
			continue
		case len(parts) != 5 || base.UnmarshalText([]byte(parts[4])) != nil:
			t.failed = append(t.failed, b.name)
			continue
		case b.sound && strings.HasPrefix(b.name, ofDisk) && b.name > t.changes.Bitmap:
			t.changes = image.Changes{Base: base.String(), Checkpoint: parts[3], Bitmap: b.name}
		case t.changes.Bitmap != "" || !strings.HasPrefix(b.name, ofRun):
		case b.sound:
			t.changes.Unknown = "a backing file has changed"
		default:
			t.changes.Unknown = "its bitmap is inconsistent or disabled"
		}
		t.superseded = append(t.superseded, b.name)
	}
	if why := d.whyNoBitmap(); why != "" {
		t.changes, t.next = image.Changes{Unknown: why}, ""
	}
	if j.DryRun {
		t.next = ""
	}
	return t
}

// confirmed returns the name that the next bitmap takes once its snapshot is saved.
func (t tracking) confirmed(saved record.ID) string { return fmt.Sprintf("%s/%s", t.next, saved) }
