package seed

import (
	"context"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/meshvault/meshvault/internal/sectors"
)

// folioFile has one bad sector. Unless a read is direct, the 2 MiB around that fail with it, as on ext4 with large folios.
type folioFile struct {
	fs.MemRegularFile
	bad int64
}

func (f *folioFile) Open(_ context.Context, flags uint32) (fs.FileHandle, uint32, syscall.Errno) {
	unit := int64(2 << 20)
	if flags&syscall.O_DIRECT != 0 {
		unit = sectors.Size
	}
	return &unit, fuse.FOPEN_DIRECT_IO, 0
}

func (f *folioFile) Read(ctx context.Context, h fs.FileHandle, dest []byte, offset int64) (fuse.ReadResult, syscall.Errno) {
	if unit := *h.(*int64); offset/unit <= f.bad/unit && f.bad/unit <= (offset+int64(len(dest))-1)/unit {
		return nil, syscall.EIO
	}
	return f.MemRegularFile.Read(ctx, h, dest, offset)
}

func TestABadSectorCostsOneBlockWhereTheCacheFailsFarMore(t *testing.T) {
	path := packsPath(writeDisk(t).dir, 0)
	data, err := os.ReadFile(path)
	check(t, err)
	for _, bad := range []int64{100_000, 2_500_000, int64(len(data)) - 50_000} {
		dir, root := t.TempDir(), new(fs.Inode)
		server, err := fs.Mount(dir, root, &fs.Options{MountOptions: fuse.MountOptions{DirectMount: true}, OnAdd: func(ctx context.Context) {
			file := &folioFile{MemRegularFile: fs.MemRegularFile{Data: data}, bad: bad}
			root.AddChild(filepath.Base(path), root.NewPersistentInode(ctx, file, fs.StableAttr{}), false)
		}})
		if err != nil {
			t.Skipf("can't mount FUSE: %v", err)
		}
		if blocks := countBlocks(t, dir); blocks != testBlocks-1 {
			t.Errorf("with a bad sector at %d, %d of %d blocks were read", bad, blocks, testBlocks)
		}
		check(t, server.Unmount())
	}
}
