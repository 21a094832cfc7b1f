package replicate

import (
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/formats"
	"github.com/meshvault/meshvault/internal/wait"
)

// announceRoom tells all sites whether this one is full, so that expiry does not wait for its copies.
func (d *director) announceRoom() {
	for wait.Sleep(d.ctx, leastSearchRest) {
		var said, mayTell bool
		d.Group.Look(func(r kv.Reader) {
			said, mayTell = catalog.IsFull(r, d.site), formats.BetweenSites(r) >= 5 && d.Catalog.Mesh.MaySpeak(r) == nil
		})
		full := (said || d.isFull()) && !d.hasRoom()
		if full == said || !mayTell {
			continue
		}
		var value []byte
		if full {
			value = []byte{1}
		}
		if err := d.Gossip.Set(d.ctx, catalog.FullTopic, d.site, value); err != nil {
			d.Log.Debug("can't tell the other sites whether this one is full", "error", err)
		}
	}
}
