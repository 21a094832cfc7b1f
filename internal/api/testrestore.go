package api

import (
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
)

// The calls about test restores.
var (
	// TestRestoreNow tests the newest snapshot of each of a host's datasets at the site that answers.
	TestRestoreNow = rpc.Method[TestRestoreRequest, []TestRestore]{
		Path: "/v1/test-restore/now", Allow: rpc.Admins, MaxBytes: smallMessage, Reserve: 16 << 20, Work: rpc.Trial,
		Effect: rpc.Adds, ServedBy: rpc.RetiredSites, Audit: rpc.RequestEntry,
	}
	// ScheduleTestRestores sets how often each dataset is tested. Zero is never.
	ScheduleTestRestores = rpc.Method[TestSchedule, rpc.Empty]{
		Path: "/v1/test-restore/schedule", Allow: rpc.MeshAdmins, MaxBytes: smallMessage,
		Effect: rpc.ChangesMesh, ServedBy: rpc.Members, Audit: rpc.RequestEntry,
	}
)

// TestRestoreRequest names a host, and one of its datasets unless that is empty.
type TestRestoreRequest struct{ Host, Dataset string }

// TestSchedule is how often each dataset is tested.
type TestSchedule struct {
	Change
	Every time.Duration `json:"every_ns"`
}

// TestRestore is the outcome of reading a snapshot as a restore does, and checking every hash.
type TestRestore struct {
	Host     string    `json:"host"`
	Dataset  string    `json:"dataset"`
	Snapshot record.ID `json:"snapshot"`
	Site     string    `json:"site"`
	Time     time.Time `json:"time"`
	// ReadBytes is the content that was read. Sampled means that it is not all, though the whole tree was.
	ReadBytes uint64 `json:"read_bytes"`
	Sampled   bool   `json:"sampled"`
	// Omitted counts what the backup could not read. The snapshot has an old copy of that, or none.
	Omitted uint64 `json:"omitted,omitempty"`
	// Problem is empty if the test passed.
	Problem string `json:"problem,omitempty"`
	// AtOthers says that the Problem is only that other sites have the snapshot, and this one does not. No such result is stored.
	AtOthers bool `json:"-" cbor:"AtOthers,omitzero" format:"7"`
}

// TestRecord is what is kept of a dataset's test restores. Either may be nil.
type TestRecord struct {
	Passed *TestRestore `json:"last_passed,omitempty"`
	// Failed is the last test, if that failed.
	Failed *TestRestore `json:"failed,omitempty"`
}
