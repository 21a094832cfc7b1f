// Package upgrade turns a new format on, in two steps that need no operator.
//
//  1. Once all nodes of a site read it, it is on in that site: see kv.Format. The site tells the others.
//  2. Once all sites have told of that, each uses it between sites too: see formats.BetweenSites.
//
// A site that is more than one format behind holds nothing back. The others use the previous format without it,
// so it takes none of their records until it is upgraded.
//
// Neither step is ever undone. Packages consensus and formats keep older programs from misreading anything afterwards.
package upgrade

import (
	"context"
	"log/slog"
	"time"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/formats"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
	"github.com/meshvault/meshvault/internal/version"
)

const (
	lookEvery = 500 * time.Millisecond
	// wordPatience is how long a leader waits for a site to tell of the previous format. The sites of a new mesh need a moment for that.
	wordPatience = 10 * time.Second
)

// Commands returns what the site's Raft group must know to apply.
func Commands(c *catalog.Catalog) []consensus.AnyCommand {
	return []consensus.AnyCommand{announce(c), use(c)}
}

func announce(c *catalog.Catalog) consensus.Command[rpc.Empty, rpc.Empty] {
	return consensus.Change("upgrade.announce", func(tx kv.Tx, _ *rpc.Empty) error { return formats.Announce(c.Log, tx, c.Site) })
}

func use(c *catalog.Catalog) consensus.Command[version.Format, rpc.Empty] {
	return consensus.Change("upgrade.use", func(tx kv.Tx, format *version.Format) error { return formats.Use(c.Log, tx, *format) })
}

// Progress is how far the mesh has come, as one site knows it.
type Progress struct {
	// InSite and BetweenSites are the formats that are on.
	InSite, BetweenSites version.Format
	// Nodes has the latest format that each of the site's nodes reads, and Sites the one that each other member has on.
	Nodes, Sites map[string]version.Format
}

// ProgressOf reads a site's Progress.
func ProgressOf(c *catalog.Catalog, r kv.Reader) Progress {
	p := Progress{kv.Format(r), formats.BetweenSites(r), map[string]version.Format{}, map[string]version.Format{}}
	for _, m := range consensus.MembersOf(r) {
		p.Nodes[m.Name] = m.Reads()
	}
	for _, site := range c.Mesh.MemberNames(r) { //nolint:forbidigo // every member must read the format
		if site != c.Site {
			p.Sites[site] = formats.Of(r, site)
		}
	}
	return p
}

func lowest(limit version.Format, all map[string]version.Format) version.Format {
	for _, format := range all {
		limit = min(limit, format)
	}
	return limit
}

// Service takes the steps while its node leads.
type Service struct {
	Group   *consensus.Group
	Catalog *catalog.Catalog
	Log     *slog.Logger
}

// Run returns when ctx ends.
func (s Service) Run(ctx context.Context) {
	s.Group.WhileLeader(ctx, func(ctx context.Context) {
		for began := time.Now(); s.Group.Rest(ctx, lookEvery); {
			if err := s.step(ctx, time.Since(began) > wordPatience); err != nil && ctx.Err() == nil {
				s.Log.Warn("cannot turn a format on yet", "error", err)
			}
		}
	})
}

func (s Service) step(ctx context.Context, waited bool) (err error) {
	var p Progress
	var announced version.Format
	var speaks bool
	s.Group.Look(func(r kv.Reader) {
		p, announced, speaks = ProgressOf(s.Catalog, r), formats.Of(r, s.Catalog.Site), !ledger.Superseded(r)
	})
	reads := s.Group.Self().Reads()
	inSite, between := lowest(reads, p.Nodes), lowest(p.InSite, p.Sites)
	if waited {
		between = max(between, min(p.InSite, reads.Previous()))
	}
	switch {
	case inSite > p.InSite:
		s.Log.Info("all nodes read a new format, so the site turns it on", "format", inSite)
		err = s.Group.RaiseFormat(ctx, inSite)
	case !speaks:
	case announced != p.InSite: // It is higher if the site has been rebuilt with an older program.
		_, err = announce(s.Catalog).Propose(ctx, s.Group, &rpc.Empty{})
	case between > p.BetweenSites:
		s.Log.Info("the site uses a new format between sites", "format", between)
		_, err = use(s.Catalog).Propose(ctx, s.Group, &between)
	}
	return err
}
