// Package invariant judges each entry of each site's log as it is first applied.
//
// A history shows only what a client happened to ask for, and the other sites mend
// most losses before one does. Here a chunk that is dropped too soon is a violation
// at that moment. Every rule is one of docs/promises.md or docs/retention.md, and is
// judged from the state alone, without the code that is meant to uphold it.
package invariant

import (
	"fmt"
	"hash/crc64"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/pin"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/members"
	"github.com/meshvault/meshvault/test/lab/checker"
)

// Machines tells what the sites' states can't.
type Machines interface {
	// AwaySince returns since when the node at an address has been down or stopped, and the others able to notice. Otherwise it is zero.
	AwaySince(site int, address string) time.Time
	// Replaced reports whether all of a site's nodes have been given other disks since a time.
	Replaced(site int, since time.Time) bool
}

// Watcher follows the sites of one mesh.
type Watcher struct {
	Contents
	// Violations holds the first of each kind.
	Violations []checker.Violation

	// Broken is called at each of them.
	Broken func()
	// Filled says that a fault has taken the room of some disk.
	Filled bool
	// saidFull are the sites whose last word is that they have no room for copies.
	saidFull []string
	edits    []edit

	machines Machines
	began    time.Time
	sites    []*site
	expiry
}

// site is what is known of one site. A rollback leaves only the fields above era.
type site struct {
	index   int
	catalog *catalog.Catalog
	// entries holds a checksum of each entry that has been applied, and last is the highest.
	entries map[uint64]uint64
	last    uint64
	lastAt  time.Time
	// judged is the last entry that has been judged. It is behind last while nodes read the state that last leaves.
	judged uint64
	// released holds the snapshots that the site has let go of, and forgotten those from before a rollback.
	released, forgotten map[record.ID]bool
	// lostAt holds each snapshot that the site has ever listed, and when it last ceased to other than by a drop.
	lostAt map[record.ID]time.Time
	// ruledAt is when its placement last changed.
	ruledAt time.Time
	*era
}

// era is a stretch of a site's log in which nothing was rolled back.
type era struct {
	*state
	table
	// pending holds, for each snapshot that the site waits for, the entry since which it has.
	pending map[record.ID]uint64
	// begun holds when each backup was first seen, as a pin or as a snapshot.
	begun map[record.Key]time.Time
	// guards holds the pins that began before their snapshots' release.
	guards map[record.Key]record.ID
	// uploads holds what the backups with open pins have uploaded.
	uploads map[record.Key]*uploads
	// freed holds the snapshots that have left the catalog, and not come back.
	freed map[record.ID]bool
	// left holds when each disk ceased to be a member's.
	left map[uint64]time.Time
}

// state is a site's replicated state after an entry.
type state struct {
	nodes     []consensus.Member
	pins      []pin.Pin
	packTable packtable.Summary
	buckets   *buckets
	*listing
}

// listing is a site's catalog.
type listing struct {
	cursor ledger.Cursor
	// counts change also when a snapshot is freed with no new record.
	counts    catalog.Counts
	snapshots map[record.ID]*catalog.Entry
	vector    record.Vector
	// members holds the sites that are known, with false for the retired.
	members map[string]bool
	// synced means that every member has acknowledged the site's log.
	synced    bool
	placement members.Placement
	epoch     uint64
}

// New returns a watcher of the named sites.
func New(names []string, machines Machines) *Watcher {
	w := &Watcher{Contents: newContents(), Broken: func() {}, machines: machines, began: time.Now(), expiry: newExpiry()}
	for index, name := range names {
		w.sites = append(w.sites, &site{index: index, catalog: catalog.New(members.Mesh{Site: name}, nil, pin.Holds), entries: map[uint64]uint64{}, released: map[record.ID]bool{}, lostAt: map[record.ID]time.Time{}, era: newEra()})
	}
	return w
}

func newEra() *era {
	return &era{
		state: &state{listing: &listing{}}, table: newTable(), pending: map[record.ID]uint64{},
		begun: map[record.Key]time.Time{}, guards: map[record.Key]record.ID{},
		freed: map[record.ID]bool{}, left: map[uint64]time.Time{},
	}
}

func (s *site) name() string { return s.catalog.Site }

// Violate records a violation, unless one of its kind has been.
func (w *Watcher) Violate(promise checker.Promise, format string, args ...any) {
	for _, v := range w.Violations {
		if v.Rule == format {
			return
		}
	}
	w.Violations = append(w.Violations, checker.Violation{Promise: promise, At: time.Since(w.began), Detail: fmt.Sprintf(format, args...), Rule: format})
	w.Broken()
}

var ecma = crc64.MakeTable(crc64.ECMA)

// Applied is told of each entry at each node, with the state that it leaves.
func (w *Watcher) Applied(index int, r kv.Reader, position, term uint64, data []byte, kind string) {
	s, sum := w.sites[index], crc64.Update(term, ecma, data)
	if before, seen := s.entries[position]; seen && before != sum {
		w.rollBack(s, position)
	} else if seen && position <= s.judged {
		return
	}
	s.entries[position], s.last, s.lastAt = sum, position, time.Now()

	// Reading may wait for a disk, and let another node get ahead. So every node reads an entry that has yet to be judged,
	// and the first to have read all judges it. No node passes an entry before that, so the states compared are one entry apart.
	before, era := s.state, s.era
	after := &state{nodes: consensus.MembersOf(r), pins: pin.All(r), packTable: packtable.Summarize(r), listing: before.listing, buckets: before.buckets}
	if before.buckets == nil || strings.HasPrefix(kind, "bucket.") {
		after.buckets = s.readBuckets(r)
	}
	var written []*record.Record
	if ledger.Now(r) != before.cursor || s.catalog.Snapshots.Counts(r) != before.counts {
		after.listing, written = s.readCatalog(r), s.readOwnRecords(r, before.vector)
	}
	packs := s.packs
	if after.packTable != before.packTable || after.listing != before.listing {
		packs = readPacks(r)
	}
	var verdicts []*packtable.Verdict
	if kind == packtable.Judge.Kind || after.packTable != before.packTable || after.listing != before.listing {
		verdicts = slices.Collect(packtable.Verdicts(r))
	}
	if s.era != era || s.state != before {
		return
	}
	s.state, s.judged = after, position
	s.noteUploaders(kind)
	w.judgePacks(s, packs, kind)
	s.noteNodes(before)
	if after.listing != before.listing {
		w.judgeListings(s, before)
		w.judgeExpiry(s, before, written)
		w.judgePlacement(s, before, written, kind)
		s.notePending(position)
	}
	if before.buckets != nil && after.buckets != before.buckets {
		w.judgeBuckets(s, before.buckets)
	}
	w.judgeMarks(s, verdicts, kind == packtable.Declare.Kind && after.packTable.Disturbed == position)
	s.notePins()
}

// rollBack begins a new era at a site, one of whose nodes has applied another entry than was applied before.
func (w *Watcher) rollBack(s *site, position uint64) {
	if !w.machines.Replaced(s.index, s.lastAt) {
		w.Violate(checker.Saved, "nodes of %s have applied different entries at position %d", s.name(), position)
	}
	maps.DeleteFunc(s.entries, func(at, _ uint64) bool { return at >= position })
	s.judged = position - 1
	s.era, s.forgotten, w.forgetful = newEra(), maps.Clone(s.released), w.forgetful || len(w.changes) > 0
}

func (s *site) readCatalog(r kv.Reader) *listing {
	l := &listing{cursor: ledger.Now(r), counts: s.catalog.Snapshots.Counts(r), vector: ledger.Vector(r), snapshots: map[record.ID]*catalog.Entry{}, members: map[string]bool{}}
	l.synced = len(s.catalog.Mesh.Unsynced(r)) == 0
	l.placement, l.epoch = members.RecordedPlacement(r), catalog.PlacementEpoch(r)
	for e := range s.catalog.Snapshots.Roots(r) {
		l.snapshots[e.ID] = &e
	}
	for _, m := range s.catalog.Mesh.Sites(r) {
		l.members[m.Name] = !m.Retired
	}
	return l
}

// readOwnRecords returns what the site has added to its present log beyond a vector, unless that is nil.
func (s *site) readOwnRecords(r kv.Reader, known record.Vector) (written []*record.Record) {
	others := func(site string) bool { return site != s.name() }
	for log := ledger.Now(r).Log; known != nil; {
		var batch ledger.Batch
		batch, known = ledger.Missing(r, ledger.Peer{Expected: known, Hears: others})
		if len(batch.Steps) == 0 {
			break
		}
		for _, step := range batch.Steps {
			if own, err := step.Record.Decode(); err == nil && own.At.Log == log {
				written = append(written, own)
			}
		}
	}
	return written
}

func (s *site) noteNodes(before *state) {
	for _, m := range before.nodes {
		s.left[m.ID] = time.Now()
	}
	for _, m := range s.nodes {
		delete(s.left, m.ID)
	}
}

func (s *site) notePending(position uint64) {
	awaited := func(e *catalog.Entry) bool { return e != nil && e.Pending() && !e.Lost() }
	maps.DeleteFunc(s.pending, func(id record.ID, _ uint64) bool { return !awaited(s.snapshots[id]) })
	for id, e := range s.snapshots {
		if e.Listed() {
			delete(s.begun, e.Snapshot.Key) // If it is ever listed again, that is new work.
		} else {
			s.noteBegun(e.Snapshot.Key)
		}
		if _, known := s.pending[id]; !known && awaited(e) {
			s.pending[id] = position
		}
	}
}

func (s *site) noteBegun(key record.Key) {
	if s.begun[key].IsZero() {
		s.begun[key] = time.Now()
	}
}

func (s *site) notePins() {
	guards := map[record.Key]record.ID{}
	for _, p := range s.pins {
		s.noteBegun(p.Key)
		if e := s.snapshots[p.Snapshot]; e != nil && (!e.Released || s.guards[p.Key] == p.Snapshot) {
			guards[p.Key] = p.Snapshot
		}
	}
	s.guards = guards
}

// Lacking returns a snapshot that one of two sites offers, and that the other has yet to list. Of a seal, it must show the writes instead.
func (w *Watcher) Lacking(a, b int) (id record.ID, lacks bool) {
	for _, pair := range [][2]*site{{w.sites[a], w.sites[b]}, {w.sites[b], w.sites[a]}} {
		for id, e := range pair[0].snapshots {
			there, isSeal := pair[1].snapshots[id], e.Snapshot.Kind == record.KindSeal
			if e.Visible() && (there == nil || !there.Elsewhere()) && (isSeal && !w.showsWritesOf(pair[1], e) || !isSeal && (there == nil || !there.Listed())) {
				return id, true
			}
		}
	}
	return id, false
}
