package api

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/redact"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/text"
)

// The calls that start runs, and show runs and hosts. Each asks all sites.
var (
	RunJob = rpc.Method[RunJobRequest, RunJobResponse]{
		Path: "/v1/job/run", Allow: rpc.MeshAdmins, MaxBytes: smallMessage, Reserve: 16 << 20,
		Effect: rpc.ChangesMesh, ServedBy: rpc.Members, Audit: rpc.RequestEntry,
	}
	ListRuns = rpc.Method[RunsRequest, RunsResponse]{
		Path: "/v1/runs", Allow: listers, MaxBytes: smallMessage, Reserve: 32 << 20,
		Effect: rpc.Reads, ServedBy: rpc.RetiredSites, Audit: rpc.NoEntry, Scoped: true,
	}
	ListHosts = rpc.Method[HostsRequest, HostsResponse]{
		Path: "/v1/hosts", Allow: rpc.Operators, MaxBytes: smallMessage, Reserve: 32 << 20,
		Effect: rpc.Reads, ServedBy: rpc.RetiredSites, Audit: rpc.NoEntry, Scoped: true,
	}
)

// RunJobRequest has the agents of some of a job's hosts run it now.
type RunJobRequest struct {
	Ask
	// Hosts are patterns.
	Hosts []string
}

// Changes implements rpc.Changer. A run that starts late undoes nothing.
func (*RunJobRequest) Changes() []rpc.Object { return nil }

// RunJobResponse has the hosts that were asked, and those of them whose agent is not connected.
type RunJobResponse struct {
	Hosts, Absent []string
	Unheard       []string
}

// RunState is how far a run has come.
type RunState string

// The states.
const (
	RunRunning RunState = "running"
	RunSaved   RunState = "saved"
	RunPartial RunState = "partial"
	RunFailed  RunState = "failed"
)

// Run is one backup, whether or not an agent made it.
type Run struct {
	Host    string   `json:"host"`
	Dataset string   `json:"dataset"`
	State   RunState `json:"state"`
	// Started is Ended if the host's program was too old to tell. Ended is zero while it runs.
	Started  time.Time   `json:"started"`
	Ended    time.Time   `json:"ended"`
	Snapshot record.ID   `json:"snapshot"`
	Message  string      `json:"message"`
	Progress RunProgress `json:"progress,omitzero" cbor:",omitzero"`
	// Sealed takes the place of the Message on a site's disks.
	Sealed redact.Sealed `json:"-" cbor:",omitzero" format:"7"`
	// Failure is the FailureRequest.Key of a failed run.
	Failure record.Key `json:"-" cbor:",omitzero" format:"7"`
	// Agent tells apart the runs that one Ask has started on the copies of a host.
	Agent record.Key `json:"-" cbor:",omitzero"`
}

// HideNames implements redact.Namer.
func (r *Run) HideNames() {
	if r.State == RunFailed {
		r.Message = redact.Hidden
	}
}

// Compare puts first the run that ended first, and those that are running last. A start is known only to the second.
func (r Run) Compare(other Run) int {
	if r.Ended.IsZero() != other.Ended.IsZero() {
		return other.Ended.Compare(r.Ended)
	}
	return cmp.Or(r.Ended.Compare(other.Ended), r.Started.Compare(other.Started), strings.Compare(r.Dataset, other.Dataset))
}

// Took returns how long it has run.
func (r Run) Took(now time.Time) time.Duration { return max(0, cmp.Or(r.Ended, now).Sub(r.Started)) }

// Note returns its message, or else its progress in words.
func (r Run) Note() string {
	if p := r.Progress; r.Message == "" && p != (RunProgress{}) {
		return fmt.Sprintf("%s, %s; sent %s", text.Count(p.Files, "file"), text.Bytes(p.Bytes), text.Bytes(p.Sent))
	}
	return r.Message
}

// RunProgress is what a backup has got through.
type RunProgress struct {
	Files uint64 `json:"files"`
	Bytes uint64 `json:"bytes"`
	Sent  uint64 `json:"bytes_sent,omitempty"`
}

// RunsRequest asks for a page of runs. A host gets only its own.
type RunsRequest struct {
	// Hosts is a pattern, or empty for all.
	Hosts string
	// Running and Failed choose those states. With neither, all are chosen.
	Running, Failed bool
	// Since, unless zero, leaves out what ended longer ago.
	Since time.Duration
	// Ask, unless zero, chooses only the runs that answer it, or that it waits behind.
	Ask record.Key
	// After is empty, or the Next of the page before.
	After string
}

// RunsResponse has the runs of some hosts, by host and then oldest first. Next is empty on the last page.
type RunsResponse struct {
	Runs []Run
	Next string
	// Unheard are the sites and nodes that did not say what they know.
	Unheard []string
}

// HostsRequest asks for the hosts that match a pattern, or for all.
type HostsRequest struct{ Hosts string }

// HostsResponse has them in order.
type HostsResponse struct {
	Hosts   []Host
	Unheard []string
}

// Host is one that is enrolled or has a snapshot.
type Host struct {
	Name string `json:"host"`
	// Version is that of its program, if that has told.
	Version string `json:"version"`
	// Agent means that its agent is connected.
	Agent      bool      `json:"agent"`
	LastSeen   time.Time `json:"last_seen"`
	LastBackup time.Time `json:"last_backup"`
	// Revoked means that each of its credentials is, and Retired that it was retired and has not been enrolled since.
	Revoked bool `json:"revoked"`
	Retired bool `json:"retired"`
	// Jobs are the central jobs that cover it.
	Jobs []string `json:"jobs"`
}
