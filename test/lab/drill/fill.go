package drill

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/meshvault/meshvault/test/lab/checker"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

// roomy is the size of a small disk before it fills. Only what is used takes memory.
const roomy = 64 << 30

func mountDisk(dir string, size uint64, flags uintptr) error {
	if err := unix.Mount("meshvault-drill", dir, "tmpfs", flags, fmt.Sprintf("size=%d,mode=0700", size)); err != nil {
		return fmt.Errorf("mount a tmpfs at %s: %w", dir, err)
	}
	return nil
}

// CanMount reports whether this process may mount the small disks that it fills, trying it inside dir.
func CanMount(dir string) bool {
	probe, err := os.MkdirTemp(dir, "mount")
	if err != nil {
		return false
	}
	defer os.Remove(probe)
	return mountDisk(probe, roomy, 0) == nil && unix.Unmount(probe, 0) == nil
}

// fill leaves one node next to no space.
func (l *lane) fill(ctx context.Context) error {
	node := l.victim(ctx)
	return l.squeeze(ctx, on(node, checker.NodeDown), on(node, checker.NodeHurt), 64<<10, node)
}

// fillSite leaves every node little or nothing. The site should refuse backups and go on serving.
func (l *lane) fillSite(ctx context.Context) error {
	return l.squeeze(ctx, wholeSite(checker.SiteDown), wholeSite(checker.SiteFull), pick(l.rng, []uint64{0, 24 << 20}), l.site.Nodes...)
}

// squeeze moves nodes to file systems of their own, shrinks those for a while
// until only free bytes are left, and moves the nodes back.
func (l *lane) squeeze(ctx context.Context, moving, full checker.Event, free uint64, nodes ...*mesh.Node) error {
	filling := step{Event: full, hold: l.outage() + 3*time.Second}
	if l.Simulator != nil {
		filling.strike = func() error {
			return eachFolder(func(dir string) error { return l.Simulator.Limit(dir, int64(free)) })(nodes...)
		}
		filling.undo = func() error {
			return eachFolder(func(dir string) error { return l.Simulator.Limit(dir, roomy) })(nodes...)
		}
		return l.take(ctx, filling)
	}
	unmount := func(dir string) error { return unix.Unmount(dir, unix.MNT_DETACH) }
	defer func() { _ = eachFolder(unmount)(nodes...) }() // for an early end; otherwise there is nothing to unmount

	in := l.restart(moving, 0, eachFolder(func(dir string) error {
		if err := errors.Join(os.Rename(dir, aside(dir)), os.Mkdir(dir, 0o700), mountDisk(dir, roomy, 0)); err != nil {
			return err
		}
		return errors.Join(l.disks.Copy(aside(dir), dir), os.RemoveAll(aside(dir)))
	}), nodes...)
	out := l.restart(moving, 0, eachFolder(func(dir string) error {
		return errors.Join(l.disks.Copy(dir, aside(dir)), unmount(dir), l.putBack(dir))
	}), nodes...)
	in.prepares, out.prepares = true, true
	filling.strike = func() error { return eachFolder(func(dir string) error { return shrink(dir, free) })(nodes...) }
	filling.undo = func() error {
		return eachFolder(func(dir string) error { return mountDisk(dir, roomy, unix.MS_REMOUNT) })(nodes...)
	}
	for _, s := range []step{in, filling, out} {
		if err := l.take(ctx, s); err != nil {
			return err
		}
	}
	return nil
}

// shrink leaves a tmpfs with so many free bytes. The kernel refuses a size
// below what is in use, which a node may have just outgrown.
func shrink(dir string, free uint64) (err error) {
	for range 10 {
		var disk unix.Statfs_t
		if err = unix.Statfs(dir, &disk); err != nil {
			return err
		}
		if err = mountDisk(dir, (disk.Blocks-disk.Bfree)*uint64(disk.Bsize)+free, unix.MS_REMOUNT); err == nil {
			break
		}
	}
	return err
}
