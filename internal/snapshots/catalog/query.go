package catalog

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"iter"
	"slices"
	"strings"
	"time"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/internal/table"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/machines"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/members"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/rebuild"
)

// Entry is a snapshot as this site knows it.
type Entry struct {
	ID       record.ID
	Snapshot record.Snapshot
	// Verdict is the detector's. It may be pending.
	Verdict record.Verdict
	// Sites are the members that list the snapshot, as far as this site has heard.
	Sites []string
	// Holders are Sites and the retired sites that listed it. One of those may return.
	// If this site lacks the snapshot, they include the name of each Former that offers it.
	Holders []string
	// Damaged, if no member lists the snapshot, are the other members that have had it
	// and keep what is left. One of those may get the rest back, as when its disks were away.
	Damaged []string
	State
	// Released means that this site has let go of it for good, so that no new work may pin it.
	Released bool
	Held     bool
	// Forgotten means in the trash because an operator has put it there.
	// Aged means the same of an age limit. Neither waits for a successor.
	Forgotten, Aged bool
	// LockedUntil is the date of its lock, for as long as that is in force at this site, and otherwise zero.
	LockedUntil time.Time
	// Undeletable means in the trash, where some member can still undelete it.
	Undeletable bool
	// Head means listed and unexpired, with no descendant that is both.
	Head bool
	// Seq is the snapshot's place in Unlisted, or zero if it is neither pending nor elsewhere.
	Seq uint64
	// Ancestors are the nearest ancestors that have not been freed.
	Ancestors []record.ID
	// Arrived is what Elapsed was when this site heard of the snapshot, and
	// Undeleted when it last heard of an undelete, or zero.
	Arrived, Undeleted time.Duration
}

// Lost reports whether the snapshot should exist, but no member has the whole of it.
func (e *Entry) Lost() bool { return !e.Expired() && len(e.Sites) == 0 }

// LostInTrash reports whether the snapshot can be undeleted, but no member has the whole of it.
func (e *Entry) LostInTrash() bool { return e.Undeletable && !e.Listed() && len(e.Sites) == 0 }

// Cursor returns the position from which Visible continues after this entry.
func (e *Entry) Cursor() []byte { return place(table.DatasetIndex, &e.Snapshot, e.ID)[2:] }

// viewer makes entries, reading the membership and the acknowledgements once.
type viewer struct {
	*rules
	r kv.Reader
	// retired is nil until it, members and unsynced have been read.
	retired map[string]bool
	members []string
	// unsynced are the acknowledgements of the logs that may have been opened on old or empty disks.
	unsynced []members.Ack
	// former is nil until it has been read.
	former []machines.Former
	// answers are those of its walks, and descendants the snapshots that those have loaded.
	answers     map[question]answer
	descendants map[record.ID]*stored
	// rescues has the snapshot of each job that mayNeedRescue, or nil.
	rescues map[jobOfDataset]*stored
	// shares is nil until it has been read.
	shares *shares
}

func (c *rules) viewer(r kv.Reader) *viewer { return &viewer{rules: c, r: r} }

func (v *viewer) readMembers() {
	if v.retired == nil {
		present := members.Present(v.r)
		v.retired, v.members, v.unsynced = members.RetiredAmong(present), members.Unretired(present), members.UnsyncedAcks(v.r)
	}
}

// inSomeTrash reports whether this site or another member has yet to release a snapshot.
func (v *viewer) inSomeTrash(s *stored) bool {
	v.readMembers()
	return !s.releasedBy(v.Site) || slices.ContainsFunc(v.members, func(site string) bool { return !s.releasedBy(site) })
}

// undeletable reports whether a snapshot has a life that some member has yet to release, and that no checkpoint has called gone.
func (v *viewer) undeletable(s *stored) bool {
	v.readMembers()
	return slices.ContainsFunc(s.Lives, func(l life) bool {
		return !l.Abandoned && slices.ContainsFunc(v.members, func(site string) bool { return !l.releasedBy(site) })
	})
}

// keepingRemains returns the sites whose last word is that a snapshot is damaged there.
func keepingRemains(r kv.Reader, s *stored) (sites []string) {
	for _, c := range s.Claims {
		if !c.withdrawn() {
			continue
		}
		if _, said := r.Get(damageKey(s.id, c.Site)); said {
			sites = append(sites, c.Site)
		}
	}
	return sites
}

// damaged returns those of keepingRemains that are other members, and still know of it.
func (v *viewer) damaged(s *stored, keeping []string) (sites []string) {
	v.readMembers()
	for _, site := range keeping {
		if site != v.Site && !v.retired[site] && !v.forgotten(s.claim(site)) {
			sites = append(sites, site)
		}
	}
	return sites
}

// forgotten reports whether a site has opened a log that had not seen its claim. It
// has then lost the record, and so the chunks. A log corrects each old claim
// before it acknowledges it.
func (v *viewer) forgotten(c claim) bool {
	return slices.ContainsFunc(v.unsynced, func(a members.Ack) bool { return a.Site == c.Site && !a.Has(c.Stamp.At) })
}

// holders returns the Sites and the Holders of a snapshot.
func (v *viewer) holders(s *stored) (sites, holders []string) {
	var rolledBack []string
	for _, c := range s.Claims {
		if c.Listed && c.Site != v.Site {
			v.readMembers()
		}
		switch {
		case !c.Listed:
		case c.Site == v.Site:
			sites = append(sites, c.Site)
			holders = append(holders, c.Site)
		case v.forgotten(c):
			rolledBack = append(rolledBack, c.Site)
		case v.retired[c.Site]:
			holders = append(holders, c.Site)
		default:
			sites = append(sites, c.Site)
			holders = append(holders, c.Site)
		}
	}
	if len(holders) == 0 {
		holders = rolledBack // Of two logs that are both unsynced, the older one makes a claim seem forgotten too.
	}
	if !s.Listed && v.former == nil {
		v.former = machines.Formers(v.r)
	}
	for _, f := range v.former {
		if !s.Listed && machines.Offers(v.r, f, s.id) {
			holders = append(holders, f.Name())
		}
	}
	return sites, holders
}

func (v *viewer) entry(s *stored) Entry {
	e := Entry{
		ID: s.id, Snapshot: s.snapshot, State: StateOf(s.Listed, s.expired() || s.skipped()), Released: s.releasedBy(v.Site),
		Held: s.held(), Head: s.head(), Ancestors: s.Up, Verdict: verdictOf(v.r, s),
		Arrived: duration(s.Arrived), Undeleted: duration(s.Undeleted), LockedUntil: lockedUntil(v.r, s.id),
	}
	if s.lacking() {
		e.Seq = s.PendingSeq
	}
	e.Sites, e.Holders = v.holders(s)
	for i := range s.Lives {
		if l := &s.Lives[i]; !l.Abandoned && slices.Contains(l.Successors, record.ID{}) && s.expired() {
			byLimit := aged(v.r, s, l)
			e.Aged, e.Forgotten = e.Aged || byLimit, e.Forgotten || !byLimit
		}
	}
	e.Undeletable = s.trashed() && v.undeletable(s)
	// A Former can't tell its own site's new copy from its old one, so it waits for another site's.
	offers := func(f machines.Former) bool { return slices.Contains(e.Holders, f.Name()) }
	switch {
	case s.elsewhere():
		e.State = stateElsewhere(e.Expired())
	case s.Listed || !s.trashed():
	case s.claim(v.Site).Site != "" && len(e.Sites) > 0 && v.inSomeTrash(s):
		e.State = StateRefetched
	case e.Undeletable && (slices.ContainsFunc(v.former, offers) || len(e.Sites) == 0 && len(e.Holders) > 0):
		e.State = StateSalvaged
	}
	if e.Lost() {
		e.Damaged = v.damaged(s, keepingRemains(v.r, s))
	}
	return e
}

// entries yields the entry of each row for which pick returns an ID.
func (c *rules) entries(r kv.Reader, rows iter.Seq2[[]byte, []byte], pick func(k, v []byte) (record.ID, bool)) iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		view := c.viewer(r)
		for k, v := range rows {
			if id, ok := pick(k, v); ok && !yield(view.entry(load(r, id))) {
				return
			}
		}
	}
}

func idInValue(_, v []byte) (record.ID, bool) { return record.ID(v), true }

// Lookup returns a snapshot that this site has heard of and not yet freed.
func (sn *Snapshots) Lookup(r kv.Reader, id record.ID) (Entry, bool) {
	return sn.viewer(r).lookup(id)
}

func (v *viewer) lookup(id record.ID) (Entry, bool) {
	if s := load(v.r, id); s != nil {
		return v.entry(s), true
	}
	return Entry{}, false
}

// Lookups returns Lookup for many snapshots of one state. It reads what they share, such as the members, only once.
func (sn *Snapshots) Lookups(r kv.Reader) func(record.ID) (Entry, bool) { return sn.viewer(r).lookup }

// Tree returns the root of a snapshot and whether it is listed here, for less
// than Lookup costs. The root is zero if the snapshot is not known.
func (sn *Snapshots) Tree(r kv.Reader, id record.ID) (root chunk.Name, listed bool) {
	if s := load(r, id); s != nil {
		return s.snapshot.Root, s.Listed
	}
	return chunk.Name{}, false
}

// IsRoot reports whether collection must keep what the site has of a snapshot, for less than Lookup costs.
func (sn *Snapshots) IsRoot(r kv.Reader, id record.ID) bool {
	s := load(r, id)
	return s != nil && !s.elsewhere()
}

// ByKey returns the snapshot that a backup committed under key. If it did so at
// two sites, one that is listed here is preferred.
func (sn *Snapshots) ByKey(r kv.Reader, key record.Key) (Entry, bool) {
	if found := byKey(r, key); len(found) > 0 {
		return sn.viewer(r).entry(found[0]), true
	}
	return Entry{}, false
}

// CommittedHere reports whether this site made one of the snapshots with a commit key.
func (sn *Snapshots) CommittedHere(r kv.Reader, key record.Key) bool {
	return slices.ContainsFunc(byKey(r, key), func(s *stored) bool { return s.snapshot.Origin == sn.Site })
}

// byKey returns the snapshots with a commit key, the listed ones first.
func byKey(r kv.Reader, commit record.Key) []*stored {
	if commit.IsZero() {
		return nil
	}
	var found []*stored
	for k := range append(table.KeyIndex.Key(), commit[:]...).All(r) {
		if s := load(r, table.LastID(k)); s.Listed {
			found = slices.Insert(found, 0, s)
		} else {
			found = append(found, s)
		}
	}
	return found
}

// ByPrefix yields the snapshots, in any state, whose IDs start with the given
// hexadecimal digits.
func (sn *Snapshots) ByPrefix(r kv.Reader, prefix string) iter.Seq[Entry] {
	bound := func(pad string) ([]byte, error) {
		digits := prefix + strings.Repeat(pad, max(0, hex.EncodedLen(len(record.ID{}))-len(prefix)))
		return hex.AppendDecode(table.Snapshots.Key(), []byte(digits))
	}
	return func(yield func(Entry) bool) {
		first, err := bound("0")
		if err != nil {
			return
		}
		last, _ := bound("f")
		view := sn.viewer(r)
		for k, v := range r.Scan(first, table.After(last)) {
			if !yield(view.entry(decodeStored(table.LastID(k), v))) {
				return
			}
		}
	}
}

// Roots yields every snapshot that has not been freed: all that collection must
// keep, unless it is Elsewhere. One that is not Listed may lack some of its chunks, and even its
// manifest. If it is neither Expired nor Lost, they can be fetched.
func (sn *Snapshots) Roots(r kv.Reader) iter.Seq[Entry] { return sn.ByPrefix(r, "") }

// selection picks rows of table.DatasetIndex or table.HeadIndex. An empty host or dataset matches all.
type selection struct{ host, dataset string }

func (s selection) prefix(t table.Table) table.Key {
	switch {
	case s.host == "":
		return t.Key()
	case s.dataset == "":
		return t.Key().Name(s.host)
	default:
		return t.Key().Name(s.host).Name(s.dataset)
	}
}

func (s selection) pick(k, _ []byte) (record.ID, bool) {
	name := datasetOf(k)
	return table.LastID(k), (s.host == "" || s.host == name.Host) && (s.dataset == "" || s.dataset == name.Dataset)
}

func (s selection) backwards(r kv.Reader, t table.Table) iter.Seq2[[]byte, []byte] {
	return r.ScanBack(s.prefix(t), kv.PrefixEnd(s.prefix(t)))
}

// Dataset yields a dataset's snapshots in any state, newest first. An empty
// host or dataset matches all, one dataset after another.
func (sn *Snapshots) Dataset(r kv.Reader, host, dataset string) iter.Seq[Entry] {
	s := selection{host, dataset}
	return sn.entries(r, s.backwards(r, table.DatasetIndex), s.pick)
}

// Outlines is Dataset for all datasets, but reads only each snapshot's own row. So an entry has only its ID, its Snapshot
// and its State, which is StateAbsent also for trash that the site fetches.
func (sn *Snapshots) Outlines(r kv.Reader) iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		for id := range sn.DatasetIDs(r, "", "") {
			s := load(r, id)
			e := Entry{ID: id, Snapshot: s.snapshot, State: StateOf(s.Listed, s.expired() || s.skipped())}
			if s.elsewhere() {
				e.State = stateElsewhere(e.Expired())
			}
			if !yield(e) {
				return
			}
		}
	}
}

// DatasetIDs yields the IDs of Dataset, and reads no snapshot.
func (sn *Snapshots) DatasetIDs(r kv.Reader, host, dataset string) iter.Seq[record.ID] {
	s := selection{host, dataset}
	return func(yield func(record.ID) bool) {
		for k, v := range s.backwards(r, table.DatasetIndex) {
			if id, ok := s.pick(k, v); ok && !yield(id) {
				return
			}
		}
	}
}

// DatasetName names a dataset.
type DatasetName struct{ Host, Dataset string }

// Compare orders datasets as Datasets does.
func (n DatasetName) Compare(other DatasetName) int {
	return cmp.Or(cmp.Compare(n.Host, other.Host), cmp.Compare(n.Dataset, other.Dataset))
}

// Datasets yields the datasets that have a snapshot in any state, in order,
// after one that is zero at first. It reads one row of each.
func (sn *Snapshots) Datasets(r kv.Reader, after DatasetName) iter.Seq[DatasetName] {
	return func(yield func(DatasetName) bool) {
		for at := after; ; {
			past := kv.PrefixEnd(table.DatasetIndex.Key().Name(at.Host).Name(at.Dataset))
			next := table.Take(r.Scan(past, kv.PrefixEnd(table.DatasetIndex.Key())), 1)
			if len(next) == 0 {
				return
			}
			if at = datasetOf(next[0].Key); !yield(at) {
				return
			}
		}
	}
}

// datasetOf reads a key of table.DatasetIndex or table.HeadIndex.
func datasetOf(k []byte) DatasetName {
	names := bytes.SplitN(k[2:], []byte{0}, 3)
	return DatasetName{Host: string(names[0]), Dataset: string(names[1])}
}

// Heads returns a dataset's visible snapshots that have no visible descendant,
// newest first. Apart says which are siblings. An empty host or dataset matches all.
func (sn *Snapshots) Heads(r kv.Reader, host, dataset string) []Entry {
	s := selection{host, dataset}
	return slices.Collect(sn.entries(r, s.backwards(r, table.HeadIndex), s.pick))
}

// Forked reports whether one dataset has more than one head.
func (sn *Snapshots) Forked(r kv.Reader, host, dataset string) bool {
	return len(table.Take(selection{host, dataset}.prefix(table.HeadIndex).All(r), 2)) > 1
}

// Visible yields the snapshots that are listed and unexpired, by host and
// dataset and then oldest first, after a cursor that is empty at first. An
// empty host or dataset matches all.
func (sn *Snapshots) Visible(r kv.Reader, host, dataset string, cursor []byte) iter.Seq[Entry] {
	s := selection{host, dataset}
	rows := s.prefix(table.DatasetIndex).AllAfter(r, append(table.DatasetIndex.Key(), cursor...))
	return sn.entries(r, rows, func(k, visible []byte) (record.ID, bool) {
		id, ok := s.pick(k, nil)
		return id, ok && visible[0] == rowVisible
	})
}

// Pending yields the snapshots that are unexpired and that the site has yet to fetch, and
// became so after the one with Seq afterSeq, in that order. Half way through
// a replay it yields none, since any of them may have been forgotten since.
func (sn *Snapshots) Pending(r kv.Reader, afterSeq uint64) iter.Seq[Entry] {
	return sn.unlisted(r, afterSeq, table.PendingIndex.Key().Number(elsewhereBit))
}

// Unlisted is Pending, followed by the unexpired snapshots that are elsewhere. Whatever looks for losses goes by it.
func (sn *Snapshots) Unlisted(r kv.Reader, afterSeq uint64) iter.Seq[Entry] {
	return sn.unlisted(r, afterSeq, kv.PrefixEnd(table.PendingIndex.Key()))
}

func (sn *Snapshots) unlisted(r kv.Reader, afterSeq uint64, end []byte) iter.Seq[Entry] {
	start := table.After(table.PendingIndex.Key().Number(afterSeq))
	if rebuild.Halfway(r) || bytes.Compare(start, end) > 0 {
		return func(func(Entry) bool) {}
	}
	return sn.entries(r, r.Scan(start, end), idInValue)
}

// Lacked yields the snapshots of one dataset that the site fetches, oldest first, but for those that became
// pending after the one with that Seq. It does not read the visible ones.
func (sn *Snapshots) Lacked(r kv.Reader, host, dataset string, throughSeq uint64) iter.Seq[Entry] {
	hidden := sn.entries(r, selection{host, dataset}.prefix(table.DatasetIndex).All(r), func(k, visible []byte) (record.ID, bool) {
		return table.LastID(k), visible[0] == rowHidden
	})
	return func(yield func(Entry) bool) {
		for e := range hidden {
			if e.Fetched() && e.Seq <= throughSeq && !yield(e) {
				return
			}
		}
	}
}

func duration(nanos uint64) time.Duration { return time.Duration(nanos) }
func nanos(d time.Duration) uint64        { return uint64(max(d, 0)) }

// Lives yields the record that began each life of a snapshot, and whether that life has expired.
func (sn *Snapshots) Lives(r kv.Reader, id record.ID) iter.Seq2[record.Dot, bool] {
	return func(yield func(record.Dot, bool) bool) {
		if s := load(r, id); s != nil {
			for _, l := range s.Lives {
				if !yield(l.Born, l.expired()) {
					return
				}
			}
		}
	}
}

// LastPending returns the Seq of the last snapshot to have become pending.
func (sn *Snapshots) LastPending(r kv.Reader) uint64 { return table.GlanceAt(r).PendingSeq }
