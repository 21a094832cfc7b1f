package qemu

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/host/disk/inuse"
	"github.com/meshvault/meshvault/internal/host/disk/rawfile"
	"github.com/meshvault/meshvault/internal/host/image"
	"github.com/meshvault/meshvault/internal/nbd"
	"github.com/meshvault/meshvault/internal/wait"
)

// domainBackup is a backup of a Machine that libvirt runs.
type domainBackup struct {
	domainFolder
	job    Job
	state  *domainXML
	disks  []diskXML
	stored string
	view   *image.View
	// gaveWay says that watch has ended the job.
	gaveWay atomic.Bool
	// closers are the steps of the view's Close, from last to first.
	closers []func(saved record.ID) error
}

// OpenDomain is OpenMachine for a libvirt domain, which may also be shut off. The view has its definition too.
func OpenDomain(ctx context.Context, job Job, m Machine, stored string, guard []string) (_ *image.View, err error) {
	b := &domainBackup{job: job, stored: stored, view: &image.View{Checkpoint: newCheckpoint()}}
	if b.state, err = (virsh{domain: m.Domain}).describe(); err != nil {
		return nil, err
	}
	if err := b.chooseDisks(m.Disks); err != nil {
		return nil, err
	}
	b.domain = b.state.UUID
	release, err := b.claim(job, m.Scratch, guard)
	if err != nil {
		return nil, err
	}
	b.view.Close = func(saved record.ID) (err error) {
		for _, step := range slices.Backward(b.closers) {
			err = errors.Join(err, step(saved))
		}
		return errors.Join(err, release())
	}
	open := b.openRunning
	if b.state.ID == "" {
		open = b.openStopped
	}
	if err = b.addDefinition(); err == nil {
		err = open(ctx)
	}
	if err != nil {
		return nil, errors.Join(err, b.view.Close(record.ID{}))
	}
	return b.view, nil
}

func (b *domainBackup) pathOf(d diskXML) string { return diskPath(b.stored, d.Target.Name) }

// chooseDisks keeps those that can be read, and names the others in the view.
func (b *domainBackup) chooseDisks(names []string) error {
	chosen, err := b.state.disks(names)
	if err != nil {
		return err
	}
	for _, d := range chosen {
		var unreadable error
		switch {
		case d.Type == "vhostuser":
			unreadable = bypassError("vhost-user")
		case b.state.ID == "":
			unreadable = checkReadableStopped(d)
		case d.Device == "lun" && d.Target.Bus == "scsi":
			unreadable = bypassError("scsi-block")
		case d.Shareable != nil && inuse.Writers(d.path()) > 1: // QEMU would refuse it, and libvirtd 9 then crashes.
			unreadable = errShared
		case d.Transient != nil:
			unreadable = errors.New("libvirt can't back up a transient disk of a running domain; to leave it out, name the other disks with --qemu-disk")
		}
		if unreadable != nil {
			b.view.Omit(b.pathOf(d), unreadable)
		} else {
			b.disks = append(b.disks, d)
		}
	}
	if len(names) == 0 {
		for name, kind := range b.state.otherStorage() {
			b.view.Omit(diskPath(b.stored, name), bypassError(kind))
		}
		if b.state.hasUnmanagedDisk() {
			b.view.Omit(diskPath(b.stored, "commandline"), errors.New("libvirt can't back up a disk from <qemu:commandline>; "+
				"save that where it is stored, and name the other disks with --qemu-disk"))
		}
	}
	if len(b.disks) == 0 {
		return b.view.WhyOmitted()
	}
	return nil
}

// examine takes a disk of a running domain, whose description has the whole chain. unknown says why the result may lack a file.
func examine(ctx context.Context, d diskXML) (top *imageInfo, unknown string) {
	file, _ := chainOf(d)
	top = &imageInfo{}
	for info := top; ; info = info.Backing {
		*info = imageInfo{Filename: file.Path, Format: file.Format, Size: unknownSize}
		// Only its header tells whether it has a data file, or extents.
		mayHaveParts := file.Format == "qcow2" || file.Format == "vmdk" && info != top
		if mayHaveParts && (isPlainFile(file.Path) || rawfile.IsDevice(file.Path)) {
			if err := info.read(ctx, *file, "--force-share"); err != nil {
				unknown = fmt.Sprintf("its image or a backing file can't be examined: %v", err)
			}
		}
		if file = file.Backing; file == nil || file.Path == "" {
			return top, unknown
		}
		info.Backing = &imageInfo{}
	}
}

// openRunning begins a backup in libvirt's pull mode.
func (b *domainBackup) openRunning(ctx context.Context) error {
	if err := b.checkIdle(); err != nil {
		return err
	}
	if err := b.startBitmaps(ctx); err != nil {
		return err
	}
	if err := b.shareWith(b.state.user()); err != nil {
		return err
	}
	if slices.ContainsFunc(b.disks, diskXML.isEncrypted) {
		if err := b.addKey(); err != nil {
			return err
		}
	}
	if err := b.checkIdle(); err != nil { // Starting the bitmaps may have taken long.
		return err
	}
	ctx, disconnect := context.WithCancel(ctx)
	var watcher sync.WaitGroup
	watcher.Go(func() { b.watch(ctx) })
	b.closers = append(b.closers, func(record.ID) error {
		disconnect()
		watcher.Wait()
		return b.endJob()
	})
	if err := b.whileFrozen(b.begin); err != nil {
		return err
	}
	for i, disk := range b.view.Disks {
		contexts := []string{nbd.Allocation}
		if disk.Changes.Bitmap != "" {
			disk.Changes.Bitmap = exportedBitmap
			contexts = append(contexts, nbd.DirtyBitmap(exportedBitmap))
		}
		client, err := b.connect(ctx, b.disks[i].Target.Name, contexts)
		if err != nil {
			return cmp.Or(b.intact(), err)
		}
		disk.Export = client
	}
	return nil
}

// checkIdle fails if the domain has a job. libvirt would wait half a minute for its end, while the guest is frozen.
func (b *domainBackup) checkIdle() error {
	job, err := b.run("domjobinfo")
	if err == nil && !bytes.Contains(job, []byte("None")) {
		err = errors.New("the domain is busy with another job, which virsh domjobinfo shows")
	}
	return err
}

// watch gives up the backup if it stalls the guest.
func (b *domainBackup) watch(ctx context.Context) {
	for wait.Sleep(ctx, time.Second) {
		if b.stalled() {
			b.gaveWay.Store(true)
			_ = b.endJob() // The view's Close tries again.
		}
	}
}

func (b *domainBackup) intact() error {
	socket, err := b.jobSocket()
	switch {
	case b.gaveWay.Load():
		return fmt.Errorf("a write that failed has paused the guest; unless its own disk is at fault, give --scratch more room than %s has", filepath.Dir(b.dir))
	case err == nil && socket != b.socket():
		return errCancelled
	}
	return err
}

// startBitmaps adds the disks to the view. Their bitmaps start before its moment, and so may mark too much, which is harmless.
func (b *domainBackup) startBitmaps(ctx context.Context) error {
	qemu := process{pid: processOfDomain(b.state.UUID), locate: from("/"), known: b.state.files()}
	disks := make([]tracked, len(b.disks))
	for i, d := range b.disks {
		top, unknown := examine(ctx, d)
		disks[i] = tracked{top: top, beneath: backing{unknown: unknown}, run: runOf(qemu.pid), shared: d.Shareable != nil}
		qemu.known = append(qemu.known, top.files()...)
		if err := b.adoptBitmaps(b.job, d.Target.Name, top); err != nil {
			b.job.Notify("warning: %s keeps a bitmap from an earlier run of QEMU: %v", b.pathOf(d), err)
		}
	}
	bitmaps, err := b.bitmaps(b.job)
	if err != nil {
		return err
	}
	var t tracking // Its lists of bitmaps to remove are the same for each disk.
	var started []string
	for i, d := range b.disks {
		beneath, torn := qemu.watchBacking(disks[i].top)
		disks[i].beneath = cmp.Or(disks[i].beneath, beneath)
		t = b.job.track(b.pathOf(d), disks[i], b.view.Checkpoint, bitmaps)
		if t.next != "" {
			if err := b.addBitmap(t.next, d.Target.Name); err != nil {
				b.job.Notify(noBitmap, b.pathOf(d), err)
			} else {
				started = append(started, t.next)
			}
		}
		disk := &image.Disk{Path: b.pathOf(d), Changes: t.changes, Intact: b.intact, Torn: torn}
		if slice := d.Source.Slice; slice != nil {
			disk.Slice = image.Range{From: slice.Offset, To: slice.Offset + slice.Size}
		}
		b.view.Disks = append(b.view.Disks, disk)
	}
	b.closers = append(b.closers, func(saved record.ID) error {
		if saved.IsZero() {
			return b.removeBitmaps(append(t.failed, started...))
		}
		for _, name := range started {
			if err := b.confirmBitmap(name, saved); err != nil {
				return err
			}
		}
		return b.removeBitmaps(append(t.failed, t.superseded...))
	})
	return nil
}

// exportedBitmap is libvirt's copy of the changes up to the view's moment.
const exportedBitmap = ours + "changes"

func (b *domainBackup) begin() error {
	text := fmt.Appendf(nil, `<domainbackup mode="pull"><server transport="unix" socket=%s/><disks>`, attribute(b.socket()))
	for i, disk := range b.view.Disks {
		name := b.disks[i].Target.Name
		text = fmt.Appendf(text, `<disk name=%s backup="yes" type="file"`, attribute(name))
		if disk.Changes.Bitmap != "" {
			text = fmt.Appendf(text, ` backupmode="incremental" incremental=%s exportbitmap=%q`, attribute(checkpointName(disk.Changes.Bitmap)), exportedBitmap)
		}
		text = fmt.Appendf(text, `><scratch file=%s>`, attribute(b.file(sharedFolder, name+".qcow2")))
		if b.disks[i].isEncrypted() {
			text = fmt.Appendf(text, `<encryption format="luks"><secret type="passphrase" uuid=%q/>`+
				`<cipher name="aes" size="256" mode="xts" hash="sha512"/><ivgen name="plain64"/></encryption>`, b.keyUUID())
		}
		text = append(text, "</scratch></disk>"...)
	}
	_, err := b.feed(append(text, "</disks></domainbackup>"...), "backup-begin", fromInput)
	return err
}

// whileFrozen is as for a monitor.
func (b *domainBackup) whileFrozen(do func() error) error {
	if !b.state.hasAgent() {
		return do()
	}
	if err := b.checkThawed(); err != nil { // This spares a freeze that is somebody else's.
		b.job.Notify(unfrozen, err)
		return do()
	}
	if err := os.WriteFile(b.file(frozenMark), nil, 0o600); err != nil {
		return err
	}
	_, frozen := b.run("domfsfreeze")
	err := errors.Join(do(), b.thaw())
	if frozen != nil { // Only now, since a terminal may block.
		b.job.Notify(unfrozen, frozen)
	}
	return err
}
