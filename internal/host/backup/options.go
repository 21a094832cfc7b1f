package backup

import (
	"context"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/config"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/host/cache"
	"github.com/meshvault/meshvault/internal/host/failover"
	"github.com/meshvault/meshvault/internal/host/filter"
	"github.com/meshvault/meshvault/internal/host/image"
	"github.com/meshvault/meshvault/internal/host/upload"
)

// Options say what to back up, and how.
type Options struct {
	Host, Dataset string
	Sources       []Source
	Tags          []string
	Exclude       Exclusions
	// Central says that an operator has chosen the sources, and not the host's owner. The snapshot then belongs
	// to the record.CentralJob of its dataset, and has nothing that may hold a credential of a mesh.
	Central bool
	// Wildcards are the patterns, absolute and without braces, that have found some of a central job's Sources.
	Wildcards []string
	// Version is that of the program, for the list of hosts.
	Version string
	// Recipe becomes the snapshot's.
	Recipe uint64
	// Machine is the computer that runs the backup, or zero.
	Machine record.Machine
	// MachineNamed says that all computers which give this Machine are meant to count as one.
	MachineNamed bool
	// LookFor, unless nil, looks on the host for the sources of the dataset's other jobs.
	LookFor func(others []api.JobSources) record.OtherJobs
	// Config and Patterns are as in api.CommitRequest.
	Config, Patterns string
	// Time, unless zero, imports the snapshot as history of that date.
	Time time.Time
	// Started is when a command began that may have frozen the files. If it is zero, the backup starts with its first try.
	Started time.Time
	// Checkpoint, unless empty, names the moment that the disks among the sources show.
	Checkpoint string
	// Force reads every file, whatever the cache says.
	Force bool
	// TrustTimes lets times and inodes show that a file is unchanged on every kind of file system.
	TrustTimes bool
	// IgnoreChangeTime takes a file for unchanged if its inode, size and time of
	// modification are. IgnoreInode goes by the last two alone.
	IgnoreChangeTime, IgnoreInode bool
	// Verbose adds the routine events to those that Notify hears.
	Verbose bool
	// DryRun reads and counts, but stores nothing.
	DryRun bool
	// Limit is the most bytes to upload in a second. Zero is no limit.
	Limit int
	// Profile, unless nil, hears of the nodes that are revoked.
	Profile *config.Profile
	// Fence may be nil.
	Fence *failover.Fence
	// Cache may be nil.
	Cache *cache.Cache
	// Notify, unless nil, is told of events as they happen, concurrently.
	Notify func(Event)
	// Progress, unless nil, holds the counts of the pass that is running.
	Progress *atomic.Pointer[Counts]
	// Cores, if set, grow with the backup.
	Cores *Cores
}

// Source is a file, folder or stream that was named to be backed up.
type Source struct {
	// Path is where it is read, and is absolute. A stream has none.
	Path string
	// As is its absolute path in the snapshot, if that is not Path.
	As string
	// MappedFrom is the folder at or above Path that was said to stand for another, if As comes from that.
	MappedFrom string
	// MadeUp means that the folder at Path only holds the data, and that its own metadata says nothing.
	MadeUp bool
	// Found means that it comes from a wildcard or a list, so that nobody may have meant this very path.
	Found bool
	// Follow saves what a symlink at Path points to, in place of the link.
	Follow bool
	// ReadDevice saves a block device at Path, or behind a symlink there, as a
	// file with the device's bytes.
	ReadDevice bool
	// Stream, if set, opens the bytes of the file As. It is called at most once.
	// Any error from the reader, also from its Close, fails the whole backup.
	Stream func(context.Context) (io.ReadCloser, error)
	// Disk, if set, has the bytes of the file As, which is its Path.
	Disk *image.Disk

	// missing, unless nil, says which disk's absence keeps it from being there.
	missing error
	// byOperator means that a central job names it without a wildcard.
	byOperator bool
}

// Exclusions say what to leave out. Nothing else ever is.
type Exclusions struct {
	// Patterns are matched against paths as the snapshot holds them.
	Patterns filter.Patterns
	// Markers leave out all else that is in a folder with one of them.
	Markers []Marker
	// LargerThan leaves out files of more bytes, unless it is zero.
	LargerThan int64
	// OtherFileSystems leaves out what is mounted below a source.
	OtherFileSystems bool
}

// Marker is a file with a given name whose content begins with Header.
type Marker struct {
	Name, Header string
}

// EventKind says what an Event reports.
type EventKind int

// The events up to Unchanged are routine. A user should see the rest.
const (
	New EventKind = iota
	Modified
	Excluded
	Vanished
	Unchanged
	// Changed is a file that changed while it was read.
	Changed
	// Omitted is something that could not be saved, wholly or in part.
	Omitted
	// Notice is anything else, in Text.
	Notice
)

// Event is news from a running backup.
type Event struct {
	Kind EventKind
	// Path is in the snapshot. A Notice may have none. One that is Excluded has a Text if its last name is * for all in a folder.
	Path string
	Text string
}

// Counts describe one pass over the sources.
type Counts struct {
	// Files counts regular files, and Bytes their sizes. Each is New, Modified, Unchanged or Carried.
	Files, Bytes                      atomic.Uint64
	New, Modified, Unchanged, Carried atomic.Uint64
	Folders                           atomic.Uint64
	// Read counts the bytes that were read from files. Like the bytes sent, it includes earlier passes.
	Read atomic.Uint64
	// Omitted, Changed and Vanished count the events of those kinds.
	Omitted, Changed, Vanished atomic.Uint64
	// Displaced counts the files and folders that lost their names to others. No other count includes them, or what they hold.
	Displaced atomic.Uint64
	// Dropped counts the omitted items that the base may have, and that could not be carried forward.
	Dropped atomic.Uint64
	// Renumbered counts the files that were read for nothing, and had a new inode.
	Renumbered atomic.Uint64
	upload.Counters

	// BusyFolders are some of the folders that changed during the last second look, in order. They are set when the pass ends.
	BusyFolders []string

	baseFiles uint64
	// gaps has each record.Gap that was met.
	gaps sync.Map
}

// continueFrom takes over the work that another pass has counted.
func (c *Counts) continueFrom(other *Counts, sameSite bool) {
	c.Read.Store(other.Read.Load())
	c.Sent.Store(other.Sent.Load())
	if sameSite {
		c.Added.Store(other.Added.Load())
	}
}

// Result describes a finished backup.
type Result struct {
	// Snapshot is nil after a dry run.
	Snapshot *api.SnapshotInfo
	// Counts are those of the pass that was saved.
	*Counts
}
