//go:build linux || darwin

package mount

import (
	"cmp"
	"context"
	"maps"
	"path"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/host/fetch"
)

// snapshot is the little that a mount keeps of each snapshot.
type snapshot struct {
	id      record.ID
	root    chunk.Name
	time    time.Time
	order   uint64
	private bool
	// dataset has the names of its host and its dataset.
	dataset [2]string
}

func newSnapshot(r *record.Snapshot) *snapshot {
	return &snapshot{r.ID(), r.Root, r.Time, r.Order, mayBePrivate(r), [2]string{r.Host, r.Dataset}}
}

func (s *snapshot) date() string { return s.time.Local().Format(time.RFC3339) }

// compare is record.Snapshot.Compare, with ties broken by ID.
func (s *snapshot) compare(other *snapshot) int {
	age := func(s *snapshot) *record.Snapshot {
		return &record.Snapshot{Order: s.order, Time: s.time, Imported: s.order == 0}
	}
	return cmp.Or(age(s).Compare(age(other)), s.id.Compare(other.id))
}

// index maps the path of each folder above the snapshots to its entries.
type index map[string]map[string]choice

// choice is a snapshot, a symlink to one, or else another folder of the index.
type choice struct {
	*snapshot
	link  string
	scope *Scope
}

func (c choice) mode() uint32 {
	if c.link != "" {
		return syscall.S_IFLNK
	}
	return syscall.S_IFDIR
}

// folder returns the entries of a folder, making it and those above it.
func (x index) folder(dir string) map[string]choice {
	if x[dir] == nil {
		x[dir] = map[string]choice{}
		if dir != "/" {
			x.folder(path.Dir(dir))[path.Base(dir)] = choice{}
		}
	}
	return x[dir]
}

// givenNames has the snapshot that each folder and name was first given to. A program may be reading it there, so no other gets it.
type givenNames map[[2]string]record.ID

func (given givenNames) take(dir, name string, s *snapshot) string {
	if first, taken := given[[2]string{dir, name}]; !taken {
		given[[2]string{dir, name}] = s.id
	} else if first != s.id {
		name += "-" + s.id.String()
	}
	return name
}

func (x index) add(given givenNames, dir, name string, s *snapshot) string {
	name = given.take(dir, name, s)
	x.folder(dir)[name] = choice{snapshot: s}
	return name
}

// addDated adds s under its time. Which is latest never depends on that time.
func (x index) addDated(given givenNames, dir string, scope Scope, s *snapshot) {
	name := x.add(given, dir, s.date(), s)
	if latest := x[dir]["latest"]; latest.snapshot == nil || s.compare(latest.snapshot) > 0 {
		x[dir]["latest"] = choice{s, name, &scope}
	}
}

// dropAmbiguous takes "latest" out of each folder that has snapshots of several datasets, since the sites would refuse to choose.
func (x index) dropAmbiguous() {
	for _, entries := range x {
		latest := entries["latest"]
		for _, c := range entries {
			if latest.link != "" && c.dataset != latest.dataset {
				delete(entries, "latest")
				break
			}
		}
	}
}

// component makes any label into one name of a path.
func component(label string) string {
	if label == "" || label == "." || label == ".." {
		label += "_"
	}
	return "/" + strings.NewReplacer("/", "_", "\x00", "_").Replace(label)
}

// snapshots returns the index, which it renews when it has aged. While the site
// can't be reached, the old one serves.
func (fsys *filesystem) snapshots(ctx context.Context) (index, error) {
	fsys.mu.Lock()
	defer fsys.mu.Unlock()
	if time.Since(fsys.listed) < listTimeout {
		return fsys.index, nil
	}
	x := index{}
	for _, dir := range []string{"/ids", "/snapshots", "/hosts", "/datasets", "/tags"} {
		x.folder(dir)
	}
	for info, err := range fsys.Snapshots(ctx) {
		if err != nil && fsys.index == nil {
			return nil, err
		} else if err != nil {
			x = fsys.index
			break
		}
		r := &info.Snapshot
		s := newSnapshot(r)
		x.add(fsys.given, "/ids", s.id.Short(), s)
		x.addDated(fsys.given, "/snapshots", Scope{}, s)
		x.addDated(fsys.given, "/hosts"+component(r.Host), Scope{Host: r.Host}, s)
		x.addDated(fsys.given, "/datasets"+component(r.Host)+component(r.Dataset), Scope{Host: r.Host, Dataset: r.Dataset}, s)
		for _, tag := range r.Tags {
			x.addDated(fsys.given, "/tags"+component(tag), Scope{Tag: tag}, s)
		}
	}
	x.dropAmbiguous()
	fsys.index, fsys.listed = x, time.Now()
	return x, nil
}

// mayBePrivate reports whether the folder that is stored as "/" may have been closed to other users.
// The releases that did not record mount points did not record that either.
func mayBePrivate(s *record.Snapshot) bool {
	return s.Private || !s.KnowsMounts() && slices.ContainsFunc(s.Paths, func(source []byte) bool { return string(source) == "/" })
}

// find looks a name up in a folder of the index. Only the site can tell what the prefix of an ID means:
// the snapshot that is meant may be in the trash, or on its way.
func (fsys *filesystem) find(ctx context.Context, x index, dir, name string) (choice, bool) {
	if s, ok := fsys.admitted.Load([2]string{dir, name}); ok {
		return choice{snapshot: s.(*snapshot)}, true
	}
	if found, ok := x[dir][name]; ok || dir != "/ids" || len(name) < 4 {
		return found, ok
	}
	for _, c := range x[dir] {
		if id := c.id.String(); strings.HasPrefix(id, name) {
			return c, id == name || fsys.Resolve(ctx, name) == nil
		}
	}
	return choice{}, false
}

// menu is a folder of the index.
type menu struct {
	fs.Inode
	fsys *filesystem
	path string
}

func (m *menu) Getattr(_ context.Context, _ fs.FileHandle, out *fuse.AttrOut) syscall.Errno {
	out.Attr = fuse.Attr{Mode: 0o555, Nlink: 1, Owner: m.fsys.owner}
	return fs.OK
}

func (m *menu) Readdir(ctx context.Context) (fs.DirStream, syscall.Errno) {
	x, err := m.fsys.snapshots(m.fsys.lifetime)
	var list []fuse.DirEntry
	for _, name := range slices.Sorted(maps.Keys(x[m.path])) {
		list = append(list, fuse.DirEntry{Name: name, Mode: x[m.path][name].mode()})
	}
	return fs.NewListDirStream(list), m.fsys.errno(ctx, err)
}

func (m *menu) Lookup(ctx context.Context, name string, out *fuse.EntryOut) (*fs.Inode, syscall.Errno) {
	x, err := m.fsys.snapshots(m.fsys.lifetime)
	c, ok := m.fsys.find(m.fsys.lifetime, x, m.path, name)
	if !ok {
		return nil, m.fsys.errno(ctx, cmp.Or(err, manifest.ErrNotFound))
	}
	out.SetEntryTimeout(listTimeout)
	out.Attr = fuse.Attr{Mode: 0o555, Nlink: 1, Owner: m.fsys.owner}
	where := path.Join(m.path, name)
	switch {
	case c.link != "":
		out.Size = uint64(len(c.link))
		link := &latestLink{MemSymlink: fs.MemSymlink{Attr: out.Attr}, fsys: m.fsys, dir: m.path, listed: c}
		return m.NewInode(ctx, link, fs.StableAttr{Mode: c.mode(), Ino: inode(0, where+"/"+c.link)}), fs.OK
	case c.snapshot == nil:
		return m.NewInode(ctx, &menu{fsys: m.fsys, path: where}, fs.StableAttr{Mode: c.mode(), Ino: inode(0, where)}), fs.OK
	}
	root := manifest.Root(c.root)
	root.ModTime, root.UID, root.GID = manifest.TimeOf(c.time), m.fsys.owner.Uid, m.fsys.owner.Gid
	if c.private {
		root.Mode = 0o700
	}
	own := m.fsys.Source(c.id)
	src := fetch.Announcing(own, c.root, m.fsys.cache.Over(m.fsys.lifetime, own))
	top := &node{tree: newTree(m.fsys, src, root, inode(0, where+"/"+c.id.String())), entry: root}
	return top.newInode(ctx, &m.Inode, top.ino, out), fs.OK
}
