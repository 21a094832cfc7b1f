package scan

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/format/manifest"
)

// newFolder returns an open folder, and a function that renames a new file to a name in it.
func newFolder(t *testing.T) (*File, func(name string)) {
	path := t.TempDir()
	dir, err := Top().Open(path, false, &Info{Type: manifest.Dir})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(dir.Close)
	return dir, func(name string) {
		temp := filepath.Join(path, "new")
		if err := errors.Join(os.WriteFile(temp, nil, 0o600), os.Rename(temp, filepath.Join(path, name))); err != nil {
			t.Fatal(err)
		}
	}
}

func TestListingHasANameThatItsFirstReadingMissed(t *testing.T) {
	dir, replace := newFolder(t)
	replace("order")
	since := time.Now()
	replace("order")
	for err := error(nil); err == nil; { // Now this descriptor won't yield the name, as on btrfs.
		_, err = dir.readNames(nil)
	}
	list := new(Lister).List(dir, since)
	list.Add([]string{"order"})
	if names := list.Next(1); !slices.Equal(names, []string{"order"}) || list.More() {
		t.Errorf("a name that is there twice leaves more after %q", names)
	}
	list = new(Lister).List(dir, since)
	if names := list.Next(9); !slices.Equal(names, []string{"order"}) || list.Close() != nil {
		t.Errorf("the listing is %q", names)
	}
}

func TestRenamesDuringAReadingAreNoticed(t *testing.T) {
	dir, replace := newFolder(t)
	for _, name := range []string{"first", "second"} {
		replace("before")
		names, all := dir.arrivals(func() { replace(name); replace("other") })
		if !all || !slices.Equal(names, []string{name, "other"}) {
			t.Errorf("%q arrived, and all is %v", names, all)
		}
	}
}
