//go:build linux

package images

import (
	"bytes"
	"fmt"
	"os"

	"github.com/meshvault/meshvault/internal/sample"
)

// The zeros that QEMU reads past the end may unpack to bytes that the disk never had.
func cutCompressedImage(h *vmHost) {
	var text []byte
	for _, n := range sample.Noise(1, 64<<10) {
		text = fmt.Appendf(text, "%3d ", n)
	}
	raw, image := h.path("a.raw"), h.path("a.qcow2")
	h.must(os.WriteFile(raw, text, 0o600))
	for _, options := range []string{"compat=0.10", "extended_l2=on", "cluster_size=128K"} {
		h.img("convert", "-c", "-f", "raw", "-O", "qcow2", "-o", options, raw, image)
		whole := contentOf(h.T, image)
		end := len(bytes.TrimRight(whole, "\x00"))
		for _, lost := range []int{20, 4 << 10} {
			h.must(os.WriteFile(image, whole[:end-lost], 0o600))
			h.fails("has lost its end", "--qcow2", image)
		}
		h.must(os.WriteFile(image, whole[:min(len(whole), end+3)], 0o600)) // It need not fill its last sector.
		h.holds(h.backup("", "--qcow2", image, "--as", "disk"), "/disk", text)
	}
}

func deviceThatIsTooShort(h *vmHost) {
	d := h.newDisk("a", "qcow2")
	h.must(os.Truncate(d.file, 10<<20))
	h.fails("has lost its end", "--qcow2", loopDevice(h.T, d.file))

	h.must(os.WriteFile(h.path("data"), make([]byte, 4<<20), 0o600))
	device := loopDevice(h.T, h.path("data"))
	h.img("create", "-f", "qcow2", "-o", "data_file_raw=on,data_file="+device, h.path("b.qcow2"), "4M")
	h.must(os.Truncate(h.path("data"), 2<<20))
	tool(h.T, "losetup", "--set-capacity", device)
	h.fails("has lost its end", "--qcow2", h.path("b.qcow2"))
}

func cutImagesOfOtherFormats(h *vmHost) {
	want := sample.Noise(1, 4<<20+1024)
	h.must(os.WriteFile(h.path("raw"), want, 0o600))
	for i, c := range []struct{ format, options, holder string }{
		{"vdi", "static=off", "%d"}, {"qcow", "encryption=off", "%d"}, {"parallels", "cluster_size=1M", "%d"},
		{"vmdk", "subformat=monolithicSparse", "%d"}, {"vmdk", "subformat=twoGbMaxExtentSparse", "%d-s001"}, {"vmdk", "subformat=monolithicFlat", "%d-flat"},
	} {
		base, top := h.path(fmt.Sprint(i)), h.path(fmt.Sprint(i, ".qcow2"))
		h.img("convert", "-f", "raw", "-O", c.format, "-o", c.options, h.path("raw"), base)
		h.img("create", "-f", "qcow2", "-F", c.format, "-b", base, top)
		h.holds(h.backup("", "--qcow2", top, "--as", "disk"), "/disk", want)
		h.must(os.Truncate(h.path(fmt.Sprintf(c.holder, i)), 3<<20))
		h.fails("has lost its end", "--qcow2", top)
	}
}

// A write behind a loop device stands for another host's. This host's cache lasts while anything has it open.
func dataFileOnASharedDevice(h *vmHost) {
	h.must(os.WriteFile(h.path("lun"), make([]byte, 4<<20), 0o600))
	here, image := loopDevice(h.T, h.path("lun")), h.path("a.qcow2")
	h.img("create", "-f", "qcow2", "-o", "data_file_raw=on,data_file="+here, image, "4M")
	open, err := os.Open(here)
	h.must(err)
	defer open.Close()
	for seed := range uint64(2) {
		want := sample.Noise(seed, 4<<20)
		h.must(os.WriteFile(h.path("written"), want, 0o600))
		tool(h.T, "dd", "if="+h.path("written"), "of="+h.path("lun"), "bs=1M", "conv=notrunc")
		h.holds(h.backup("", "--qcow2", image, "--as", "disk"), "/disk", want)
	}
}
