//go:build linux || darwin

package mount

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/host/acl"
	"github.com/meshvault/meshvault/internal/host/browse"
)

// tree is one snapshot, at one place in the index.
type tree struct {
	fsys *filesystem
	src  chunk.Source
	ino  uint64
	// files and folders fetch ahead of a reader that goes through the tree.
	files, folders browse.Sweep
	finger         manifest.Finger
}

func newTree(fsys *filesystem, src chunk.Source, root *manifest.Entry, ino uint64) *tree {
	return &tree{
		fsys: fsys, src: src, ino: ino,
		files:   browse.Sweep{Src: src, Root: root, Type: manifest.File, Window: &fsys.window},
		folders: browse.Sweep{Src: src, Root: root, Type: manifest.Dir, Window: &fsys.window},
	}
}

// inode derives an inode's number from its parent's and its name, so that it
// stays the same when the kernel forgets it and asks again.
func inode(parent uint64, name string) uint64 {
	sum := chunk.Sum(append(binary.LittleEndian.AppendUint64(nil, parent), name...))
	return binary.LittleEndian.Uint64(sum[:])>>1 | 2 // not reserved, nor one that go-fuse would choose
}

// node is an entry of a snapshot.
type node struct {
	fs.Inode
	*tree
	entry *manifest.Entry
	// up is the folder in which it was first found, and nil at the top.
	up                *node
	announced, warned atomic.Bool
	// file is set by the first read of a file.
	file atomic.Pointer[browse.File]
	// serial orders the nodes by when they were made.
	serial int64
}

// announce tells a sweep if the node is read for the first time, and returns what that foresees.
func (n *node) announce(s *browse.Sweep) (foreseen []string) {
	if n.up == nil || n.announced.Swap(true) {
		return nil
	}
	n.warnIfCarried()
	n.warnIfTorn()
	return s.Opened(n.fsys.lifetime, n.path(), n.up.entry, n.entry)
}

// warnIfCarried names the carried entry to which the node belongs, once. A file system has no way to tell the reader.
func (n *node) warnIfCarried() {
	for n != nil && n.entry.Carried == nil {
		n = n.up
	}
	if n != nil && !n.warned.Swap(true) {
		n.fsys.Warn(fmt.Errorf("%s: %s", n.Path(nil), browse.DescribeCarry(n.entry.Carried)))
	}
}

func (n *node) warnIfTorn() {
	if n.entry.Changed {
		n.fsys.Warn(fmt.Errorf("%s: %s", n.Path(nil), browse.Torn))
	}
}

// path returns where the node is in its snapshot.
func (n *node) path() string {
	var names []string
	for ; n.up != nil; n = n.up {
		names = append(names, n.entry.Name)
	}
	slices.Reverse(names)
	return "/" + strings.Join(names, "/")
}

func (n *node) newInode(ctx context.Context, parent *fs.Inode, ino uint64, out *fuse.EntryOut) *fs.Inode {
	n.serial = n.fsys.inodeEvictor.admit()
	out.SetAttrTimeout(treeTimeout)
	out.Attr = n.attr()
	return parent.NewInode(ctx, n, fs.StableAttr{Mode: out.Mode & syscall.S_IFMT, Ino: ino})
}

// attr keeps other users out of a folder that was reached through a symlink, since the folders that guarded it were not recorded.
func (n *node) attr() fuse.Attr {
	a := attr(n.entry)
	if acl.Unknown(n.entry.Xattrs) {
		a.Mode = acl.ModeIfUnknown(a.Mode)
	}
	if n.fsys.AllowOther && n.entry.Via != "" {
		a.Mode &^= 0o077
	}
	return a
}

func attr(e *manifest.Entry) fuse.Attr {
	size, sec := e.Size+uint64(len(e.Target)), uint64(e.ModTime.Sec)
	if (e.Type == manifest.File || e.Type == manifest.Unknown) && e.Omitted != "" {
		size = 1 // The kernel asks for no bytes of an empty file, and reading this one must fail.
	}
	return fuse.Attr{
		Mode: e.UnixMode(), Owner: fuse.Owner{Uid: e.UID, Gid: e.GID}, Nlink: max(1, e.Links),
		Size: size, Blocks: (size + 511) / 512, Blksize: 128 << 10, Rdev: uint32(unix.Mkdev(e.Major, e.Minor)),
		Atime: sec, Mtime: sec, Ctime: sec, Atimensec: e.ModTime.Nsec, Mtimensec: e.ModTime.Nsec, Ctimensec: e.ModTime.Nsec,
	}
}

// inodeOf gives the names of a hard-linked file one number, if they agree on what it is.
func (n *node) inodeOf(e *manifest.Entry) uint64 {
	if e.Link != 0 {
		return inode(n.ino, "/"+strconv.FormatUint(e.Link, 16)+fmt.Sprint(attr(e), e.Content, e.Target, e.Omitted))
	}
	return inode(n.StableAttr().Ino, e.Name)
}

func (n *node) child(ctx context.Context, e *manifest.Entry, out *fuse.EntryOut) *fs.Inode {
	out.SetEntryTimeout(treeTimeout)
	return (&node{tree: n.tree, entry: e, up: n}).newInode(ctx, &n.Inode, n.inodeOf(e), out)
}

func (n *node) Getattr(_ context.Context, _ fs.FileHandle, out *fuse.AttrOut) syscall.Errno {
	out.SetTimeout(treeTimeout)
	out.Attr = n.attr()
	return fs.OK
}

func (n *node) Lookup(ctx context.Context, name string, out *fuse.EntryOut) (*fs.Inode, syscall.Errno) {
	wait, done := n.fsys.untilKilled(ctx)
	defer done()
	e, err := n.finger.Find(wait, n.src, n.entry, name)
	if errors.Is(err, manifest.ErrNotFound) && n.entry.Omitted != "" {
		err = n.omission()
	}
	if err != nil {
		return nil, n.fsys.errno(wait, err)
	}
	return n.child(ctx, e, out), fs.OK
}

// omission returns an error if the backup could not read the node, or not all of it.
func (n *node) omission() error {
	if n.entry.Omitted == "" {
		return nil
	}
	return fmt.Errorf("%s was not backed up: %s", n.Path(nil), n.entry.Omitted)
}

func (n *node) Readlink(context.Context) ([]byte, syscall.Errno) {
	return []byte(n.entry.Target), n.fsys.errno(n.fsys.lifetime, n.omission())
}

func (n *node) Getxattr(_ context.Context, name string, dest []byte) (uint32, syscall.Errno) {
	for _, x := range acl.Unmarked(n.entry.Xattrs) {
		if x.Name == name {
			return reply(dest, x.Value)
		}
	}
	return 0, fs.ENOATTR
}

func (n *node) Listxattr(_ context.Context, dest []byte) (uint32, syscall.Errno) {
	names := ""
	for _, x := range acl.Unmarked(n.entry.Xattrs) {
		names += x.Name + "\x00"
	}
	return reply(dest, names)
}

func reply(dest []byte, value string) (uint32, syscall.Errno) {
	if copy(dest, value) < len(value) {
		return uint32(len(value)), syscall.ERANGE
	}
	return uint32(len(value)), fs.OK
}

func (n *node) OpendirHandle(context.Context, uint32) (fs.FileHandle, uint32, syscall.Errno) {
	return &openDir{node: n}, 0, fs.OK
}

// openDir lists a directory of any size in bounded memory.
type openDir struct {
	node *node
	next func() (*manifest.Entry, error, bool)
	stop func()
	// offset counts the entries that next has given. last is the latest.
	offset uint64
	last   *manifest.Entry
	// err stays, or a listing that failed would look complete at the next call.
	err error
}

func (d *openDir) Readdirent(context.Context) (*fuse.DirEntry, syscall.Errno) {
	n := d.node
	if d.next == nil {
		n.announce(&n.folders)
		d.next, d.stop = iter.Pull2(manifest.Entries(n.fsys.lifetime, manifest.Narrow(n.src), n.entry.Tree))
	}
	more := false
	if d.err == nil {
		d.last, d.err, more = d.next()
	}
	if d.err == nil && !more {
		d.err = n.omission()
	}
	if d.err != nil || !more {
		return nil, n.fsys.errno(n.fsys.lifetime, d.err)
	}
	d.offset++
	return &fuse.DirEntry{Name: d.last.Name, Mode: d.last.UnixMode(), Ino: n.inodeOf(d.last), Off: d.offset}, fs.OK
}

// Lookup serves the attributes that the kernel asks for along with a listing. Far into
// a large folder it declines, which lists only the name: they would be forgotten before use.
func (d *openDir) Lookup(ctx context.Context, name string, out *fuse.EntryOut) (*fs.Inode, syscall.Errno) {
	if d.offset > uint64(d.node.fsys.inodeEvictor.keep) {
		return nil, syscall.EAGAIN
	}
	if d.last == nil || d.last.Name != name {
		return d.node.Lookup(ctx, name, out)
	}
	return d.node.child(ctx, new(*d.last), out), fs.OK
}

func (d *openDir) Seekdir(ctx context.Context, offset uint64) syscall.Errno {
	if offset < d.offset || d.err != nil {
		d.Releasedir(ctx, 0)
		*d = openDir{node: d.node}
	}
	for d.offset < offset {
		if e, errno := d.Readdirent(ctx); e == nil {
			return errno
		}
	}
	return fs.OK
}

func (d *openDir) Releasedir(context.Context, uint32) {
	if d.stop != nil {
		d.stop()
	}
}

var _ = []any{
	fs.NodeGetattrer(&menu{}), fs.NodeReaddirer(&menu{}), fs.NodeLookuper(&menu{}),
	fs.NodeGetattrer(&node{}), fs.NodeLookuper(&node{}), fs.NodeReadlinker(&node{}), fs.NodeOpener(&node{}),
	fs.NodeGetxattrer(&node{}), fs.NodeListxattrer(&node{}), fs.NodeOpendirHandler(&node{}),
	fs.NodeReader(&node{}), fs.NodeFlusher(&node{}),
	fs.FileReaddirenter(&openDir{}), fs.FileLookuper(&openDir{}), fs.FileSeekdirer(&openDir{}), fs.FileReleasedirer(&openDir{}),
}
