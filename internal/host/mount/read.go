//go:build linux || darwin

package mount

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/meshvault/meshvault/internal/host/browse"
)

// A trip from the reader through the kernel to this process costs far more than a
// small file's bytes. So files are opened and closed without one, and a read puts
// the files that will be read next into the kernel's cache.

// Open tells Linux that it need never ask again.
func (n *node) Open(context.Context, uint32) (fs.FileHandle, uint32, syscall.Errno) {
	if runtime.GOOS == "linux" {
		return nil, 0, syscall.ENOSYS
	}
	return nil, fuse.FOPEN_KEEP_CACHE, fs.OK
}

// Flush does the same.
func (n *node) Flush(context.Context, fs.FileHandle) syscall.Errno { return syscall.ENOSYS }

func (n *node) Read(ctx context.Context, _ fs.FileHandle, dest []byte, offset int64) (fuse.ReadResult, syscall.Errno) {
	ctx, done := n.fsys.untilKilled(ctx)
	defer done()
	if err := n.omission(); err != nil {
		return nil, n.fsys.errno(ctx, err)
	}
	foreseen := n.announce(&n.files)
	size, err := n.reader().ReadAt(ctx, dest, uint64(offset))
	if err != nil {
		return nil, n.fsys.errno(ctx, fmt.Errorf("%s: %w", n.Path(nil), err))
	}
	n.up.handOver(ctx, foreseen)
	return fuse.ReadResultData(dest[:size]), fs.OK
}

func (n *node) reader() *browse.File {
	if n.file.Load() == nil {
		n.file.CompareAndSwap(nil, browse.OpenFile(n.fsys.lifetime, n.src, n.path(), n.entry, &n.fsys.window))
	}
	return n.file.Load()
}

// handOver gives the kernel the content of files in the folder n. For those that it
// leaves out, the kernel asks as usual.
func (n *node) handOver(ctx context.Context, names []string) {
	var files []*node
	for _, name := range names {
		// A file that is announced hands over no others, so no two reads wait for each other.
		if child := n.GetChild(name); child != nil {
			if file, ok := child.Operations().(*node); ok && file.entry.Carried == nil && !file.entry.Changed && !file.announced.Swap(true) {
				files = append(files, file)
			}
		}
	}
	select {
	case n.fsys.handing <- struct{}{}:
		defer func() { <-n.fsys.handing }()
	default:
		return
	}
	var data []byte
	for _, file := range files {
		data = slices.Grow(data[:0], int(file.entry.Size))[:file.entry.Size]
		if _, err := browse.OpenFile(n.fsys.lifetime, file.src, file.path(), file.entry, &n.fsys.window).ReadAt(ctx, data, 0); err != nil {
			return
		}
		_ = file.WriteCache(0, data)
	}
}
