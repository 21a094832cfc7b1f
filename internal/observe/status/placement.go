package status

import (
	"context"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/members"
	"github.com/meshvault/meshvault/internal/text"
)

// Placement is the Section on what the placement rules ask for and do not have.
func Placement(group *consensus.Group, cat *catalog.Catalog) Section {
	return func(_ context.Context, s *api.SiteStatus) error {
		var short string
		group.Look(func(r kv.Reader) {
			placed := cat.Mesh.Placement(r)
			if !placed.Ruled() {
				return
			}
			var host string
			var share members.Share
			for name := range cat.Snapshots.Datasets(r, catalog.DatasetName{}) {
				if name.Host != host {
					if host, share = name.Host, placed.Of(name.Host); !share.Enough() {
						s.TooFewKeepers, short = s.TooFewKeepers+1, host
					}
				}
				if share.Allows(cat.Site) {
					continue
				}
				if n := cat.Snapshots.CountVisible(r, name); n > 0 {
					s.Misplaced, s.MisplacedIn = s.Misplaced+n, append(s.MisplacedIn, [2]string{name.Host, name.Dataset})
				}
			}
		})
		if s.TooFewKeepers > 0 {
			s.Warn("hosts with fewer keepers than their rules ask for: %d; see `meshvault placement list --host %s`", s.TooFewKeepers, short)
		}
		if s.Misplaced > 0 {
			s.Warn("the site still has %s of hosts whose fence leaves it out, such as %s; it drops each once every keeper has it",
				text.Count(s.Misplaced, "snapshot"), s.MisplacedIn[0][0])
		}
		return nil
	}
}
