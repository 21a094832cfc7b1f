package api

import (
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
)

// AwaitVerdict waits some seconds for the verdict on a snapshot, and then returns it even if it is pending.
var AwaitVerdict = rpc.Method[VerdictRequest, record.Verdict]{
	Path: "/v1/backup/verdict", Allow: listers, MaxBytes: smallMessage,
	Effect: rpc.Reads, ServedBy: rpc.RetiredSites, Audit: rpc.NoEntry,
}

// VerdictRequest names a snapshot that the site lists.
type VerdictRequest struct{ ID record.ID }

// Infos returns the snapshots that the reply describes.
func (r *SnapshotsResponse) Infos() []*SnapshotInfo { return pointers(r.Snapshots) }

// Infos returns the snapshot that the reply describes.
func (r *ResolveResponse) Infos() []*SnapshotInfo { return []*SnapshotInfo{&r.Snapshot} }

// Infos returns the snapshots that the reply describes.
func (r *JobsResponse) Infos() []*SnapshotInfo { return pointers(r.Jobs, r.Replaced, r.Idle) }

// Infos returns the snapshot that the site lists, which may be nil.
func (r *LatestResponse) Infos() []*SnapshotInfo { return []*SnapshotInfo{r.Listed} }

func pointers(lists ...[]SnapshotInfo) (all []*SnapshotInfo) {
	for _, list := range lists {
		for i := range list {
			all = append(all, &list[i])
		}
	}
	return all
}
