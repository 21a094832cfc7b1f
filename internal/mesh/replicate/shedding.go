package replicate

import (
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

// sheddingSeals returns the newest seal of each bucket that has shrunk. A full site keeps the
// bucket's earlier seals, and what has arrived of those that it lacks, until it lists a later one.
func (d *director) sheddingSeals(r kv.Reader) (all []applicant) {
	newest, largest := map[catalog.BucketName]catalog.Entry{}, map[catalog.BucketName]uint64{}
	for e := range d.Catalog.Snapshots.Pending(r, 0) {
		if e.Snapshot.Kind != record.KindSeal || e.Lost() {
			continue
		}
		bucket, _ := record.BucketOf(e.Snapshot.Dataset)
		name := catalog.BucketName{Host: e.Snapshot.Host, Bucket: bucket}
		if largest[name] = max(largest[name], e.Snapshot.Bytes); e.Snapshot.Order > newest[name].Snapshot.Order {
			newest[name] = e
		}
	}
	for name, e := range newest {
		for _, listed := range d.Catalog.Snapshots.Heads(r, name.Host, e.Snapshot.Dataset) {
			largest[name] = max(largest[name], listed.Snapshot.Bytes)
		}
		if sheds := largest[name] - e.Snapshot.Bytes; sheds > 0 {
			all = append(all, applicant{id: e.ID, entitled: true, sheds: sheds})
		}
	}
	return all
}
