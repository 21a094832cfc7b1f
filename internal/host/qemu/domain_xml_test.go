package qemu

import (
	"encoding/xml"
	"fmt"
	"html"
	"os"
	"strings"
	"testing"
)

func TestWhichArgumentsGiveAGuestADisk(t *testing.T) {
	controller := t.TempDir()
	if err := os.WriteFile(controller+"/class", []byte("0x010802\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	for name, text := range map[string]string{
		"drive": "# a comment\n[drive \"a\"]\nfile = \"a\"\n", "nvdimm": "[device]\n  driver = \"nvdimm\"\n", "usb": "# [drive]\n[device]\n  driver = \"usb-tablet\"\n",
	} {
		succeeds(t, os.WriteFile(controller+"/"+name, []byte(text), 0o600))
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
		{"-fda", "a"}: true,
		{"-blockdev", `{"driver": "raw", "read-only": true}`}: false,
		{"-blockdev", `{"backing": {"read-only": true}}`}:     true,
		{"-blockdev", `driver=qcow2,backing.read-only=on`}:    true,
		{"-readconfig", controller + "/drive"}:                true,
		{"-readconfig", controller + "/nvdimm"}:               true,
		{"-readconfig", controller + "/missing"}:              true,
		{"-readconfig", controller + "/usb"}:                  false,
		{"-name", "nvdimm"}:                                   false,
	} {
		var d domainXML
		text := fmt.Sprintf(`<domain><commandline><arg value="%s"/><arg value="%s"/></commandline></domain>`, arguments[0], html.EscapeString(arguments[1]))
		if err := xml.Unmarshal([]byte(text), &d); err != nil || d.hasUnmanagedDisk() != want {
			t.Errorf("%q should give a disk: %t (%v)", arguments, want, err)
		}
	}
}

func TestWhichFloppiesAreSaved(t *testing.T) {
	dir := t.TempDir()
	succeeds(t, os.WriteFile(dir+"/there", nil, 0o600))
	for _, c := range []struct {
		id, device, source string
		saved              bool
	}{
		{"", "floppy", ``, false},
		{"", "floppy", `file="DIR/gone" startupPolicy="optional"`, false},
		{"", "floppy", `dev="DIR/gone" startupPolicy="optional"`, false},
		{"1", "floppy", `startupPolicy="optional"`, false},
		{"1", "floppy", `file="DIR/gone" startupPolicy="optional"`, true},
		{"", "floppy", `file="DIR/there" startupPolicy="optional"`, true},
		{"", "floppy", `file="DIR/gone" startupPolicy="requisite"`, true},
		{"", "floppy", `file="DIR/gone"`, true},
		{"", "disk", `file="DIR/gone" startupPolicy="optional"`, true},
	} {
		var d domainXML
		text := fmt.Sprintf(`<domain id=%q><devices><disk/><disk device=%q><source %s/></disk></devices></domain>`, c.id, c.device, strings.Replace(c.source, "DIR", dir, 1))
		succeeds(t, xml.Unmarshal([]byte(text), &d))
		if disks, err := d.disks(nil); err != nil || (len(disks) == 2) != c.saved {
			t.Errorf("%+v gives %d disks (%v)", c, len(disks), err)
		}
	}
}

func TestABarePathGivesAGuestADisk(t *testing.T) {
	for line, want := range map[string]bool{
		"a": true, "a -name b": true, "-name b a": true, "-no-reboot a": true, "--usb a": true,
		"": false, "-name a": false, "-usb -name a -cpu b": false, "-name -usb -cpu b": false, "-unknown -name a": false,
	} {
		var d domainXML
		text := "<domain><commandline>"
		for argument := range strings.FieldsSeq(line) {
			text += fmt.Sprintf("<arg value=%q/>", argument)
		}
		succeeds(t, xml.Unmarshal([]byte(text+"</commandline></domain>"), &d))
		if d.hasUnmanagedDisk() != want {
			t.Errorf("%q should give a disk: %t", line, want)
		}
	}
}
