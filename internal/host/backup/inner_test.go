//go:build linux

package backup_test

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/host/backup"
)

// deep leads to where there is no room for more open folders.
var deep = strings.Repeat("d/", 140)

func TestDeepFoldersHoldLittle(t *testing.T) { expectLittleHeld(t, false) }

func TestDeepFoldersOnTheWayToASourceHoldLittle(t *testing.T) { expectLittleHeld(t, true) }

func expectLittleHeld(t *testing.T, namesDeepest bool) {
	held := heldAtTheBottom(t, 450, func(h *host, dir string) {
		for i := range 40 {
			h.must(os.Link(h.path(dir+"seed"), h.path(fmt.Sprintf("%s%0240d", dir, i))))
		}
		if namesDeepest {
			h.options.Sources = append(h.options.Sources[:1], backup.Source{Path: h.path(dir + "seed")})
		}
	})
	if held > 28 {
		t.Errorf("the open folders hold %d MB", held)
	}
}

func TestSubfoldersThatAreSavedFirstAreSavedAlike(t *testing.T) {
	for _, hasDisk := range []bool{true, false} {
		t.Run(fmt.Sprint("disk=", hasDisk), func(t *testing.T) {
			h, long := newHost(t), strings.Repeat("x", 2000)
			for i := range 1100 { // more than a stretch
				h.write(fmt.Sprintf("%s%04d%s", deep, i, map[bool]string{true: "/\xff"}[i%100 == 50]), noise(i, 10))
			}
			h.must(unix.Setxattr(h.path(deep+"1050"), "user.long", []byte(long), 0))
			if !hasDisk {
				h.must(os.RemoveAll(h.options.Cache.Dir()))
			}
			if result := h.backup(); result.Files.Load() != 1100 {
				t.Errorf("%d files were counted", result.Files.Load())
			}
			if attrs := h.entry(deep + "1050").Xattrs; len(attrs) != 1 || attrs[0].Value != long {
				t.Errorf("the folder's attributes are %.40v", attrs)
			}
			first := h.root
			if read := h.save().Read.Load(); h.root != first || hasDisk && read != 0 {
				t.Errorf("with no change, %d bytes were read, and the root went from %v to %v", read, first, h.root)
			}
			h.must(h.options.Exclude.Patterns.Add("0150", false))
			if result := h.save(); result.Files.Load() != 1099 || !h.entry(deep).Partial {
				t.Errorf("with a folder excluded, %d files are in %+v", result.Files.Load(), h.entry(deep))
			}
		})
	}
}

func TestSourcesBelowSubfoldersThatAreSavedFirst(t *testing.T) {
	h := newHost(t)
	for i, file := range []string{"a/f", "a/skip/f", "a/skip/named", "b/inner/f"} {
		h.write(deep+file, noise(i, 10))
	}
	h.must(h.options.Exclude.Patterns.Add("f", false))
	h.must(os.Symlink("b", h.path(deep+"link")))
	h.options.Sources = append(h.options.Sources,
		backup.Source{Path: h.path(deep + "b/inner")}, backup.Source{Path: h.path(deep + "a/skip/named"), As: h.path(deep + "a/other/name")})
	for range 2 {
		omitted := h.save().Omitted.Load()
		got := slices.Sorted(maps.Keys(h.walk(h.entry(deep), "", map[string]*manifest.Entry{})))
		if want := "a a/other a/other/name a/skip a/skip/named b b/inner link"; omitted != 0 || strings.Join(got, " ") != want {
			t.Errorf("the snapshot has %v, and omits %d", got, omitted)
		}
	}
}

func TestChangesAroundSubfoldersThatAreSavedFirst(t *testing.T) {
	for want, change := range map[string]func(h *host){
		"a a/0 a/f b b/f c c/f": func(h *host) { h.rename(deep+"0", deep+"a/0") },
		"0 a a/f b b/f e e/f":   func(h *host) { h.rename(deep+"c", deep+"e") },
		"0 a a/f b b/f":         func(h *host) { h.must(os.RemoveAll(h.path(deep + "c"))) },
		"0 a a/f b b/f c":       func(h *host) { h.must(os.RemoveAll(h.path(deep + "c"))); h.write(deep+"c", noise(5, 10)) },
	} {
		t.Run(want, func(t *testing.T) {
			h := newHost(t)
			for i, file := range []string{"0", "a/f", "b/f", "c/f"} {
				h.write(deep+file, noise(i, 10))
			}
			h.afterReading(deep+"b/f", sync.OnceFunc(func() { change(h) }))
			omitted := h.save().Omitted.Load()
			got := slices.Sorted(maps.Keys(h.walk(h.entry(deep), "", map[string]*manifest.Entry{})))
			if omitted != 0 || strings.Join(got, " ") != want {
				t.Errorf("the snapshot has %v, and omits %d", got, omitted)
			}
		})
	}
}
