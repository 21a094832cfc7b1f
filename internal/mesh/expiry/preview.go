package expiry

import (
	"context"
	"slices"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

func (e *Expiry) previewForget(ctx context.Context, req *api.IDs) (*api.ForgetPreview, error) {
	if err := checkCount(len(req.IDs)); err != nil {
		return nil, err
	}
	if err := e.checkHostHolds(ctx, req.IDs); err != nil {
		return nil, err
	}
	c, preview := e.config.Catalog, &api.ForgetPreview{Snapshots: []api.Brief{}, Emptied: []string{}}
	return preview, e.config.Group.Read(ctx, func(r kv.Reader) error {
		going, datasets := map[record.ID]bool{}, map[catalog.DatasetName]bool{}
		for _, id := range req.IDs {
			entry, known := c.Snapshots.Lookup(r, id)
			if err := entry.CheckUnlocked(); err != nil {
				return err
			}
			if entry.Held {
				return catalog.ErrHeld(id)
			}
			if s := &entry.Snapshot; known && !entry.Expired() && !going[id] {
				going[id], datasets[catalog.DatasetName{Host: s.Host, Dataset: s.Dataset}] = true, true
				preview.Snapshots = append(preview.Snapshots, api.BriefOf(id, s))
			}
		}
		for name := range datasets {
			kept := false
			for entry := range c.Snapshots.Dataset(r, name.Host, name.Dataset) {
				if kept = !entry.Expired() && !going[entry.ID]; kept {
					break
				}
			}
			if !kept {
				preview.Emptied = append(preview.Emptied, name.Host+"/"+name.Dataset)
			}
		}
		slices.Sort(preview.Emptied)
		return nil
	})
}
