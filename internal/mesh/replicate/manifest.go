package replicate

import (
	"context"

	"meshvault/internal/format/record"
)

// FetchManifest stores the manifest of a snapshot that the site does not list,
// even one in the trash, so that collection can tell which chunks to keep. It
// tries each site in reach that has it, may use the disks' reserve, and works
// only on the leader.
func (r *Replicator) FetchManifest(ctx context.Context, id record.ID) error {
	d, err := r.director.Load(), errNoHolder
	if d == nil {
		return err
	}
	for v := d.look(&pull{id: id}); len(v.holders) > 0 && err != nil && ctx.Err() == nil; v.holders = v.holders[1:] {
		d.findBase(&v)
		v.reserved = true
		err = d.plan(ctx, &v)
	}
	return err
}
