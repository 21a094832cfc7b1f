//go:build linux

package backup_test

import (
	"os"
	"testing"

	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/host/backup"
	"github.com/meshvault/meshvault/internal/host/cache"
)

func TestExclusions(t *testing.T) {
	h := newHost(t)
	h.write("cache/"+cache.TagFile, []byte(cache.TagSignature))
	h.write("cache/blob", nil)
	h.write("fake/"+cache.TagFile, []byte("no"))
	h.write("fake/blob", nil)
	h.write("src/a.o", nil)
	h.write("src/keep.o", nil)
	h.write("large", noise(1, 101))
	h.backup() // nothing is left out unasked

	h.must(h.options.Exclude.Patterns.Add("*.o", false))
	h.must(h.options.Exclude.Patterns.Add("!keep.*", false))
	h.options.Exclude.Markers = []backup.Marker{{Name: cache.TagFile, Header: cache.TagSignature}}
	h.options.Exclude.LargerThan = 100
	h.save()
	h.expect("cache cache/CACHEDIR.TAG fake fake/CACHEDIR.TAG fake/blob src src/keep.o")
	if !h.entry("").Partial || !h.entry("src").Partial || !h.entry("cache").Partial || h.entry("fake").Partial {
		t.Error("a restore with --delete would remove what was excluded")
	}

	h.must(h.options.Exclude.Patterns.Add(h.dir, false))
	if _, err := h.try(); err == nil {
		t.Error("a backup of nothing succeeded")
	}
}

func TestMountPointStaysEmpty(t *testing.T) {
	h := newHost(t)
	h.options.Exclude.OtherFileSystems = true
	h.options.Sources = []backup.Source{{Path: "/"}, {Path: "/proc/version"}}
	for _, pattern := range []string{"/*", "!/proc"} {
		h.must(h.options.Exclude.Patterns.Add(pattern, false))
	}
	h.save()
	want, err := os.ReadFile("/proc/version")
	h.must(err)
	if all := h.walk(h.lookup("/"), "", map[string]*manifest.Entry{}); len(all) != 2 || !all["proc"].Partial || string(h.content(all["proc/version"])) != string(want) {
		t.Errorf("the snapshot has %v", all)
	}
}

func TestSourcesThatOverlapOrPassThroughLinks(t *testing.T) {
	h := newHost(t)
	h.write("a/b/c", nil)
	h.write("a/b/d", nil)
	h.write("x/y", nil)
	h.write("x/z", nil)
	h.must(os.Symlink("x", h.path("link")))
	h.must(os.Symlink("x", h.path("followed")))
	h.must(os.Symlink("x", h.path("plain")))
	h.options.Sources = []backup.Source{
		{Path: h.path("a/b/c")}, {Path: h.path("a")}, {Path: h.path("a")},
		{Path: h.path("link/y")}, {Path: h.path("followed"), Follow: true}, {Path: h.path("plain")},
	}
	h.save()
	h.expect("a a/b a/b/c a/b/d followed followed/y followed/z link link/y plain")
	if h.entry("a/b").Partial || !h.entry("link").Partial || h.entry("plain").Type != manifest.Symlink {
		t.Errorf("%+v, %+v, %+v", h.entry("a/b"), h.entry("link"), h.entry("plain"))
	}
}

func TestSourceBelowAFileIsMissing(t *testing.T) {
	h := newHost(t)
	h.write("file", noise(1, 10))
	for _, outer := range []string{"", "file"} {
		h.options.Sources = []backup.Source{{Path: h.path(outer)}, {Path: h.path("file/below")}}
		if result := h.backup(); result.Omitted.Load() != 1 {
			t.Errorf("%d omitted", result.Omitted.Load())
		}
	}
}

func TestLogicalPathStaysIncremental(t *testing.T) {
	h := newHost(t)
	h.write("monday/home/ann", noise(1, 1000))
	h.write("volume/file", nil)
	h.options.Sources = []backup.Source{{Path: h.path("monday"), As: "/"}, {Path: h.path("volume"), As: "/home/bob"}}
	h.save()
	h.rename("monday", "tuesday")
	h.options.Sources[0].Path = h.path("tuesday")
	if result := h.save(); result.Read.Load() != 0 || h.lookup("/home/ann").Size != 1000 || h.lookup("/home/bob/file").Size != 0 {
		t.Errorf("read %d bytes", result.Read.Load())
	}
	h.options.Sources[1].As = "/"
	if _, err := h.try(); err == nil {
		t.Error("two folders were stored under one name")
	}
}

func TestTwoSetsOfPathsShareADataset(t *testing.T) {
	h := newHost(t)
	h.write("a", noise(1, 1000))
	h.write("b", noise(2, 1000))
	for i, name := range []string{"a", "b", "a", "b"} {
		h.options.Sources = []backup.Source{{Path: h.path(name)}}
		if read := h.save().Read.Load(); i >= 2 && read > 0 {
			t.Errorf("backup %d read %d bytes", i, read)
		}
	}
}

func TestDryRun(t *testing.T) {
	h := newHost(t)
	h.write("old", noise(1, 1<<20))
	h.backup()
	h.write("new", noise(2, 1<<20))
	h.options.DryRun = true
	if r := h.save(); r.Snapshot != nil || len(h.site.likes) > 0 || h.site.commits > 0 || r.New.Load() != 1 || r.Added.Load()>>20 != 1 {
		t.Errorf("%d uploaded, %d new, %d bytes added", len(h.site.likes), r.New.Load(), r.Added.Load())
	}
	h.options.DryRun = false
	h.backup()
}

func TestASourceBelowAMarkerBringsNoNeighbours(t *testing.T) {
	h := newHost(t)
	for _, name := range []string{"private/.nobackup", "private/mail/inbox", "private/mail/rules"} {
		h.write(name, nil)
	}
	h.options.Exclude.Markers = []backup.Marker{{Name: ".nobackup"}}
	h.options.Sources = []backup.Source{{Path: h.dir}, {Path: h.path("private/mail/rules")}}
	h.save()
	h.expect("private private/.nobackup private/mail private/mail/rules")
}
