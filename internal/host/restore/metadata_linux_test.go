package restore

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/meshvault/meshvault/internal/format/manifest"
	mt "github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
)

// These are in the kernel's encodings.
const (
	capNetRaw = "\x01\x00\x00\x02\x00\x20\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00"
	// user::r--, user:77:r--, group::---, mask::r--, other::---
	readOnlyACL = "\x02\x00\x00\x00\x01\x00\x04\x00\xff\xff\xff\xff\x02\x00\x04\x00\x4d\x00\x00\x00" +
		"\x04\x00\x00\x00\xff\xff\xff\xff\x10\x00\x04\x00\xff\xff\xff\xff\x20\x00\x00\x00\xff\xff\xff\xff"
)

// exact checks an entry's metadata with plain system calls.
func (f *fixture) exact(path string, want manifest.Entry) {
	f.t.Helper()
	var st unix.Stat_t
	f.must(unix.Lstat(f.path(path), &st))
	var xattrs []manifest.Xattr
	buf := make([]byte, 4096)
	n, _ := unix.Llistxattr(f.path(path), buf)
	for _, name := range slices.Sorted(strings.FieldsFuncSeq(string(buf[:max(n, 0)]), func(r rune) bool { return r == 0 })) {
		if n, err := unix.Lgetxattr(f.path(path), name, buf); err == nil && !assignedBySystem(name) {
			xattrs = append(xattrs, manifest.Xattr{Name: name, Value: string(buf[:n])})
		}
	}
	if want.UID == 0 {
		want.UID, want.GID = uint32(os.Geteuid()), uint32(os.Getegid())
	}
	got := []any{st.Mode, st.Uid, st.Gid, st.Mtim.Sec, st.Mtim.Nsec, st.Rdev, xattrs}
	wanted := []any{want.UnixMode(), want.UID, want.GID, want.ModTime.Sec, int64(want.ModTime.Nsec), unix.Mkdev(want.Major, want.Minor), want.Xattrs}
	if !reflect.DeepEqual(got, wanted) {
		f.t.Errorf("%q: got %#v, want %#v", path, got, wanted)
	}
}

func needXattrs(t *testing.T) {
	if err := unix.Setxattr(t.TempDir(), "user.probe", nil, 0); err != nil {
		t.Skip("the temporary folder takes no attributes:", err)
	}
}

func TestMetadataIsExactAlsoWhenRunTwice(t *testing.T) {
	needXattrs(t)
	f := newFixture(t)
	with := func(item mt.Item, mode uint32, xattrs ...manifest.Xattr) mt.Item {
		item.Mode, item.Xattrs, item.ModTime = mode, xattrs, manifest.Time{Sec: -86400, Nsec: 123456789}
		return item
	}
	note := manifest.Xattr{Name: "user.note", Value: "\x00\xff"}
	tree := mt.Tree{
		"/ro":              with(mt.Dir(), 0o555, manifest.Xattr{Name: "system.posix_acl_default", Value: readOnlyACL}, note),
		"/ro/acl":          with(mt.File("x"), 0o440, manifest.Xattr{Name: "system.posix_acl_access", Value: readOnlyACL}, note),
		"/ro/caf\xe9\n":    with(mt.File("not UTF-8"), 0o6755),
		"/ro/fifo":         with(mt.Item{Entry: manifest.Entry{Type: manifest.FIFO}}, 0o620),
		"/ro/socket":       with(mt.Item{Entry: manifest.Entry{Type: manifest.Socket}}, 0o755),
		"/ro/link":         with(mt.Symlink("nowhere\xff"), 0o777),
		"/ro/ro":           with(mt.Dir(), 0o1500),
		"/ro/ro/no access": with(mt.File("x"), 0),
	}
	for round := range 3 {
		if round == 2 { // into the read-only folder, whose default ACL must not rub off
			tree["/ro/added"] = with(mt.File("x"), 0o644)
			tree["/ro/acl"] = with(mt.File("x"), 0o400, manifest.Xattr{Name: "user.other", Value: "1"})
		}
		f.restore(tree)
		f.expect(Inexact)
		for path, item := range tree {
			f.exact(path, item.Entry)
		}
	}
}

func TestOwnersCapabilitiesAndDevices(t *testing.T) {
	needXattrs(t)
	f := newFixture(t)
	tree := mt.Tree{
		"/ping": mt.File("x").With(func(e *manifest.Entry) {
			e.UID, e.GID, e.Mode, e.Xattrs = 1234, 5678, 0o6755, []manifest.Xattr{{Name: "security.capability", Value: capNetRaw}}
		}),
		"/link":   mt.Symlink("ping").With(func(e *manifest.Entry) { e.UID, e.GID = 4321, 8765 }),
		"/shadow": mt.File("x").With(func(e *manifest.Entry) { e.UID, e.GID, e.Mode = 1234, 42, 0o640 }),
		"/null":   {Entry: manifest.Entry{Type: manifest.CharDevice, Mode: 0o666, Major: 1, Minor: 3}},
	}
	f.restore(tree)
	if os.Geteuid() != 0 {
		// The content is there, and nobody gains this user's rights.
		f.expect(Inexact, "/link", "/null", "/ping", "/shadow")
		f.holds(mt.Tree{"/ping": tree["/ping"], "/link": tree["/link"], "/shadow": tree["/shadow"]})
		f.exact("/shadow", tree["/shadow"].With(func(e *manifest.Entry) { e.UID, e.Mode = 0, 0o600 }).Entry)
		f.exact("/ping", tree["/ping"].With(func(e *manifest.Entry) { e.UID, e.Mode, e.Xattrs = 0, 0o755, nil }).Entry)
		return
	}
	f.expect(Inexact)
	for path, item := range tree {
		f.exact(path, item.Entry)
	}

	f.opts.OwnersByName = true
	f.restore(mt.Tree{"/named": mt.File().With(func(e *manifest.Entry) { e.UID, e.User, e.GID, e.Group = 55, "root", 66, "no such group" })})
	if info, _ := os.Stat(f.path("named")); info.Sys().(*syscall.Stat_t).Uid != 0 || info.Sys().(*syscall.Stat_t).Gid != 66 {
		t.Errorf("by name: %+v", info.Sys())
	}
}

// Root is never refused anything, so it runs the other tests again as nobody.
func TestEverythingWithoutRoot(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("the other tests already run without root")
	}
	dir, err := os.MkdirTemp("", "unprivileged")
	if err != nil {
		t.Fatal(err)
	}
	defer os.RemoveAll(dir)
	program, err := os.ReadFile("/proc/self/exe")
	cmd := exec.Command(filepath.Join(dir, "test"))
	if err := errors.Join(err, os.WriteFile(cmd.Path, program, 0o755), os.Chown(dir, 65534, 65534)); err != nil {
		t.Fatal(err)
	}
	cmd.Dir, cmd.Env = dir, []string{"TMPDIR=" + dir}
	cmd.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: 65534, Gid: 65534}}
	if out, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
}

func TestHolesStayHolesAndAreNotRead(t *testing.T) {
	f := newFixture(t)
	const hole = 4 << 40 // reading two of these would take most of an hour
	f.restore(mt.Tree{"/image": mt.File(hole, "middle", hole)})
	var st unix.Stat_t
	f.must(unix.Stat(f.path("image"), &st))
	if st.Size != 2*hole+6 || st.Blocks > 1024 {
		t.Errorf("%d bytes in %d blocks", st.Size, st.Blocks)
	}
	f.run()
	f.expect(Unchanged, "/image")
}

func TestFewDescriptorsAreEnough(t *testing.T) {
	var limit syscall.Rlimit
	f := newFixture(t)
	f.must(syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit))
	defer func() { f.must(syscall.Setrlimit(syscall.RLIMIT_NOFILE, &limit)) }()
	f.must(syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: 256, Max: limit.Max}))
	tree := mt.Tree{}
	for i := range 1500 {
		tree[fmt.Sprintf("/%d/f", i)] = mt.File(fmt.Sprint(i))
	}
	f.restore(tree)
	if sum := f.run(); sum.Unchanged != 3000 {
		t.Errorf("a second run did %+v", sum)
	}
}

func TestFullDiskStopsTheRestoreAndSaysSo(t *testing.T) {
	f := newFixture(t)
	f.opts.Target = t.TempDir()
	if err := unix.Mount("tmpfs", f.opts.Target, "tmpfs", 0, "size=1m"); err != nil {
		t.Skip("a small file system needs privileges:", err)
	}
	defer func() { f.must(unix.Unmount(f.opts.Target, 0)) }() // which fails if a descriptor has leaked
	tree := mt.Tree{"/d/big": mt.File(big("a")...)}
	f.load(tree)
	if _, err := f.pass(t.Context(), Run); !errors.Is(err, unix.ENOSPC) {
		t.Fatalf("got %v", err)
	}
	f.must(unix.Mount("", f.opts.Target, "", unix.MS_REMOUNT, "size=8m"))
	f.run()
	f.holds(tree)
}

func TestAttributesThatFillABatchCostNoContent(t *testing.T) {
	f, tree := newFixture(t), mt.Tree{}
	long := []manifest.Xattr{{Name: "user.long", Value: strings.Repeat("x", 60_000)}} // It may well be inexact.
	for i := range 1200 {
		tree[fmt.Sprint("/", i)] = mt.File(fmt.Sprint("content ", i)).With(func(e *manifest.Entry) { e.Xattrs = long })
	}
	f.restore(tree)
	f.holds(tree)
}
