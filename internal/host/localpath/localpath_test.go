//go:build unix

package localpath

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestDotsLeadWhereTheKernelTakesThem(t *testing.T) {
	dir, err := filepath.EvalSymlinks(t.TempDir())
	if err := errors.Join(err, os.MkdirAll(dir+"/releases/7/bin", 0o700), os.Symlink("releases/7", dir+"/current")); err != nil {
		t.Fatal(err)
	}
	t.Chdir(dir + "/current")
	for path, want := range map[string]string{
		".": "/current", "bin/../x": "/current/x", "../uploads": "/releases/uploads",
		"bin/../../uploads": "/releases/uploads", dir + "/current/../../x": "/x",
	} {
		if got, err := Abs(path); got != dir+want {
			t.Errorf("%s is %s (%v), want %s", path, got, err, want)
		}
	}
	if got, err := Abs("missing/../x"); err == nil {
		t.Errorf("a path through nothing is %s", got)
	}
}
