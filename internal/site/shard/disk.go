package shard

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/meshvault/meshvault/internal/site/vfsutil"
)

// A disk's folder holds LABEL/LINEAGE/ID.vol. The label names the node and its mesh.
// It is a folder, so that no damage to a file can make the disk anonymous.
const labelPrefix = "meshvault-"

// failingFor is how long a disk is left alone after it has failed a write.
const failingFor = 5 * time.Second

const hungReads = "its reads hang"

// State says whether a disk is in use.
type State string

// The states of a disk.
const (
	// Working and Draining disks are read. Only the first takes new shards.
	Working  State = "ok"
	Draining State = "draining"
	// A Failing disk is read, but has just failed a write, or one hangs.
	Failing State = "failing"
	// An Empty folder stands where a disk was. It is put to use by Adopt.
	Empty   State = "empty"
	Missing State = "missing"
	Foreign State = "foreign"
	Failed  State = "failed"
)

// Away reports whether the shards of a disk in this state are out of reach.
func (s State) Away() bool { return s != Working && s != Draining && s != Failing }

// disk is one folder of volumes.
type disk struct {
	s    *Store
	path string
	// dir holds the volumes. Load sets it.
	dir   string
	flash bool
	fs    folders

	condition atomic.Pointer[condition]
	draining  atomic.Bool
	// overrun is as in Space, and unneeded as in DiskStatus.
	overrun, unneeded atomic.Bool
	// largest is the greatest size that its file system has had.
	largest atomic.Int64
	spell   spell
	// folderMoved says that the data folder has moved since it was used with this disk. If it
	// was copied, the disk is still the original's.
	folderMoved atomic.Bool
	failure     atomic.Pointer[failure]
	// badReads counts the reads in a row of which no page succeeded.
	badReads atomic.Int32
	unread   atomic.Pointer[unread]
	// refusal is why an Empty folder could not be adopted.
	refusal atomic.Pointer[error]
	// reads watches only looks at folders and tryReading, which holds reading, as tryWriting holds probing.
	reads, writes    *watchdog
	reading, probing sync.Mutex
	// live is the bytes of shards, and writing those that are on their way.
	live, writing atomic.Int64
	legacy        legacyFiles

	queue     queue
	debts     debts
	appenders [contents]appender
	gatherer  gatherer
}

// condition is what a look at a disk's folder has shown.
type condition struct {
	state   State
	problem string
	// unlabelled says that the folder is the node's, though it has no label.
	unlabelled bool
	device     vfs.DeviceID
	// root and folder tell path and dir from other folders that have taken their names.
	root, folder [2]uint64
}

type failure struct {
	err  error
	when time.Time
}

func (s *Store) newDisk(path string) *disk {
	d := &disk{s: s, path: path, reads: newWatchdog(hungRead), writes: newWatchdog(hungWrite)}
	d.fs = folders{s.fs, d.reads, d.writes}
	d.queue.reads, d.queue.writes = d.reads, d.writes
	d.condition.Store(&condition{state: Missing})
	d.queue.read, d.queue.wake = d.read, make(chan struct{}, 1)
	d.queue.spindle = path != s.defaultDisk()
	for c := range contents {
		d.appenders[c] = appender{s: s, disk: d, content: c, turn: make(chan struct{}, 1)}
	}
	return d
}

func (d *disk) label() string { return d.s.fs.PathJoin(d.path, labelPrefix+d.s.cfg.Owner) }

func (d *disk) volumePath(id uint64) string { return d.s.fs.PathJoin(d.dir, volumeFile(id)) }

func (d *disk) present() bool { return d.condition.Load().state == Working }

func (d *disk) hasJustFailed() bool {
	f := d.failure.Load()
	return f != nil && time.Since(f.when) < failingFor
}

// state returns the disk's state, and what is wrong with it.
func (d *disk) state() (State, string) {
	switch c, refusal := d.condition.Load(), d.refusal.Load(); {
	case c.state == Empty && refusal != nil:
		return Empty, fmt.Sprintf("the node cannot write to the folder (%v); give it to the user that runs the node", *refusal)
	case c.state != Working:
		return c.state, c.problem
	case d.reads.hangs():
		return Failed, hungReads
	case d.writes.hangs():
		return Failing, "its writes hang"
	case d.hasJustFailed():
		return Failing, d.failure.Load().err.Error()
	case d.draining.Load():
		return Draining, ""
	}
	return Working, ""
}

// prepare makes the folder for volumes if it has gone, but never the label:
// without that, this may be the empty mount point of a disk.
func (d *disk) prepare() error {
	if !d.flash {
		if _, err := d.s.fs.Stat(d.label()); err != nil {
			return err
		}
	}
	return vfsutil.MakeDir(d.s.fs, d.dir)
}

// examine finds out what is in the disk's folder. mount is where its file system was last mounted. The caller holds s.looking.
func (d *disk) examine(mount string) (c condition) {
	if d.folderMoved.Load() {
		return condition{state: Missing, problem: "the data folder has moved or was copied; if the disk belongs with it, name it with --disk"}
	}
	if d.reads.hangs() {
		return condition{state: Failed, problem: hungReads}
	}
	files := d.fs
	if info, err := files.Stat(d.path); err == nil {
		defer func() { c.root = inode(info) }()
	}
	if info, err := files.Stat(d.label()); err == nil {
		return condition{state: Working, device: info.DeviceID()}
	} else if !errors.Is(err, fs.ErrNotExist) {
		return condition{state: Failed, problem: err.Error()}
	}
	names, err := files.List(d.path)
	switch other := slices.IndexFunc(names, func(name string) bool { return strings.HasPrefix(name, labelPrefix) }); {
	case errors.Is(err, fs.ErrNotExist):
		return condition{state: Missing, problem: "the folder does not exist; mount the disk, or make the folder on a new one"}
	case err != nil:
		return condition{state: Failed, problem: err.Error()}
	case other >= 0:
		return condition{state: Foreign, problem: "it belongs to another node, as its folder " + names[other] + " says"}
	case slices.ContainsFunc(names, isLegacyFolder):
		return condition{state: Empty, problem: "it has shards of the first release, and is about to be used", unlabelled: true}
	case d.s.registry[d.path].Legacy && !slices.Contains(d.s.given, d.path):
		return condition{state: Missing, problem: "the first release's shards should be here; mount their disk, or run disk remove if it is gone for good"}
	case isUnmounted(files, d.path, mount):
		return condition{state: Missing, problem: "nothing is mounted at " + mount + "; mount the disk or a new one, or run disk add if the folder is where it should be"}
	}
	return condition{state: Empty, problem: "the folder is empty; it is used as a new disk as soon as no data depends on the old one"}
}

// isUnmounted reports whether nothing is mounted at mount, which held path.
func isUnmounted(files vfs.FS, path, mount string) bool {
	return mount != "" && len(vfsutil.MountPoint(files, path)) < len(mount)
}

// IsLabelled reports whether the folder at path is a disk of that owner.
func IsLabelled(files vfs.FS, path, owner string) bool {
	_, err := files.Stat(files.PathJoin(path, labelPrefix+owner))
	return err == nil
}

// FindVolumes returns a folder on one of the disks that holds volumes or files of the first release, or "".
func FindVolumes(files vfs.FS, disks []string) string {
	for _, path := range disks {
		labels, _ := files.List(path) // A disk that can't be listed shows none.
		if slices.ContainsFunc(labels, func(name string) bool {
			shards, _ := files.List(files.PathJoin(path, name))
			return isLegacyFolder(name) && len(shards) > 0
		}) {
			return path
		}
		for _, label := range labels {
			if found := firstFolder(otherLineages(files, files.PathJoin(path, label), "")); strings.HasPrefix(label, labelPrefix) && found != "" {
				return found
			}
		}
	}
	return ""
}

// read does one read now.
func (d *disk) read(r *request) (bad []int64, err error) {
	return d.readFile(d.volumePath(r.at.Volume), r)
}

func (d *disk) readFile(path string, r *request) (bad []int64, err error) {
	f, err := d.s.fs.Open(path)
	if err == nil {
		defer f.Close()
		bad, err = readAt(f, r.buf, r.at.Offset, r.direct)
	} else if vfsutil.IsDiskFault(err) && d.refusesWrites() == nil { // The file system lives, so the fault is this file's.
		bad, err = blank(r.buf, r.at.Offset, 0), nil
	}
	switch {
	case err != nil:
		d.noteUnread(path, err)
	case len(bad)*PageSize == len(r.buf):
		d.badReads.Add(1)
	default:
		d.badReads.Store(0)
	}
	return bad, err
}

// change does some writing in its turn. It gives up, but can't call that off, if the disk's writes hang.
func (d *disk) change(ctx context.Context, background bool, work func() error) error {
	return d.queue.do(ctx, &request{background: background, writes: true, work: work})
}

// DiskStatus describes one of a node's disks.
type DiskStatus struct {
	Path  string
	State State
	// Problem says what is wrong, and what to do. A disk that works may have one too.
	Problem    string
	Used, Free int64
	// Flash marks the tier under the data folder. Used is its cache and what waits for a disk.
	Flash bool
	// Spindle says that the disk is taken to be slow to seek.
	Spindle bool
	// Unneeded says of a disk that is away that no pack has a shard on it any more, so that its return would mend nothing.
	Unneeded bool
	// Earlier has, by lineage, the folders with shards from the site's other lineages.
	Earlier map[uint64]string `cbor:",omitempty" json:"-"`
}

// Disks describes each disk.
func (s *Store) Disks() (status []DiskStatus) {
	rooms := s.rooms()
	for _, d := range s.diskList() {
		state, problem := d.state()
		if last := d.unread.Load(); problem == "" && last != nil {
			problem = fmt.Sprintf("a file of shards cannot be read: %v", last.err)
		}
		if problem == "" && d.legacy.exist.Load() && d.legacy.unclaimed.Load() {
			problem = "it holds shards of the first release that the site does not know, which are kept but not used; if no data is missing, delete its folders 00 to 3f"
		}
		if last := s.lastStateWrite.Load(); problem == "" && last != nil && last.disk == d && last.err != nil {
			problem = fmt.Sprintf("the copy of the site's catalog cannot be written: %v", last.err)
		}
		earlier := s.earlierOn(d)
		if others := firstFolder(earlier); problem == "" && others != "" {
			problem = fmt.Sprintf("%s holds shards from an earlier life of the site, which are kept but not used; "+
				"if you miss no backup from that time, delete it to get the room back", others)
		}
		status = append(status, DiskStatus{Path: d.path, State: state, Problem: problem, Used: d.used(), Free: rooms[d].free, Spindle: d.queue.slow(), Unneeded: d.unneeded.Load(), Earlier: earlier})
	}
	if s.flashLimit.Load() > 0 {
		state, problem := s.flash.state()
		used := s.flashUsed.Load()
		status = append(status, DiskStatus{Path: s.flash.path, State: state, Problem: problem, Used: used, Free: max(s.flashLimit.Load()-used, 0), Flash: true})
	}
	return status
}

func (d *disk) used() int64 { return d.live.Load() + d.legacy.used() }
