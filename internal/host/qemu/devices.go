package qemu

import (
	"errors"
	"fmt"
	"os"
	"path"
	"slices"
	"strings"
)

// The folders of QEMU's object model that hold the devices with an ID, and those without.
const namedDevices, unnamedDevices = "/machine/peripheral", "/machine/peripheral-anon"

// device is one that the guest was given.
type device struct{ path, kind string }

func (q *qmp) devices() (all []device, _ error) {
	for _, folder := range []string{namedDevices, unnamedDevices} {
		var children []struct{ Name, Type string }
		if err := q.call("qom-list", object{"path": folder}, &children); unlessRefused(err) != nil { // qemu-storage-daemon has none.
			return nil, err
		}
		for _, c := range children {
			if kind, ok := strings.CutPrefix(c.Type, "child<"); ok {
				all = append(all, device{folder + "/" + c.Name, strings.TrimSuffix(kind, ">")})
			}
		}
	}
	return all, nil
}

// property returns nothing if the object has none of that name.
func (q *qmp) property(path, name string) (value string) {
	_ = q.call("qom-get", object{"path": path, "property": name}, &value)
	return value
}

// diskOf takes a device's ID or its path, which is empty for a drive that has no device.
func (q *qmp) diskOf(at string, top *node) guestDisk {
	disk := guestDisk{top: top}
	if at == "" {
		return disk
	}
	if !path.IsAbs(at) {
		at = namedDevices + "/" + at
	}
	// These hand the guest's commands to the host's device, past the bitmaps, the frozen view and the host's cache.
	if kind := q.property(at, "type"); kind == "scsi-block" || kind == "scsi-generic" {
		disk.kind = kind
	}
	_ = q.call("qom-get", object{"path": at, "property": "share-rw"}, &disk.shared) // Not every device has it.
	return disk
}

// name is the device's ID, or else like device3.
func (d device) name() string {
	return strings.NewReplacer("[", "", "]", "").Replace(path.Base(d.path))
}

// bypassesQEMU reports whether a device stores the guest's data without QEMU's block layer, through which backups read.
func (q *qmp) bypassesQEMU(d device) bool {
	return storesPastQEMU(d.kind, func() string { return q.property(d.path, "sysfsdev") })
}

// storesPastQEMU is bypassesQEMU for a kind of device. folder returns where sysfs has one that is passed through.
func storesPastQEMU(kind string, folder func() string) bool {
	if strings.HasPrefix(kind, "vfio-pci") {
		return isStorageController(folder())
	}
	return slices.ContainsFunc([]string{"vhost-user-blk", "vhost-user-scsi", "vhost-scsi", "nvdimm", "virtio-pmem"},
		func(known string) bool { return strings.HasPrefix(kind, known) })
}

// isStorageController takes the folder in sysfs of a PCI device of the host.
func isStorageController(folder string) bool {
	class, _ := os.ReadFile(folder + "/class") // A mediated device has none.
	return strings.HasPrefix(string(class), "0x01")
}

var errShared = errors.New("a shared disk can be saved only while no other machine uses it")

func bypassError(kind string) error {
	return fmt.Errorf("QEMU can't read the data of a %s device; save that where it is stored, and name the other disks with --qemu-disk", kind)
}
