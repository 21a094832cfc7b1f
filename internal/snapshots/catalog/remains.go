package catalog

import (
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
)

// KeepsRemains reports whether this site has withdrawn a snapshot, and keeps what is left of it.
func (c *Catalog) KeepsRemains(r kv.Reader, id record.ID) bool {
	_, said := r.Get(damageKey(id, c.viewer(r).Site))
	return said
}
