package journal

import (
	"iter"
	"slices"

	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/site/kv"
)

// Roots yields the chunks and subtrees that buckets need and no snapshot may have: those of unsealed writes and of parts.
// It also yields the tree of a bucket whose seal has been freed, as a site that was rolled back may find.
// With each comes what needs it, in words for an operator.
func (j *Journal) Roots(r kv.Reader) iter.Seq2[manifest.Ref, string] {
	return func(yield func(manifest.Ref, string) bool) {
		for id, h := range Heads(r, "") {
			holder := describe(id)
			if root, _ := j.catalog.Tree(r, h.Seal); root != h.State.Root && !yield(manifest.Ref{Name: h.State.Root, Node: true}, holder) {
				return
			}
			for w := range Writes(r, id, h.SealedPage, h.LastPage) {
				if !yieldRefs(w.Content, holder, yield) {
					return
				}
			}
		}
		for key, value := range kv.Prefix(r, []byte(parts)) {
			p := kv.Decode[Part](value)
			if !yieldRefs(p.Content, "upload "+p.UploadID+" to "+describe(bucketOf(parts, key)), yield) {
				return
			}
		}
	}
}

func describe(id bucket.ID) string { return "bucket " + id.Name + " of host " + id.Owner }

func yieldRefs(c manifest.Content, holder string, yield func(manifest.Ref, string) bool) bool {
	return !slices.ContainsFunc(c.Refs(), func(ref manifest.Ref) bool { return !yield(ref, holder) })
}
