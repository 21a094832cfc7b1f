package members

import (
	"crypto/ed25519"
	"slices"
	"strings"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/internal/table"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
)

// Writer is what a change needs that alters whom the site waits for. A *catalog.Catalog is one.
type Writer interface {
	ledger.Appender
	// Reconsider does all that has waited for other sites and need wait no longer. A change that appends no record ends with it.
	Reconsider(tx kv.Tx)
}

func strangers(r kv.Reader, sites []record.Site) []record.Site {
	return slices.DeleteFunc(slices.Clone(sites), func(site record.Site) bool {
		_, known := Recorded(r, site.Name)
		return known || checkSite(site) != nil
	})
}

func checkSite(site record.Site) error {
	if site.Name == "" || strings.ContainsRune(site.Name, 0) || len(site.Nodes) == 0 || len(site.Key) != ed25519.PublicKeySize {
		return rpc.Errorf(rpc.Invalid, "site %q needs a name, nodes and a public key", site.Name)
	}
	return nil
}

// Introduce records the founding members, if this site knows of no members yet.
// Later, only Join adds one: editing a configuration file does not.
func Introduce(w ledger.Appender, tx kv.Tx, sites []record.Site) {
	if sites = strangers(tx, sites); len(sites) > 0 && !Introduced(tx) {
		w.Append(tx, record.Body{Introduce: sites})
	}
}

// Join adds a site, or takes a retired one back. This site is its sponsor.
func (mesh Mesh) Join(w ledger.Appender, tx kv.Tx, site record.Site) error {
	if err := checkSite(site); err != nil {
		return err
	}
	old, known := Recorded(tx, site.Name)
	if known && !old.Site.Key.Equal(site.Key) {
		return rpc.Errorf(rpc.Conflict, "the mesh has had a site %s with another key: choose a new name", site.Name)
	}
	if known && !old.Retired {
		return nil
	}
	if err := mesh.mayChange(tx, nil); err != nil {
		return err
	}
	w.Append(tx, record.Body{Join: &record.Join{Site: site, Inherits: ledger.Vector(tx)}})
	return nil
}

// Retire says that sites are gone for good. They stop holding back expiry once
// every remaining site has acknowledged it.
func (mesh Mesh) Retire(w Writer, tx kv.Tx, names ...string) error {
	return mesh.RetireKnowing(w, tx, ledger.Vector(tx), names)
}

// RetireKnowing is Retire by a site that held the records in knew.
func (mesh Mesh) RetireKnowing(w Writer, tx kv.Tx, knew record.Vector, names []string) error {
	var retiring, unrecorded []string
	replaying := table.LoadRebuild(tx).Replaying() || !Introduced(tx)
	for _, name := range names {
		m, known := Recorded(tx, name)
		_, heard := Heard(tx, name)
		switch {
		case !known && heard && name != mesh.Site && replaying: // The rebuild waits for it, and no record names it yet.
			unrecorded = append(unrecorded, name)
		case !known:
			return rpc.Errorf(rpc.NotFound, "the mesh has no site %q: see `meshvault site list`", name)
		case name == mesh.Site:
			return rpc.Errorf(rpc.Invalid, "site %s cannot retire itself: ask a site that remains, with --site", name)
		case !m.Retired:
			retiring = append(retiring, name)
		}
	}
	if len(retiring)+len(unrecorded) == 0 {
		return nil
	}
	if err := mesh.mayChange(tx, slices.Concat(retiring, unrecorded)); err != nil {
		return err
	}
	for _, name := range unrecorded {
		tx.Delete(table.HeardSites.Key().Name(name))
	}
	if len(retiring) > 0 {
		w.Append(tx, record.Body{Retire: retiring, Knew: knew})
	} else {
		w.Reconsider(tx)
	}
	return nil
}

func (mesh Mesh) mayChange(r kv.Reader, retiring []string) error {
	s := table.LoadState(r)
	return mesh.Agreement(r).MayPromise(r, s.Log, s.Synced, retiring)
}

func (m *Standing) store(tx kv.Tx, t table.Table) { kv.Store(tx, t.Key().Name(m.Site.Name), m) }

// ApplyIntroduce makes the tables reflect an Introduce record, and reports whether it has added a site.
func ApplyIntroduce(tx kv.Tx, r *record.Record) bool {
	sites := strangers(tx, r.Body.Introduce)
	for _, site := range sites {
		(&Standing{Site: site}).store(tx, table.Sites)
	}
	return len(sites) > 0
}

// ApplyJoin makes the tables reflect a Join record, and reports whether it is valid.
func ApplyJoin(tx kv.Tx, r *record.Record) bool {
	site := r.Body.Join.Site
	m, known := Recorded(tx, site.Name)
	if checkSite(site) != nil || known && !m.Site.Key.Equal(site.Key) {
		return false
	}
	if stamp := ledger.StampOf(r); stamp.Beats(m.Changed) {
		m = Standing{Site: site, Changed: stamp}
	}
	m.store(tx, table.Sites)
	return true
}

// ApplyRetire makes the tables reflect a Retire record, and reports whether it has had an effect.
func ApplyRetire(tx kv.Tx, r *record.Record) (changed bool) {
	for _, name := range r.Body.Retire {
		if m, known := Recorded(tx, name); known && ledger.StampOf(r).Beats(m.Changed) {
			m.Retired, m.Changed, changed = true, ledger.StampOf(r), true
			m.store(tx, table.Sites)
		}
	}
	return changed
}
