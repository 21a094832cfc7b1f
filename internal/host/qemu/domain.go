package qemu

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/host/image"
	"github.com/meshvault/meshvault/internal/nbd"
	"github.com/meshvault/meshvault/internal/wait"
)

// definitionFile is the name of a domain's definition, in the backup's folder and in the snapshot.
const definitionFile = "domain.xml"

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
	if b.disks, err = b.state.disks(m.Disks); err != nil {
		return nil, err
	}
	b.domain = b.state.UUID
	release, err := b.claim(m.Scratch, guard)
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

func (b *domainBackup) pathOf(d diskXML) string { return path.Join(b.stored, d.Target.Name+".raw") }

// addDefinition keeps the console's password, without which a restored machine would be open to all.
func (b *domainBackup) addDefinition() error {
	text, err := b.run("dumpxml", "--inactive", "--security-info")
	if err != nil {
		return err
	}
	b.view.Files = map[string]string{path.Join(b.stored, definitionFile): b.file(definitionFile)}
	return os.WriteFile(b.file(definitionFile), text, 0o600)
}

// openStopped reads the files themselves, since libvirt backs up only what runs.
func (b *domainBackup) openStopped(ctx context.Context) error {
	for _, d := range b.disks {
		file := File{Path: cmp.Or(d.Source.File, d.Source.Device), Format: d.Driver.Format}
		if !filepath.IsAbs(file.Path) || isDevice(file.Path) || cmp.Or(d.Encryption, d.Source.Encryption, d.Source.Slices) != nil {
			return fmt.Errorf("%s is no plain file, and can be read only while the domain runs; virsh start --paused is enough", d.Target.Name)
		}
		one, err := openFile(ctx, b.job, file, b.pathOf(d), b.view.Checkpoint)
		if err != nil {
			return err
		}
		b.view.Disks, b.closers = append(b.view.Disks, one.Disks...), append(b.closers, one.Close)
		opened, err := os.Stat(file.Path)
		if err != nil {
			return err
		}
		one.Disks[0].Intact = func() error { return b.stayedStopped(file.Path, opened.ModTime()) }
	}
	return nil
}

// isDevice reports whether path is a device, whose modification time need not show a write to stayedStopped.
func isDevice(path string) bool {
	info, err := os.Stat(path)
	return err == nil && info.Mode()&os.ModeDevice != 0
}

// stayedStopped fails if the domain runs, or has written to the file. QEMU's locks don't keep it off a raw file that is being read.
func (b *domainBackup) stayedStopped(file string, modified time.Time) error {
	now, err := b.describe()
	if err != nil {
		return err
	}
	info, err := os.Stat(file)
	if err == nil && (now.ID != "" || !info.ModTime().Equal(modified)) {
		err = errors.New("the domain was started, or its disk written to, while that was read")
	}
	return err
}

// openRunning begins a backup in libvirt's pull mode.
func (b *domainBackup) openRunning(ctx context.Context) error {
	if err := b.startBitmaps(); err != nil {
		return err
	}
	if err := b.shareWith(b.state.user()); err != nil {
		return err
	}
	if err := b.checkIdle(); err != nil {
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
		disk.Export, disk.Intact = client, b.intact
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
func (b *domainBackup) startBitmaps() error {
	bitmaps, err := b.bitmaps(b.job)
	if err != nil {
		return err
	}
	var t tracking // Its lists of bitmaps to remove are the same for each disk.
	var started []string
	for _, d := range b.disks {
		t = b.job.track(b.pathOf(d), d.info().backingState("/"), b.view.Checkpoint, bitmaps)
		if d.Driver.Format != "qcow2" {
			t.changes = image.Changes{Unknown: "libvirt keeps bitmaps only in qcow2"}
		} else if t.next != "" {
			if err := b.addBitmap(t.next, d.Target.Name); err != nil {
				b.job.Notify(noBitmap, b.pathOf(d), err)
			} else {
				started = append(started, t.next)
			}
		}
		b.view.Disks = append(b.view.Disks, &image.Disk{Path: b.pathOf(d), Changes: t.changes})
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
		text = fmt.Appendf(text, `><scratch file=%s/></disk>`, attribute(b.file(sharedFolder, name+".qcow2")))
	}
	_, err := b.feed(append(text, "</disks></domainbackup>"...), "backup-begin", fromInput)
	return err
}

// whileFrozen is as for a monitor.
func (b *domainBackup) whileFrozen(do func() error) error {
	if !b.state.hasAgent() {
		return do()
	}
	// A frozen guest does not tell its time. So this spares a freeze that is somebody else's.
	if _, err := b.run("domtime"); err != nil {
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
