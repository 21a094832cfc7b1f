package api

import (
	"fmt"
	"time"

	"github.com/meshvault/meshvault/internal/rpc"
)

// Status describes a site. A node answers it even when the site has no leader,
// and then says what the site is waiting for.
var Status = rpc.Method[StatusRequest, SiteStatus]{
	Path: "/v1/status", Allow: rpc.Operators | rpc.SiteNodes, MaxBytes: smallMessage,
	Effect: rpc.Reads, ServedBy: rpc.OldMachines, Audit: rpc.NamesEntry, Scoped: true, AdmitsAlone: true,
}

// StatusRequest asks for a site's status.
type StatusRequest struct {
	// Local forbids a node that is not serving to pass the question to the leader.
	Local bool
	// Machines says who may answer, since a caller may have the addresses of a rebuilt site and of its old machines.
	// The others refuse with rpc.Retired.
	Machines Machines `cbor:",omitzero"`
}

// Machines chooses among the sets of machines that have been one site.
type Machines uint8

// The choices. A node that has no leader may not know its set, and so counts among OldMachines too.
const (
	AnyMachines Machines = iota
	PresentMachines
	OldMachines
)

// SiteStatus is a site as one of its nodes sees it. Without a Leader, only
// Problems and Nodes are filled in.
type SiteStatus struct {
	// Healthy means that there are no Problems: all the site's nodes are up and
	// caught up, and all its data has full redundancy.
	Healthy bool `json:"healthy"`
	// Rebuilding means that the site started empty or was rolled back, and has yet to get everything again.
	Rebuilding bool   `json:"rebuilding"`
	Site       string `json:"site"`
	AnsweredBy string `json:"answered_by"`
	Leader     string `json:"leader"`
	// UnconfirmedBy are the members that the site has not heard from since its last cold start. Any of them may yet
	// tell it that it was rolled back, and it is then Rebuilding.
	UnconfirmedBy []string `json:"unconfirmed_by,omitempty" cbor:"unconfirmed_by,omitzero"`
	// Sites are the members of the mesh, for a caller whose profile lacks some.
	Sites []SiteNodes `json:"-" cbor:"sites"`
	// SafeToStop means that there are no StopRisks: with any one more node
	// stopped, the site would still take backups and serve every restore.
	SafeToStop bool     `json:"safe_to_stop_a_node"`
	StopRisks  []string `json:"stop_risks"`
	Problems   []string `json:"problems"`
	// Warnings deserve a look, but are not about this site's health.
	Warnings []string `json:"warnings"`

	Nodes     []NodeStatus   `json:"nodes"`
	Formats   Formats        `json:"formats,omitzero"`
	Storage   StorageStatus  `json:"storage"`
	Snapshots SnapshotCounts `json:"snapshots"`
	Peers     []PeerStatus   `json:"peers"`
	// Holdbacks are the sites for whose release expired snapshots are waiting.
	Holdbacks   []Holdback   `json:"holdbacks,omitempty"`
	Replication *Replication `json:"replication,omitempty"`
	// Collection is the last one, if there has been any.
	Collection *Collection  `json:"collection,omitempty"`
	Buckets    BucketTotals `json:"buckets"`
	Damage
	PlacementStatus
}

// Problem notes something that makes the site unhealthy.
func (s *SiteStatus) Problem(format string, args ...any) {
	s.Problems = append(s.Problems, fmt.Sprintf(format, args...))
}

// StopRisk notes a reason not to stop another node.
func (s *SiteStatus) StopRisk(format string, args ...any) {
	s.StopRisks = append(s.StopRisks, fmt.Sprintf(format, args...))
}

// Warn notes something that doesn't affect the site's health.
func (s *SiteStatus) Warn(format string, args ...any) {
	s.Warnings = append(s.Warnings, fmt.Sprintf(format, args...))
}

// NodeState says whether a node serves.
type NodeState string

// The states of a node.
const (
	NodeUp         NodeState = "up"
	NodeCatchingUp NodeState = "catching up"
	NodeWaiting    NodeState = "waiting" // it runs, but the site has no leader
	NodeDown       NodeState = "down"
)

// NodeStatus describes one of the site's nodes.
type NodeStatus struct {
	Name     string    `json:"name"`
	Addr     string    `json:"address"`
	State    NodeState `json:"state"`
	Voter    bool      `json:"voter"`
	Draining bool      `json:"draining"`
	// Version is empty if the node did not answer.
	Version string `json:"version,omitempty"`
	Rack    string `json:"rack,omitempty"`
	// ID names the node's disk, in hex.
	ID string `json:"id"`
	// Applied is how far the node had come in the site's log when it last answered.
	Applied uint64 `json:"applied"`

	UsedBytes int64        `json:"used_bytes"`
	FreeBytes int64        `json:"free_bytes"`
	Disks     []DiskStatus `json:"disks,omitempty"`
	// DataFolderBytes is the size of the data folder's file system, unless the node keeps its shards there too.
	// DataFolderFreeBytes counts the cache of shards as free.
	DataFolderBytes     int64 `json:"data_folder_bytes,omitempty"`
	DataFolderFreeBytes int64 `json:"data_folder_free_bytes,omitempty"`
	// Drained means that a draining node can be removed.
	Drained bool `json:"drained,omitempty"`
	// Since the node started: the bad shards that it found, and its last full scrub.
	BadShards uint64    `json:"bad_shards"`
	LastScrub time.Time `json:"last_scrub,omitzero"`
	// OldestUncheckedSeconds is the longest that a page of its disks can have gone unread while the node ran.
	OldestUncheckedSeconds float64 `json:"oldest_unchecked_s"`
	// Memory is nil if the node did not answer.
	Memory *MemoryStatus `json:"memory,omitempty"`
}

// MemoryStatus describes a node's budget of memory, which includes its cache.
type MemoryStatus struct {
	BudgetBytes int64 `json:"budget_bytes"`
	UsedBytes   int64 `json:"used_bytes"`
	// Uses says what UsedBytes is for.
	Uses map[string]int64 `json:"uses"`
	// Waiting counts the requests that wait because the node is short of memory.
	Waiting int `json:"waiting"`
}

// StorageStatus describes the site's packs.
type StorageStatus struct {
	// Spares is how many more nodes can stop with everything still readable.
	Spares int `json:"spares"`
	// OldestUncheckedSeconds is the greatest of the nodes'. Beyond ScrubPeriodSeconds it is a problem.
	OldestUncheckedSeconds float64 `json:"oldest_unchecked_s"`
	ScrubPeriodSeconds     float64 `json:"scrub_period_s"`
	// Survives says in plain words what the site can lose.
	Survives string `json:"survives"`
	// RepairHalted means that more is away than parity makes up for, and that an operator must act.
	RepairHalted bool   `json:"repair_halted"`
	Packs        uint64 `json:"packs"`
	Chunks       uint64 `json:"chunks"`
	// Bytes is the compressed data. UsedBytes and FreeBytes are on the disks, parity included.
	// FreeBytes leaves out the room that too few nodes or racks have for a pack to be placed in it.
	Bytes     uint64 `json:"bytes"`
	UsedBytes int64  `json:"used_bytes"`
	FreeBytes int64  `json:"free_bytes"`
	// Full means that the site has no room for a backup, and RefusesCopies that it has none for those of other sites.
	Full          bool `json:"full"`
	RefusesCopies bool `json:"refuses_copies"`
	// RepairingPacks lack a spare or more. MovingPacks are safe, and wait to be drained, widened or given a third parity shard.
	RepairingPacks uint64 `json:"repairing_packs"`
	MovingPacks    uint64 `json:"moving_packs"`
	// DailyGrowth is that of UsedBytes over the last week, once the site has run for
	// a day. FloorGrowth is how much more the floor is expected to use in a year. DaysUntilFull is set if the two will fill the site.
	DailyGrowth   *int64   `json:"daily_growth_bytes,omitempty"`
	FloorGrowth   int64    `json:"floor_growth_bytes,omitempty"`
	DaysUntilFull *float64 `json:"days_until_full,omitempty"`
	// FullIfAway, if set, says that DaysUntilFull holds while these sites stay out of contact, since no space is freed without them.
	FullIfAway []string `json:"full_if_away,omitempty"`
}

// SnapshotCounts are the totals of the site's catalog. Listed and Trashed leave out buckets.
type SnapshotCounts struct {
	// Listed snapshots can be restored here. Pending ones are on their way. No member has the whole of Lost ones.
	Listed  int64 `json:"listed"`
	Pending int64 `json:"pending"`
	Lost    int64 `json:"lost"`
	Trashed int64 `json:"trashed"`
	// Elsewhere are kept only by other sites. They include the seals and restore points of buckets.
	Elsewhere int64 `json:"elsewhere,omitempty" cbor:"elsewhere,omitzero"`
	// TrashLost are those of Trashed that can be undeleted, but that no member has the whole of.
	TrashLost int64 `json:"lost_in_trash,omitempty"`
}

// PeerStatus describes the catalog's link to another site. A site that is out of
// contact may still be in step, through a third.
type PeerStatus struct {
	Site      string `json:"site"`
	InContact bool   `json:"in_contact"`
	// Seconds is how long that has been so, counting from the leader's election at most.
	Seconds     float64 `json:"for_s"`
	RoundTripMS float64 `json:"round_trip_ms"`
	Problem     string  `json:"problem,omitempty"`
	// OnlyThere counts the snapshots that no other member in contact has, and that may be lost with that site.
	// It includes Unread, the records of that site which have yet to arrive, since each may be of such a snapshot.
	// It also includes InTrash, those that have expired and can still be undeleted. No site copies those.
	// Each bucket with writes that the site has yet to seal counts as one, and so does all on its disks that no catalog knows.
	// A copy that another site may drop, because this one is the host's only keeper, is no copy here.
	OnlyThere int64 `json:"only_there"`
	Unread    int64 `json:"unread_records,omitempty"`
	InTrash   int64 `json:"only_there_in_trash,omitempty"`
}
