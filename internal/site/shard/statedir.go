package shard

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// stateDir is the folder, beside a disk's volumes, for the node's copy of the site's state.
const stateDir = "state"

// StateDirs returns the folders on some disks that are for copies of a site's state, of any lineage. An empty owner stands for any node.
func StateDirs(files vfs.FS, disks []string, owner string) (dirs []string) {
	within := func(dir string) []string {
		names, _ := files.List(dir) // What can't be listed shows none.
		slices.Sort(names)
		return names
	}
	for _, path := range disks {
		for _, label := range within(path) {
			if !strings.HasPrefix(label, labelPrefix+owner) {
				continue
			}
			for _, lineage := range within(files.PathJoin(path, label)) {
				if dir := files.PathJoin(path, label, lineage, stateDir); len(within(dir)) > 0 {
					dirs = append(dirs, dir)
				}
			}
		}
	}
	return dirs
}

func (reg *Registry) stateDirOn(d *disk) string {
	return reg.fs.PathJoin(d.label(), lineageDir(reg.lineage), stateDir)
}

// outlastsData reports whether the disk is one that the node was given, and not the default one in its data folder.
func (d *disk) outlastsData() bool {
	return d.path != d.env.defaultDisk() || slices.Contains(d.env.cfg.Disks, d.path)
}

// HasOwnDisk reports whether a disk that would outlast the data folder takes shards.
func (reg *Registry) HasOwnDisk() bool { return len(reg.ownDisks()) > 0 }

// ownDisks returns those disks. The ones on the command line come first, and are all that a node with an empty data folder knows of.
func (reg *Registry) ownDisks() []*disk {
	return slices.DeleteFunc(slices.Clone(reg.disks.all()), func(d *disk) bool {
		state, _ := d.state()
		return state != Working || !d.outlastsData()
	})
}

// StateHomes returns the folders in which the node can keep its copy of the site's state now, the best first.
func (reg *Registry) StateHomes(ctx context.Context) (dirs []string) {
	if reg.awaitLoad(ctx) != nil {
		return nil
	}
	for _, d := range reg.ownDisks() {
		dirs = append(dirs, reg.stateDirOn(d))
	}
	return dirs
}

// StateFolders returns where the disks that are there may have copies of this lineage.
func (reg *Registry) StateFolders(ctx context.Context) (dirs []string) {
	if reg.awaitLoad(ctx) != nil {
		return nil
	}
	for _, d := range reg.disks.all() {
		if state, _ := d.state(); !state.Away() && d.outlastsData() {
			dirs = append(dirs, reg.stateDirOn(d))
		}
	}
	return dirs
}

// EarlierStateFolders returns where the disks that are there have copies of the site's other lineages.
func (reg *Registry) EarlierStateFolders() (dirs []string) {
	for _, d := range reg.disks.all() {
		if d.present() {
			all := StateDirs(d.fs, []string{d.path}, reg.cfg.Owner)
			dirs = append(dirs, slices.DeleteFunc(all, func(dir string) bool { return dir == reg.stateDirOn(d) })...)
		}
	}
	return dirs
}

// stateWrite is the outcome of a WriteState.
type stateWrite struct {
	disk *disk
	err  error
}

// WriteState does some writing in one of the StateHomes, in its disk's turn. It gives up,
// but can't call that off, if the disk's writes hang. The disk's status shows a failure.
func (reg *Registry) WriteState(ctx context.Context, dir string, background bool, work func() error) error {
	d := reg.diskOf(dir)
	if d == nil {
		return fmt.Errorf("the disk of %s is out of use", dir)
	}
	err := d.change(ctx, background, work)
	reg.lastStateWrite.Store(&stateWrite{d, err})
	return err
}

// InTurn is WriteState for work whose failure is no fault of the disk.
func (reg *Registry) InTurn(ctx context.Context, dir string, work func() error) error {
	if d := reg.diskOf(dir); d != nil {
		return d.change(ctx, false, work)
	}
	return fmt.Errorf("the disk of %s is out of use", dir)
}

// diskOf returns the disk that has one of the StateHomes, or nil if that is out of use.
func (reg *Registry) diskOf(dir string) *disk {
	for _, d := range reg.disks.all() {
		if d.present() && strings.HasPrefix(dir, d.label()) {
			return d
		}
	}
	return nil
}

// StateReserve returns how much room to set aside for changes to the copy in one of the StateHomes. That is a hundredth
// of the node's shards, since more data takes more deletes, and never more than a hundredth of the disk.
func (reg *Registry) StateReserve(dir string) int64 {
	const least, most = 4 << 20, 1 << 30
	home := reg.diskOf(dir)
	if home == nil {
		return 0
	}
	var used int64
	for _, d := range reg.disks.all() {
		used += d.used()
	}
	return min(max(used/100, least), most, home.largest.Load()/100)
}

// FreeAt returns the room for new data on the disk of one of the StateHomes.
func (reg *Registry) FreeAt(dir string) int64 { return reg.disks.rooms()[reg.diskOf(dir)].free }

// UnusedAt returns all that the file system of one of the StateHomes has left, which includes collection's reserve.
func (reg *Registry) UnusedAt(dir string) int64 {
	if d := reg.diskOf(dir); d != nil {
		if usage, err := d.fs.GetDiskUsage(d.path); err == nil {
			return int64(usage.AvailBytes)
		}
	}
	return unlimited // A disk that does not say is not known to be full.
}

// PruneState deletes this lineage's files of the site's state, on all disks, but for those to keep.
func (reg *Registry) PruneState(keep func(path string) bool) (err error) {
	for _, d := range reg.disks.all() {
		if state, _ := d.state(); state == Working || state == Draining {
			err = errors.Join(err, reg.pruneState(d, keep))
		}
	}
	return err
}

// ReleaseState is PruneState for the disks that are being removed. None of them is drained while it has a file to keep.
func (reg *Registry) ReleaseState(keep func(path string) bool) {
	for _, d := range reg.disks.all() {
		released := d.draining.Load() && d.present()
		if released {
			_ = reg.pruneState(d, func(path string) bool { // A disk that takes no writes may leave with its files.
				kept := keep(path)
				released = released && !kept
				return kept
			})
		}
		d.released.Store(released)
	}
}

// awaitsRelease reports whether a disk has files of the site's state that ReleaseState has not let go.
func (reg *Registry) awaitsRelease(d *disk) bool {
	names, _ := d.fs.List(reg.stateDirOn(d)) // Most disks have no such folder.
	return len(names) > 0 && !d.released.Load()
}

func (reg *Registry) pruneState(d *disk, keep func(path string) bool) error {
	names, err := d.fs.List(reg.stateDirOn(d))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, name := range names {
		if path := d.fs.PathJoin(reg.stateDirOn(d), name); !keep(path) {
			err = errors.Join(err, d.fs.Remove(path))
		}
	}
	return err
}

// HasRoom reports whether some disk has room for a run of new shards.
func (reg *Registry) HasRoom() bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(reg.disks.rooms())), func(r room) bool { return r.free >= runSize })
}
