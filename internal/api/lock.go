package api

import (
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
)

// The calls that concern locks on snapshots.
var (
	Lock = rpc.Method[LockRequest, Locked]{
		Path: "/v1/expiry/lock", Allow: rpc.Admins,
		Effect: rpc.ChangesBackups, ServedBy: rpc.Members, Audit: rpc.RequestEntry,
	}
	// SetLongestLock takes the site's own credentials, which the recovery kit can make and no profile has.
	SetLongestLock = rpc.Method[LongestLockRequest, rpc.Empty]{
		Path: "/v1/policy/longest-lock", Allow: rpc.SiteNodes, MaxBytes: smallMessage,
		Effect: rpc.ChangesMesh, ServedBy: rpc.Members, Audit: rpc.RequestEntry,
	}
)

// MaxLock bounds a mesh's longest lock. It is a hundred years.
const MaxLock = 36525 * 24 * time.Hour

// LockRequest locks snapshots for a time from now.
type LockRequest struct {
	IDs []record.ID   `json:"ids"`
	For time.Duration `json:"for_ns"`
}

// Locked is the outcome of a LockRequest.
type Locked struct {
	Kept Kept
	// Until is the earliest date on which the lock of one of the snapshots ends.
	Until time.Time
}

// LongestLockRequest sets the most that a new lock may last.
type LongestLockRequest struct {
	Change
	Length time.Duration
}
