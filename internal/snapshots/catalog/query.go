package catalog

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"iter"
	"slices"
	"strings"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/internal/table"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/rebuild"
)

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
