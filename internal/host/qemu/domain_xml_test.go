package qemu

import (
	"encoding/xml"
	"fmt"
	"html"
	"os"
	"testing"
)

func TestWhichArgumentsGiveAGuestADisk(t *testing.T) {
	controller := t.TempDir()
	if err := os.WriteFile(controller+"/class", []byte("0x010802\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	for arguments, want := range map[[2]string]bool{
		{"-drive", "file=a"}:                                      true,
		{"-drive", "file=a,readonly=on"}:                          false,
		{"-device", "vhost-user-blk-pci,chardev=c"}:               true,
		{"--device", "id=a,driver=nvdimm,memdev=m"}:               true,
		{"-device", `{"id": "a", "driver": "vhost-scsi-pci"}`}:    true,
		{"-device", "vfio-pci,sysfsdev=" + controller}:            true,
		{"-device", "vfio-pci,host=ffff:ff:1f.7"}:                 false,
		{"-device", "virtio-net-pci,id=nvdimm"}:                   false,
		{"-device", `{"driver": "vhost-user-fs-pci", "addr": 3}`}: false,
		{"-name", "nvdimm"}:                                       false,
	} {
		var d domainXML
		text := fmt.Sprintf(`<domain><commandline><arg value="%s"/><arg value="%s"/></commandline></domain>`, arguments[0], html.EscapeString(arguments[1]))
		if err := xml.Unmarshal([]byte(text), &d); err != nil || d.hasUnmanagedDisk() != want {
			t.Errorf("%q should give a disk: %t (%v)", arguments, want, err)
		}
	}
}
