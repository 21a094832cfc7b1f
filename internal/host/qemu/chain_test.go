package qemu

import (
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/meshvault/meshvault/internal/sample"
)

// withOpen returns a process that has some files open, as a QEMU has its images.
func withOpen(t *testing.T, flag int, paths ...string) process {
	if runtime.GOOS != "linux" {
		t.Skip("it needs /proc")
	}
	cmd := exec.Command("sleep", "600")
	for _, path := range paths {
		f, err := os.OpenFile(path, flag, 0)
		succeeds(t, err)
		defer f.Close()
		cmd.ExtraFiles = append(cmd.ExtraFiles, f)
	}
	succeeds(t, cmd.Start())
	t.Cleanup(func() { _, _ = cmd.Process.Kill(), cmd.Wait() })
	return process{pid: cmd.Process.Pid, locate: from("/"), known: paths}
}

func TestAWriteToTheBackingFileThatQEMUHasOpenTearsTheDisk(t *testing.T) {
	for name, c := range map[string]struct {
		flag            int
		renamed, unseen bool
		written         string
		torn            bool
	}{
		"nothing is written":                   {},
		"the guest writes":                     {flag: os.O_RDWR, written: "top"},
		"the file is written":                  {written: "base", torn: true},
		"QEMU has opened it as writable":       {flag: os.O_RDWR, written: "base", torn: true},
		"it was renamed":                       {renamed: true, written: "aside", torn: true},
		"it is writable, and was renamed":      {flag: os.O_RDWR, renamed: true, written: "aside", torn: true},
		"it was renamed, and the guest writes": {flag: os.O_RDWR, renamed: true, written: "top"},
		"a new file under its name is written": {renamed: true, written: "base"},
		"QEMU can't be seen":                   {unseen: true, written: "base", torn: true},
		"that new file, beside an unseen QEMU": {unseen: true, renamed: true, written: "base", torn: true},
	} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			write := func(name string, size int) {
				succeeds(t, os.WriteFile(filepath.Join(dir, name), sample.Noise(1, size), 0o600))
			}
			write("top", 1)
			write("base", 1)
			qemu := withOpen(t, c.flag, dir+"/top", dir+"/base")
			if c.renamed {
				succeeds(t, os.Rename(dir+"/base", dir+"/aside"))
				write("base", 1)
			}
			if c.unseen {
				qemu.pid = 0
			}
			state, torn := qemu.watchBacking(&imageInfo{Filename: dir + "/top", Format: "qcow2", Backing: &imageInfo{Filename: dir + "/base", Format: "raw"}})
			if c.written != "" {
				write(c.written, 2)
			}
			if torn() != c.torn || (state.unknown != "") != (c.renamed || c.unseen) {
				t.Errorf("torn: %t, with the state %+v", torn(), state)
			}
		})
	}
}

func TestTheExtentsOfADomainsBackingFileAreWatched(t *testing.T) {
	needQemu(t)
	dir := t.TempDir()
	succeeds(t, exec.CommandContext(t.Context(), "qemu-img", "create", "-f", "vmdk", "-o", "subformat=monolithicFlat", dir+"/base.vmdk", "1M").Run())
	var d diskXML
	d.Driver.Format, d.Source.File, d.Backing = "qcow2", dir+"/top", &layerXML{}
	d.Backing.Format.Name, d.Backing.Source.File = "vmdk", dir+"/base.vmdk"
	top, _ := examine(t.Context(), d)
	_, torn := withOpen(t, os.O_RDONLY, dir+"/base.vmdk", dir+"/base-flat.vmdk").watchBacking(top)
	if torn() {
		t.Error("it is torn without a write")
	}
	succeeds(t, os.WriteFile(dir+"/base-flat.vmdk", []byte("newer"), 0o600))
	if !torn() {
		t.Error("it has missed the write")
	}
}
