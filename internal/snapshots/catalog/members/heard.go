package members

import (
	"crypto/ed25519"
	"slices"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/internal/table"
)

// Heard returns the latest word on a site, from a record or a summary.
func Heard(r kv.Reader, name string) (Standing, bool) {
	m, known := Recorded(r, name)
	if heard, ok := kv.Load[Standing](r, table.HeardSites.Key().Name(name)); ok && (!known || heard.Changed.Beats(m.Changed)) {
		return heard, true
	}
	return m, known
}

// AllHeard returns the latest word on every site, by name.
func AllHeard(r kv.Reader) []Standing {
	var names []string
	for _, t := range []table.Table{table.Sites, table.HeardSites} {
		for k := range t.Key().All(r) {
			names = append(names, string(k[2:len(k)-1]))
		}
	}
	slices.Sort(names)
	var all []Standing
	for _, name := range slices.Compact(names) {
		m, _ := Heard(r, name)
		all = append(all, m)
	}
	return all
}

// Present returns the sites as the records have them or, while those
// tell of the past, as the summaries do.
func Present(r kv.Reader) []Standing {
	if table.LoadRebuild(r).Replaying() {
		return AllHeard(r)
	}
	return AllRecorded(r)
}

// KeyOf implements ledger.Keys.
func KeyOf(r kv.Reader, site string) (ed25519.PublicKey, bool) {
	m, known := Heard(r, site)
	return m.Site.Key, known
}

// Hear notes what a summary says of a site, unless this one has a later word or another key for it.
func Hear(tx kv.Tx, m Standing) {
	old, known := Heard(tx, m.Site.Name)
	if checkSite(m.Site) == nil && (!known || old.Site.Key.Equal(m.Site.Key) && m.Changed.Beats(old.Changed)) {
		m.store(tx, table.HeardSites)
	}
}

// Expect notes sites whose Join has yet to arrive, so that a rebuild waits for them.
func Expect(tx kv.Tx, sites []record.Site) {
	for _, site := range strangers(tx, sites) {
		(&Standing{Site: site}).store(tx, table.HeardSites)
	}
}
