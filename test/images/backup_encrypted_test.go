//go:build linux

package images

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

const diskKey = "secret,id=key,data=abc"

func (d *vmDisk) encrypt() {
	d.img("convert", "--object", diskKey, "-O", "qcow2", "-o", "encrypt.format=luks,encrypt.key-secret=key,encrypt.iter-time=10,encrypt.hash-alg=sha512", d.file, d.path("encrypted"))
	d.must(os.Rename(d.path("encrypted"), d.file))
}

// hides checks that a folder has a copy of some bytes, but not in the clear.
func (h *vmHost) hides(dir string, old []byte) {
	var all []byte
	h.must(filepath.WalkDir(dir, func(path string, e fs.DirEntry, err error) error {
		if err == nil && e.Type().IsRegular() {
			all = append(all, contentOf(h.T, path)...)
		}
		return err
	}))
	if kept, plain := len(all)-bytes.Count(all, []byte{0}), bytes.Contains(all, old[:512]); plain || kept < len(old)*9/10 {
		h.Errorf("the scratch folder has %d bytes of data; in the clear: %v", kept, plain)
	}
}

func encryptedDisk(h *vmHost) {
	d := h.newDisk("a", "qcow2")
	d.encrypt()
	v := h.startMachine(d, ",encrypt.format=luks,encrypt.key-secret=key", "-object", diskKey)
	v.startAgent()
	v.atThaw(func() {
		v.do("human-monitor-command", `"command-line": "qemu-io -d /machine/peripheral/vda/virtio-backend \"write 1M 1M\""`)
		h.hides(v.path("scratch"), d.want[1<<20:2<<20])
	})
	v.savesVDA("no bitmap")
	if !v.isClean(1) || strings.Contains(v.monitor("qom-list", `"path": "/objects"`), "meshvault-") {
		h.Error("it has not cleaned up")
	}
}

// redefine puts an element into a disk's definition.
func (d *domain) redefine(disk, element string) {
	target := "<target dev='" + disk
	d.must(os.WriteFile(d.path("web.xml"), []byte(strings.Replace(d.virsh("dumpxml", "web"), target, element+target, 1)), 0o600))
	d.virsh("define", d.path("web.xml"))
}

func encryptedDomain(h *vmHost) {
	const uuid = "0a81f5b2-8403-4b23-88d6-21ccc2f80d6f"
	d := h.newDomain("qcow2")
	d.disks[0].encrypt()
	h.must(os.WriteFile(h.path("key.xml"), []byte("<secret><uuid>"+uuid+"</uuid></secret>"), 0o600))
	d.virsh("secret-define", h.path("key.xml"))
	d.virsh("secret-set-value", uuid, "YWJj")
	d.redefine("vda", `<encryption format="luks"><secret type="passphrase" uuid="`+uuid+`"/></encryption>`)
	d.playAgent()
	d.virsh("start", "web")
	d.night("no bitmap", 1)
	d.guestWrite(0, 1<<20, 1<<20, 2)
	before := slices.Clone(d.disks[0].want)
	h.must(d.atBegin(func(*os.Process) {
		d.guestWrite(0, 1<<20, 1<<20, 1)
		h.hides(d.scratch(), before[1<<20:2<<20])
	}))
	if got, err := h.home.Command(h.env, "dump", "latest", "/vda.raw").Output(); err != nil || !bytes.Equal(got, before) {
		h.Errorf("the disk is not as it was when the backup began: %v", err)
	}
	if saved := d.saved(d.night("", 1), "/domain.xml"); !bytes.Contains(saved, []byte(uuid)) {
		h.Errorf("the definition does not name the disk's key: %s", saved)
	}
	if secrets := strings.TrimSpace(d.virsh("secret-list")); strings.Contains(secrets, "\n") {
		h.Errorf("libvirt has the secrets %q", secrets)
	}
}
