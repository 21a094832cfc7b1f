package datapath

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/repair"
	"github.com/meshvault/meshvault/internal/site/roster"
	"github.com/meshvault/meshvault/internal/site/statecopy"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/machines"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/members"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/rebuild"
	"github.com/meshvault/meshvault/internal/snapshots/ondisks"
	"github.com/meshvault/meshvault/internal/text"
)

// maxNamed bounds the folders that one message names.
const maxNamed = 12

// Unexplained says which folders on the site's disks hold shards that no catalog explains, and what
// to do, or returns "". Those are left when every site that knew their snapshots has lost its data folders.
// It goes by the nodes' last reports.
func (p *Parts) Unexplained(ctx context.Context) string {
	return cmp.Or(p.unexplained(p.Repair.RecentHealth()), p.describe(p.old.gather(ctx)))
}

// OnlyOnDisks says what the site's disks have, or may have, that no catalog knows. It returns "" only if it can tell that
// there is nothing. Each check on which an operator may wipe or stop a site goes by it.
func (p *Parts) OnlyOnDisks(ctx context.Context) string {
	health := p.Repair.Health(ctx)
	view := p.old.Roster.View()
	nodes := view.Nodes
	p.Store.Group.Look(func(r kv.Reader) {
		if ledger.Superseded(r) { // Old machines can't remove a node, and one that is down hands nothing over.
			nodes = view.Where(func(n *roster.Node) bool { return n.Up })
		}
	})
	found, ahead, unsearched := p.old.gather(ctx), statecopy.DescribeAhead(view.Nodes), roster.Unsearched(nodes)
	if unsearched != "" {
		unsearched = fmt.Sprintf("site %s has not seen %s since it started, so it can't tell what is there", p.mesh.Site, unsearched)
	}
	if ahead != "" {
		ahead = "at site " + p.mesh.Site + ", " + ahead
	}
	return cmp.Or(p.unexplained(health), p.describe(found), ahead, found.Unknown, unsearched)
}

func (p *Parts) stranded(ctx context.Context) []api.Brief { return p.old.gather(ctx).Snapshots }

func (p *Parts) describe(s stranded) string {
	var only []string
	if n := len(s.Snapshots); n > 0 {
		only = append(only, fmt.Sprintf("%s, the newest being %s; `meshvault site lost --site %s` lists them",
			text.Count(n, "snapshot"), s.Snapshots[n-1].ID.Short(), p.mesh.Site))
	}
	if len(s.Buckets) > 0 {
		only = append(only, "the last writes to "+some(s.Buckets)+"; `meshvault snapshots --from` lists them as the snapshots with the tag "+ondisks.UnsealedTag)
	}
	if len(only) == 0 {
		return ""
	}
	return fmt.Sprintf("the folders from before the rebuild of site %s hold the only copy of %s: "+
		"stop the nodes, save them with `meshvault export --from` and all the disks (docs/archives.md), and then delete the folders that `status` names",
		p.mesh.Site, strings.Join(only, "; and of "))
}

// some joins up to maxNamed names.
func some(names []string) string {
	if more := len(names) - maxNamed; more > 0 {
		names = append(names[:maxNamed:maxNamed], fmt.Sprintf("and %d more", more))
	}
	return strings.Join(names, ", ")
}

// awaitsRecords reports whether another site's catalog may yet explain what is on the disks.
func awaitsRecords(mesh members.Mesh, r kv.Reader) bool {
	stage := rebuild.StatusOf(mesh, r).Stage
	return stage == rebuild.Replaying || stage == rebuild.Syncing
}

func (p *Parts) unexplained(h repair.Health) string {
	var folders []string
	p.Store.Group.Look(func(r kv.Reader) {
		if awaitsRecords(p.mesh, r) {
			return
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
	return fmt.Sprintf("the disks of site %s hold backups that can't be listed or restored, as no site has the catalog of their time; "+
		"start a site on its earlier data folders if you find them, and keep these folders unless you give those backups up for good: %s",
		p.mesh.Site, some(folders))
}
