package catalog

import (
	"iter"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
)

// HasHad reports whether a site has ever said that it had a snapshot.
func (c *Catalog) HasHad(r kv.Reader, site string, id record.ID) bool {
	return load(r, id).claim(site).Site != ""
}

// TrashHadBy yields the snapshots in the trash that are whole here, and that another
// site has had, and so fetches again if it has lost them. It starts after a Position.
func (c *Catalog) TrashHadBy(r kv.Reader, site string, position []byte) iter.Seq[Trashed] {
	return func(yield func(Trashed) bool) {
		for t := range c.Trash(r, 0, position) {
			if t.Listed && t.Undeletable && c.HasHad(r, site, t.ID) && !yield(t) {
				return
			}
		}
	}
}
