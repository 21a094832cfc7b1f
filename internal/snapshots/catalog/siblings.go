package catalog

import (
	"slices"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
)

// Siblings returns the heads that were made apart from e, which has none unless it is a head itself.
func (c *Catalog) Siblings(r kv.Reader, e *Entry) (ids []record.ID) {
	if !e.Head || !c.Forked(r, e.Snapshot.Host, e.Snapshot.Dataset) {
		return nil
	}
	lookup := func(id record.ID) Entry {
		found, _ := c.Lookup(r, id)
		return found
	}
	for _, head := range c.Heads(r, e.Snapshot.Host, e.Snapshot.Dataset) {
		if Apart(e, &head, lookup) {
			ids = append(ids, head.ID)
		}
	}
	return ids
}

// Apart reports whether two heads of a dataset are siblings: two backups, at two sites, of which
// neither builds on the other. One site has several heads after backups that overlap, or an undelete.
// lookup gives the zero Entry for a snapshot that is unknown.
func Apart(a, b *Entry, lookup func(record.ID) Entry) bool {
	if a.Snapshot.Origin == b.Snapshot.Origin || a.Snapshot.Key == b.Snapshot.Key && !a.Snapshot.Key.IsZero() {
		return false
	}
	if a.Snapshot.Order > b.Snapshot.Order {
		a, b = b, a
	}
	// A snapshot that arrived after its descendants is a head, although they name it.
	seen := map[record.ID]bool{}
	for todo := slices.Concat(b.Snapshot.Parents, b.Ancestors); len(todo) > 0; todo = todo[1:] {
		if id := todo[0]; id == a.ID {
			return false
		} else if !seen[id] {
			seen[id] = true
			if e := lookup(id); e.Snapshot.Order > a.Snapshot.Order {
				todo = append(append(todo, e.Snapshot.Parents...), e.Ancestors...)
			}
		}
	}
	return true
}
