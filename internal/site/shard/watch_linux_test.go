package shard

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meshvault/internal/format/pack"
)

func TestTheWatchReportsOnlyWhatOthersDo(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	dir := filepath.Join(t.TempDir(), "shards")
	d, err := Open(vfs.Default, dir, 0)
	check(err)
	check(d.Watch())
	defer d.Unwatch()
	expect := func(complete bool, want ...Name) {
		t.Helper()
		if got, all := d.Touched(); all != complete || complete && !slices.Equal(got, want) {
			t.Fatalf("got %v and %t, want %v and %t", got, all, want, complete)
		}
	}
	put := func() (Name, string) {
		n := Name{Pack: pack.NewID()}
		check(d.Put(n, Label{}, make([]byte, 10_000), Handling{}))
		return n, filepath.Join(dir, Path(n))
	}

	n, path := put()
	check(os.Chmod(path, 0o400))
	check(d.Remove(n))
	expect(true)
	for _, harm := range []func(path string) error{
		os.Remove,
		func(path string) error { return os.Truncate(path, 1) },
		func(path string) error { return os.WriteFile(path, []byte("other"), 0o600) },
		func(path string) error { return os.Rename(path, dir+".moved") },
		func(path string) error { return os.Rename(dir+".moved", path) },
	} {
		n, path = put()
		check(harm(path))
		expect(true, n)
	}
	check(os.Rename(filepath.Dir(path), dir+".folder"))
	expect(false)
	expect(false)

	check(os.Rename(dir+".folder", filepath.Dir(path)))
	n, path = put()
	long := time.Now().Add(-time.Hour)
	check(os.Chtimes(path, long, long))
	if !d.ChangedSince(n, time.Now().Add(-time.Minute)) || d.ChangedSince(n, time.Now().Add(time.Minute)) {
		t.Fatal("the file was changed just now, whatever its mtime says")
	}
	if d.SetReviewed(long); d.Reviewed().Unix() != long.Unix() {
		t.Fatalf("recorded %v, and read %v", long, d.Reviewed())
	}
	if d.SetReviewed(time.Now().Add(time.Hour)); !d.Reviewed().IsZero() {
		t.Fatal("a time in the future would hide changes")
	}
}
