package api

import (
	"fmt"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
)

// SnapshotReader is the request of a method with an rpc.ReadEntry.
type SnapshotReader interface{ ReadsSnapshot() record.ID }

// ReadsSnapshot implements SnapshotReader.
func (r *ReadRequest) ReadsSnapshot() record.ID { return r.Snapshot }

// ReadsSnapshot implements SnapshotReader.
func (r *AheadRequest) ReadsSnapshot() record.ID { return r.Snapshot }

// Audited is the request of a method with an rpc.DescribedEntry.
type Audited interface {
	// Audit describes the change. Viewers read that, so it names no files.
	Audit() AuditedChange
}

// AuditedChange is what an Audited request asks for.
type AuditedChange struct {
	Action, Detail string
	// Routine says that it is a host's nightly work, and is recorded only if an operator asks for it.
	Routine bool
}

// Audit implements Audited.
func (r *CommitRequest) Audit() AuditedChange {
	return AuditedChange{"snapshots/commit", fmt.Sprintf("a backup of %.300s/%.300s", r.Host, r.Dataset) + withTime(", dated ", r.Time), true}
}

// Audit implements Audited.
func (r *FailureRequest) Audit() AuditedChange {
	return AuditedChange{"backup/failed", fmt.Sprintf("a failure of %.300s/%.300s", r.Host, r.Dataset), true}
}

// Audit implements Audited.
func (r *OpenBucketPointRequest) Audit() AuditedChange {
	detail := fmt.Sprintf("restore point %.64s as bucket %.64s", r.Point, r.As) + withTime(", as it was before ", r.Before)
	if r.Removed {
		detail += ", with its removed objects"
	}
	return AuditedChange{Action: "buckets/open", Detail: detail}
}

func withTime(words string, t time.Time) string {
	if t.IsZero() {
		return ""
	}
	return words + t.UTC().Format(time.RFC3339)
}
