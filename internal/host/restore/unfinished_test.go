//go:build unix

package restore

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/meshvault/meshvault/internal/format/manifest"
	mt "github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
)

// interruptShop begins a restore of /shop that stops at the first file, and returns the mark that it leaves.
func interruptShop(f *fixture) (mark string) {
	f.opts.Path = "/shop"
	f.load(mt.Tree{"/shop/orders": mt.File("monday")})
	cut := errors.New("the link is down")
	f.src = &failing{Source: f.store, stop: func() error { return cut }}
	if _, err := f.pass(context.Background(), Run); !errors.Is(err, cut) {
		f.t.Fatalf("got %v", err)
	}
	f.src = f.store
	marks := marksIn(f, f.opts.Target)
	if len(marks) != 1 {
		f.t.Fatalf("the marks are %v", marks)
	}
	return marks[0]
}

func marksIn(f *fixture, folder string) (marks []string) {
	entries, err := os.ReadDir(folder)
	f.must(err)
	for _, e := range entries {
		if isTempName(e.Name()) {
			marks = append(marks, e.Name())
		}
	}
	return marks
}

func TestALaterSnapshotFinishesAnInterruptedRestore(t *testing.T) {
	for _, path := range []string{"/shop", "/"} {
		f := newFixture(t)
		above := f.opts.Target
		shop := filepath.Join(above, "shop")
		f.opts.Target = shop
		interruptShop(f)
		if f.opts.Path = path; path == "/" {
			f.opts.Target = above
		}
		f.restore(mt.Tree{"/shop": mt.Dir().With(func(e *manifest.Entry) { e.Mode = 0o710 }), "/shop/orders": mt.File("tuesday")})
		info, err := os.Stat(shop)
		f.must(err)
		if marks := marksIn(f, shop); len(marks) > 0 || info.Mode().Perm() != 0o710 {
			t.Errorf("after a restore of %s the folder has mode %v, and holds %v", path, info.Mode(), marks)
		}
	}
}

func TestAMarkThatABackupSavedIsRestored(t *testing.T) {
	f := newFixture(t)
	mark := interruptShop(f)
	f.restore(mt.Tree{"/shop/" + mark: mt.Dir(), "/shop/orders": mt.File("tuesday")})
	if marks := marksIn(f, f.opts.Target); len(marks) != 1 || marks[0] != mark {
		t.Errorf("the target holds %v, and the snapshot %s", marks, mark)
	}
}
