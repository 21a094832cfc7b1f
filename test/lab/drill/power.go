package drill

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/meshvault/meshvault/test/lab/checker"
	"github.com/meshvault/meshvault/test/lab/mesh"
	"github.com/meshvault/meshvault/test/lab/proc"
)

// A real power cut needs each of a node's folders on an ext4 image of its own. The kernel then shuts
// those file systems down without another write, and the node starts again on what the images hold.

// These are EXT4_IOC_SHUTDOWN and EXT4_GOING_FLAGS_NOLOGFLUSH.
const shutDown, withoutFlush = 0x8004587d, 2

func imageOf(dir string) string { return dir + ".img" }

func succeed(name string, args ...string) error {
	_, err := proc.Here().Succeed(context.Background(), exec.Command(name, args...))
	return err
}

// mountImage makes the journal's own commits rare, so that only a sync makes a write durable.
func mountImage(dir string) error {
	return succeed("mount", "-o", "loop,noatime,noinit_itable,commit=600", imageOf(dir), dir)
}

// newImage mounts an empty file system on a new folder. Only what is written takes space.
func newImage(dir string) error {
	if err := errors.Join(os.Mkdir(dir, 0o700), succeed("mkfs.ext4", "-q", "-F", "-E", "lazy_journal_init=1,lazy_itable_init=1", imageOf(dir), "16G")); err != nil {
		return err
	}
	if err := mountImage(dir); err != nil {
		return err
	}
	return os.Remove(filepath.Join(dir, "lost+found"))
}

func dropImage(dir string) error {
	return errors.Join(unix.Unmount(dir, unix.MNT_DETACH), os.Remove(imageOf(dir)))
}

// CanCutPower reports whether this process may make, mount and shut down an image, trying it inside dir.
func CanCutPower(dir string) bool {
	probe := filepath.Join(dir, "power-probe")
	defer os.Remove(probe)
	err := newImage(probe)
	if err == nil {
		err = shutDownImage(probe)
	}
	return errors.Join(err, dropImage(probe)) == nil
}

func shutDownImage(dir string) error {
	// On any other folder, the call would stop the file system of the whole machine.
	var own, parent unix.Stat_t
	if err := errors.Join(unix.Stat(dir, &own), unix.Stat(filepath.Dir(dir), &parent)); err != nil || own.Dev == parent.Dev {
		return errors.Join(fmt.Errorf("no image is mounted at %s", dir), err)
	}
	f, err := os.Open(dir)
	if err != nil {
		return err
	}
	return errors.Join(unix.IoctlSetPointerInt(int(f.Fd()), shutDown, withoutFlush), f.Close())
}

// remountImage mounts a copy of an image that was shut down. Another mount namespace may still
// hold the dead file system, and a new mount of the same file would then be that one.
func remountImage(dir string) error {
	if err := succeed("cp", "--sparse=always", imageOf(dir), imageOf(aside(dir))); err != nil {
		return err
	}
	if err := errors.Join(dropImage(dir), os.Rename(imageOf(aside(dir)), imageOf(dir))); err != nil {
		return err
	}
	return mountImage(dir)
}

// cutRealPower moves nodes to images, cuts their power, and moves them back. Half of the time
// it first kills them, so that the cut also takes what they had left unsynced then.
func (l *lane) cutRealPower(ctx context.Context, e checker.Event, nodes ...*mesh.Node) error {
	defer func() { _ = eachFolder(dropImage)(nodes...) }() // for an early end; otherwise there is nothing to drop

	in := l.restart(e, 0, eachFolder(func(dir string) error {
		if err := errors.Join(os.Rename(dir, aside(dir)), newImage(dir)); err != nil {
			return err
		}
		return errors.Join(l.disks.Copy(aside(dir), dir), succeed("sync", "-f", dir), os.RemoveAll(aside(dir)))
	}), nodes...)
	kill := l.restart(e, 0, nil, nodes...)
	cut := l.restart(e, l.outage(), nil, nodes...)
	cut.strike = func() error {
		err := l.checkAlive(nodes...)
		each(nodes, (*mesh.Node).Pause)
		err = errors.Join(err, eachFolder(shutDownImage)(nodes...))
		each(nodes, (*mesh.Node).Kill)
		return errors.Join(err, eachFolder(remountImage)(nodes...))
	}
	out := l.restart(e, 0, eachFolder(func(dir string) error {
		return errors.Join(l.disks.Copy(dir, aside(dir)), dropImage(dir), l.putBack(dir))
	}), nodes...)
	in.prepares, kill.prepares, out.prepares = true, true, true

	steps := []step{in, cut, out}
	if oneIn(l.rng, 2) {
		steps = []step{in, kill, cut, out}
	}
	for _, s := range steps {
		if err := l.take(ctx, s); err != nil {
			return err
		}
		sleep(ctx, between(l.rng, time.Second, 3*time.Second)) // The load gets time to write.
	}
	return nil
}
