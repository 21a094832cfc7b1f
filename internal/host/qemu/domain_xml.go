package qemu

import (
	"cmp"
	"encoding/json"
	"encoding/xml"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// domainXML is what a backup needs of a domain's description.
type domainXML struct {
	// ID is empty unless the domain runs.
	ID        string    `xml:"id,attr"`
	Name      string    `xml:"name"`
	UUID      string    `xml:"uuid"`
	Threads   int       `xml:"iothreads"`
	Disks     []diskXML `xml:"devices>disk"`
	Variables string    `xml:"os>nvram"`
	Channels  []struct {
		Name  string `xml:"name,attr"`
		State string `xml:"state,attr"`
	} `xml:"devices>channel>target"`
	Labels []struct {
		Model string `xml:"model,attr"`
		Label string `xml:"label"`
	} `xml:"seclabel"`
	HostDevices []hostDeviceXML `xml:"devices>hostdev"`
	Memories    []struct {
		Model string `xml:"model,attr"`
	} `xml:"devices>memory"`
	// Arguments go to QEMU as they are.
	Arguments []struct {
		Value string `xml:"value,attr"`
	} `xml:"commandline>arg"`
}

// hostDeviceXML is a device of the host that the guest is given.
type hostDeviceXML struct {
	Type     string    `xml:"type,attr"`
	ReadOnly *struct{} `xml:"readonly"`
	Address  struct {
		Domain   string `xml:"domain,attr"`
		Bus      string `xml:"bus,attr"`
		Slot     string `xml:"slot,attr"`
		Function string `xml:"function,attr"`
	} `xml:"source>address"`
}

func (h hostDeviceXML) stores() bool {
	if a := h.Address; h.Type == "pci" { // libvirt writes each number with as many digits as sysfs has.
		return isStorageController(strings.ReplaceAll(fmt.Sprintf("/sys/bus/pci/devices/%s:%s:%s.%s", a.Domain, a.Bus, a.Slot, a.Function), "0x", ""))
	}
	return h.ReadOnly == nil && (h.Type == "scsi" || h.Type == "scsi_host")
}

// otherStorage returns the kinds of the devices that store the guest's data and are no disks to libvirt, by made-up names.
func (d *domainXML) otherStorage() map[string]string {
	kinds := map[string]string{}
	for i, h := range d.HostDevices {
		if h.stores() {
			kinds[fmt.Sprint("hostdev", i)] = "passed-through " + h.Type
		}
	}
	for i, m := range d.Memories {
		if m.Model == "nvdimm" || m.Model == "virtio-pmem" {
			kinds[fmt.Sprint(m.Model, i)] = m.Model
		}
	}
	return kinds
}

var (
	// driveOption matches the options that give QEMU a disk, and unwritable a list that says that the guest keeps no data there.
	driveOption = regexp.MustCompile(`^-(drive|blockdev|hd[a-d]|fd[ab]|sd)$`)
	unwritable  = regexp.MustCompile(`(^|,)(read-?only(=on|=yes|=true)?|media=cdrom|if=pflash)(,|$)`)
	// switches are QEMU's options that take no value.
	switches = strings.Fields(`-S -s -async-teardown -daemonize -enable-kvm -enable-sync-profile -full-screen -mem-prealloc -no-acpi
		-no-fd-bootchk -no-hpet -no-reboot -no-shutdown -no-user-config -nodefaults -nographic -only-migratable -portrait
		-preconfig -singlestep -snapshot -usb -win2k-hack -xen-attach -xen-domid-restrict`)
	// driveSection and driverLine match parts of a file for -readconfig.
	driveSection = regexp.MustCompile(`(?m)^\s*\[drive\b`)
	driverLine   = regexp.MustCompile(`(?m)^\s*driver\s*=\s*"([^"]*)"`)
)

// hasUnmanagedDisk reports whether <qemu:commandline> gives the guest a disk, of which libvirt knows nothing.
func (d *domainXML) hasUnmanagedDisk() bool {
	for i, argument := range d.Arguments {
		option, value := "", argument.Value
		if i > 0 {
			option = strings.Replace(d.Arguments[i-1].Value, "--", "-", 1)
		}
		if !strings.HasPrefix(value, "-") && (!strings.HasPrefix(option, "-") || slices.Contains(switches, option)) {
			return true // QEMU takes a bare path as -hda.
		}
		if driveOption.MatchString(option) && isWritable(value) || option == "-device" && isStorageDevice(value) || option == "-readconfig" && mayNameADisk(value) {
			return true
		}
	}
	return false
}

// isWritable takes the options of a drive, in JSON or as a list. Those of a node within it say nothing.
func isWritable(value string) bool {
	var node struct {
		ReadOnly bool `json:"read-only"`
	}
	if json.Unmarshal([]byte(value), &node) == nil {
		return !node.ReadOnly
	}
	return !unwritable.MatchString(value)
}

// mayNameADisk takes a file for -readconfig.
func mayNameADisk(path string) bool {
	if !isPlainFile(path) {
		return true
	}
	text, err := os.ReadFile(path)
	return err != nil || driveSection.Match(text) ||
		slices.ContainsFunc(driverLine.FindAllSubmatch(text, -1), func(line [][]byte) bool { return isStorageDevice(string(line[1])) })
}

// isStorageDevice takes the value of a -device, in JSON or as a list.
func isStorageDevice(value string) bool {
	property := func(name string) string {
		if found := regexp.MustCompile(`(?:(?:^|,)` + name + `=|"` + name + `"\s*:\s*")([^,"]*)`).FindStringSubmatch(value); found != nil {
			return found[1]
		}
		return ""
	}
	return storesPastQEMU(cmp.Or(property("driver"), value), func() string {
		host := property("host")
		if strings.Count(host, ":") == 1 {
			host = "0000:" + host
		}
		return cmp.Or(property("sysfsdev"), "/sys/bus/pci/devices/"+strings.ToLower(host))
	})
}

type diskXML struct {
	layerXML
	Device string `xml:"device,attr"`
	Driver struct {
		Format string `xml:"type,attr"`
	} `xml:"driver"`
	Target struct {
		Name string `xml:"dev,attr"`
		Bus  string `xml:"bus,attr"`
	} `xml:"target"`
	Transient  *struct{} `xml:"transient"`
	Shareable  *struct{} `xml:"shareable"`
	ReadOnly   *struct{} `xml:"readonly"`
	Encryption *struct{} `xml:"encryption"`
}

// layerXML is an image, with those that back it.
type layerXML struct {
	Type string `xml:"type,attr"`
	// Format is that of a backing file.
	Format struct {
		Name string `xml:"type,attr"`
	} `xml:"format"`
	Source struct {
		Pool       string    `xml:"pool,attr"`
		Volume     string    `xml:"volume,attr"`
		File       string    `xml:"file,attr"`
		Device     string    `xml:"dev,attr"`
		Remote     string    `xml:"name,attr"`
		Policy     string    `xml:"startupPolicy,attr"`
		Encryption *struct{} `xml:"encryption"`
		// Slice is the part of the file or device that holds the image.
		Slice *struct {
			Offset uint64 `xml:"offset,attr"`
			Size   uint64 `xml:"size,attr"`
		} `xml:"slices>slice"`
	} `xml:"source"`
	Backing *layerXML `xml:"backingStore"`
}

// definition runs dumpxml.
func (v virsh) definition(options ...string) ([]byte, *domainXML, error) {
	d := &domainXML{}
	text, err := v.run("dumpxml", options...)
	if err == nil {
		err = xml.Unmarshal(text, d)
	}
	return text, d, err
}

func (v virsh) describe() (*domainXML, error) {
	_, d, err := v.definition()
	if err == nil && d.Name != v.domain && d.UUID != v.domain { // virsh takes a number for the ID of any running domain.
		err = fmt.Errorf("libvirt takes %q for the domain %q; give the name or UUID of the one that you mean", v.domain, d.Name)
	}
	return d, err
}

// disks returns those with the chosen targets, or else all that the guest can write to.
func (d *domainXML) disks(chosen []string) (disks []diskXML, _ error) {
	var all []string
	for _, disk := range d.Disks {
		all = append(all, disk.Target.Name)
		if slices.Contains(chosen, disk.Target.Name) || len(chosen) == 0 && disk.ReadOnly == nil && !d.isEmptyDrive(disk) {
			disks = append(disks, disk)
		}
	}
	for _, name := range chosen {
		if !slices.Contains(all, name) {
			return nil, fmt.Errorf("the domain has no disk called %.100q, but has %q", name, all)
		}
	}
	if len(disks) == 0 {
		return nil, fmt.Errorf("the domain has no disk that can be written; name one of %q with --qemu-disk", all)
	}
	return disks, nil
}

// isEmptyDrive reports whether a floppy drive has no medium, or would get none if the domain started now.
func (d *domainXML) isEmptyDrive(disk diskXML) bool {
	if disk.Device != "floppy" {
		return false
	}
	source := disk.Source
	if source.File+source.Device+source.Volume != "" && d.ID == "" && source.Policy == "optional" {
		path := disk.path()
		if source.Volume != "" && !filepath.IsAbs(path) { // A pool that is only inactive may still have the volume.
			_, err := runVirsh(nil, nil, "vol-info", "--pool", source.Pool, "--vol", source.Volume)
			return err != nil && strings.Contains(err.Error(), "Storage volume not found")
		}
		_, err := os.Stat(path)
		return errors.Is(err, os.ErrNotExist)
	}
	source.Policy = "" // It outlasts the medium.
	return source == layerXML{}.Source
}

// files returns those of all its disks, and of its UEFI variables.
func (d *domainXML) files() []string {
	paths := []string{d.Variables}
	for _, disk := range d.Disks {
		for file, _ := chainOf(disk); file != nil; file = file.Backing {
			paths = append(paths, file.Path)
		}
	}
	return paths
}

func (d *domainXML) hasAgent() bool {
	for _, c := range d.Channels {
		if c.Name == agentPort && c.State == "connected" {
			return true
		}
	}
	return false
}

// user returns the ID of QEMU's user, or -1 if that is libvirt's own.
func (d *domainXML) user() int {
	user := -1
	for _, l := range d.Labels {
		if l.Model == "dac" {
			_, _ = fmt.Sscanf(l.Label, "+%d:", &user)
		}
	}
	return user
}
