package datapath

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/repair"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/machines"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/rebuild"
)

// maxNamed bounds the folders that one message names.
const maxNamed = 12

// Unexplained says which folders on the site's disks hold shards that no catalog explains, and what
// to do, or returns "". Those are left when every site that knew their snapshots has lost its data folders.
// It goes by the nodes' last reports.
func (p *Parts) Unexplained() string { return p.unexplained(p.Repair.RecentHealth()) }

func (p *Parts) unexplainedNow(ctx context.Context) string {
	return p.unexplained(p.Repair.Health(ctx))
}

func (p *Parts) unexplained(h repair.Health) string {
	var folders []string
	p.Store.Group.Look(func(r kv.Reader) {
		if stage := rebuild.StatusOf(p.mesh, r).Stage; stage == rebuild.Replaying || stage == rebuild.Syncing {
			return // Another site's catalog may yet explain them.
		}
		for _, n := range h.Nodes {
			for _, d := range n.Disks {
				for lineage, folder := range d.Earlier {
					if !machines.Remembers(p.mesh.Site, r, lineage) {
						folders = append(folders, folder+" on "+n.Name)
					}
				}
			}
		}
	})
	if len(folders) == 0 {
		return ""
	}
	slices.Sort(folders)
	if more := len(folders) - maxNamed; more > 0 {
		folders = append(folders[:maxNamed], fmt.Sprintf("and %d more", more))
	}
	return fmt.Sprintf("the disks of site %s hold backups that can't be listed or restored, as no site has the catalog of their time; "+
		"start a site on its earlier data folders if you find them, and keep these folders unless you give those backups up for good: %s",
		p.mesh.Site, strings.Join(folders, ", "))
}
