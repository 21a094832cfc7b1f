package qemu

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strings"

	"github.com/meshvault/meshvault/internal/host/disk/rawfile"
)

// openStopped reads the files themselves, since libvirt backs up only what runs.
func (b *domainBackup) openStopped(ctx context.Context) error {
	for _, d := range b.disks {
		file, _ := chainOf(d)
		one, err := openFile(ctx, *file, b.pathOf(d))
		if err != nil && ctx.Err() != nil {
			return err
		} else if err != nil {
			b.view.Omit(b.pathOf(d), err)
			continue
		}
		b.view.Disks, b.closers = append(b.view.Disks, one.Disks...), append(b.closers, one.Close)
		unwritten := one.Disks[0].Intact
		one.Disks[0].Intact = func() error { return cmp.Or(b.stayedStopped(), unwritten()) }
	}
	if len(b.view.Disks) == 0 {
		return b.view.WhyOmitted()
	}
	return nil
}

func (b *domainBackup) stayedStopped() error {
	now, err := b.describe()
	if err == nil && now.ID != "" {
		err = errors.New("the domain was started while its disk was read")
	}
	return err
}

// checkReadableStopped fails for a disk that only the domain's own QEMU can read.
func checkReadableStopped(d diskXML) error {
	if file, plain := chainOf(d); !plain || rawfile.IsDevice(file.Path) {
		return fmt.Errorf("%s is no plain file, and can be read only while the domain runs; virsh start --paused is enough", d.Target.Name)
	}
	return nil
}

// chainOf returns a disk's images as far as the definition states them, which libvirt puts before their headers.
// plain says that each is the whole of a local file or device, and is not encrypted.
func chainOf(d diskXML) (top *File, plain bool) {
	top, plain = &File{Format: d.Driver.Format}, d.Encryption == nil
	for file, layer := top, &d.layerXML; ; file, layer = file.Backing, layer.Backing {
		file.Path = layer.path()
		plain = plain && filepath.IsAbs(file.Path) && layer.Source.Encryption == nil && layer.Source.Slice == nil
		if layer.Backing == nil {
			return top, plain
		}
		if file.Backing = (&File{Format: layer.Backing.Format.Name}); *layer.Backing == (layerXML{}) {
			return top, plain
		}
	}
}

// path returns a name that is absolute only for a local file or device.
func (l *layerXML) path() string {
	if s := l.Source; s.Volume != "" {
		if out, err := runVirsh(nil, nil, "vol-path", "--pool", s.Pool, "--vol", s.Volume); err == nil {
			return strings.TrimRight(string(out), "\n")
		}
	}
	return cmp.Or(l.Source.File, l.Source.Device, l.Type+":"+l.Source.Remote+l.Source.Volume)
}
