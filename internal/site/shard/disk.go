package shard

import (
	"context"
	"fmt"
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
	env     *env
	volumes *volumeSet
	path    string
	// dir holds the volumes. Load sets it.
	dir   string
	flash bool
	fs    folders
	// inherited says that what earlier processes left here is durable. Registry.looking guards it.
	inherited bool

	condition atomic.Pointer[condition]
	draining  atomic.Bool
	// overrun is as in Space, and unneeded as in DiskStatus.
	overrun, unneeded atomic.Bool
	// spent says that it has been removed, and holds nothing that the node needs.
	spent atomic.Bool
	// released says of a draining disk that it has no copy of the site's state that is still needed.
	released atomic.Bool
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
	// earlier has, by lineage, the folders of the site's other lineages.
	earlier atomic.Pointer[map[uint64]string]
	// searched says that this process has looked for those.
	searched atomic.Bool
	// limit is how much of flash the shards may take. It is zero for any other disk, and without a flash tier.
	limit atomic.Int64

	queue     queue
	debts     debts
	appenders [contents]appender
	repairs   appender
}

// diskSet is the disks that a node has now, but for flash. Only the Registry changes it.
type diskSet struct {
	*env
	list atomic.Pointer[[]*disk]
}

func (ds *diskSet) all() []*disk { return *ds.list.Load() }

func (ds *diskSet) at(path string) *disk {
	disks := ds.all()
	if i := slices.IndexFunc(disks, func(d *disk) bool { return d.path == path }); i >= 0 {
		return disks[i]
	}
	return nil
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

func newDisk(e *env, volumes *volumeSet, path string) *disk {
	d := &disk{env: e, volumes: volumes, path: path, reads: newWatchdog(hungRead), writes: newWatchdog(hungWrite)}
	d.fs = folders{e.fs, d.reads, d.writes}
	d.queue.reads, d.queue.writes = d.reads, d.writes
	d.condition.Store(&condition{state: Missing})
	d.earlier.Store(new(map[uint64]string))
	d.queue.read, d.queue.wake = d.read, make(chan struct{}, 1)
	d.queue.spindle = path != e.defaultDisk()
	for c := range contents {
		d.appenders[c] = appender{disk: d, content: content(c), turn: make(chan struct{}, 1)}
	}
	d.repairs = appender{disk: d, content: shards, gathers: true, turn: make(chan struct{}, 1)}
	return d
}

func (d *disk) label() string { return d.env.fs.PathJoin(d.path, labelPrefix+d.env.cfg.Owner) }

func (d *disk) volumePath(id uint64) string { return d.env.fs.PathJoin(d.dir, volumeFile(id)) }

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
		if _, err := d.env.fs.Stat(d.label()); err != nil {
			return err
		}
	}
	return vfsutil.MakeDir(d.env.fs, d.dir)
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
	f, err := d.env.fs.Open(path)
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

func (d *disk) used() int64 { return d.live.Load() + d.legacy.used() }
