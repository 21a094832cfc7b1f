package journal

import (
	"iter"
	"slices"

	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/site/kv"
)

// Roots yields the chunks and subtrees that buckets need and no snapshot may have: those of unsealed writes and of parts.
// It also yields the tree of a bucket whose seal has been freed, as a site that was rolled back may find.
func (j *Journal) Roots(r kv.Reader) iter.Seq[manifest.Ref] {
	return func(yield func(manifest.Ref) bool) {
		for id, h := range Heads(r, "") {
			if root, _ := j.catalog.Tree(r, h.Seal); root != h.State.Root && !yield(manifest.Ref{Name: h.State.Root, Node: true}) {
				return
			}
			for w := range Writes(r, id, h.SealedPage, h.LastPage) {
				if !yieldRefs(w.Content, yield) {
					return
				}
			}
		}
		for p := range rows[Part](r, []byte(parts), []byte(parts)) { //nolint:errcheck // Rows of the state give no errors.
			if !yieldRefs(p.Content, yield) {
				return
			}
		}
	}
}

func yieldRefs(c manifest.Content, yield func(manifest.Ref) bool) bool {
	return !slices.ContainsFunc(c.Refs(), func(ref manifest.Ref) bool { return !yield(ref) })
}
