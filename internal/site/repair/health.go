package repair

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/format/pack"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/index/partition"
	"github.com/meshvault/meshvault/internal/site/keeper"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/roster"
	"github.com/meshvault/meshvault/internal/site/shard"
	"github.com/meshvault/meshvault/internal/site/statecopy"
	"github.com/meshvault/meshvault/internal/site/store"
	"github.com/meshvault/meshvault/internal/site/stripe"
)

// Health describes a site's storage. Its cost does not grow with the store.
type Health struct {
	// Healthy says that every node is up and checked, and all data has its full
	// redundancy. Otherwise Problems says, in plain words, what is amiss.
	Healthy  bool     `json:"healthy"`
	Problems []string `json:"problems,omitempty"`
	// Spares is how many more nodes can stop with everything still readable. New
	// backups need one spare to remain. It is negative if something can't be read.
	Spares int `json:"spares"`

	// Survives says in plain words what the site can lose.
	Survives string `json:"survives"`
	// Halted says that repair waits for missing disks, or for an operator to give them up.
	Halted bool `json:"halted"`

	Packs  uint64 `json:"packs"`
	Chunks uint64 `json:"chunks"`
	// Bytes is the compressed data before coding. UsedBytes and FreeBytes are on
	// the nodes' disks, coding included. FreeBytes is only the room in which packs can be placed.
	Bytes     uint64 `json:"bytes"`
	UsedBytes int64  `json:"used_bytes"`
	FreeBytes int64  `json:"free_bytes"`

	// Packs with one spare, with none, and with too few shards on the nodes that are up.
	DegradedPacks   uint64 `json:"degraded_packs"`
	ExposedPacks    uint64 `json:"exposed_packs"`
	UnreadablePacks uint64 `json:"unreadable_packs"`
	// BunchedPacks have two spares, but would be lost with one rack or machine.
	BunchedPacks uint64 `json:"bunched_packs"`
	// ShortPacks have two spares, and are about to get their third back.
	ShortPacks uint64 `json:"short_packs"`
	// DamagedPacks have lost chunks, and the snapshots have yet to be audited for them.
	DamagedPacks uint64 `json:"damaged_packs"`
	// MovingPacks are safe, and wait to be drained, widened or given a third parity shard.
	MovingPacks uint64 `json:"moving_packs"`

	Nodes []NodeHealth `json:"nodes"`
}

// NodeHealth describes one node's storage, as last reported.
type NodeHealth struct {
	ID   uint64 `json:"-"`
	Name string `json:"name"`
	Rack string `json:"rack,omitempty"`
	Up   bool   `json:"up"`
	// Counted says that the node has checked its disk since it started.
	Counted bool `json:"counted"`
	// Drained says that a draining node holds nothing that the site needs.
	Draining bool `json:"draining"`
	Drained  bool `json:"drained"`

	UsedBytes int64              `json:"used_bytes"`
	FreeBytes int64              `json:"free_bytes"`
	Failure   string             `json:"failure,omitempty"`
	Disks     []shard.DiskStatus `json:"disks"`
	Folder    shard.Folder       `json:"-"`
	// Full says that the node is Crowded.
	Full bool `json:"full"`
	// IndexLag is how many packs the node has yet to index.
	IndexLag uint64 `json:"index_lag"`

	// Since the node started: bytes scrubbed, bad shards found, the last full pass.
	ScrubbedBytes uint64    `json:"scrubbed_bytes"`
	BadShards     uint64    `json:"bad_shards"`
	LastScrub     time.Time `json:"last_scrub,omitzero"`
	// OldestUnchecked is as in roster.Scrub.
	OldestUnchecked time.Duration `json:"-"`
}

// Health asks the nodes how they are, which takes at most a second.
func (r *Repair) Health(ctx context.Context) Health {
	summary := r.store.Table.Summary()
	return r.health(r.store.Roster.Refresh(ctx), summary)
}

// RecentHealth is Health as of the nodes' last reports. It asks no one.
func (r *Repair) RecentHealth() Health {
	return r.health(r.store.Roster.View(), r.store.Table.Summary())
}

// ChangeDisk has a node add a disk, or remove one.
func (r *Repair) ChangeDisk(ctx context.Context, node uint64, path string, remove bool, next ...string) error {
	n := r.store.Roster.Refresh(ctx).Node(node)
	if n == nil || !n.Up {
		return rpc.Errorf(rpc.Conflict, "the node is down; start it with or without that --disk")
	}
	seen, err := r.store.Group.Announce(ctx)
	if err != nil {
		return err
	}
	_, err = keeper.ChangeDisk.Call(ctx, r.store.Client, n.Addr, &keeper.DiskChange{Path: path, Remove: remove, Seen: seen, Next: next})
	return err
}

func (r *Repair) health(v *roster.View, summary packtable.Summary) Health {
	var misses int
	r.store.Group.Look(func(table kv.Reader) {
		misses = len(packtable.Misses(table))
		summary.Unaudited = packtable.Summarize(table).Unaudited - uint64(misses)
	})
	h := r.assess(v).health(summary)
	if misses > 0 { // Only the audit can tell whether anything is damaged.
		h.Healthy, h.Problems = false, append(h.Problems, "a read has missed data of a listed snapshot; the site is checking whether that is lost")
	}
	for i, n := range h.Nodes {
		h.Nodes[i].Drained = n.Drained && r.Needing(n.ID) == 0
	}
	return h
}

// nameUnlinked adds a problem for each folder of shards that a node has set aside and can't use, and reports whether there is any.
func (h *Health) nameUnlinked(nodes []*roster.Node) (found bool) {
	for _, n := range nodes {
		for _, folder := range n.Report.Unlinked {
			found = true
			h.Problems = append(h.Problems, fmt.Sprintf("%s has set aside shards that packs may need; to use them, run: meshvault disk add %[1]s %s",
				n.Name, folder))
		}
	}
	return found
}

func (s *assessment) health(summary packtable.Summary) Health {
	h := Health{
		Spares: min(len(s.Where(func(n *roster.Node) bool { return n.Counts(0) }))-1, pack.Spares),
		Packs:  summary.Packs, Chunks: summary.Chunks, Bytes: summary.Bytes, DamagedPacks: summary.Unaudited,
	}
	_, free := stripe.Usable(s.View)
	h.FreeBytes = int64(free.Disk)
	var unchecked uint64 // Of the unreadable packs, those that have enough holders up.
	for _, g := range s.groups {
		spares, checking := s.ShapeSpares(g.Shape), 0
		for _, id := range g.Shape.Holders {
			if n := s.Node(id); n.Counts(0) && n.Report.Recounting {
				spares--
			} else if n != nil && n.Up && !n.Report.Counted {
				checking++
			}
		}
		switch h.Spares = min(h.Spares, spares); {
		case spares < 0:
			h.UnreadablePacks += g.Packs
			if spares+checking >= 0 {
				unchecked += g.Packs
			}
		case spares == 0:
			h.ExposedPacks += g.Packs
		case spares < pack.Spares:
			h.DegradedPacks += g.Packs
		case s.bunched(g.Shape):
			h.BunchedPacks += g.Packs
		}
	}
	var spreading uint64 // Of the bunched packs, those that repair has room for.
	work := s.backlogs()
	for _, c := range work {
		switch {
		case s.bunched(c.shape):
			spreading += c.packs
		case c.shape.Third && s.ShapeSpares(c.shape) == pack.Spares:
			h.ShortPacks += c.packs
		case c.urgency >= leaving && c.urgency < lopsided:
			h.MovingPacks += c.packs
		}
	}
	switch h.Halted = s.halt != ""; {
	case h.UnreadablePacks+h.DamagedPacks > 0 && h.nameUnlinked(s.Nodes): // What is missing may be there, so no loss is to be accepted yet.
	case h.Halted:
		h.Problems = append(h.Problems, s.halt+"; bring that back, or if it is gone for good, run: "+AcceptLossCommand)
	}
	h.countPacks(h.DamagedPacks, "damaged beyond parity; the snapshots that need them are being looked for")
	h.countPacks(h.UnreadablePacks-unchecked, "unreadable until nodes or disks return")
	h.countPacks(unchecked, "unreadable until their nodes have finished checking their disks")
	h.countPacks(h.ExposedPacks, "without a spare; stop no other node")
	if state := "down to one spare"; h.DegradedPacks > 0 && !slices.ContainsFunc(work, func(c *backlog) bool { return c.urgency <= degraded }) &&
		!slices.ContainsFunc(s.Nodes, (*roster.Node).Expected) && s.affordable() < pack.Spares {
		h.countPacks(h.DegradedPacks, state+"; a second would fill the nodes that are left, so bring the others back, or add nodes or disks")
	} else {
		h.countPacks(h.DegradedPacks, state)
	}
	if state := "placed so that they would be lost with one rack or machine"; spreading < h.BunchedPacks && s.complete() {
		h.countPacks(h.BunchedPacks, state+"; to spread them the site needs more room, so run gc, or add disks or nodes where it is fullest")
	} else {
		h.countPacks(h.BunchedPacks, state)
	}
	h.countPacks(h.ShortPacks, "down to two spares")
	if s.drainWaits() {
		h.Problems = append(h.Problems, "a drain waits, since "+s.noRoomToDrain()+"; or end it with `meshvault node drain --undo`")
	}
	for _, n := range s.Nodes {
		h.addNode(n, s.load[n.ID] == 0, summary.Last)
	}
	h.Problems = append(h.Problems, statecopy.Problems(s.View)...)
	copies := s.indexCopies()
	h.Spares = min(h.Spares, copies-1)
	if copies <= pack.Spares && len(h.Problems) == 0 {
		h.Problems = append(h.Problems, "part of the index is being rebuilt")
	}
	h.Survives = s.survives(h.Spares)
	if h.Packs > 0 && !slices.ContainsFunc(s.groups, func(g packtable.Group) bool { return s.ShapeSpares(g.Shape) < pack.MaxSpares }) {
		h.Survives += " With any two nodes down, no backup waits for a repair."
	}
	h.Healthy = len(h.Problems) == 0
	return h
}

// bunched reports whether packs of a shape have two spares, but would be lost with one rack or machine.
func (s *assessment) bunched(shape packtable.Shape) bool {
	return s.ShapeSpares(shape) >= pack.Spares && !s.wellSpread(shape.Data, s.members(shape))
}

func (h *Health) countPacks(packs uint64, state string) {
	if packs > 0 {
		h.Problems = append(h.Problems, fmt.Sprintf("%d of %d packs are %s", packs, max(h.Packs, packs), state))
	}
}

func (h *Health) addNode(n *roster.Node, empty bool, last packtable.Number) {
	report := n.Report
	h.Nodes = append(h.Nodes, NodeHealth{
		ID: n.ID, Name: n.Name, Rack: n.Rack, Up: n.Up, Counted: n.Counts(0),
		Draining: n.Draining, Drained: n.Draining && empty && len(n.Uncatalogued()) == 0 && (!n.Up || report.Held.Empty()),
		UsedBytes: report.Space.Used, FreeBytes: report.Space.Free, Failure: report.Space.Failure, Disks: report.Disks, Folder: report.Space.Folder,
		Full:          store.Crowded(n),
		IndexLag:      last - min(report.Indexed, last),
		ScrubbedBytes: report.Scrub.Bytes, BadShards: report.Scrub.Bad, LastScrub: report.Scrub.Finished, OldestUnchecked: report.Scrub.OldestUnchecked,
	})
	h.UsedBytes += report.Space.Used
	switch {
	case !n.Up:
		h.Problems = append(h.Problems, n.Name+" is down")
	case !report.Counted:
		h.Problems = append(h.Problems, n.Name+" is checking its disk")
	case report.Space.Failure != "":
		h.Problems = append(h.Problems, n.Name+" has no working disk: "+report.Space.Failure)
	case report.Scrub.OldestUnchecked > ScrubPeriod:
		h.Problems = append(h.Problems, fmt.Sprintf("the scrub of %s is late: some of its data has not been checked for over %d days; see the node's log, and run `meshvault check --read-data`",
			n.Name, report.Scrub.OldestUnchecked/day))
	}
}

// indexCopies returns how many nodes have the worst-kept partition whole.
func (s *assessment) indexCopies() int {
	least := pack.Spares + 1
	for p := range partition.Count {
		copies := 0
		for _, n := range s.Nodes {
			if n.Up && n.Report.Whole.Has(p) {
				copies++
			}
		}
		least = min(least, copies)
	}
	return least
}

// Outage says why more is away than parity makes up for, or returns "". total means
// that no read can succeed. It asks no one, and is cheap while all disks are there.
func (r *Repair) Outage() (why string, total bool) {
	v := r.store.Roster.View()
	away := func(d shard.DiskStatus) bool { return d.State.Away() }
	lacking := len(v.Where(func(n *roster.Node) bool { return slices.ContainsFunc(n.Report.Disks, away) }))
	if lacking == 0 {
		return "", false
	}
	s := r.assess(v)
	readable := slices.ContainsFunc(s.groups, func(g packtable.Group) bool {
		// The bad shards that no absent disk explains may have lost only a page.
		rotten := max(g.Shape.Width()-len(g.Shape.Holders)-lacking, 0)
		return len(s.members(g.Shape))+rotten >= g.Shape.Data
	})
	return s.halt, s.halt != "" && (!readable || s.indexCopies() == 0)
}
