package config

import (
	"os/exec"
	"path/filepath"
	"testing"
)

func TestAReplacedFileKeepsItsACL(t *testing.T) {
	path := filepath.Join(t.TempDir(), "profile")
	if err := WriteFile(path, []byte("old")); err != nil {
		t.Fatal(err)
	}
	if out, err := exec.Command("setfacl", "-m", "u:1234:r", path).CombinedOutput(); err != nil {
		t.Skipf("no ACLs here: %v %s", err, out)
	}
	before, _ := exec.Command("getfacl", "-n", path).Output()
	if err := WriteFile(path, []byte("new")); err != nil {
		t.Fatal(err)
	}
	if after, err := exec.Command("getfacl", "-n", path).Output(); err != nil || string(after) != string(before) {
		t.Errorf("it had\n%sand has\n%s%v", before, after, err)
	}
}
