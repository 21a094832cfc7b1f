package ondisks

import (
	"context"
	"fmt"
	"slices"

	"github.com/meshvault/meshvault/internal/buckets/journal"
	"github.com/meshvault/meshvault/internal/buckets/tree"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/trust"
)

// UnsealedTag marks a seal that is made from a Journal. A rebuilt site's own seals may sort after it.
const UnsealedTag = "unsealed"

// Journal is the writes to one bucket that a site had confirmed, and had yet to seal. It has at least one.
type Journal struct {
	Bucket bucket.ID
	site   string
	head   journal.Head
	// order is that of the head's seal.
	order  uint64
	writes []tree.Write
}

// Journals returns all that the site had confirmed beside its Snapshots.
func (c *Catalog) Journals(sealer trust.Sealer) (all []*Journal) {
	pages := journal.New(nil, nil, nil, sealer)
	for _, id := range journal.Unsealed(&c.rows) {
		h := journal.Load(&c.rows, id)
		last, _ := c.queries().Lookup(&c.rows, h.Seal)
		if writes := slices.Collect(pages.Writes(&c.rows, id, h.SealedPage, h.LastPage)); len(writes) > 0 {
			all = append(all, &Journal{Bucket: id, site: c.Site, head: h, order: last.Snapshot.Order, writes: writes})
		}
	}
	return all
}

func (j *Journal) String() string {
	return fmt.Sprintf("bucket %s of host %s", j.Bucket.Name, j.Bucket.Owner)
}

// SealedIn reports whether a snapshot is known to be a seal with all of the writes. It seldom reads from nodes.
func (j *Journal) SealedIn(ctx context.Context, nodes chunk.Source, s *record.Snapshot) bool {
	if s.Host != j.Bucket.Owner || s.Dataset != record.SealsDataset(j.Bucket.Name) {
		return false
	}
	state, err := tree.StateOf(s)
	if err != nil {
		return false
	}
	has, err := state.Has(ctx, nodes, j.writes[len(j.writes)-1].Number)
	return has && err == nil
}

// Seal returns the seal that the site would have made next, and emits its new nodes.
// It is the same each time, so that one command can name what another has listed.
func (j *Journal) Seal(ctx context.Context, nodes chunk.Source, emit manifest.Emit) (record.Snapshot, error) {
	state, err := tree.Apply(ctx, nodes, j.head.State, j.writes, emit)
	if err != nil {
		return record.Snapshot{}, fmt.Errorf("the last writes to %v can't be read: %w", j, err)
	}
	seal := state.Seal(j.Bucket)
	seal.Origin, seal.Order, seal.Time = j.site, j.order+1, j.head.Unsealed
	seal.Tags = []string{UnsealedTag}
	for _, w := range j.writes {
		if w.Add != nil && w.Add.Modified.After(seal.Time) {
			seal.Time = w.Add.Modified
		}
	}
	if !j.head.Seal.IsZero() {
		seal.Parents = []record.ID{j.head.Seal}
	}
	return seal, nil
}

// lastWrites has the last unsealed write of each bucket, which implies the earlier ones.
type lastWrites map[bucket.ID]record.Dot

func lastWritesOf(r kv.Reader) lastWrites {
	last := lastWrites{}
	for _, id := range journal.Unsealed(r) {
		h := journal.Load(r, id)
		for w := range journal.EncryptedWrites(r, id, h.SealedPage, h.LastPage) {
			last[id] = w.Number
		}
	}
	return last
}

// within reports whether a site's state is known to have them all, sealed or not.
func (l lastWrites) within(r kv.Reader) bool {
	for id, last := range l {
		h := journal.Load(r, id)
		has := h.State.Writes.Vector()
		for w := range journal.EncryptedWrites(r, id, h.SealedPage, h.LastPage) {
			has[w.Number.Log] = w.Number.Seq
		}
		if !has.Has(last) {
			return false
		}
	}
	return true
}
