//go:build linux

package images

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/meshvault/meshvault/internal/sample"
	"github.com/meshvault/meshvault/test/harness"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

// export serves the disk with some bitmaps, and returns the flags that name it.
func (d *vmDisk) export(bitmaps ...string) (flags []string, stop func()) {
	socket := d.file + ".sock"
	args := []string{"--read-only", "--persistent", "--shared=2", "-f", "qcow2", "--socket", socket, d.file}
	for _, name := range bitmaps {
		args = append(args, "--bitmap", name)
	}
	return []string{"--nbd", "nbd+unix:///?socket=" + socket}, daemon(d.T, socket, exec.Command("qemu-nbd", args...)).Kill
}

// night starts the bitmap next, and saves the disk with the bitmap since, if that is not empty.
func (d *vmDisk) night(why, next string, base nightly, since string, more ...string) nightly {
	d.Helper()
	d.img("bitmap", "--add", d.file, next)
	flags, stop := d.export(strings.Fields(since)...)
	defer stop()
	if !slices.Contains(more, "--as") {
		flags = append(flags, "--as", "/vm/disk")
	}
	return d.backup(why, slices.Concat(flags, []string{"--checkpoint", next, "--base", base.ID, "--changed-since", since}, more)...)
}

func nightsOverNBD(h *vmHost) {
	d := h.newDisk("a", "qcow2")
	last := d.night("not both given", "0", nightly{}, "")
	if h.holds(last, "/vm/disk", d.want); last.Read != 24<<20 {
		h.Errorf("it read %d bytes of a disk that has 24 MiB between its holes", last.Read)
	}
	for n := range 4 {
		written, dirty := d.day()
		if n == 2 {
			h.must(os.RemoveAll(h.path("cache")))
		}
		if n == 3 {
			last.ID = last.ID[:8] // as backup prints it
		}
		last = d.night("", fmt.Sprint(n+1), last, fmt.Sprint(n))
		h.holds(last, "/vm/disk", d.want)
		h.Logf("written %d, dirty %d, read %d, sent %d", written, dirty, last.Read, last.Sent)
		if last.Read > 3*dirty+vmSize/30 || last.Sent > written+written/10+48<<10 { // The manifest takes 20 KB.
			h.Error("that is too much")
		}
	}

	clone := &vmDisk{h, h.path("clone.qcow2"), "qcow2", d.want}
	h.img("create", "-f", "qcow2", "-F", "qcow2", "-b", d.file, clone.file)
	full := clone.night("not both given", "0", nightly{}, "")
	h.Logf("a clone's full read adds %d of %d bytes", full.Added, full.Read)
	if h.holds(full, "/vm/disk", d.want); full.Added > full.Read/5 {
		h.Error("it shares too few chunks with the updated snapshot")
	}
}

// In each case the bitmap lacks a day's writes, so using it would save wrong bytes.
func listThatDoesNotCount(h *vmHost) {
	d := h.newDisk("a", "qcow2")
	first := d.night("not both given", "first", nightly{}, "")
	restart := func(bitmap string) {
		d.day()
		h.img("bitmap", "--clear", d.file, bitmap)
	}
	d.day()
	h.img("bitmap", "--add", d.file, "late")
	h.holds(d.night("did not record", "1", first, "late"), "/vm/disk", d.want)

	// The newest snapshot has recorded that name too.
	restart("1")
	h.holds(d.night("has no snapshot", "2", nightly{ID: strings.Repeat("ab", 32)}, "1"), "/vm/disk", d.want)
	restart("2")
	last := d.night("at least 8 digits", "3", nightly{ID: "latest"}, "2")
	h.holds(last, "/vm/disk", d.want)

	restart("3")
	h.holds(d.night("has no snapshot", "4", last, "3", "--dataset", "other"), "/vm/disk", d.want)
	h.holds(d.night("not of this disk", "5", last, "3", "--as", "/vm/other"), "/vm/other", d.want)
	h.holds(d.night("not of this disk", "6", last, "3", "--as", "/vm2/disk"), "/vm2/disk", d.want)
	flags, stop := d.export()
	h.holds(h.backup("has no bitmap", append(flags, "--as", "/vm/disk", "--base", last.ID, "--changed-since", "3")...), "/vm/disk", d.want)
	stop()
	h.holds(d.night("--force", "8", last, "3", "--force"), "/vm/disk", d.want)
	harness.Exits(h.T, 0, h.home, nil, "forget", last.ID)
	h.holds(d.night("has no snapshot", "9", last, "3"), "/vm/disk", d.want)

	// A true list counts against a snapshot of any age, until the size changes.
	h.holds(d.night("", "10", first, "first"), "/vm/disk", d.want)
	h.img("resize", d.file, "+1536")
	d.want = append(d.want, make([]byte, 1536)...)
	last = d.night("size has changed", "11", first, "first")
	d.write(guestWrite{at: len(d.want) - 512, data: sample.Noise(1, 512)})
	h.holds(d.night("", "12", last, "11"), "/vm/disk", d.want)
}

func bitmapThatLies(h *vmHost) {
	d := h.newDisk("a", "qcow2")
	first := d.night("not both given", "0", nightly{}, "")
	d.write(guestWrite{data: sample.Text(1, vmSize)})
	h.img("bitmap", "--clear", d.file, "0")
	second := d.night("misses a change", "1", first, "0")
	h.holds(second, "/vm/disk", d.want)
	var report struct {
		Datasets []struct {
			Host     string
			Findings []string
		}
	}
	h.must(json.Unmarshal(harness.Run(h.T, h.away, nil, "report").Stdout, &report))
	var accused []string
	for _, row := range report.Datasets {
		if slices.Contains(row.Findings, "wrong_bitmap") {
			accused = append(accused, row.Host)
		}
	}
	if !slices.Equal(accused, []string{h.name}) || first.WrongBitmap || !second.WrongBitmap {
		h.Errorf("the report has %+v", report)
	}
	shrunkAndGrownAgain(h) // on this host, since no other may have that finding
	changeThatOnlyAVerificationFinds(h)
}

func fourTerabytes(h *vmHost) {
	d := &vmDisk{vmHost: h, file: h.path("huge.qcow2"), format: "qcow2"}
	h.img("create", "-f", "qcow2", d.file, "4T")
	var first, second []guestWrite
	for i := range 32 {
		first = append(first, guestWrite{at: i << 37, data: sample.Noise(i, 1<<20)})
		second = append(second, guestWrite{at: i<<37 + i<<16, data: sample.Noise(100+i, 4096)})
	}
	d.write(first...)
	last := d.night("not both given", "0", nightly{}, "", "--as", "disk")
	d.write(second...)
	last = d.night("", "1", last, "0", "--as", "disk")
	if last.Read > 3*32*cluster+2<<20 { // The first thirtieth has 2 MiB of data.
		h.Errorf("it read %d bytes", last.Read)
	}
	harness.Exits(h.T, 0, h.away, h.env, "restore", last.ID, "--target", h.path("back"))
	h.img("compare", "-f", "qcow2", "-F", "raw", d.file, h.path("back/disk"))
}

func TestAFailoverToASiteThatLacksTheBaseReadsEverything(t *testing.T) {
	need(t, "qemu-img", "qemu-nbd", "qemu-system-x86_64")
	t.Parallel()
	h := newVMHost(t, harness.Start(t, mesh.Config{Sites: 2}), "h")
	d := h.newDisk("a", "qcow2")
	v := h.startMachine(d, "")
	harness.Kill(h.away.Nodes...)
	harness.Exits(t, 0, h.home, h.env, append([]string{"backup"}, v.flags...)...)
	harness.Kill(h.home.Nodes...)
	harness.Heal(t, h.away)
	for _, whole := range []bool{true, false} {
		v.guestWrites()
		result, err := h.away.Place.Succeed(t.Context(), h.away.Command(h.env, append([]string{"backup", "--json"}, v.flags...)...))
		h.must(err)
		var n nightly
		h.must(json.Unmarshal(result.LastLine(), &n))
		if h.holds(n, "/vda.raw", d.want); bytes.Contains(result.Stderr, []byte(wholeDisk)) != whole {
			t.Errorf("it said %q", result.Stderr)
		}
	}
}
