package shard

import (
	"cmp"
	"encoding/json"
	"errors"
	"io/fs"
	"slices"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/meshvault/meshvault/internal/site/vfsutil"
)

const (
	// AsidePrefix begins the name of each folder, in the data folder, that SetAside is given.
	AsidePrefix = "set-aside-"
	// unlinkedFile is in such a folder until the store has links to its shards.
	unlinkedFile = "shards.unlinked"
)

// SetAside has move take a closed store's folders from the data folder dir to aside. A disk that is mounted
// at shards/ stays in place, as every other disk does, and the node still knows which disks it has. It may be repeated.
func SetAside(files vfs.FS, dir, aside string, move func(name string) error) error {
	if err := vfsutil.WriteFile(files, files.PathJoin(aside, unlinkedFile), nil); err != nil {
		return err
	}
	err := move(defaultDir)
	mounted := errors.Is(err, syscall.EBUSY)
	if err != nil && !mounted {
		return err
	}
	if err := errors.Join(move(flashDir), move(mapDir)); err != nil {
		return err
	}
	var registry map[string]registered
	text, err := vfsutil.ReadFile(files, files.PathJoin(dir, registryFile))
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !vfsutil.IsDiskFault(err) {
		return err
	} else if err != nil || json.Unmarshal(text, &registry) != nil {
		return move(registryFile)
	}
	if err := vfsutil.WriteFile(files, files.PathJoin(aside, registryFile), text); err != nil {
		return err
	}
	for path, was := range registry {
		was.Unclaimed, was.Unmapped = true, true
		registry[path] = was
	}
	first := files.PathJoin(dir, defaultDir)
	followDataFolder(files, registry, dir)
	if was, known := registry[first]; known && !mounted {
		delete(registry, first)
		if !was.Draining { // The node takes the empty folder for a new disk.
			if err := vfsutil.MakeDir(files, first); err != nil {
				return err
			}
		}
	}
	if text, err = json.MarshalIndent(registry, "", "  "); err != nil {
		return err
	}
	return vfsutil.WriteFile(files, files.PathJoin(dir, registryFile), text)
}

// linkSetAside gives the store hard links to the shards that were set aside, since the history that the site
// goes on with may need them too. The abandoned one keeps them all: the store deletes only its own links, and
// punches no hole in a file that has another. What fails is tried again at the next start.
func (s *Store) linkSetAside() error {
	names, err := s.fs.List(s.cfg.Dir)
	var unlinked []string
	for _, name := range names {
		if !strings.HasPrefix(name, AsidePrefix) {
			continue
		}
		aside := s.fs.PathJoin(s.cfg.Dir, name)
		mark := s.fs.PathJoin(aside, unlinkedFile)
		if _, unmarked := s.fs.Stat(mark); unmarked != nil {
			continue
		}
		failure := s.linkShards(aside)
		if failure == nil {
			failure = errors.Join(s.fs.Remove(mark), vfsutil.SyncDir(s.fs, aside))
		} else {
			unlinked = append(unlinked, s.fs.PathJoin(aside, defaultDir))
		}
		err = errors.Join(err, failure)
	}
	s.unlinked.Store(&unlinked)
	return err
}

// Unlinked returns the folders of shards that were set aside, and that the store can use only once they are added as disks.
func (s *Store) Unlinked() []string {
	folders := s.unlinked.Load()
	if folders == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(*folders), func(path string) bool {
		_, err := s.fs.Stat(s.fs.PathDir(path))
		return errors.Is(err, fs.ErrNotExist) || s.disks.at(path) != nil
	})
}

// linkShards links the volumes of this lineage, and the files of the first release, which name none.
func (s *Store) linkShards(aside string) error {
	lineage, old := s.fs.PathBase(s.flash.disk.dir), s.fs.PathJoin(aside, defaultDir)
	volumes := s.fs.PathJoin(old, labelPrefix+s.cfg.Owner, lineage)
	err := linkFiles(s.fs, s.fs.PathJoin(aside, flashDir, lineage), s.flash.disk.dir)
	first := s.disks.at(s.defaultDisk())
	if first == nil || !first.present() { // Shards leave flash for the other disks, as they would have left that one.
		return errors.Join(err, linkFiles(s.fs, volumes, s.flash.disk.dir))
	}
	for bucket := range Buckets {
		err = cmp.Or(err, linkFiles(s.fs, s.legacy.folder(old, bucket), s.legacy.folder(first.path, bucket)))
	}
	return errors.Join(err, linkFiles(s.fs, volumes, first.dir))
}

// linkFiles links the files of one folder, if there are any, into another. It may be repeated.
func linkFiles(files vfs.FS, from, to string) error {
	names, err := files.List(from)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil || len(names) == 0 {
		return err
	}
	if err := vfsutil.MakeDir(files, to); err != nil {
		return err
	}
	for _, name := range names {
		if failure := files.Link(files.PathJoin(from, name), files.PathJoin(to, name)); !errors.Is(failure, fs.ErrExist) {
			err = cmp.Or(err, failure)
		}
	}
	return errors.Join(err, vfsutil.SyncDir(files, to))
}
