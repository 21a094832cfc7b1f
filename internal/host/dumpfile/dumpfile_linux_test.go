package dumpfile

import (
	"errors"
	"io"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/host/disk/inuse"
)

func TestADumpFailsIfAWriterHasComeMeanwhile(t *testing.T) {
	for _, kind := range []string{"file", "missing", "device"} {
		t.Run(kind, func(t *testing.T) {
			target := t.TempDir() + "/disk"
			if kind != "missing" {
				check(t, os.WriteFile(target, make([]byte, 1<<20), 0o600))
			}
			if kind == "device" {
				out, err := exec.Command("losetup", "--find", "--show", target).Output()
				if err != nil {
					t.Skip("it needs a loop device:", err)
				}
				target = strings.TrimSpace(string(out))
				t.Cleanup(func() { check(t, exec.Command("losetup", "--detach", target).Run()) })
				// Another test's losetup may have been given the same free device, and then has it open for a moment.
				for inuse.Check(target) != nil {
					time.Sleep(10 * time.Millisecond)
				}
			}
			var used os.FileInfo
			err := Write(target, false, io.Discard, 0, func(w io.Writer) error {
				f, err := os.OpenFile(target, os.O_RDWR|os.O_CREATE, 0o600)
				check(t, err)
				guest := exec.Command("sleep", "600")
				guest.ExtraFiles = []*os.File{f}
				check(t, guest.Start())
				t.Cleanup(func() { _, _ = guest.Process.Kill(), guest.Wait() })
				used, err = f.Stat()
				return errors.Join(err, writing(nil)(f), f.Close(), writing(nil)(w))
			})
			if used == nil {
				t.Fatalf("it was refused before the guest came: %v", err)
			}
			if err == nil || !strings.Contains(err.Error(), "in use by") {
				t.Errorf("the error is %v", err)
			}
			if now, err := os.Stat(target); err != nil || !os.SameFile(now, used) {
				t.Errorf("the guest has lost its disk: %v", err)
			}
		})
	}
}
