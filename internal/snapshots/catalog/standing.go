package catalog

import (
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
)

// LastPending returns the Seq of the last snapshot to have become pending.
func (c *Catalog) LastPending(r kv.Reader) uint64 { return loadState(r).PendingSeq }

// Peers returns the other members as they joined, with their keys.
func (c *Catalog) Peers(r kv.Reader) (peers []record.Site) {
	for _, m := range c.presentMembers(r) {
		if !m.Retired && m.Site.Name != c.Site {
			peers = append(peers, m.Site)
		}
	}
	return peers
}

// HasTwin reports whether other machines have signed as this site while it ran.
// Only a later log of a site can have seen its present one, and it has opened none.
func (c *Catalog) HasTwin(r kv.Reader) bool { return loadHead(r, loadState(r).Log).Closed }
