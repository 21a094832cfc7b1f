//go:build linux

package backup_test

import (
	"context"
	"os"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/meshvault/meshvault/internal/host/backup"
)

// share is a folder on a faulty file server.
type share struct {
	fs.Inode
	// names are listed, and then the listing ends in cut. Only "whole" and "short" can be found.
	names []string
	cut   syscall.Errno
	// asked counts the questions about the folder itself.
	asked atomic.Int64
}

func (s *share) Getattr(_ context.Context, _ fs.FileHandle, out *fuse.AttrOut) syscall.Errno {
	s.asked.Add(1)
	out.Mode, out.Mtime = 0o755, 1
	return 0
}

func (s *share) Lookup(ctx context.Context, name string, out *fuse.EntryOut) (*fs.Inode, syscall.Errno) {
	size, ok := map[string]uint64{"whole": 4, "short": 400}[name]
	if !ok {
		return nil, syscall.ENOENT
	}
	out.Size = size
	return s.NewInode(ctx, &sharedFile{size: size}, fs.StableAttr{Ino: size}), 0
}

func (s *share) Readdir(context.Context) (fs.DirStream, syscall.Errno) {
	return &shareListing{s.names, s.cut}, 0
}

type shareListing struct {
	names []string
	cut   syscall.Errno
}

func (l *shareListing) HasNext() bool { return len(l.names) > 0 || l.cut != 0 }
func (l *shareListing) Close()        {}

func (l *shareListing) Next() (fuse.DirEntry, syscall.Errno) {
	if len(l.names) == 0 {
		return fuse.DirEntry{}, l.cut
	}
	name := l.names[0]
	l.names = l.names[1:]
	return fuse.DirEntry{Name: name, Mode: fuse.S_IFREG}, 0
}

// sharedFile has four bytes, whatever its size.
type sharedFile struct {
	fs.Inode
	size uint64
}

func (f *sharedFile) Getattr(_ context.Context, _ fs.FileHandle, out *fuse.AttrOut) syscall.Errno {
	out.Mode, out.Size = 0o644, f.size
	return 0
}

func (*sharedFile) Open(context.Context, uint32) (fs.FileHandle, uint32, syscall.Errno) {
	return nil, fuse.FOPEN_DIRECT_IO, 0
}

func (*sharedFile) Read(_ context.Context, _ fs.FileHandle, _ []byte, offset int64) (fuse.ReadResult, syscall.Errno) {
	return fuse.ReadResultData([]byte("data")[min(offset, 4):]), 0
}

// mount serves s as the folder "share", beside a plain file.
func (h *host) mount(s *share) {
	h.write("file", noise(1, 10))
	h.must(os.Mkdir(h.path("share"), 0o755))
	h.serve("share", s)
}

// serve mounts a file system on a folder. The test can start no process afterwards.
func (h *host) serve(name string, root fs.InodeEmbedder) {
	syscall.ForkLock.RLock() // A process that serves its own files may deadlock if it forks while one is open.
	h.Cleanup(syscall.ForkLock.RUnlock)
	never := time.Duration(0)
	_, err := fs.Mount(h.path(name), root, &fs.Options{
		AttrTimeout: &never, EntryTimeout: &never,
		MountOptions: fuse.MountOptions{DirectMountStrict: true, DisableReadDirPlus: true},
	})
	if err != nil {
		h.Skip("it needs root, and FUSE:", err)
	}
	h.Cleanup(func() { h.must(unix.Unmount(h.path(name), unix.MNT_FORCE|unix.MNT_DETACH)) })
}

func TestWhatAServerWithholdsIsReported(t *testing.T) {
	for name, c := range map[string]struct {
		share         *share
		named, marked string
	}{
		"a listed name":        {&share{names: []string{"unfindable", "whole"}}, "share/unfindable", "share"},
		"the end of a listing": {&share{names: []string{"whole"}, cut: syscall.ENOENT}, "share", "share"},
		"the end of a file":    {&share{names: []string{"short", "whole"}}, "share/short", "share/short"},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHost(t)
			h.mount(c.share)
			if result := h.save(); result.Snapshot.Snapshot.Omitted != 1 || !h.reported(backup.Omitted, c.named) || h.entry(c.marked).Omitted == "" {
				t.Errorf("%d omitted, after %v", result.Omitted.Load(), h.events)
			}
			if string(h.content(h.entry("share/whole"))) != "data" {
				t.Error("what could be read was not saved")
			}
		})
	}
}

func TestOnFUSEAFileThatReplacesOneOfItsSizeAndTimeIsSaved(t *testing.T) {
	for name, c := range map[string]struct {
		moved    string
		onServer bool
	}{"a file": {"d/f", false}, "a folder": {"d", false}, "by another client": {"d/f", true}} {
		t.Run(name, func(t *testing.T) {
			h := newHost(t)
			for path, text := range map[string]string{"a/d/f": "one", "m/trigger": "", "z/d/f": "two"} {
				h.write(path, []byte(text))
				h.must(os.Chtimes(h.path(path), time.Time{}, time.Unix(1e9, 0)))
				time.Sleep(tick) // With equal change times too, nothing on FUSE tells two files apart.
			}
			root, err := fs.NewLoopbackRoot(h.dir)
			h.must(err)
			where := h.dir
			if h.dir = t.TempDir(); !c.onServer {
				where = h.dir
			}
			h.serve("", root)
			h.options.Sources, h.adjust = []backup.Source{{Path: h.dir}}, (*backup.Backup).UseOneWorker
			h.during("m/trigger", func() {
				time.Sleep(tick)
				h.must(os.RemoveAll(where + "/a/" + c.moved))
				h.must(os.Rename(where+"/z/"+c.moved, where+"/a/"+c.moved))
			})
			h.saveWith(0, 0)
			h.expectContent("a/d/f", []byte("two"))
			h.expectDisplaced("1/a/d/f=one")
		})
	}
}

func TestServerOfAMountThatIsLeftOutIsNotAsked(t *testing.T) {
	for event, pattern := range map[string]string{"share/*": "", "share": "share/"} {
		t.Run(event, func(t *testing.T) {
			h, s := newHost(t), &share{}
			h.mount(s)
			_, err := os.Stat(h.path("share"))
			h.must(err)
			s.asked.Store(0)
			h.options.Exclude.OtherFileSystems = pattern == ""
			h.must(h.options.Exclude.Patterns.Add(pattern, false))
			if h.save(); s.asked.Load() != 0 || !h.reported(backup.Excluded, event) {
				t.Errorf("it was asked %d times, and the events are %v", s.asked.Load(), h.events)
			}
		})
	}
}
