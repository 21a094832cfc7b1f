package shard

import (
	"encoding/json"
	"errors"
	"io/fs"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/meshvault/meshvault/internal/site/vfsutil"
)

// SetAside has move take a closed store's folders from the data folder dir to aside. A disk that is mounted
// at shards/ stays in place, as every other disk does, and the node still knows which disks it has. It may be repeated.
func SetAside(files vfs.FS, dir, aside string, move func(name string) error) error {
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
