//go:build linux || darwin

package mount

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"

	"github.com/meshvault/meshvault/internal/wait"
)

// pruneBatch is how many inodes one message to the kernel names.
const pruneBatch = 512

// inodeEvictor bounds a mount's memory. Each inode that the kernel remembers takes
// about a kilobyte here, and left alone it forgets none until the whole machine
// is short of memory. So it is asked to drop all but the latest that are not in use.
type inodeEvictor struct {
	// root is set before run is called.
	root *fs.Inode
	// keep is how many of the latest nodes are left alone.
	keep int64
	// byName is set for a kernel that can only be told that a name is stale: Linux before 6.18.
	byName bool
	// made counts the nodes ever made, and swept those made before the last finished sweep began.
	made, swept atomic.Int64
	due         chan struct{}
}

func newInodeEvictor(keep int64) *inodeEvictor {
	return &inodeEvictor{keep: keep, due: make(chan struct{}, 1)}
}

// admit returns the serial number of a new node. It slows readers that outrun
// the sweeps, but must not wait for one, which may need a lock that they hold.
func (f *inodeEvictor) admit() int64 {
	serial := f.made.Add(1)
	behind := serial - f.swept.Load()
	if behind > f.keep {
		wait.Wake(f.due)
	}
	if behind > 3*f.keep {
		time.Sleep(time.Millisecond)
	}
	return serial
}

// run sweeps the tree whenever it has grown, until ctx ends.
func (f *inodeEvictor) run(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-f.due:
		}
		if made := f.made.Load(); made-f.swept.Load() > f.keep {
			old := older(nil, f.root, made-f.keep)
			if f.byName = f.byName || !prune(f.root, old); f.byName {
				invalidate(ctx, old)
			}
			f.swept.Store(made)
		}
	}
}

// known is one name that the kernel has for an inode.
type known struct {
	folder, inode *fs.Inode
	name          string
}

// older appends the nodes below folder that were made before a serial number, each after those inside it.
func older(list []known, folder *fs.Inode, serial int64) []known {
	for name, child := range folder.Children() {
		if child.IsDir() {
			list = older(list, child, serial)
		}
		if n, ok := child.Operations().(*node); ok && n.serial < serial {
			list = append(list, known{folder, child, name})
		}
	}
	return list
}

// prune has the kernel drop those of list that nothing uses, and reports whether it can.
func prune(root *fs.Inode, list []known) bool {
	for batch := range slices.Chunk(list, pruneBatch) {
		inodes := make([]*fs.Inode, len(batch))
		for i, k := range batch {
			inodes[i] = k.inode
		}
		if root.NotifyPrune(inodes) != fs.OK {
			return false
		}
	}
	return true
}

// invalidate drops names whether or not they are in use. What is open stays readable,
// but getcwd fails at or below a dropped name. So working folders are spared, and any
// other goes only in a sweep that finds nothing remembered inside it.
func invalidate(ctx context.Context, list []known) {
	working := workingFolders()
	occupied := map[*fs.Inode]bool{}
	for _, k := range list {
		if ctx.Err() != nil {
			return
		}
		occupied[k.folder] = true
		if k.inode.IsDir() {
			if occupied[k.inode] || len(k.inode.Children()) > 0 {
				continue
			}
			path := "/" + k.inode.Path(nil)
			if slices.ContainsFunc(working, func(dir string) bool { return strings.HasSuffix(dir, path) }) {
				continue
			}
		}
		_ = k.folder.NotifyEntry(k.name) // It fails if the name has gone already.
	}
}

// workingFolders returns those of the processes that this one may see.
func workingFolders() (dirs []string) {
	processes, _ := os.ReadDir("/proc")
	for _, p := range processes {
		if dir, err := os.Readlink(filepath.Join("/proc", p.Name(), "cwd")); err == nil {
			dirs = append(dirs, dir)
		}
	}
	slices.Sort(dirs)
	return slices.Compact(dirs)
}
