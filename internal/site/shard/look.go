package shard

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/meshvault/meshvault/internal/site/vfsutil"
)

// place tells a disk where its volumes are.
func (reg *Registry) place(d *disk) {
	parent := d.label()
	if d.flash {
		parent = d.path
	}
	d.dir = reg.fs.PathJoin(parent, lineageDir(reg.lineage))
}

func lineageDir(lineage uint64) string { return fmt.Sprintf("%016x", lineage) }

// probe examines a disk, and reports whether it is there.
func (reg *Registry) probe(d *disk) bool {
	was, now := d.condition.Load(), condition{state: Working}
	// This comes first, so that a disk which goes just after it was examined is not made again.
	_, noFolder := d.fs.Stat(d.dir)
	if !d.flash {
		now = reg.examine(d, reg.known[d.path].Mount)
	}
	// If the folder is the same, nothing was unmounted: someone has deleted its contents.
	if now.unlabelled || now.state == Empty && was.state == Working && now.root == was.root && now.root != [2]uint64{} {
		if refusal := vfsutil.MakeDir(d.fs, d.label()); refusal != nil {
			d.refusal.Store(&refusal)
		}
		now = reg.examine(d, "")
	}
	if noFolder != nil && now.state == Working && (!d.flash || d.limit.Load() > 0) {
		_ = vfsutil.MakeDir(d.fs, d.dir) // A disk that can't do this fails its first write, and can still be read.
	}
	if now.state == Working && !d.inherited {
		d.inherit()
	}
	if info, err := d.fs.Stat(d.dir); err == nil {
		now.folder = inode(info)
	}
	if now.state == Working && !d.flash && d.unreadable() {
		now = condition{state: Failed, problem: "every read fails with an I/O error"}
	}
	if now.state == Working {
		d.unneeded.Store(false)
	}
	if now.device != was.device { // It may be another disk.
		d.largest.Store(0)
		d.overrun.Store(false)
	}
	if now.state != Empty {
		d.refusal.Store(nil)
	}
	switch d.condition.Store(&now); {
	case d.flash || now.state == was.state:
	case now.state == Working:
		reg.log.Info("a disk is in use", "disk", d.path)
	default:
		reg.log.Error("a disk is out of use", "disk", d.path, "state", now.state, "reason", now.problem)
	}
	return now.state == Working
}

// inherit makes the disk's folders and its copies of the site's state durable. After a failure the disk
// takes no writes, and the next probe tries again.
func (d *disk) inherit() {
	err := d.fs.inherit(d.env.fs.PathDir(d.dir))
	if d.inherited = err == nil; err != nil && !vfsutil.IsShortage(err) {
		d.failure.Store(&failure{err: err, when: time.Now()})
	}
}

// look notices if a disk has gone, returned or been replaced. With thorough, or
// in those cases, it also looks at each volume. The caller holds reg.looking.
func (reg *Registry) look(d *disk, thorough bool) error {
	was := *d.condition.Load()
	there := reg.probe(d)
	if now := d.condition.Load(); !thorough && now.state == was.state && now.folder == was.folder {
		if there && len(*d.earlier.Load()) > 0 {
			d.noteEarlier() // An operator may have deleted them.
		}
		return nil
	}
	if was.state != Working && there && !d.flash {
		known := reg.known[d.path]
		known.Mount = vfsutil.MountPoint(d.fs, d.path)
		reg.known[d.path] = known
	}
	return reg.contents.relist(d, there)(context.Background())
}

// examine finds out what is in the disk's folder. mount is where its file system was last mounted. The caller holds reg.looking.
func (reg *Registry) examine(d *disk, mount string) (c condition) {
	if d.folderMoved.Load() {
		return condition{state: Missing, problem: "the data folder has moved or was copied; if the disk belongs with it, name it with --disk"}
	}
	if d.reads.hangs() {
		return condition{state: Failed, problem: hungReads}
	}
	files := d.fs
	if info, err := files.Stat(d.path); err == nil {
		defer func() { c.root = inode(info) }()
	}
	if info, err := files.Stat(d.label()); err == nil {
		return condition{state: Working, device: info.DeviceID()}
	} else if !errors.Is(err, fs.ErrNotExist) {
		return condition{state: Failed, problem: err.Error()}
	}
	names, err := files.List(d.path)
	switch other := slices.IndexFunc(names, func(name string) bool { return strings.HasPrefix(name, labelPrefix) }); {
	case errors.Is(err, fs.ErrNotExist):
		return condition{state: Missing, problem: "the folder does not exist; mount the disk, or make the folder on a new one"}
	case err != nil:
		return condition{state: Failed, problem: err.Error()}
	case other >= 0:
		return condition{state: Foreign, problem: "it belongs to another node, as its folder " + names[other] + " says"}
	case slices.ContainsFunc(names, isLegacyFolder):
		return condition{state: Empty, problem: "it has shards of the first release, and is about to be used", unlabelled: true}
	case reg.known[d.path].Legacy && !slices.Contains(reg.given, d.path):
		return condition{state: Missing, problem: "the first release's shards should be here; mount their disk, or run disk remove if it is gone for good"}
	case isUnmounted(files, d.path, mount):
		return condition{state: Missing, problem: "nothing is mounted at " + mount + "; mount the disk or a new one, or run disk add if the folder is where it should be"}
	}
	return condition{state: Empty, problem: "the folder is empty; it is used as a new disk as soon as no data depends on the old one"}
}

// isUnmounted reports whether nothing is mounted at mount, which held path.
func isUnmounted(files vfs.FS, path, mount string) bool {
	return mount != "" && len(vfsutil.MountPoint(files, path)) < len(mount)
}
