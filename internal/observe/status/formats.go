package status

import (
	"context"
	"slices"
	"strings"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/mesh/upgrade"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/formats"
	"github.com/meshvault/meshvault/internal/version"
)

// Formats is the Section on which formats are on, and on whom the next one waits for.
func Formats(group *consensus.Group, cat *catalog.Catalog) Section {
	return func(_ context.Context, s *api.SiteStatus) error {
		group.Look(func(r kv.Reader) { describeFormats(s, upgrade.ProgressOf(cat, r), formats.Highest(r)) })
		return nil
	}
}

func describeFormats(s *api.SiteStatus, p upgrade.Progress, inUse version.Format) {
	newest := max(p.InSite, inUse)
	for _, all := range []map[string]version.Format{p.Nodes, p.Sites} {
		for _, format := range all {
			newest = max(newest, format)
		}
	}
	f := api.Formats{InSite: p.InSite, BetweenSites: p.BetweenSites, Newest: newest, OldNodes: below(newest, p.Nodes), OldSites: below(newest, p.Sites)}
	s.Formats = f
	switch nodes := strings.Join(f.OldNodes, ", "); {
	case nodes == "":
	case inUse > p.InSite:
		s.Problem("other sites use format %d, so this one gets none of their later snapshots until you upgrade these nodes: %s", inUse, nodes)
	default:
		s.Warn("format %d waits for the upgrade of these nodes: %s", newest, nodes)
	}
	if len(f.OldSites) > 0 {
		s.Warn("format %d waits for the upgrade of these sites: %s", newest, strings.Join(f.OldSites, ", "))
	}
}

func below(format version.Format, all map[string]version.Format) []string {
	names := []string{}
	for name, has := range all {
		if has < format {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}
