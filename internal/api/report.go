package api

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/text"
)

// The calls behind the morning check.
var (
	Report = rpc.Method[ReportRequest, ReportResponse]{
		Path: "/v1/report", Allow: rpc.Operators, MaxBytes: smallMessage, Reserve: 32 << 20,
		Effect: rpc.Reads, ServedBy: rpc.RetiredSites, Audit: rpc.NamesEntry, Scoped: true,
	}
	Expect = rpc.Method[Expectation, rpc.Empty]{
		Path: "/v1/report/expect", Allow: rpc.MeshAdmins, MaxBytes: smallMessage,
		Effect: rpc.ChangesMesh, ServedBy: rpc.Members, Audit: rpc.RequestEntry,
	}
	Expectations = rpc.Method[rpc.Empty, []Expectation]{
		Path: "/v1/report/expectations", Allow: rpc.Operators, MaxBytes: smallMessage,
		Effect: rpc.Reads, ServedBy: rpc.RetiredSites, Audit: rpc.NoEntry,
	}
	// ConsoleLink makes a link that signs one browser in as the caller.
	ConsoleLink = rpc.Method[rpc.Empty, ConsoleLinks]{
		Path: "/v1/console/link", Allow: rpc.Operators, MaxBytes: smallMessage,
		Effect: rpc.Reads, ServedBy: rpc.RetiredSites, Audit: rpc.NoEntry, Scoped: true,
	}
)

// DefaultLateAfter is a day, and time for a nightly backup to start late or run long.
const DefaultLateAfter = 26 * time.Hour

// Finding is a reason to look at a dataset.
type Finding string

// The findings. Most are about a dataset's current snapshots: its heads, and the newest of each job that shares it.
const (
	// Nowhere means that no site holds the whole of one, and OutOfReach that only sites whose copies don't count do.
	Nowhere    Finding = "lost"
	OutOfReach Finding = "out_of_reach"
	// Unrestorable means that the dataset's last test restore failed.
	Unrestorable Finding = "test_failed"
	// Clash means that sites wrote to a bucket while they were apart, and that merging dropped or replaced an object.
	Clash Finding = "clash"
	// Rewritten means that one has suddenly lost nearly all of the last good one's content.
	Rewritten Finding = "rewritten"
	Shrunken  Finding = "shrunken"
	// Suspect means that one has suddenly lost less than that, but enough for the last good one to be kept.
	Suspect Finding = "suspect"
	// TwoMachines means that machines take turns to back up under the host's name, as clones do.
	TwoMachines Finding = "two_machines"
	// WrongBitmap means that a disk's list of changed blocks missed a change, so that earlier snapshots may lack others.
	WrongBitmap Finding = "wrong_bitmap"
	// Failed means that the host has reported a failed backup, and that no later one has succeeded.
	Failed Finding = "failed"
	Late   Finding = "late"
	// JobRemoved means that the central job which made the newest snapshot no longer covers the host.
	JobRemoved Finding = "job_removed"
	JobPaused  Finding = "job_paused"
	// NoJob goes with NeverSeen in a mesh that has central jobs, if none covers the host.
	NoJob Finding = "no_job"
	// NeverSeen is of a host that has a valid credential, or a host or dataset that is expected by name or by a job's schedule, with no snapshot.
	NeverSeen Finding = "never_seen"
	// InTrash means that all of the dataset's snapshots have expired.
	InTrash Finding = "in_trash"
	Partial Finding = "partial"
	// Torn means that some files changed while the backup read them, so that they may be inconsistent.
	Torn Finding = "torn"
	// Unjudged means that the detector's verdict on one is pending, so that it may yet prove Rewritten or Shrunken.
	Unjudged Finding = "verdict_pending"
	// OneSite means that, in a mesh of several sites, one is whole at only one that is in contact.
	OneSite Finding = "one_site"
	// MissingCopies means that a site lacks one, and is out of contact, full, or hours late with it.
	MissingCopies Finding = "missing_copies"
	// TooFewKeepers means that the placement rules leave the host fewer keepers than they ask for.
	TooFewKeepers Finding = "too_few_keepers"
	// Misplaced means that a site outside the host's fence lists one of the dataset's snapshots.
	Misplaced Finding = "misplaced"
	// Grown means that the host has added far more in the last night than it usually does, to this dataset or in an unfinished backup.
	Grown Finding = "grown"
	// Siblings means that the dataset has several heads.
	Siblings Finding = "siblings"
	// PilingUp means that a policy covers the dataset, but can't thin it, since each backup names other paths.
	PilingUp Finding = "piling_up"
)

// Findings returns them all, the gravest first.
func Findings() []Finding {
	return []Finding{
		Nowhere, OutOfReach, Unrestorable, Clash, Rewritten, Shrunken, Suspect, WrongBitmap, Failed, Late, JobRemoved, JobPaused,
		TwoMachines, NeverSeen, NoJob, InTrash,
		Partial, Torn, Unjudged, OneSite, MissingCopies, TooFewKeepers, Misplaced, Grown, PilingUp, Siblings,
	}
}

// ReportRequest asks for the morning check.
type ReportRequest struct {
	// All includes the datasets that have no finding.
	All bool
}

// ReportResponse is the morning check, as one site sees it.
type ReportResponse struct {
	Site string `json:"site"`
	HostReport
	Sites []SiteReport `json:"sites"`
	// TroubledSites counts those whose State is not healthy.
	TroubledSites int `json:"sites_with_findings"`
}

// HostReport is the state of every host's backups at one time.
type HostReport struct {
	Time time.Time `json:"time"`
	// Incomplete says why the site can't judge the hosts yet, if it can't.
	Incomplete string `json:"incomplete,omitempty"`
	// Hosts counts those that have a snapshot or are expected to, and Troubled those with a finding.
	Hosts    int `json:"hosts"`
	Troubled int `json:"hosts_with_findings"`
	// Counts holds the number of hosts with each finding.
	Counts map[Finding]int `json:"counts"`
	// Failures groups the datasets with the finding Failed, the cause with the most hosts first.
	Failures []FailureGroup `json:"failures"`
	// Absences are the sites that are away or full, and leave some host short of copies.
	Absences []Absence `json:"absences" cbor:"absences,omitzero"`
	// Jobs are the central jobs that are paused, or were removed or narrowed in the last week.
	Jobs []JobNotice `json:"jobs" cbor:"jobs,omitzero"`
	// Uncovered are the enrolled hosts that no central job covers, once the mesh has had one. They may back up by themselves.
	Uncovered []string `json:"hosts_without_job" cbor:"hosts_without_job,omitzero"`
	// Largest are the few hosts that added the most in their last night, and after them some that have grown.
	Largest []HostUsage `json:"largest"`
	// Datasets are in order of their gravest finding, and then of name.
	Datasets []DatasetReport `json:"datasets"`
}

// Absence says once what a site that is away or full means for the hosts.
type Absence struct {
	Site string `json:"site"`
	Full bool   `json:"full"`
	// Hosts counts those that are short of copies for it, and OneSite those of them that have only one in reach.
	Hosts   int `json:"hosts"`
	OneSite int `json:"hosts_at_one_site"`
}

// Words returns it as a sentence.
func (a Absence) Words() string {
	why, gravest := "away", ""
	if a.Full {
		why = "full"
	}
	if a.OneSite > 0 {
		gravest = fmt.Sprintf(", and %d with only one", a.OneSite)
	}
	return fmt.Sprintf("Site %s is %s, which leaves %s short of copies%s.", a.Site, why, text.Count(a.Hosts, "host"), gravest)
}

// DatasetReport describes a dataset by the current snapshot with the gravest finding,
// or else the newest. Of a host that was never seen,
// it has only the name and the finding.
type DatasetReport struct {
	Host    string `json:"host"`
	Dataset string `json:"dataset,omitempty"`
	// Bucket means that Dataset names a bucket. Files then counts its objects, and there is no Snapshot.
	Bucket bool `json:"bucket,omitempty"`
	// Findings are the gravest first.
	Findings []Finding `json:"findings"`
	Snapshot record.ID `json:"snapshot,omitzero"`
	Time     time.Time `json:"time,omitzero"`
	// LastBackup is the time of the newest snapshot, which need not be that one.
	LastBackup time.Time `json:"last_backup,omitzero"`
	// LastGood is that of the snapshot's verdict.
	LastGood []record.ID `cbor:",omitzero" json:"last_good,omitempty"`
	// Revoked means that each of the host's credentials has been. It still becomes late, unless it is expected never.
	Revoked bool `json:"revoked,omitempty"`
	// ByAbsence means that the report's Absences explain all of its findings.
	ByAbsence bool `cbor:",omitzero" json:"only_by_absence,omitempty"`
	// Sites list the snapshot and are in contact. Away listed it when they last were.
	Sites       []string   `json:"sites,omitempty"`
	Away        []string   `json:"sites_out_of_contact,omitempty"`
	Trashed     bool       `json:"trashed,omitempty"`
	Files       uint64     `json:"files"`
	Bytes       uint64     `json:"bytes"`
	Omitted     uint64     `json:"omitted"`
	TestRestore TestRecord `json:"test_restore"`
	// Failures go with the finding Failed. They are all that stand, the oldest first, and Failure is the last of them.
	Failures []Failure `cbor:",omitzero" json:"failures,omitempty"`
	Failure  *Failure  `json:"failure,omitempty"`
}

// SiteState sums a site up.
type SiteState string

// The states of a site. All but the first need a look.
const (
	SiteHealthy    SiteState = "healthy"
	SiteFull       SiteState = "full"
	SiteRebuilding SiteState = "rebuilding"
	SiteUnhealthy  SiteState = "not healthy"
	SiteSilent     SiteState = "no answer"
)

// SiteReport is a site's own status, or why it could not be had.
type SiteReport struct {
	Name   string      `json:"name"`
	State  SiteState   `json:"state"`
	Status *SiteStatus `json:"status,omitempty"`
	Error  string      `json:"error,omitempty"`
}

// Expectation says when the datasets that match two glob patterns are late. Of
// several that match, the one with the longest Hosts counts, and then the longest Datasets.
type Expectation struct {
	Change
	Hosts    string `json:"hosts"`
	Datasets string `json:"datasets"`
	// Within is the greatest age that is not late. If it is zero and Never is not
	// set, the expectation is removed.
	Within time.Duration `json:"within_ns,omitempty"`
	// Never means that no further backups are expected.
	Never bool `json:"never,omitempty"`
}

// ConsoleLinks are one ticket's links, one for each node that is up. Using any spends them all.
type ConsoleLinks struct {
	URLs    []string  `json:"urls"`
	Expires time.Time `json:"expires"`
}

// Words returns the finding as a person would write it.
func (f Finding) Words() string {
	if f == OneSite {
		return "one site only"
	}
	return strings.ReplaceAll(string(f), "_", " ")
}

// Outlook says in words when the site will be full.
func (s StorageStatus) Outlook() string {
	switch {
	case s.Full:
		return "full"
	case s.DailyGrowth == nil:
		return "no forecast yet"
	case s.DaysUntilFull == nil:
		return "not growing"
	case *s.DaysUntilFull > 1000:
		return "full in over 1,000 days"
	case *s.DaysUntilFull < 2:
		return "full within 2 days" + s.proviso()
	}
	return fmt.Sprintf("full in %d days", int(*s.DaysUntilFull)) + s.proviso()
}

func (s StorageStatus) proviso() string {
	if len(s.FullIfAway) == 0 {
		return ""
	}
	return " without " + strings.Join(s.FullIfAway, " and ")
}

// Seen reports whether the row describes a snapshot or a bucket.
func (r DatasetReport) Seen() bool {
	agedOut := !r.Bucket && slices.Contains(r.Findings, Late) // Unless it has a Snapshot, a limit has ended them all.
	return !slices.Contains(r.Findings, NeverSeen) && (r.Failure == nil && !agedOut || !r.Snapshot.IsZero())
}
