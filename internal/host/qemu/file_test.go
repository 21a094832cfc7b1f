package qemu

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/sample"
)

func succeeds(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func needQemu(t *testing.T) {
	if _, err := exec.LookPath("qemu-nbd"); err != nil || runtime.GOOS != "linux" {
		t.Skip("it needs Linux and qemu-nbd")
	}
}

// libvirt changes a template's owner and attributes whenever a machine that shares it starts.
func TestOnlyAWriteToABackingFileTearsADisk(t *testing.T) {
	needQemu(t)
	for _, kind := range []string{"file", "extent", "device"} {
		t.Run(kind, func(t *testing.T) {
			dir := t.TempDir()
			holder, top := filepath.Join(dir, "base-flat.vmdk"), filepath.Join(dir, "top")
			base, format := holder, "raw"
			if kind == "extent" {
				base, format = filepath.Join(dir, "base.vmdk"), "vmdk"
				succeeds(t, exec.Command("qemu-img", "create", "-f", format, "-o", "subformat=monolithicFlat", base, "1M").Run())
			}
			succeeds(t, os.WriteFile(holder, make([]byte, 1<<20), 0o600))
			succeeds(t, os.Chtimes(holder, time.Time{}, time.Now().Add(-time.Hour)))
			written := holder
			if kind == "device" {
				out, err := exec.Command("losetup", "--find", "--show", holder).Output()
				if err != nil {
					t.Skip("it needs a loop device:", err)
				}
				base = strings.TrimSpace(string(out))
				written = base
				t.Cleanup(func() { succeeds(t, exec.Command("losetup", "--detach", base).Run()) })
			}
			succeeds(t, exec.Command("qemu-img", "create", "-f", "qcow2", "-F", format, "-b", base, top).Run())
			view, err := OpenFile(t.Context(), top, "/disk")
			succeeds(t, err)
			defer func() { succeeds(t, view.Close(record.ID{})) }()
			succeeds(t, os.Chmod(holder, 0o644))
			if view.Disks[0].Torn() {
				t.Error("it is torn without a write")
			}
			succeeds(t, os.WriteFile(written, make([]byte, 1<<20), 0o600))
			if succeeds(t, view.Disks[0].Intact()); !view.Disks[0].Torn() {
				t.Error("it is not torn after a write")
			}
		})
	}
}

// A table that is lost reads as empty, and so names no data past the end.
func TestAQcowImageThatIsCutAtATableIsNotWhole(t *testing.T) {
	needQemu(t)
	const header, table, mapped = 4 << 10, 4 << 10, 2 << 20
	raw, image := filepath.Join(t.TempDir(), "raw"), filepath.Join(t.TempDir(), "image")
	succeeds(t, os.WriteFile(raw, []byte(strings.Repeat("x", 3*mapped)), 0o600))
	succeeds(t, exec.Command("qemu-img", "convert", "-f", "raw", "-O", "qcow", raw, image).Run())
	info, err := inspect(t.Context(), File{Path: image, Format: "qcow"})
	succeeds(t, err)
	succeeds(t, info.checkWhole(t.Context()))
	for _, size := range []int64{header + table + mapped, header, 48} {
		succeeds(t, os.Truncate(image, size))
		if err := info.checkWhole(t.Context()); !errors.Is(err, errCutShort) {
			t.Errorf("at %d bytes the error is %v", size, err)
		}
	}
	succeeds(t, exec.Command("qemu-img", "create", "-f", "qcow", image, "6M").Run())
	succeeds(t, info.checkWhole(t.Context()))
}

// QEMU reads zeros for the rest of a file's last sector, and in QED for the rest of its last cluster.
func TestAnImageThatLacksItsLastBytesIsNotWhole(t *testing.T) {
	needQemu(t)
	raw := filepath.Join(t.TempDir(), "raw")
	succeeds(t, os.WriteFile(raw, sample.Text(1, 4<<20), 0o600))
	for _, c := range []struct {
		format, option string
		lost           int64
	}{{"qed", "-q", 32 << 10}, {"vpc", "-oforce_size=on", 1000}, {"vhdx", "-oblock_size=1M", 400}, {"qcow", "-c", 200}} {
		image := filepath.Join(t.TempDir(), "image")
		_ = exec.Command("qemu-img", "convert", "-f", "raw", "-O", c.format, c.option, raw, image).Run() // It exits 1 after a good compressed qcow.
		succeeds(t, exec.Command("qemu-img", "compare", "-f", "raw", "-F", c.format, raw, image).Run())
		info, err := inspect(t.Context(), File{Path: image, Format: c.format})
		succeeds(t, err)
		succeeds(t, info.checkWhole(t.Context()))
		size, _ := sizeOf(image)
		succeeds(t, os.Truncate(image, size-c.lost))
		if err := info.checkWhole(t.Context()); !errors.Is(err, errCutShort) {
			t.Errorf("for %s the error is %v", c.format, err)
		}
	}
}
