//go:build unix

package dumpfile

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"testing"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// writing returns a dump that is larger than a buffer, and ends with err.
func writing(err error) func(io.Writer) error {
	return func(w io.Writer) error {
		_, failure := w.Write(make([]byte, 1<<20))
		return cmp.Or(failure, err)
	}
}

func TestTheFileBehindALinkIsReplacedOnlyByAWholeOne(t *testing.T) {
	for failure, size := range map[error]int64{nil: 1 << 20, errors.New("the site is gone"): 3} {
		dir := t.TempDir()
		check(t, errors.Join(os.WriteFile(dir+"/file", []byte("old"), 0o600), os.Chmod(dir+"/file", 0o640), os.Symlink("file", dir+"/link")))
		if err := Write(dir+"/link", false, io.Discard, 0, writing(failure)); !errors.Is(err, failure) {
			t.Errorf("it ends with %v, want %v", err, failure)
		}
		info, err := os.Stat(dir + "/file")
		check(t, err)
		names, err := os.ReadDir(dir)
		check(t, err)
		if info.Size() != size || info.Mode() != 0o640 || len(names) != 2 || names[1].Type() != os.ModeSymlink {
			t.Errorf("after %v the file has %d bytes and mode %v, among %v", failure, info.Size(), info.Mode(), names)
		}
	}
}

func TestNothingIsWrittenThroughABrokenLinkOrADescriptorThatWasNotInherited(t *testing.T) {
	dir := t.TempDir()
	own, err := os.Create(dir + "/own")
	check(t, errors.Join(err, os.Symlink("missing", dir+"/link")))
	defer own.Close()
	for _, target := range []string{dir + "/link", fmt.Sprint("/dev/fd/", own.Fd())} {
		written := false
		if err := Write(target, false, io.Discard, 0, func(io.Writer) error { written = true; return nil }); err == nil || written {
			t.Errorf("%s gives %v, and was written: %v", target, err, written)
		}
	}
}

func TestATargetThatIsStandardOutputKeepsWhatItHas(t *testing.T) {
	stdout, err := os.Create(t.TempDir() + "/log")
	check(t, err)
	defer stdout.Close()
	for _, target := range []string{"", stdout.Name()} {
		check(t, Write(target, false, stdout, 0, writing(nil)))
	}
	if got, err := os.ReadFile(stdout.Name()); len(got) != 2<<20 {
		t.Errorf("it has %d bytes: %v", len(got), err)
	}
}
