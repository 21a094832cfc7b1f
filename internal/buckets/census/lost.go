package census

import (
	"fmt"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
)

// Unsealable describes the buckets that can't be sealed because objects are lost. Each stands as its next seal, which has no ID.
func (c Census) Unsealable(r kv.Reader) (all []api.Damaged) {
	for loss := range c.Journal.Losses(r) {
		d := api.Damaged{MoreFiles: loss.More, Sites: []string{}}
		d.Host, d.Dataset = loss.Bucket.Owner, record.SealsDataset(loss.Bucket.Name)
		for _, v := range loss.Versions {
			d.Files = append(d.Files, fmt.Sprintf("%q, version %s", v.Key, v.ID))
		}
		all = append(all, d)
	}
	return all
}
