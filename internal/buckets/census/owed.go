package census

import (
	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/buckets/journal"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/members"
)

// warnOfOwed tells of the buckets that the site keeps again, and that lack writes which it had shown.
func (c Census) warnOfOwed(r kv.Reader, s *api.SiteStatus) {
	if !members.EverRuled(r) {
		return
	}
	placed, found := c.Catalog.Mesh.Placement(r), 0
	for id, head := range journal.Heads(r, "") {
		waits := !head.State.Writes.Vector().Covers(head.Owed())
		if !waits && len(head.Forgone) == 0 || !c.keeps(placed, id.Owner) {
			continue
		}
		switch found++; {
		case found > mostNamed:
		case waits:
			s.Warn("bucket %s of %s answers 503 until the writes that this site had shown are back from another site; "+
				"that can need every site to be in reach, or retired", id.Name, id.Owner)
		default:
			s.Warn("bucket %s of %s lacks writes that this site had shown, since no site has them any more; check it with its program, "+
				"and then run `meshvault bucket accept-loss %[1]s --host %[2]s`", id.Name, id.Owner)
		}
	}
	if found > mostNamed {
		s.Warn("more buckets that lack writes which this site had shown: %d", found-mostNamed)
	}
}
