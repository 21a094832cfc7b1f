// Package checker judges a recorded history of requests, replies and faults
// against Meshvault's promises. It knows the product only by its documented
// behaviour.
//
// Every rule errs on the side of the product: a request that failed may or may
// not have taken effect, and a request at one site may reach another at any
// later time. So a violation is a proof, never a suspicion.
package checker

import (
	"math"
	"time"
)

// Version is the version of the history format.
const Version = 1

// Forever is the End of an event that never ended.
const Forever = time.Duration(math.MaxInt64)

// Header is the first line of a history.
type Header struct {
	Version int       `json:"version"`
	Seed    uint64    `json:"seed"`
	Began   time.Time `json:"began"` // Only for finding an event in the nodes' logs.
	Sites   []string  `json:"sites"`
	// Trash is every site's trash period, or nil if it is not known.
	Trash *time.Duration `json:"trash,omitempty"`
}

// History is all that one drill did and saw.
type History struct {
	Header
	Events []Event
}

// Kind says what an event is.
type Kind string

// Requests: one run of the command line each.
const (
	Backup   Kind = "backup"
	List     Kind = "list"
	Restore  Kind = "restore"
	Latest   Kind = "latest" // A restore of a dataset's latest snapshot.
	Forget   Kind = "forget"
	Undelete Kind = "undelete"
	Hold     Kind = "hold"
	Unhold   Kind = "unhold"
	GC       Kind = "gc"
	Check    Kind = "check"
	Status   Kind = "status"
	Policy   Kind = "policy"    // Sets or applies a policy for a host with one dataset.
	FloorOff Kind = "floor-off" // Turns the floor off for all hosts.
	Quota    Kind = "quota"     // Sets a quota of Limit for a host with one dataset.
	Export   Kind = "export"    // Writes to a disk what the site Target lacks.
	Import   Kind = "import"

	LockSnapshot Kind = "lock-snapshot"
	LockPolicy   Kind = "lock-policy" // Sets a policy that only locks a host's snapshots.
)

// Requests that concern a Bucket. All but OpenPoint are made through S3.
const (
	Put         Kind = "put"
	Delete      Kind = "delete"
	Lock        Kind = "lock" // For longer than any drill lasts.
	Get         Kind = "get"
	ListObjects Kind = "list-objects" // Of one state of the bucket.
	// OpenPoint lists the restore point Target with its removed objects. It may leave out those that the site has shown in another.
	OpenPoint Kind = "open-point"
	// OpenClash is the same for one side of a clash, without its removed objects.
	OpenClash Kind = "open-clash"
)

// Events that are not requests.
const (
	// Fault lasts until the site reports itself healthy again. It has an Error
	// if that never happened.
	Fault Kind = "fault"
	// Quiet is a time without faults or writes, by whose end the sites must agree.
	Quiet Kind = "quiet"
	// Rest is the same for a Bucket. Each site's last listing within it counts.
	Rest Kind = "rest"
	// Crash is a node's exit that nobody asked for.
	Crash Kind = "crash"
	// Audit starts a copy of a site's disks, as a power cut at its Start would leave them and
	// without those of Target. Listed is what the copy lists once it has read all its data.
	Audit Kind = "audit"
	// Advice is a command that status told the operator to run. Target holds its arguments.
	Advice Kind = "advice"
	// Usage is the size of a site's shards after every snapshot was expired and collected.
	Usage Kind = "usage"
)

// Effect is what a fault does to a site, which decides what it excuses.
type Effect string

// The effects of faults.
const (
	NodeDown  Effect = "node-down"  // One node is stopped. It excuses nothing.
	NodeHurt  Effect = "node-hurt"  // One node runs, but is damaged, full, joining or leaving. It excuses nothing.
	NodesDown Effect = "nodes-down" // More nodes are stopped than parity covers, but most voters run. See lacksNodes.
	SiteDown  Effect = "site-down"  // Requests may fail. With no Site, at every site.
	Stalled   Effect = "stalled"    // SiteDown, but it may still answer in part, so a host may wait for it in place of moving on.
	SiteWiped Effect = "site-wiped" // SiteDown, and the site loses what it learned after Since.
	DisksAway Effect = "disks-away" // SiteDown, but a listing that it gives must be complete.
	SiteFull  Effect = "site-full"  // Writes may be refused.
	LinkCut   Effect = "link-cut"   // It excuses only the wait for other sites.
	Isolated  Effect = "isolated"   // Every link of the site is cut, both ways.
	Retired   Effect = "retired"    // SiteDown, and no backup waits for the site, which may be cut off.
	Skewed    Effect = "skewed"     // Until clocks agree and are past all they have shown. It excuses only the timing of a quota.
)

// Exit codes with a meaning to the checker.
const (
	ExitUnknown     = -1 // No reply: the command was killed, or the history ends first.
	ExitWaitRanOut  = 4
	ExitUnreachable = 10
)

// Event is a request with its reply, or a fault. Times are nanoseconds on one
// monotonic clock. Whatever an event did, it did after Start, and if it
// succeeded, before End.
type Event struct {
	Seq   int           `json:"seq"`
	Kind  Kind          `json:"kind"`
	Start time.Duration `json:"start"`
	End   time.Duration `json:"end,omitempty"`
	// Site is empty for a backup that chose its own.
	Site string `json:"site,omitempty"`
	// Host is empty for a listing of all hosts.
	Host    string `json:"host,omitempty"`
	Dataset string `json:"dataset,omitempty"`
	ID      string `json:"id,omitempty"`
	// WaitAll marks a backup that waited for every site.
	WaitAll bool `json:"wait_all,omitempty"`
	// Keep is how many of the latest snapshots a policy keeps, or a site that is not among the Keepers.
	Keep    int      `json:"keep,omitempty"`
	Keepers []string `json:"keepers,omitempty"`
	Rules   []Rule   `json:"rules,omitempty"`
	// For is the length of a lock on snapshots, or of a command's pause.
	For time.Duration `json:"for,omitempty"`

	Exit  int    `json:"exit,omitempty"`
	Error string `json:"error,omitempty"`
	// Abandoned marks a request that the drill broke off on purpose.
	Abandoned bool `json:"abandoned,omitempty"`
	// Reported marks a check that printed its findings. One that could not finish prints none.
	Reported bool `json:"reported,omitempty"`
	// FromBitmap marks a backup that read only a disk's changed blocks.
	FromBitmap bool `json:"from_bitmap,omitempty"`
	// OverQuota marks a backup that was refused for its host's quota.
	OverQuota bool `json:"over_quota,omitempty"`
	// Digest sums up the tree that was backed up or restored. No two backups
	// have the same one.
	Digest string `json:"digest,omitempty"`
	// Files is the number of files that a restore wrote, even if it failed, or the most copies of the state that Usage finds on a node.
	Files  int      `json:"files,omitempty"`
	Listed []string `json:"listed,omitempty"`
	// Described holds those of Listed that no listing has described this way before.
	Described  []Snapshot `json:"described,omitempty"`
	Healthy    bool       `json:"healthy,omitempty"`
	WaitingFor []string   `json:"waiting_for,omitempty"`
	// Bytes is what a collection freed, what a site still uses, or the least that a backup adds, if that is known.
	Bytes int64 `json:"bytes,omitempty"`
	// Limit is the most that Usage may find, or a Quota allows.
	Limit int64 `json:"limit,omitempty"`

	Bucket string `json:"bucket,omitempty"`
	// Object is what a request to a bucket names, and Objects are what it lists, each key's newest first.
	Object  Object   `json:"object,omitzero"`
	Objects []Object `json:"objects,omitempty"`
	// Replaces marks a Put to a bucket without versions.
	Replaces bool `json:"replaces,omitempty"`

	Fault  string `json:"fault,omitempty"`
	Effect Effect `json:"effect,omitempty"`
	// Target is the node, the site at the far end of a link, or the arguments of a paused command.
	Target string `json:"target,omitempty"`
	// The fault was certainly in force from Struck until Undone.
	Struck time.Duration `json:"struck,omitempty"`
	Undone time.Duration `json:"undone,omitempty"`
	// Since is the age of the disks that a wiped site comes back on: they hold
	// all that ended before it.
	Since time.Duration `json:"since,omitempty"`
	// Rebuilt marks a wiped site that came back with nothing, so that it must know what it lacks.
	Rebuilt bool `json:"rebuilt,omitempty"`
	// FlashLost marks a site that is down, and may lose a commit which it has neither confirmed nor listed.
	FlashLost bool `json:"flash_lost,omitempty"`
}

// Snapshot is what a listing says of a snapshot, less what may change.
type Snapshot struct {
	ID      string   `json:"id"`
	Host    string   `json:"host"`
	Dataset string   `json:"dataset"`
	Origin  string   `json:"origin"`
	Time    string   `json:"time"`
	Parents []string `json:"parents,omitempty"`
	// Imported history stands outside the ancestry. The drill dates it before all else.
	Imported bool `json:"imported,omitempty"`
}

// Object is one version in a bucket. No two Puts have the same ETag.
type Object struct {
	Key      string `json:"key"`
	ETag     string `json:"etag"`
	Version  string `json:"version,omitempty" xml:"VersionId"`
	Modified string `json:"modified,omitempty" xml:"LastModified"`
}

// OK reports whether the request did its work. A backup that ran out of time
// waiting for other sites is saved all the same.
func (e *Event) OK() bool {
	return e.Exit == 0 || e.Exit == ExitWaitRanOut
}

func (e *Event) overlaps(o *Event) bool { return e.Start <= o.End && o.Start <= e.End }

func (e *Event) within(o *Event) bool { return o.Start <= e.Start && e.End <= o.End }

// during reports whether the fault was in force for the whole time given.
func (e *Event) during(start, end time.Duration) bool {
	return e.Struck > 0 && e.Struck <= start && end <= e.Undone
}
