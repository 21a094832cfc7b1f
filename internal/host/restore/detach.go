package restore

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"runtime"

	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/host/disk/inuse"
	"github.com/meshvault/meshvault/internal/host/restore/dirfs"
)

// Detach calls take, which takes a name from what is no folder, unless that is a disk in use. Its guest would go on writing
// to a file that has no name. So a disk keeps a second name meanwhile, and gets its own back if a guest has just come.
// replace passes a disk that shows no user, but that nothing can prove idle.
func Detach(dir *dirfs.Dir, name string, old dirfs.Info, replace bool, take func() error) error {
	if old.Type != manifest.File || runtime.GOOS != "linux" {
		return take()
	}
	mayBeDisk, err := checkIdle(dir, name, old, replace)
	if err != nil {
		return err
	} else if !mayBeDisk {
		return take()
	}
	second := tempPrefix + rand.Text() + tempSuffix
	if dir.Link(dir, name, second) != nil { // Some file systems have no links.
		return take()
	}
	if err := take(); err != nil {
		return errors.Join(err, dir.Remove(second))
	}
	if _, err := checkIdle(dir, second, old, replace); err != nil {
		return errors.Join(err, dir.Rename(second, name))
	}
	return dir.Remove(second)
}

func checkIdle(dir *dirfs.Dir, name string, old dirfs.Info, replace bool) (mayBeDisk bool, _ error) {
	f, err := dir.OpenFile(name, os.O_RDONLY)
	if err == nil {
		defer f.Close()
		if now, err := dir.Opened(f).Stat(); err == nil { // The file may have changed since the restore looked at it.
			old = now
		}
	} else if errors.Is(err, os.ErrNotExist) {
		return false, nil
	}
	switch err = inuse.CheckDetached(f, old.ID.Device, old.ID.Inode, old.Size); {
	case errors.Is(err, inuse.ErrUnproven) && !replace:
		return true, fmt.Errorf("it may be a guest's disk, and %w; make sure that nothing uses it, and give --replace", err)
	case err != nil && !errors.Is(err, inuse.ErrUnproven):
		return true, err
	}
	return inuse.MayBeDisk(f, old.Size), nil
}

// foretellDetach is what Detach would say in a dry run.
func (r *restorer) foretellDetach(dir *dirfs.Dir, name string, old dirfs.Info) (err error) {
	if old.Type == manifest.File && runtime.GOOS == "linux" {
		_, err = checkIdle(dir, name, old, r.Replace)
	}
	return err
}

// unlink removes what is no folder, unless it is a disk in use.
func (r *restorer) unlink(dir *dirfs.Dir, name string) error {
	old, err := dir.Lstat(name)
	if err != nil {
		return err
	}
	return Detach(dir, name, old, r.Replace, func() error { return dir.Remove(name) })
}
