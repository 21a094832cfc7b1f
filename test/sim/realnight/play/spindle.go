package main

import (
	"errors"
	"path"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/meshvault/meshvault/test/lab/night"
	"github.com/meshvault/meshvault/test/lab/spindle"
	"github.com/meshvault/meshvault/test/sim/disk"
)

// spindleDisk puts the lab's model of a spindle under a node's disk. It is a night.Disk and a disk.Mechanism.
type spindleDisk struct {
	spindle.Arm
	*disk.Volume
	files   *disk.FS
	dataDir string
	paced   bool
}

func newSpindleDisk(files *disk.FS, dataDir, diskDir string, size int64) *spindleDisk {
	d := &spindleDisk{Volume: files.Volume(diskDir), files: files, dataDir: dataDir}
	d.ReadTime, d.SyncTime, d.Capacity, d.Mechanism = 0, 0, size, d
	return d
}

// Transfer takes the copy of the site's state, which is small and newly written, to be in the page cache. Shards never are.
func (d *spindleDisk) Transfer(name string, writing bool, at, size int64) {
	if writing || !strings.Contains(name, "/state/") {
		d.wait(d.Arm.Transfer(writing, at, size))
	}
}

func (d *spindleDisk) Flush() { d.wait(d.Arm.Flush()) }

func (d *spindleDisk) wait(until time.Time) {
	if d.paced {
		time.Sleep(time.Until(until))
	} else {
		d.Forget()
	}
}

func (d *spindleDisk) Pace(on bool) { d.paced = on }

// Chill has nothing to do, since no shard is cached.
func (*spindleDisk) Chill() error { return nil }

func (d *spindleDisk) LimitFlash(mib int64) error {
	ballast, metadata := path.Join(d.dataDir, "ballast"), int64(0)
	d.files.Walk(d.dataDir, func(name string, size, _ int64) {
		if name != ballast && !strings.HasPrefix(name, path.Join(d.dataDir, "flash")) {
			metadata += size
		}
	})
	file, err := d.files.Create(ballast, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(file.(interface{ Truncate(int64) error }).Truncate(night.Ballast(d.Capacity, metadata, mib)), file.Close())
}
