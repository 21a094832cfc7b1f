package catalog

import (
	"iter"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/internal/table"
)

// Hosts yields the hosts that have a snapshot in any state, in order.
func (sn *Snapshots) Hosts(r kv.Reader) iter.Seq[string] {
	return func(yield func(string) bool) {
		last := ""
		for name := range sn.Datasets(r, DatasetName{}) {
			if name.Host != last && !yield(name.Host) {
				return
			}
			last = name.Host
		}
	}
}

// AtOthers reports whether the snapshot is unexpired, and whole only at other members.
func (e *Entry) AtOthers() bool { return !e.Expired() && !e.Listed() && !e.Lost() }

// NewestAtOthers returns the newest snapshot of a dataset that is AtOthers. It does not read the visible ones.
func (sn *Snapshots) NewestAtOthers(r kv.Reader, name DatasetName) (Entry, bool) {
	for e := range sn.entries(r, selection{name.Host, name.Dataset}.backwards(r, table.DatasetIndex), func(k, visible []byte) (record.ID, bool) {
		return table.LastID(k), visible[0] != rowVisible
	}) {
		if e.AtOthers() {
			return e, true
		}
	}
	return Entry{}, false
}

// CountVisible counts a dataset's visible snapshots, and reads none of them.
func (sn *Snapshots) CountVisible(r kv.Reader, name DatasetName) (n int64) {
	for _, visible := range (selection{name.Host, name.Dataset}).prefix(table.DatasetIndex).All(r) {
		if visible[0] == rowVisible {
			n++
		}
	}
	return n
}

// Anywhere is Visible with the snapshots that are AtOthers.
func (sn *Snapshots) Anywhere(r kv.Reader, host, dataset string, cursor []byte) iter.Seq[Entry] {
	s := selection{host, dataset}
	return func(yield func(Entry) bool) {
		for e := range sn.entries(r, s.prefix(table.DatasetIndex).AllAfter(r, append(table.DatasetIndex.Key(), cursor...)), s.pick) {
			if (e.Visible() || e.AtOthers()) && !yield(e) {
				return
			}
		}
	}
}
