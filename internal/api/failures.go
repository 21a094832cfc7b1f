package api

import (
	"slices"
	"strings"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/redact"
	"github.com/meshvault/meshvault/internal/rpc"
)

// BackupFailed tells a site of a backup that failed.
var BackupFailed = rpc.Method[FailureRequest, rpc.Empty]{
	Path: "/v1/backup/failed", Allow: writers, MaxBytes: 4 << 10,
	Effect: rpc.Adds, ServedBy: rpc.Members, Audit: rpc.DescribedEntry,
}

// Cause says which part of a backup failed.
type Cause string

// The causes.
const (
	CauseConfig      Cause = "config"
	CauseBefore      Cause = "before_script"
	CauseSource      Cause = "source"
	CauseCommand     Cause = "command"
	CauseImage       Cause = "image"
	CauseRefused     Cause = "refused"
	CauseInterrupted Cause = "interrupted"
	CauseAfter       Cause = "after_script"
	CauseOther       Cause = "other"
)

// Causes returns them all. A site takes any other for CauseOther.
func Causes() []Cause {
	return []Cause{CauseConfig, CauseBefore, CauseSource, CauseCommand, CauseImage, CauseRefused, CauseInterrupted, CauseAfter, CauseOther}
}

// Words returns the cause as a person would write it.
func (c Cause) Words() string { return strings.ReplaceAll(string(c), "_", " ") }

// FailureRequest describes a failed backup.
type FailureRequest struct {
	Host string
	// Dataset is empty if the host could not find out which jobs it has.
	Dataset string
	// Job is zero if the host could not find out which paths the snapshot would have had. Recipe is then the one that it would have had.
	Job    record.Job
	Recipe uint64 `cbor:"Recipe?,omitempty"`
	// Config is the record.NoteConfig of a config file that could not be read.
	Config  string `cbor:"Config?,omitzero" format:"5"`
	Cause   Cause
	Message redact.Text
	// Took is how long the backup ran, and Saved the snapshot that it made although it failed.
	Took  time.Duration `cbor:"Took?,omitzero" format:"6"`
	Saved record.ID     `cbor:"Saved?,omitzero" format:"6"`
	// Ago is how long it has been since the failure, which no site could be told at once.
	Ago time.Duration `cbor:"Ago?,omitzero" format:"7"`
	// Key, unless zero, is the same each time that this failure is told.
	Key record.Key `cbor:"Key?,omitzero" format:"7"`
}

// MaxFailureMessage is the most bytes of a message that a site keeps.
const MaxFailureMessage = 500

// FailureMessage makes a message valid UTF-8 of at most MaxFailureMessage bytes.
// It cuts out the middle, since an error ends with its reason.
func FailureMessage(message string) redact.Text {
	const gap, half = " … ", MaxFailureMessage/2 - 3
	if message = strings.ToValidUTF8(message, "\uFFFD"); len(message) <= MaxFailureMessage {
		return redact.Text(message)
	}
	return redact.Text(strings.ToValidUTF8(message[:half]+gap+message[len(message)-half:], ""))
}

// Failure is the last failed backup of a job.
type Failure struct {
	Cause Cause `json:"cause"`
	// Message is the host's own text.
	Message redact.Text `json:"message"`
	// Site was told of it at Time.
	Site string    `json:"site"`
	Time time.Time `json:"time"`
}

// FailureGroup counts the failures that have one cause.
type FailureGroup struct {
	Cause    Cause `json:"cause"`
	Hosts    int   `json:"hosts"`
	Datasets int   `json:"datasets"`
	// Message is the commonest of theirs.
	Message redact.Text `json:"message"`
}

// FailuresBy returns the dataset's failures of one cause.
func (r *DatasetReport) FailuresBy(cause Cause) []Failure {
	return slices.DeleteFunc(slices.Clone(r.Failures), func(f Failure) bool { return f.Cause != cause })
}

// WhyFailed explains a failure that stands although its dataset has a later backup. It returns "" if there is none.
func (r *DatasetReport) WhyFailed() string {
	if !slices.ContainsFunc(r.Failures, func(f Failure) bool { return r.LastBackup.After(f.Time) }) {
		return ""
	}
	return "The later backup has other paths, so it is another job's. If the failed job runs no more, its failure ends with the first backup after it would have been late."
}
