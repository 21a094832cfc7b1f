package replicate

import (
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/rebuild"
)

// audience returns a test of the hosts whose running backups a site is offered: those that it keeps.
// It returns nil while this site may have lost a placement rule that the other knows, so that offers must wait.
func (r *Replicator) audience(site string) (keeps func(host string) bool) {
	r.Group.Look(func(state kv.Reader) {
		if rebuild.HasSettingsOf(r.Catalog.Mesh, state, site) {
			keeps = r.Catalog.Snapshots.Keeping(state, site)
		}
	})
	return keeps
}

// isOffered reports whether a site may be sent a host's running backups now.
func (r *Replicator) isOffered(site, host string) bool {
	keeps := r.audience(site)
	return keeps != nil && keeps(host)
}
