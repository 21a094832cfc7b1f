package shard

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/meshvault/meshvault/internal/site/vfsutil"
)

// What the store keeps under the data folder.
const (
	registryFile = "disks.json"
	defaultDir   = "shards"
	flashDir     = "flash"
	mapDir       = "shardmap"
)

// registered is what a node remembers of a disk, so that it can tell one that is
// missing from one that is new.
type registered struct {
	// Data is the data folder with which the disk was last used.
	Data string `json:"data"`
	// Mount is where the disk's file system was mounted.
	Mount string `json:"mount"`
	// Added says that the disk came by AddDisk, and so need not be on the command line.
	Added    bool `json:"added,omitempty"`
	Draining bool `json:"draining,omitempty"`
	// Legacy says that it has files of the first release, or should have, and Unclaimed that those may be of another
	// lineage. Awaited says that it has yet to be seen, and so have those files.
	Legacy    bool `json:"legacy,omitempty"`
	Unclaimed bool `json:"unclaimed,omitempty"`
	Awaited   bool `json:"awaited,omitempty"`
	// Unmapped says that it has not been seen since the map was set aside, which therefore can't say what is on it.
	Unmapped bool `json:"unmapped,omitempty"`
}

// Registry says which disks a node has, notices when they come and go, and remembers them between runs.
type Registry struct {
	*env
	disks    *diskSet
	newDisk  func(path string) *disk
	contents diskContents
	// lineage is set before the store counts as loaded.
	lineage        uint64
	lastStateWrite atomic.Pointer[stateWrite]

	// looking is held to examine or change the set of disks, and guards the rest.
	looking sync.Mutex
	given   []string
	known   map[string]registered
	saved   string
}

// diskContents is what the registry needs to know of the volumes.
type diskContents interface {
	// relist matches a disk's files with the volumes, and returns the slow rest of that job.
	relist(d *disk, there bool) func(context.Context) error
	holdsVolumes(d *disk) bool
	// missesVolumes reports whether a volume with shards is on no disk that is there.
	missesVolumes() bool
	// hasRegrouped reports whether shards have come or gone since Touched last said so.
	hasRegrouped() bool
}

// open finds the disks that the node was given and those that it had.
func (reg *Registry) open() error {
	text, err := vfsutil.ReadFile(reg.fs, reg.fs.PathJoin(reg.cfg.Dir, registryFile))
	if err == nil {
		err = json.Unmarshal(text, &reg.known)
	} else if !errors.Is(err, fs.ErrNotExist) && !vfsutil.IsDiskFault(err) {
		return fmt.Errorf("read which disks the node has: %w", err)
	}
	_, unmapped := reg.fs.Stat(reg.fs.PathJoin(reg.cfg.Dir, mapDir)) // The list is older than the map.
	lost := err != nil && (unmapped == nil || !errors.Is(err, fs.ErrNotExist))
	if lost {
		reg.log.Warn("can't read which disks this node had, and goes by those that it is given", "error", err)
	}
	disks, stop := reg.sound(slices.Concat([]string{reg.defaultDisk()}, reg.cfg.Disks, slices.Collect(maps.Keys(reg.known))))
	defer stop()
	if err != nil || reg.known == nil {
		reg.known = map[string]registered{}
		if reg.cfg.Used && !lost {
			reg.awaitLegacy(disks)
		} else if reg.cfg.Used {
			reg.known[reg.defaultDisk()] = registered{Data: reg.cfg.Dir} // It may be unmounted.
		}
	}
	for i := 0; lost && i < len(reg.cfg.Disks); i++ {
		// None can be taken for new, and only a mount point for one that is mounted.
		reg.known[reg.cfg.Disks[i]] = registered{Data: reg.cfg.Dir, Mount: reg.cfg.Disks[i]}
	}
	returning := len(reg.known) == 0 && slices.ContainsFunc(reg.cfg.Disks, func(path string) bool { return IsLabelled(disks[path].fs, path, reg.cfg.Owner) })
	for _, path := range reg.cfg.Disks {
		if _, known := reg.known[path]; known {
			continue
		}
		// The list has gone with the data folder. A disk that is not mounted is no new one. Beside a disk
		// that the node has used, any empty folder may be a mount point, and so is left to Adopt.
		if d := disks[path]; isUnmounted(d.fs, path, reg.cfg.Mounts[path]) ||
			returning && !reg.cfg.Used && !IsLabelled(d.fs, path, reg.cfg.Owner) && vfsutil.MakeDir(d.fs, path) == nil {
			reg.known[path] = registered{Data: reg.cfg.Dir, Mount: reg.cfg.Mounts[path], Unclaimed: !reg.cfg.Used}
		}
	}
	followDataFolder(reg.fs, reg.known, reg.cfg.Dir)
	if _, err := disks[reg.defaultDisk()].fs.Stat(reg.defaultDisk()); err == nil || errors.Is(err, errHung) || len(reg.cfg.Disks) == 0 && len(reg.known) == 0 {
		reg.given = append(reg.given, reg.defaultDisk())
	}
	reg.given = append(reg.given, reg.cfg.Disks...)
	reg.disks.list.Store(new([]*disk))
	for _, path := range slices.Concat(reg.given, slices.Sorted(maps.Keys(reg.known))) {
		if reg.disks.at(path) == nil {
			if err := reg.add(disks[path]); err != nil {
				return err
			}
		}
	}
	// Disks that the node is started with take the default one's place, but one that was added to it stays an addition.
	if slices.ContainsFunc(reg.cfg.Disks, func(path string) bool { return !reg.known[path].Added }) && !slices.Contains(reg.cfg.Disks, reg.defaultDisk()) {
		reg.given = reg.cfg.Disks
		if d := reg.disks.at(reg.defaultDisk()); d != nil {
			d.draining.Store(true)
		}
	}
	return reg.save()
}

// followDataFolder renames the default disk if it has moved with the data folder, which is now dir.
func followDataFolder(files vfs.FS, known map[string]registered, dir string) {
	for path, was := range maps.Clone(known) {
		if was.Data != dir && path == files.PathJoin(was.Data, defaultDir) {
			delete(known, path)
			known[files.PathJoin(dir, defaultDir)] = registered{Data: dir, Legacy: was.Legacy, Unclaimed: was.Unclaimed, Awaited: was.Awaited}
		}
	}
}

// add puts a folder to use. It makes and labels one that the node has never
// had, and changes nothing in any other. The caller holds reg.looking.
func (reg *Registry) add(d *disk) error {
	path := d.path
	was, known := reg.known[path]
	if known && was.Data != reg.cfg.Dir && !slices.Contains(reg.given, path) {
		d.folderMoved.Store(true)
		was.Added = false
	} else {
		was.Data = reg.cfg.Dir
	}
	was.Unclaimed = was.Unclaimed || !known && !reg.cfg.Used && hasLegacy(d.fs, path)
	d.legacy.unclaimed.Store(was.Unclaimed)
	c := reg.examine(d, was.Mount)
	if c.state == Foreign || c.state == Failed && !known {
		return fmt.Errorf("disk %s: %s", path, c.problem)
	}
	if !known && c.state != Working {
		if err := vfsutil.MakeDir(d.fs, d.label()); err != nil {
			return fmt.Errorf("disk %s: %w", path, err)
		}
		c = reg.examine(d, "")
	}
	if info, err := d.fs.Stat(d.label()); err == nil && c.state == Working {
		for _, other := range reg.disks.all() {
			if twin, err := other.fs.Stat(other.label()); err == nil && inode(info) != [2]uint64{} && inode(info) == inode(twin) {
				if known && !slices.Contains(reg.given, path) {
					delete(reg.known, path) // It is an earlier name of that disk.
					return nil
				}
				return fmt.Errorf("disks %s and %s are the same folder", other.path, path)
			}
		}
		if mount := vfsutil.MountPoint(d.fs, path); !d.reads.hangs() {
			was.Mount = mount
		}
	} else {
		reg.log.Error("a disk is out of use", "disk", path, "state", c.state, "reason", c.problem)
	}
	d.condition.Store(&c)
	d.draining.Store(was.Draining)
	reg.known[path] = was
	reg.disks.list.Store(new(append(slices.Clone(reg.disks.all()), d)))
	return nil
}

func (reg *Registry) save() error {
	text, err := json.MarshalIndent(reg.known, "", "  ")
	if err != nil || string(text) == reg.saved {
		return err
	}
	path := reg.fs.PathJoin(reg.cfg.Dir, registryFile)
	if found, _ := vfsutil.ReadFile(reg.fs, path); string(found) != string(text) {
		if err := vfsutil.WriteFile(reg.cfg.MapFS, path, text); err != nil {
			return err
		}
	}
	reg.saved = string(text)
	return nil
}

// AddDisk puts a folder to use while the node runs, and for good. It also calls
// off the removal of a disk, and takes an empty folder in place of a missing one.
func (reg *Registry) AddDisk(path string) error {
	if reg.disks.at(path) == nil {
		_, _ = reg.fs.GetDiskUsage(path) // Nothing watches it yet, so if it hangs, it must do so without the lock.
	}
	reg.looking.Lock()
	defer reg.looking.Unlock()
	if !reg.isLoaded() {
		return ErrStarting
	}
	d := reg.disks.at(path)
	if d == nil {
		if err := reg.add(reg.newDisk(path)); err != nil {
			return err
		}
		d = reg.disks.at(path)
		reg.place(d)
	} else if d.folderMoved.Store(false); reg.examine(d, "").state == Foreign {
		return fmt.Errorf("disk %s: %s", path, reg.examine(d, "").problem)
	} else if err := vfsutil.MakeDir(d.fs, d.label()); err != nil {
		return fmt.Errorf("disk %s: %w", path, err)
	}
	d.draining.Store(false)
	was := reg.known[path]
	was.Data, was.Mount, was.Draining = reg.cfg.Dir, vfsutil.MountPoint(d.fs, path), false
	was.Added = was.Added || !slices.Contains(reg.given, path)
	reg.known[path] = was
	return errors.Join(reg.save(), reg.look(d, true))
}

// RemoveDisk has a disk's shards moved to the node's other disks, after which
// the node forgets it. One that is away is forgotten once its shards are reconstructed.
func (reg *Registry) RemoveDisk(path string) error {
	reg.looking.Lock()
	defer reg.looking.Unlock()
	d := reg.disks.at(path)
	if d == nil {
		return fmt.Errorf("the node has no disk %s", path)
	}
	var free int64
	for _, room := range reg.disks.roomsWithout(d) {
		free += room.free
	}
	if free == 0 || free < d.used() {
		return fmt.Errorf("the node's other disks have no room for the shards of %s; add a disk first, or drain the node", path)
	}
	d.draining.Store(true)
	was := reg.known[path]
	was.Draining, was.Legacy = true, false
	reg.known[path] = was
	return reg.save()
}

// Adopt takes each Empty folder for a new disk. The removal of the old one ends with that, if the node is still given its path.
func (reg *Registry) Adopt() (err error) {
	reg.looking.Lock()
	defer reg.looking.Unlock()
	for _, d := range reg.disks.all() {
		was := reg.known[d.path]
		if d.condition.Load().state != Empty || d.draining.Load() && !slices.Contains(reg.given, d.path) || reg.examine(d, was.Mount).state != Empty {
			continue
		}
		if refusal := vfsutil.MakeDir(d.fs, d.label()); refusal != nil {
			if d.refusal.Swap(&refusal) == nil { // Its state says so from now on.
				err = errors.Join(err, refusal)
			}
			continue
		}
		reg.log.Warn("taking an empty folder for a new disk", "disk", d.path)
		d.draining.Store(false)
		was.Draining = false
		reg.known[d.path] = was
		err = errors.Join(err, reg.look(d, true), reg.save())
	}
	return err
}

// forgetSpentDisks forgets the disks that hold nothing and are not wanted any more.
// One that is still on the command line stays, as draining, so that the next
// start doesn't take it for new. The caller holds reg.looking.
func (reg *Registry) forgetSpentDisks() error {
	err := reg.noteLegacy()
	spent := func(d *disk) bool {
		switch {
		case len(reg.disks.all()) == 1:
			return false
		case reg.known[d.path].Legacy: // The map doesn't know of such files.
			return false
		case d.present():
			return d.draining.Load() && !d.legacy.exist.Load() && !reg.contents.holdsVolumes(d) && len(*d.earlier.Load()) == 0 && !reg.awaitsRelease(d)
		case reg.known[d.path].Unmapped && !d.unneeded.Load():
			return false
		}
		return !reg.contents.missesVolumes() && (d.draining.Load() || !reg.known[d.path].Added)
	}
	for _, d := range reg.disks.all() {
		if was := reg.known[d.path]; was.Unmapped && d.present() {
			was.Unmapped = false
			reg.known[d.path] = was
		}
		given, needless := slices.Contains(reg.given, d.path), spent(d)
		if d.spent.Store(needless && d.draining.Load()); given || !needless {
			continue
		}
		if d.present() {
			// Only empty folders go, so anything else stays.
			_, _, _ = d.fs.Remove(reg.stateDirOn(d)), d.fs.Remove(d.dir), d.fs.Remove(d.label())
			if d.path == reg.defaultDisk() {
				_ = d.fs.Remove(d.path)
			}
		}
		reg.log.Info("a disk holds nothing that the node needs, and is forgotten", "disk", d.path)
		delete(reg.known, d.path)
		reg.disks.list.Store(new(slices.DeleteFunc(slices.Clone(reg.disks.all()), func(other *disk) bool { return other == d })))
	}
	return errors.Join(err, reg.save())
}
