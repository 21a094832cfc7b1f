package shard

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"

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

func (s *Store) defaultDisk() string { return s.fs.PathJoin(s.cfg.Dir, defaultDir) }

// openDisks finds the disks that the node was given and those that it had.
func (s *Store) openDisks() error {
	text, err := vfsutil.ReadFile(s.fs, s.fs.PathJoin(s.cfg.Dir, registryFile))
	if err == nil {
		err = json.Unmarshal(text, &s.registry)
	} else if !errors.Is(err, fs.ErrNotExist) && !vfsutil.IsDiskFault(err) {
		return fmt.Errorf("read which disks the node has: %w", err)
	}
	_, unmapped := s.fs.Stat(s.fs.PathJoin(s.cfg.Dir, mapDir)) // The list is older than the map.
	lost := err != nil && (unmapped == nil || !errors.Is(err, fs.ErrNotExist))
	if lost {
		s.log.Warn("can't read which disks this node had, and goes by those that it is given", "error", err)
	}
	disks, stop := s.sound(slices.Concat([]string{s.defaultDisk()}, s.cfg.Disks, slices.Collect(maps.Keys(s.registry))))
	defer stop()
	if err != nil || s.registry == nil {
		s.registry = map[string]registered{}
		if s.cfg.Used && !lost {
			s.awaitLegacy(disks)
		} else if s.cfg.Used {
			s.registry[s.defaultDisk()] = registered{Data: s.cfg.Dir} // It may be unmounted.
		}
	}
	for i := 0; lost && i < len(s.cfg.Disks); i++ {
		// None can be taken for new, and only a mount point for one that is mounted.
		s.registry[s.cfg.Disks[i]] = registered{Data: s.cfg.Dir, Mount: s.cfg.Disks[i]}
	}
	for _, path := range s.cfg.Disks {
		// The list has gone with the data folder. A disk that is not mounted is no new one.
		if _, known := s.registry[path]; !known && isUnmounted(disks[path].fs, path, s.cfg.Mounts[path]) {
			s.registry[path] = registered{Data: s.cfg.Dir, Mount: s.cfg.Mounts[path], Unclaimed: !s.cfg.Used}
		}
	}
	for path, was := range maps.Clone(s.registry) {
		if was.Data != s.cfg.Dir && path == s.fs.PathJoin(was.Data, defaultDir) { // It has moved with the data folder.
			delete(s.registry, path)
			s.registry[s.defaultDisk()] = registered{Data: s.cfg.Dir, Legacy: was.Legacy, Unclaimed: was.Unclaimed, Awaited: was.Awaited}
		}
	}
	if _, err := disks[s.defaultDisk()].fs.Stat(s.defaultDisk()); err == nil || errors.Is(err, errHung) || len(s.cfg.Disks) == 0 && len(s.registry) == 0 {
		s.given = append(s.given, s.defaultDisk())
	}
	s.given = append(s.given, s.cfg.Disks...)
	s.disks.Store(new([]*disk))
	for _, path := range slices.Concat(s.given, slices.Sorted(maps.Keys(s.registry))) {
		if s.diskAt(path) == nil {
			if err := s.addDisk(disks[path]); err != nil {
				return err
			}
		}
	}
	// Disks that the node is started with take the default one's place, but one that was added to it stays an addition.
	if slices.ContainsFunc(s.cfg.Disks, func(path string) bool { return !s.registry[path].Added }) && !slices.Contains(s.cfg.Disks, s.defaultDisk()) {
		s.given = s.cfg.Disks
		if d := s.diskAt(s.defaultDisk()); d != nil {
			d.draining.Store(true)
		}
	}
	return s.saveRegistry()
}

func (s *Store) diskList() []*disk { return *s.disks.Load() }

func (s *Store) diskAt(path string) *disk {
	disks := s.diskList()
	if i := slices.IndexFunc(disks, func(d *disk) bool { return d.path == path }); i >= 0 {
		return disks[i]
	}
	return nil
}

// addDisk puts a folder to use. It makes and labels one that the node has never
// had, and changes nothing in any other. The caller holds s.looking.
func (s *Store) addDisk(d *disk) error {
	path := d.path
	was, known := s.registry[path]
	if known && was.Data != s.cfg.Dir && !slices.Contains(s.given, path) {
		d.folderMoved.Store(true)
		was.Added = false
	} else {
		was.Data = s.cfg.Dir
	}
	was.Unclaimed = was.Unclaimed || !known && !s.cfg.Used && hasLegacy(d.fs, path)
	d.legacy.unclaimed.Store(was.Unclaimed)
	c := d.examine(was.Mount)
	if c.state == Foreign || c.state == Failed && !known {
		return fmt.Errorf("disk %s: %s", path, c.problem)
	}
	if !known && c.state != Working {
		if err := vfsutil.MakeDir(d.fs, d.label()); err != nil {
			return fmt.Errorf("disk %s: %w", path, err)
		}
		c = d.examine("")
	}
	if info, err := d.fs.Stat(d.label()); err == nil && c.state == Working {
		for _, other := range s.diskList() {
			if twin, err := other.fs.Stat(other.label()); err == nil && inode(info) != [2]uint64{} && inode(info) == inode(twin) {
				if known && !slices.Contains(s.given, path) {
					delete(s.registry, path) // It is an earlier name of that disk.
					return nil
				}
				return fmt.Errorf("disks %s and %s are the same folder", other.path, path)
			}
		}
		if mount := vfsutil.MountPoint(d.fs, path); !d.reads.hangs() {
			was.Mount = mount
		}
	} else {
		s.log.Error("a disk is out of use", "disk", path, "state", c.state, "reason", c.problem)
	}
	d.condition.Store(&c)
	d.draining.Store(was.Draining)
	s.registry[path] = was
	s.disks.Store(new(append(slices.Clone(s.diskList()), d)))
	return nil
}

func (s *Store) saveRegistry() error {
	text, err := json.MarshalIndent(s.registry, "", "  ")
	if err != nil || string(text) == s.savedRegistry {
		return err
	}
	path := s.fs.PathJoin(s.cfg.Dir, registryFile)
	if found, _ := vfsutil.ReadFile(s.fs, path); string(found) != string(text) {
		if err := vfsutil.WriteFile(s.cfg.MapFS, path, text); err != nil {
			return err
		}
	}
	s.savedRegistry = string(text)
	return nil
}

// AddDisk puts a folder to use while the node runs, and for good. It also calls
// off the removal of a disk, and takes an empty folder in place of a missing one.
func (s *Store) AddDisk(path string) error {
	if s.diskAt(path) == nil {
		_, _ = s.fs.GetDiskUsage(path) // Nothing watches it yet, so if it hangs, it must do so without the lock.
	}
	s.looking.Lock()
	defer s.looking.Unlock()
	if !s.isLoaded() {
		return ErrStarting
	}
	d := s.diskAt(path)
	if d == nil {
		if err := s.addDisk(s.newDisk(path)); err != nil {
			return err
		}
		d = s.diskAt(path)
		s.place(d)
	} else if d.folderMoved.Store(false); d.examine("").state == Foreign {
		return fmt.Errorf("disk %s: %s", path, d.examine("").problem)
	} else if err := vfsutil.MakeDir(d.fs, d.label()); err != nil {
		return fmt.Errorf("disk %s: %w", path, err)
	}
	d.draining.Store(false)
	was := s.registry[path]
	was.Data, was.Mount, was.Draining = s.cfg.Dir, vfsutil.MountPoint(d.fs, path), false
	was.Added = was.Added || !slices.Contains(s.given, path)
	s.registry[path] = was
	return errors.Join(s.saveRegistry(), s.look(d, true))
}

// RemoveDisk has a disk's shards moved to the node's other disks, after which
// the node forgets it. One that is away is forgotten once its shards are reconstructed.
func (s *Store) RemoveDisk(path string) error {
	s.looking.Lock()
	defer s.looking.Unlock()
	d := s.diskAt(path)
	if d == nil {
		return fmt.Errorf("the node has no disk %s", path)
	}
	var free int64
	for other, room := range s.rooms() {
		if other != d {
			free += room.free
		}
	}
	if free == 0 || free < d.used() {
		return fmt.Errorf("the node's other disks have no room for the shards of %s; add a disk first, or drain the node", path)
	}
	d.draining.Store(true)
	was := s.registry[path]
	was.Draining, was.Legacy = true, false
	s.registry[path] = was
	return s.saveRegistry()
}

// Adopt takes each Empty folder for a new disk. The removal of the old one ends with that, if the node is still given its path.
func (s *Store) Adopt() (err error) {
	s.looking.Lock()
	defer s.looking.Unlock()
	for _, d := range s.diskList() {
		was := s.registry[d.path]
		if d.condition.Load().state != Empty || d.draining.Load() && !slices.Contains(s.given, d.path) || d.examine(was.Mount).state != Empty {
			continue
		}
		if refusal := vfsutil.MakeDir(d.fs, d.label()); refusal != nil {
			if d.refusal.Swap(&refusal) == nil { // Its state says so from now on.
				err = errors.Join(err, refusal)
			}
			continue
		}
		s.log.Warn("taking an empty folder for a new disk", "disk", d.path)
		d.draining.Store(false)
		was.Draining = false
		s.registry[d.path] = was
		err = errors.Join(err, s.look(d, true), s.saveRegistry())
	}
	return err
}

// forgetSpentDisks forgets the disks that hold nothing and are not wanted any more.
// One that is still on the command line stays, as draining, so that the next
// start doesn't take it for new. The caller holds s.looking.
func (s *Store) forgetSpentDisks() error {
	err := s.noteLegacy()
	spent := func(d *disk) bool {
		switch {
		case slices.Contains(s.given, d.path), len(s.diskList()) == 1:
			return false
		case s.registry[d.path].Legacy: // The map doesn't know of such files.
			return false
		case d.present():
			return d.draining.Load() && !d.legacy.exist.Load() && len(s.volumesWhere(func(v *volume) bool { return v.disk == d })) == 0
		case s.registry[d.path].Unmapped && !d.unneeded.Load():
			return false
		}
		return len(s.volumesWhere(func(v *volume) bool { return v.disk == nil && v.Live > 0 && !v.Flash })) == 0 &&
			(d.draining.Load() || !s.registry[d.path].Added)
	}
	for _, d := range s.diskList() {
		if was := s.registry[d.path]; was.Unmapped && d.present() {
			was.Unmapped = false
			s.registry[d.path] = was
		}
		if !spent(d) {
			continue
		}
		if d.present() {
			_ = d.pruneState(func(string) bool { return false })
			// Only empty folders go, so anything else stays.
			_, _, _ = d.fs.Remove(d.stateDir()), d.fs.Remove(d.dir), d.fs.Remove(d.label())
			if d.path == s.defaultDisk() {
				_ = d.fs.Remove(d.path)
			}
		}
		s.log.Info("a disk holds nothing that the node needs, and is forgotten", "disk", d.path)
		delete(s.registry, d.path)
		s.disks.Store(new(slices.DeleteFunc(slices.Clone(s.diskList()), func(other *disk) bool { return other == d })))
	}
	return errors.Join(err, s.saveRegistry())
}
