package proc

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"

	"golang.org/x/sync/errgroup"
)

// janitor removes a folder. Dying children may still be writing, and
// restored folders may be read-only, hence the second try.
const janitor = `rm -rf -- "$1" 2>/dev/null || { sleep 1; chmod -R u+rwx -- "$1"; rm -rf -- "$1"; }`

// Scratch makes a new folder inside parent (the temporary folder if empty), and
// returns its absolute path and a function that removes it. Unless keep is set,
// it is removed even if the lab is killed; with keep, the function does nothing.
func Scratch(parent string, keep bool) (dir string, remove func() error, err error) {
	if parent == "" {
		parent = os.TempDir()
	}
	if parent, err = filepath.Abs(parent); err != nil {
		return "", nil, err
	}
	if err := os.MkdirAll(parent, 0o700); err != nil {
		return "", nil, err
	}
	if dir, err = os.MkdirTemp(parent, "meshvault-lab-"); err != nil || keep {
		return dir, func() error { return nil }, err
	}
	removeNow, err := AtExit(janitor, dir)
	if err != nil {
		return "", nil, errors.Join(err, os.Remove(dir))
	}
	return dir, func() error {
		clearOut(dir)
		return removeNow()
	}, nil
}

// AtExit runs a shell script, with arg as $1, when the returned function is called or else when the lab dies.
func AtExit(script, arg string) (runNow func() error, err error) {
	cmd := exec.Command("sh", "-c", "read _; "+script, "janitor", arg)
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	lifeline, err := cmd.StdinPipe()
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		return nil, err
	}
	return func() error { return errors.Join(lifeline.Close(), cmd.Wait()) }, nil
}

// clearOut does most of the janitor's work in parallel, and leaves the failures to it.
func clearOut(dir string) {
	const depth = 4
	var removals errgroup.Group
	removals.SetLimit(32)
	var descend func(dir string, levels int)
	descend = func(dir string, levels int) {
		entries, _ := os.ReadDir(dir)
		for _, entry := range entries {
			if path := filepath.Join(dir, entry.Name()); entry.IsDir() && levels > 1 {
				descend(path, levels-1)
			} else {
				removals.Go(func() error { return os.RemoveAll(path) })
			}
		}
	}
	descend(dir, depth)
	_ = removals.Wait()
}
