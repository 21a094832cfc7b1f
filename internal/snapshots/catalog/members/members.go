// Package members knows the sites of the mesh, and which records each has acknowledged.
//
//   - A site's key never changes. Of its joins and retirements, the one with the highest stamp decides.
//   - Only records change the membership. A node's configuration supplies addresses, and the founders to propose.
//     Nodes of one site may differ in it, so nothing that takes a kv.Tx reads more of a [Mesh] than its Site.
//   - A site that may have forgotten its own records changes no membership until every member that stays has
//     acknowledged its new log: see [Agreement.MayPromise].
//   - While a site replays history, the [Present] members are those of the summaries, not of the records so far.
package members

import (
	"cmp"
	"slices"
	"strings"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/internal/table"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/settings"
)

// Mesh is the mesh as one node is configured to see it.
type Mesh struct {
	// Site is the node's own.
	Site string
	// Founders founded the mesh, and Added are the other sites that the configuration names.
	Founders, Added []record.Site
}

// Standing is a site that is, or was, in the mesh.
type Standing struct {
	_ struct{} `cbor:",toarray"`
	// Site's key never changes.
	Site    record.Site
	Retired bool
	// Changed is the Join or Retire that decides Retired, and zero for a founder.
	Changed ledger.Stamp
}

// Recorded returns a site as the records have it.
func Recorded(r kv.Reader, name string) (Standing, bool) {
	return kv.Load[Standing](r, table.Sites.Key().Name(name))
}

// AllRecorded returns the sites as the records have them, by name.
func AllRecorded(r kv.Reader) []Standing {
	var all []Standing
	for _, v := range table.Sites.Key().All(r) {
		all = append(all, kv.Decode[Standing](v))
	}
	return all
}

// Member is a site, and where its nodes listen.
type Member struct {
	Name  string
	Nodes []string
	// Retired sites are not waited for. Their records are still taken, should they return.
	Retired bool
	// Unacknowledged are the members that must still acknowledge the retirement.
	Unacknowledged []string
}

// Members returns the sites of the mesh that are not retired, by name. It
// includes this one, unless that is new and has not heard of its own Join.
func (mesh Mesh) Members(r kv.Reader) []Member {
	return slices.DeleteFunc(mesh.Sites(r), func(m Member) bool { return m.Retired && m.Name != mesh.Site })
}

// MemberNames returns the names of Members.
func (mesh Mesh) MemberNames(r kv.Reader) (names []string) {
	for _, m := range mesh.Members(r) {
		names = append(names, m.Name)
	}
	return names
}

// Retired returns the set of retired sites, which may include this one.
func Retired(r kv.Reader) map[string]bool { return RetiredAmong(Present(r)) }

// RetiredAmong returns the set of those of the sites that are retired.
func RetiredAmong(sites []Standing) map[string]bool {
	retired := map[string]bool{}
	for _, m := range sites {
		if m.Retired {
			retired[m.Site.Name] = true
		}
	}
	return retired
}

// LeftBehind reports whether this site is retired and some other is not. Two
// halves of a mesh that have retired each other leave nobody behind. A site that
// is Replaying may be reading of a retirement that was undone later.
func (mesh Mesh) LeftBehind(r kv.Reader) bool {
	self, _ := Recorded(r, mesh.Site)
	return self.Retired && !table.LoadRebuild(r).Replaying() && slices.ContainsFunc(AllRecorded(r), func(m Standing) bool { return !m.Retired })
}

// NodesTopic holds the node addresses that each site has announced, under its
// name and separated by spaces. They replace the configured ones.
const NodesTopic = "nodes"

// Sites returns every site that is or was in the mesh, by name.
func (mesh Mesh) Sites(r kv.Reader) []Member {
	stored := Present(r)
	for _, site := range slices.Concat(mesh.Founders, mesh.Added) {
		if i := slices.IndexFunc(stored, func(m Standing) bool { return m.Site.Name == site.Name }); i >= 0 {
			stored[i].Site.Nodes = site.Nodes
		} else if !Introduced(r) {
			stored = append(stored, Standing{Site: site})
		}
	}
	all := make([]Member, len(stored))
	for i, m := range stored {
		all[i] = Member{Name: m.Site.Name, Nodes: m.Site.Nodes, Retired: m.Retired}
		if moved, ok := settings.Get(r, NodesTopic, m.Site.Name); ok && moved.Site == m.Site.Name {
			all[i].Nodes = strings.Fields(string(moved.Value))
		}
		if m.Retired {
			all[i].Unacknowledged = mesh.Agreement(r).Lacking(m.Changed.At)
		}
	}
	slices.SortFunc(all, func(a, b Member) int { return cmp.Compare(a.Name, b.Name) })
	return all
}

// Peers returns the other members as they joined, with their keys.
func (mesh Mesh) Peers(r kv.Reader) (peers []record.Site) {
	for _, m := range Present(r) {
		if !m.Retired && m.Site.Name != mesh.Site {
			peers = append(peers, m.Site)
		}
	}
	return peers
}

// Addresses returns the Sites as hosts and operators are told of them.
func (mesh Mesh) Addresses(r kv.Reader) (sites []api.SiteNodes) {
	for _, m := range mesh.Sites(r) {
		if m.Retired && m.Name != mesh.Site {
			sites = append(sites, api.SiteNodes{Name: m.Name, Retired: true})
		} else {
			sites = append(sites, api.SiteNodes{Name: m.Name, Nodes: m.Nodes})
		}
	}
	return sites
}

// Introduced reports whether any record has named a site.
func Introduced(r kv.Reader) bool { return len(table.Take(table.Sites.Key().All(r), 1)) > 0 }

// Unretired returns the names of the sites that are not retired.
func Unretired(sites []Standing) []string {
	var names []string
	for _, m := range sites {
		if !m.Retired {
			names = append(names, m.Site.Name)
		}
	}
	return names
}

// MaySpeak refuses a request that only the site's present machines can serve.
func (mesh Mesh) MaySpeak(r kv.Reader) error {
	if !ledger.Superseded(r) {
		return nil
	}
	return rpc.Errorf(rpc.Retired, "site %s has been rebuilt, and these are its old machines: use another site, and run `meshvault credential renew`", mesh.Site)
}
