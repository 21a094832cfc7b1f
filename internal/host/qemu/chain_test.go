package qemu

import (
	"bufio"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

func TestKnownBugAWriteToABackingFileThatQEMUHasOpenedAsWritableIsMissed(t *testing.T) {
	for _, readOnly := range []bool{true, false} {
		base := imageInfo{Filename: filepath.Join(t.TempDir(), "base"), Format: "raw"}
		succeeds(t, os.WriteFile(base.Filename, []byte("old"), 0o600))
		disks := guestDisks{nodes: map[string]*node{"base": {ReadOnly: readOnly, Image: base}}}
		unwritten := (&imageInfo{Format: "qcow2", Backing: &base}).watchBackingOfRunning(from("/"), disks.writableImages())
		succeeds(t, os.WriteFile(base.Filename, []byte("newer"), 0o600))
		if err := unwritten(); (err != nil) != readOnly {
			t.Errorf("with read-only=%t, the error is %v", readOnly, err)
		}
	}
}

func TestTheExtentsOfADomainsBackingFileAreWatched(t *testing.T) {
	if _, err := exec.LookPath("qemu-img"); err != nil {
		t.Skip(err)
	}
	dir := t.TempDir()
	succeeds(t, exec.CommandContext(t.Context(), "qemu-img", "create", "-f", "vmdk", "-o", "subformat=monolithicFlat", dir+"/base.vmdk", "1M").Run())
	var d diskXML
	d.Driver.Format, d.Source.File, d.Backing = "qcow2", dir+"/top", &layerXML{}
	d.Backing.Format.Name, d.Backing.Source.File = "vmdk", dir+"/base.vmdk"
	unwritten := examine(t.Context(), d).top.watchBackingOfRunning(from("/"), nil)
	succeeds(t, unwritten())
	succeeds(t, os.WriteFile(dir+"/base-flat.vmdk", []byte("newer"), 0o600))
	if unwritten() == nil {
		t.Error("it has missed the write")
	}
}

func TestKnownBugAWriteToARenamedBackingFileIsMissed(t *testing.T) {
	for _, name := range []string{"base", "aside"} {
		dir := t.TempDir()
		base := imageInfo{Filename: filepath.Join(dir, "base"), Format: "raw"}
		succeeds(t, os.WriteFile(base.Filename, []byte("old"), 0o600))
		succeeds(t, os.Rename(base.Filename, filepath.Join(dir, name)))
		unwritten := (&imageInfo{Format: "qcow2", Backing: &base}).watchBackingOfRunning(from("/"), nil)
		succeeds(t, os.WriteFile(filepath.Join(dir, name), []byte("newer"), 0o600))
		if err := unwritten(); (err != nil) != (name == "base") {
			t.Errorf("under the name %s, the error is %v", name, err)
		}
	}
}

func TestKnownBugAWriteToABackingFileBesideAnotherJobIsMissed(t *testing.T) {
	for _, id := range []string{ours + "0", "mirror"} {
		base := imageInfo{Filename: filepath.Join(t.TempDir(), "base"), Format: "raw"}
		succeeds(t, os.WriteFile(base.Filename, []byte("old"), 0o600))
		unwritten := (&imageInfo{Format: "qcow2", Backing: &base}).watchBackingOfRunning(from("/"), nil)
		succeeds(t, os.WriteFile(base.Filename, []byte("newer"), 0o600))
		q := &qmp{in: bufio.NewScanner(strings.NewReader(`{"event": "JOB_STATUS_CHANGE", "data": {"id": "` + id + `"}}` + "\n" + `{"id": 1}`))}
		succeeds(t, q.await(1, nil))
		if err := q.unlessByAJob(unwritten()); (err != nil) != (id != "mirror") {
			t.Errorf("beside the job %s, the error is %v", id, err)
		}
	}
}

func TestKnownBugAWriteToANewTemplateCountsIfQEMUCannotBeSeen(t *testing.T) {
	base := imageInfo{Filename: filepath.Join(t.TempDir(), "base"), Format: "raw"}
	succeeds(t, os.WriteFile(base.Filename, []byte("read by the guest"), 0o600))
	succeeds(t, os.Rename(base.Filename, base.Filename+".old"))
	succeeds(t, os.WriteFile(base.Filename, []byte("new"), 0o600))
	unwritten := (&imageInfo{Format: "qcow2", Backing: &base}).watchBackingOfRunning(from("/"), nil)
	succeeds(t, os.WriteFile(base.Filename, []byte("newer"), 0o600))
	if unwritten() == nil {
		t.Error("the write does not count, so the known issue is fixed")
	}
}
