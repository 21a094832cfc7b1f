package qemu

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/host/image"
	"github.com/meshvault/meshvault/internal/nbd"
)

// ours begins the name of each node, job and export that a backup adds to QEMU.
const ours = "meshvault-"

var errCancelled = errors.New("the job that kept the disk's view frozen was cancelled")

// Machine is a running QEMU or qemu-storage-daemon, or a libvirt domain.
type Machine struct {
	// Monitor is the path of a QMP socket.
	Monitor string
	// Domain is the name or UUID that libvirt has for it. It goes without Monitor, Agent and Server.
	Domain string
	// Disks names the drives, devices, exports or nodes to save, unless all are.
	Disks []string
	// Agent is the guest agent's socket, unless QEMU is to be asked.
	Agent string
	// Server is the socket of the NBD server that QEMU runs already, if any. It can have only one.
	Server string
	// Scratch is a folder for the old bytes of what the guest overwrites during the backup.
	Scratch string
}

// session is a backup of a Machine.
type session struct {
	Machine
	*qmp
	job Job
	// fragile says that QEMU may crash if an NBD client leaves.
	fragile bool
	// foundFrozen says that an earlier backup's freeze could not be ended.
	foundFrozen bool
	// dir is its own folder in Scratch.
	dir    string
	drives []*drive
}

// drive is a disk that is being saved.
type drive struct {
	*node
	tracking
	path   string
	shared bool
	// view names its overlay, the job that fills that, and its export.
	view string
	// torn reports whether a backing file has been written to.
	torn func() bool
}

// OpenMachine freezes a view of a machine's disks, to be saved in the folder stored. The guest runs on.
// guard is a command that calls Guard.
func OpenMachine(ctx context.Context, job Job, m Machine, stored string, guard []string) (_ *image.View, err error) {
	s := &session{Machine: m, job: job}
	if s.qmp, err = dialMonitor(ctx, m.Monitor); err != nil {
		return nil, err
	}
	if s.Agent == "" {
		s.Agent = s.findAgent()
	}
	dismiss, err := s.prepare(guard)
	if err != nil {
		s.close()
		return nil, err
	}
	view := &image.View{Checkpoint: newCheckpoint(), Files: map[string]string{}}
	ctx, disconnect := context.WithCancel(ctx)
	var watcher sync.WaitGroup
	view.Close = func(saved record.ID) error {
		disconnect()
		watcher.Wait()
		err := errors.Join(s.confirm(saved), s.undo())
		s.close()
		dismiss(err == nil)
		return err
	}
	if err := s.open(ctx, view, stored); err != nil {
		return nil, errors.Join(err, view.Close(record.ID{}))
	}
	watcher.Go(func() { s.giveWayToMigration(ctx) })
	return view, nil
}

// undo keeps the folder if it fails, for the guard.
func (s *session) undo() error {
	thaw, err := s.cleanUp(s.Agent)
	if !s.foundFrozen { // Otherwise each backup would leave one more guard at the monitor.
		err = errors.Join(thaw, err)
	}
	if err != nil {
		return err
	}
	return os.RemoveAll(s.dir)
}

// prepare makes the session's folder, and starts its guard.
func (s *session) prepare(guard []string) (dismiss func(clean bool), err error) {
	scratch, err := filepath.Abs(s.Scratch)
	if err != nil {
		return nil, err
	}
	if s.dir, err = os.MkdirTemp(scratch, ours); err != nil {
		return nil, fmt.Errorf("--scratch: %w", err)
	}
	if dismiss, err = startGuard(guard, orders{Monitor: s.Monitor, Agent: s.Agent, Dir: s.dir}); err != nil {
		return nil, errors.Join(err, os.Remove(s.dir))
	}
	return dismiss, nil
}

func (s *session) open(ctx context.Context, view *image.View, stored string) error {
	thaw, err := s.cleanUp(s.Agent)
	if err != nil {
		return fmt.Errorf("cleaning up after an earlier backup: %w", err)
	} else if thaw != nil {
		s.foundFrozen = true
		s.job.Notify("warning: %v", thaw)
	}
	if err := cmp.Or(s.checkOwner(), s.checkThreads()); err != nil {
		return err
	}
	if err := s.chooseDrives(view, stored); err != nil {
		return err
	}
	if err := s.addOverlays(); err != nil {
		return err
	}
	server := cmp.Or(s.Server, filepath.Join(s.dir, serverSocket))
	if s.Server == "" {
		if err := s.call("nbd-server-start", object{"addr": object{"type": "unix", "data": object{"path": server}}}, nil); err != nil {
			return fmt.Errorf("%w; if QEMU runs an NBD server already, name its socket with --qemu-nbd", err)
		}
		if err := s.addMark(serverMark); err != nil {
			return err
		}
	}
	if err := s.whileFrozen(s.job, s.Agent, func() error { return s.fixMomentOfOwn(view) }); err != nil {
		return err
	}
	for _, d := range s.drives {
		disk, err := s.export(ctx, server, d)
		if err != nil {
			return err
		}
		view.Disks = append(view.Disks, disk)
	}
	return nil
}

// chooseDrives plans for the disks that can be read, and names the others in the view.
func (s *session) chooseDrives(view *image.View, stored string) error {
	all, err := s.guestDisks()
	if err != nil {
		return err
	}
	chosen, err := all.choose(s.Disks)
	if err != nil {
		return err
	}
	qemu := process{pid: peerProcess(s.conn)}
	qemu.locate, qemu.known = locator(qemu.folder(), all.nodes), all.files()
	for i, name := range slices.Sorted(maps.Keys(chosen)) {
		d := &drive{node: chosen[name].top, path: diskPath(stored, name), shared: chosen[name].shared, view: s.prefix + strconv.Itoa(i)}
		if chosen[name].kind != "" {
			view.Omit(d.path, bypassError(chosen[name].kind))
			continue
		}
		disk := tracked{top: &d.Image, run: runOf(qemu.pid), shared: d.shared, inMemory: true}
		disk.beneath, d.torn = qemu.watchBacking(&d.Image)
		d.tracking = s.job.track(d.path, disk, view.Checkpoint, d.bitmaps())
		s.drives = append(s.drives, d)
		if _, taken := chosen[d.Name]; !taken {
			if err := s.linkFormerPath(view, diskPath(stored, d.Name), d); err != nil {
				return err
			}
		}
	}
	if len(s.drives) == 0 {
		return view.WhyOmitted()
	}
	return nil
}

func diskPath(stored, name string) string { return path.Join(stored, name+".raw") }

// linkFormerPath saves a symlink at the path that is named after the disk's node, if the job's last backup
// saved the disk there. The latest version of that path would otherwise be an old state of the disk for good.
func (s *session) linkFormerPath(view *image.View, former string, d *drive) error {
	// A bitmap ends with QEMU, and a site may not answer.
	hasBitmap := slices.ContainsFunc(d.superseded, func(name string) bool { return strings.HasPrefix(name, s.job.prefixOf(former)) })
	if !hasBitmap && !s.job.LastSavedWithout(former, d.path) {
		return nil
	}
	s.job.Notify("warning: %s is now saved as %s, after its device", former, d.path)
	view.Files[former] = filepath.Join(s.dir, d.view+"-link")
	return os.Symlink(path.Base(d.path), view.Files[former])
}

// copyOfChanges names the bitmap that has the changes up to the view's moment. The original goes on recording.
func (d *drive) copyOfChanges() string { return d.view }

// addBitmap adds one that is only in QEMU's memory.
func (d *drive) addBitmap(name string, recording bool) object {
	return action("block-dirty-bitmap-add", object{"node": d.Name, "name": name, "granularity": granularity, "disabled": !recording})
}

func (d *drive) copyBitmap(from, to string, recording bool) []object {
	return []object{d.addBitmap(to, recording), action("block-dirty-bitmap-merge", object{"node": d.Name, "target": to, "bitmaps": []string{from}})}
}

// fixMomentOfOwn leaves out the shared disks if QEMU refuses a view, as it does while another machine can write to one.
func (s *session) fixMomentOfOwn(view *image.View) error {
	err := s.fixMoment()
	own := slices.DeleteFunc(slices.Clone(s.drives), func(d *drive) bool { return d.shared })
	if !isRefusal(err) || len(own) == 0 || len(own) == len(s.drives) {
		return err
	}
	for _, d := range s.drives {
		if d.shared {
			view.Omit(d.path, fmt.Errorf("%w: %w", errShared, err))
		}
	}
	s.drives = own
	return s.fixMoment()
}

// fixMoment starts all views and bitmaps between two of the guest's writes.
func (s *session) fixMoment() error {
	var jobs, bitmaps []object
	for _, d := range s.drives {
		jobs = append(jobs, action("blockdev-backup", object{"job-id": d.view, "device": d.Name, "target": d.view, "sync": "none"}))
		if d.next != "" {
			bitmaps = append(bitmaps, d.addBitmap(d.next, true))
		}
	}
	// In this order, a write that slips between two steps is in both bitmaps rather than in neither.
	actions := slices.Concat(bitmaps, jobs)
	for _, d := range s.drives {
		if d.changes.Bitmap != "" {
			actions = append(actions, d.copyBitmap(d.changes.Bitmap, d.copyOfChanges(), false)...)
		}
	}
	return s.change("transaction", object{"actions": actions})
}

func (s *session) export(ctx context.Context, server string, d *drive) (*image.Disk, error) {
	disk := &image.Disk{Path: d.path, Changes: d.changes, Torn: d.torn}
	options, contexts := object{"type": "nbd", "id": d.view, "node-name": d.view}, []string{nbd.Allocation}
	if d.changes.Bitmap != "" {
		disk.Changes.Bitmap = d.copyOfChanges()
		options["bitmaps"], contexts = []string{disk.Changes.Bitmap}, append(contexts, nbd.DirtyBitmap(disk.Changes.Bitmap))
	}
	if err := s.change("block-export-add", options); err != nil {
		return nil, err
	}
	client, err := s.connect(ctx, server, d.view, contexts)
	disk.Export, disk.Intact = client, func() error { return s.intact(d) }
	return disk, err
}

// intact fails unless the old bytes of all that the guest has written so far have been kept.
func (s *session) intact(d *drive) error {
	var jobs []job
	if err := cmp.Or(s.checkOwner(), s.call("query-jobs", nil, &jobs)); err != nil {
		return err
	}
	if err := s.scratchError(); err != nil {
		return fmt.Errorf("what the guest overwrote could not be kept in %s, so give --scratch a folder with more room: %w", s.Scratch, err)
	}
	if !slices.ContainsFunc(jobs, func(j job) bool { return j.ID == d.view && (j.Status == "running" || j.Status == "paused") }) {
		return errCancelled
	}
	return nil
}

// confirm ties the new bitmaps to their snapshot, if there is one, and only with that drops the old.
func (s *session) confirm(saved record.ID) error {
	if saved.IsZero() {
		return nil
	}
	actions := []object{}
	for _, d := range s.drives {
		if d.next != "" {
			actions = append(actions, d.copyBitmap(d.next, d.confirmed(saved), true)...)
		}
		for _, name := range d.superseded {
			actions = append(actions, action("block-dirty-bitmap-remove", object{"node": d.Name, "name": name}))
		}
	}
	return s.change("transaction", object{"actions": actions})
}
