package catalog

import (
	"iter"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
)

// HasHad reports whether a site has ever said that it had a snapshot.
func (sn *Snapshots) HasHad(r kv.Reader, site string, id record.ID) bool {
	return load(r, id).claim(site).Site != ""
}

// HadBy yields the snapshots in the trash that are whole here, and that another
// site has had, and so fetches again if it has lost them and keeps their hosts. It starts after a Position.
func (tr *Trash) HadBy(r kv.Reader, site string, position []byte) iter.Seq[Trashed] {
	return func(yield func(Trashed) bool) {
		keeps := tr.snapshots.Keeping(r, site)
		for t := range tr.After(r, 0, position) {
			if t.Listed() && t.Undeletable && keeps(t.Snapshot.Host) && tr.snapshots.HasHad(r, site, t.ID) && !yield(t) {
				return
			}
		}
	}
}
