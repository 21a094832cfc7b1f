package api

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/glob"
	"github.com/meshvault/meshvault/internal/rpc"
)

// Latest is how a user names the newest snapshot.
const Latest = "latest"

var (
	// FindLatest asks one site for the newest snapshot. Another site may know of a newer one.
	FindLatest = rpc.Method[LatestRequest, LatestResponse]{
		Path: "/v1/snapshots/latest", Allow: listers, MaxBytes: smallMessage,
		Effect: rpc.Reads, ServedBy: rpc.RetiredSites, Audit: rpc.NoEntry, Scoped: true,
	}
	// Completeness asks whether a site's lists can be taken as complete.
	Completeness = rpc.Method[CompletenessRequest, Caveat]{
		Path: "/v1/completeness", Allow: listers, MaxBytes: smallMessage,
		Effect: rpc.Reads, ServedBy: rpc.RetiredSites, Audit: rpc.SearchEntry, Scoped: true,
	}
)

// CompletenessRequest comes before a command reads the site's lists.
type CompletenessRequest struct {
	// Search, unless empty, says what a search that now begins looks for, and where. It goes into the audit log.
	Search string `cbor:"Search?,omitzero"`
	// Placed says that the caller knows of placement rules. Any other is told that a site's share is incomplete.
	Placed bool `cbor:"Placed?,omitzero"`
}

// Caveat is what to bear in mind about a site's answers.
type Caveat struct {
	// Rebuilding says why they are incomplete. It is empty if they are not.
	Rebuilding string
	// Searches says that the site serves Search to this caller.
	Searches bool `cbor:",omitzero"`
}

// LatestRequest says among which snapshots to choose. A field that is empty matches all.
type LatestRequest struct {
	Host, Dataset string
	// HostPattern and DatasetPattern are shell patterns.
	HostPattern, DatasetPattern string
	// Holding prefers the snapshots that have a source above or below this path, if there are any.
	Holding string
	// Whole narrows Holding to the snapshots that have a source at or above the path.
	Whole bool
	// ExceptJobs are jobs to pass over, since they have left out some of what is at Holding.
	ExceptJobs []DatasetJob
	// Sharing keeps to the snapshots that have a source at, above or below one of these paths.
	Sharing [][]byte
	// Job, unless zero, keeps to the snapshots of that job.
	Job record.Job
	// Machine, unless zero, keeps to the snapshots of that machine.
	Machine record.Machine `cbor:",omitzero"`
	// ExceptDatasets are hosts and datasets to pass over.
	ExceptDatasets [][2]string
	// Before leaves out those made later.
	Before time.Time
	// Tags are alternatives, each a list separated by commas. An empty list means no tags.
	Tags []string
	// Paths must all be sources of the snapshot.
	Paths []string
	// Except are snapshots that another site has in its trash.
	Except []record.ID
}

// DatasetJob names one job of a host.
type DatasetJob struct {
	Dataset string
	Job     record.Job
	// Wording, unless it is empty, keeps to the snapshots that have this record.Snapshot.Wording.
	Wording string `cbor:"Wording?,omitzero"`
}

// JobAsIn names the snapshots that the job of s has made while it had the same paths.
func JobAsIn(s *record.Snapshot) DatasetJob { return DatasetJob{s.Dataset, s.Job(), s.Wording()} }

func (r *LatestRequest) passesOver(s *record.Snapshot) bool {
	own := JobAsIn(s)
	return slices.Contains(r.ExceptJobs, own) || slices.Contains(r.ExceptJobs, DatasetJob{Dataset: own.Dataset, Job: own.Job})
}

// SecondLook reports whether the caller has a snapshot already, and wants only one that has more of Holding.
func (r *LatestRequest) SecondLook() bool { return len(r.ExceptJobs) > 0 }

// Matches reports whether a snapshot has the time, the tags and the paths.
func (r *LatestRequest) Matches(s *record.Snapshot) bool {
	return (r.Before.IsZero() || !s.Time.After(r.Before)) && r.Labels(s)
}

// Covers reports whether a dataset is among those that are meant.
func (r *LatestRequest) Covers(host, dataset string) bool {
	fits := func(name, exact, pattern string) bool {
		return (exact == "" || exact == name) && (pattern == "" || glob.Match(pattern, name))
	}
	return fits(host, r.Host, r.HostPattern) && fits(dataset, r.Dataset, r.DatasetPattern) &&
		!slices.Contains(r.ExceptDatasets, [2]string{host, dataset})
}

// Overlaps reports whether a path is a source of s, or lies above or below one.
func Overlaps(s *record.Snapshot, path string) bool {
	path = strings.TrimSuffix(path, "/") + "/"
	return slices.ContainsFunc(s.Paths, func(raw []byte) bool {
		source := strings.TrimSuffix(string(raw), "/") + "/"
		return strings.HasPrefix(source, path) || strings.HasPrefix(path, source)
	})
}

// Encloses reports whether a path is a source of s, or lies below one.
func Encloses(s *record.Snapshot, path string) bool {
	return slices.ContainsFunc(s.Paths, func(source []byte) bool {
		return strings.HasPrefix(path+"/", strings.TrimSuffix(string(source), "/")+"/")
	})
}

// Labels reports whether a snapshot is of such a dataset, and has the tags and the paths, by restic's rules.
func (r *LatestRequest) Labels(s *record.Snapshot) bool {
	if !r.Covers(s.Host, s.Dataset) || r.Holding != "" && !Overlaps(s, r.Holding) {
		return false
	}
	if r.Whole && !Encloses(s, r.Holding) || r.SecondLook() && r.passesOver(s) {
		return false
	}
	if r.Job != (record.Job{}) && r.Job != s.Job() || len(r.Sharing) > 0 && !SharesSources(&record.Snapshot{Paths: r.Sharing}, s) {
		return false
	}
	if r.Machine != 0 && r.Machine != s.Machine {
		return false
	}
	hasAll := func(list string) bool {
		return list == "" && len(s.Tags) == 0 ||
			!slices.ContainsFunc(strings.Split(list, ","), func(tag string) bool { return !slices.Contains(s.Tags, strings.TrimSpace(tag)) })
	}
	lacks := func(path string) bool {
		return !slices.ContainsFunc(s.Paths, func(source []byte) bool { return string(source) == path })
	}
	return (len(r.Tags) == 0 || slices.ContainsFunc(r.Tags, hasAll)) && !slices.ContainsFunc(r.Paths, lacks)
}

// History is a series of snapshots of which one is the latest: those of a dataset, or of one machine if the dataset is cloned.
type History struct {
	Host, Dataset string
	// Machine is zero unless the dataset is cloned.
	Machine record.Machine `cbor:",omitzero"`
}

// MaxRivals bounds LatestResponse.Rivals.
const MaxRivals = 16

// Ambiguous reports whether the request leaves open which of two histories is meant, if both have a snapshot that matches.
// a has the newer one. A path decides between the datasets of a host, but not between hosts or machines.
// A snapshot whose machine is not known is the past of any machine with a newer one. If it is the newest, only its job can choose it.
func (r *LatestRequest) Ambiguous(a, b History) bool {
	switch {
	case a.Host != b.Host:
		return true
	case a.Dataset != b.Dataset:
		return r.Holding == ""
	}
	return a.Machine != b.Machine && b.Machine != 0 && (a.Machine != 0 || r.Job == record.Job{})
}

// History returns the history that the snapshot belongs to.
func (s *SnapshotInfo) History() History {
	h := History{Host: s.Snapshot.Host, Dataset: s.Snapshot.Dataset}
	if s.Cloned {
		h.Machine = s.Snapshot.Machine
	}
	return h
}

// LatestResponse is what one site knows of the newest snapshot.
type LatestResponse struct {
	// Listed is the newest that the site can restore, or nil.
	Listed *SnapshotInfo
	// Siblings are the other heads of its dataset.
	Siblings []record.ID
	// Rivals are up to MaxRivals histories that the request could mean as well as that of Listed or Pending.
	Rivals []History `cbor:",omitzero"`
	// Pending is the newest that the site knows of, if it can't restore that.
	Pending *SnapshotInfo
	// Astray means that the site knows no snapshot for Holding, and has answered as if that were empty.
	Astray bool
	// Lives are those of Listed, of Pending, and of some newer snapshots in the site's trash.
	Lives []Life
	Caveat
	// Stale means that the site knows its catalog to be out of date.
	Stale bool
	// Sites are the members of the mesh.
	Sites []SiteNodes `cbor:",omitempty"`
}

// Life is one reason to keep a snapshot: its commit, an undelete or a hold.
type Life struct {
	Of      record.ID
	Born    record.Dot
	Expired bool
}

// Compare returns a positive number if s is the later snapshot. Every site gives the same answer.
func (s *SnapshotInfo) Compare(other *SnapshotInfo) int {
	return cmp.Or(s.Snapshot.Compare(&other.Snapshot), s.ID.Compare(other.ID))
}
