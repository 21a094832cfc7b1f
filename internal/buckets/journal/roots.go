package journal

import (
	"iter"
	"slices"

	"github.com/meshvault/meshvault/internal/buckets/tree"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/gate"
)

// Roots yields the chunks and subtrees that buckets need and no snapshot may have: those of unsealed writes, of parts, and of the locks in restore points.
// It also yields the tree of a bucket whose seal has been freed, as a site that was rolled back may find,
// or is no root since the site does not keep it.
// With each comes what needs it.
func (j *Journal) Roots(r kv.Reader) iter.Seq2[manifest.Ref, gate.Holder] {
	return func(yield func(manifest.Ref, gate.Holder) bool) {
		for id, h := range Heads(r, "") {
			holder := gate.Holder{Name: describe(id)}
			root, listed := j.catalog.Snapshots.Tree(r, h.Seal)
			unrooted := root != h.State.Root || !listed && !root.IsZero() && j.catalog.Mesh.MustKeep(r, id.Owner) != nil
			if unrooted && !yield(manifest.Ref{Name: h.State.Root, Node: true}, holder) {
				return
			}
			if h.Shown != nil && slices.ContainsFunc(h.Shown.Locks, func(w tree.Write) bool { return !yieldRefs(w.Content, holder, yield) }) {
				return
			}
			for w := range EncryptedWrites(r, id, h.SealedPage, h.LastPage) {
				if !yieldRefs(w.Content, holder, yield) {
					return
				}
			}
		}
		for key, value := range kv.Prefix(r, []byte(parts)) {
			p, id := kv.Decode[Part](value), bucketOf(parts, key)
			holder := gate.Holder{Name: "upload " + p.UploadID + " to " + describe(id), Uploader: id.Owner, Part: partRow(key, value)}
			if !yieldRefs(p.Content, holder, yield) {
				return
			}
		}
	}
}

func describe(id bucket.ID) string { return "bucket " + id.Name + " of host " + id.Owner }

func yieldRefs(c manifest.Content, holder gate.Holder, yield func(manifest.Ref, gate.Holder) bool) bool {
	return !slices.ContainsFunc(c.Refs(), func(ref manifest.Ref) bool { return !yield(ref, holder) })
}
