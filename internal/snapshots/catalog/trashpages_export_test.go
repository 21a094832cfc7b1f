package catalog

import (
	"iter"

	"github.com/meshvault/meshvault/internal/site/kv"
)

// TrashAfter is Trash.After with another mostSorted.
func TrashAfter(tr *Trash, r kv.Reader, position []byte, most int) iter.Seq[Trashed] {
	return tr.after(r, 0, position, most)
}
