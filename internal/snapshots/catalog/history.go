package catalog

import (
	"iter"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/follow"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/internal/table"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/machines"
)

// Outline has the few fields of an Entry that say what part the snapshot plays in its dataset.
type Outline struct {
	ID        record.ID
	Job       record.Job
	Time      time.Time
	Ancestors []record.ID
	Expired   bool
}

// History is one dataset's snapshots, of which none has been loaded yet.
type History struct {
	// Snapshots yields them in any state, newest first.
	Snapshots iter.Seq[Outline]
	Heads     []record.ID
	// Lookup loads a snapshot, and gives the zero Entry for one that is unknown.
	Lookup func(record.ID) Entry
}

// OfBucket reports whether the dataset has a bucket's seals or restore points, and so no backups.
func (n DatasetName) OfBucket() bool {
	_, ok := bucketOf(n)
	return ok
}

// Histories reads the datasets of one state. It is safe for concurrent use.
type Histories struct{ view *viewer }

// Histories reads the members and their acknowledgements, once for all datasets.
func (sn *Snapshots) Histories(r kv.Reader) Histories {
	view := sn.viewer(r)
	view.readMembers()
	view.former = machines.Formers(r)
	return Histories{view}
}

// Of returns a dataset's history, for one goroutine. It loads each snapshot at most once, and Snapshots none that is known.
func (all Histories) Of(name DatasetName, known map[record.ID]*Outline) (h History) {
	r, dataset, loaded := all.view.r, selection{name.Host, name.Dataset}, map[record.ID]*Entry{}
	for k := range dataset.backwards(r, table.HeadIndex) {
		h.Heads = append(h.Heads, table.LastID(k))
	}
	h.Lookup = func(id record.ID) Entry {
		if loaded[id] == nil {
			loaded[id] = new(Entry)
			if s := load(r, id); s != nil {
				*loaded[id] = all.view.entry(s)
			}
		}
		return *loaded[id]
	}
	outline := func(id record.ID) Outline {
		if o := known[id]; o != nil {
			return *o
		}
		e := h.Lookup(id)
		return Outline{id, e.Snapshot.Job(), e.Snapshot.Time, e.Ancestors, e.Expired()}
	}
	h.Snapshots = func(yield func(Outline) bool) {
		for k := range dataset.backwards(r, table.DatasetIndex) {
			if !yield(outline(table.LastID(k))) {
				return
			}
		}
	}
	return h
}

// Whole returns all that Snapshots.Dataset yields. It reads on several processors, so the state must not be a kv.Tx.
func (all Histories) Whole(name DatasetName) (entries []Entry) {
	var ids []record.ID
	for k := range (selection{name.Host, name.Dataset}).backwards(all.view.r, table.DatasetIndex) {
		ids = append(ids, table.LastID(k))
	}
	for _, e := range follow.ReadAll(ids, func(id record.ID) (Entry, bool) { return all.view.entry(load(all.view.r, id)), true }) {
		entries = append(entries, *e)
	}
	return entries
}

// Claims is what the sites have said of a snapshot. Unlike its Sites, that changes only with DatasetChanges.
type Claims struct{ said []claim }

// Claims returns those of a snapshot that is known.
func (all Histories) Claims(id record.ID) Claims { return Claims{load(all.view.r, id).Claims} }

// Sites returns the Sites of a snapshot with these claims, which may have been read from another state.
func (all Histories) Sites(claims Claims) []string {
	sites, _ := all.view.holders(&stored{Claims: claims.said, Listed: true})
	return sites
}
