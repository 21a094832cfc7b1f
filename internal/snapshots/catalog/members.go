package catalog

import (
	"cmp"
	"crypto/ed25519"
	"slices"
	"strings"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
)

// member is a site that is, or was, in the mesh.
type member struct {
	_ struct{} `cbor:",toarray"`
	// Site's key never changes.
	Site    record.Site
	Retired bool
	// Changed is the Join or Retire that decides Retired, and zero for a founder.
	Changed stamp
}

func loadMember(r kv.Reader, name string) (member, bool) {
	return kv.Load[member](r, siteTable.key().name(name))
}

func loadMembers(r kv.Reader) []member {
	var all []member
	for _, v := range siteTable.key().all(r) {
		all = append(all, kv.Decode[member](v))
	}
	return all
}

func (u *update) storeMember(m *member) {
	kv.Store(u.tx, siteTable.key().name(m.Site.Name), m)
	u.acknowledge = true
	u.reconsider()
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
func (c *Catalog) Members(r kv.Reader) []Member {
	return slices.DeleteFunc(c.Sites(r), func(m Member) bool { return m.Retired && m.Name != c.Site })
}

// MemberNames returns the names of Members.
func (c *Catalog) MemberNames(r kv.Reader) (names []string) {
	for _, m := range c.Members(r) {
		names = append(names, m.Name)
	}
	return names
}

// Retired returns the set of retired sites, which may include this one.
func (c *Catalog) Retired(r kv.Reader) map[string]bool {
	retired := map[string]bool{}
	for _, m := range c.presentMembers(r) {
		if m.Retired {
			retired[m.Site.Name] = true
		}
	}
	return retired
}

// LeftBehind reports whether this site is retired and some other is not. Two
// halves of a mesh that have retired each other leave nobody behind. A site that
// is Replaying may be reading of a retirement that was undone later.
func (c *Catalog) LeftBehind(r kv.Reader) bool {
	self, _ := loadMember(r, c.Site)
	return self.Retired && !c.Replaying(r) && slices.ContainsFunc(loadMembers(r), func(m member) bool { return !m.Retired })
}

// NodesTopic holds the node addresses that each site has announced, under its
// name and separated by spaces. They replace the configured ones.
const NodesTopic = "nodes"

// Sites returns every site that is or was in the mesh, by name.
func (c *Catalog) Sites(r kv.Reader) []Member {
	stored := c.presentMembers(r)
	for _, site := range slices.Concat(c.configured, c.Added) {
		if i := slices.IndexFunc(stored, func(m member) bool { return m.Site.Name == site.Name }); i >= 0 {
			stored[i].Site.Nodes = site.Nodes
		} else if !introduced(r) {
			stored = append(stored, member{Site: site})
		}
	}
	all := make([]Member, len(stored))
	for i, m := range stored {
		all[i] = Member{Name: m.Site.Name, Nodes: m.Site.Nodes, Retired: m.Retired}
		if moved, ok := c.Setting(r, NodesTopic, m.Site.Name); ok && moved.Site == m.Site.Name {
			all[i].Nodes = strings.Fields(string(moved.Value))
		}
		if m.Retired {
			all[i].Unacknowledged = c.loadAgreement(r).lacking(m.Changed.At)
		}
	}
	slices.SortFunc(all, func(a, b Member) int { return cmp.Compare(a.Name, b.Name) })
	return all
}

// Founders returns the sites of this node's configuration if the catalog knows
// of no members yet, and otherwise nil. The leader passes them to Introduce.
func (c *Catalog) Founders(r kv.Reader) []record.Site {
	if introduced(r) {
		return nil
	}
	return c.configured
}

func introduced(r kv.Reader) bool { return len(take(siteTable.key().all(r), 1)) > 0 }

func strangers(r kv.Reader, sites []record.Site) []record.Site {
	return slices.DeleteFunc(slices.Clone(sites), func(site record.Site) bool {
		_, known := loadMember(r, site.Name)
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
func (c *Catalog) Introduce(tx kv.Tx, sites []record.Site) {
	if sites = strangers(tx, sites); len(sites) > 0 && !introduced(tx) {
		u := c.begin(tx)
		u.append(record.Body{Introduce: sites})
		u.finish()
	}
}

func (u *update) applyIntroduce(sites []record.Site) {
	for _, site := range strangers(u.tx, sites) {
		u.storeMember(&member{Site: site})
	}
}

// Join adds a site, or takes a retired one back. This site is its sponsor.
func (c *Catalog) Join(tx kv.Tx, site record.Site) error {
	if err := checkSite(site); err != nil {
		return err
	}
	old, known := loadMember(tx, site.Name)
	if known && !old.Site.Key.Equal(site.Key) {
		return rpc.Errorf(rpc.Conflict, "the mesh has had a site %s with another key: choose a new name", site.Name)
	}
	if known && !old.Retired {
		return nil
	}
	u := c.begin(tx)
	if err := u.mayPromise(nil); err != nil {
		return err
	}
	u.append(record.Body{Join: &record.Join{Site: site, Inherits: c.Vector(tx)}})
	u.finish()
	return nil
}

// applyJoin admits a site, and binds it to its sponsor's releases. A site that
// has not heard of the newcomer may free a life without waiting for it, but
// only if the sponsor had released that life before the Join.
//
// No site's word frees another's copy, though. One that is taken back keeps what it has whole
// for its own trash period, and is only barred from counting on the others to keep it too.
func (u *update) applyJoin(r *record.Record) {
	join := r.Body.Join
	m, known := loadMember(u.tx, join.Site.Name)
	if checkSite(join.Site) != nil || known && !m.Site.Key.Equal(join.Site.Key) {
		return
	}
	if u.obeys(ruleInherit) {
		inherited := func(old release) bool { return old.Site == r.Site && join.Inherits.Has(old.At) }
		for _, expired := range slices.Concat(take(trashIndex.key().all(u.tx), -1), take(releasedIndex.key().all(u.tx), -1)) {
			u.changeLife(lastDot(expired.key), func(s *stored, l *life) {
				switch {
				case !slices.ContainsFunc(l.Releases, inherited):
				case join.Site.Name == u.Site && s.Listed && !l.releasedBy(u.Site) && !u.limits.yielding:
					l.Barred = true
				default:
					l.Releases = append(l.Releases, release{Site: join.Site.Name, At: r.At})
				}
			})
		}
	}
	if stampOf(r).beats(m.Changed) {
		m = member{Site: join.Site, Changed: stampOf(r)}
	}
	u.storeMember(&m)
}

// admit notes that every member has acknowledged this site's Join. Until then
// one of them could free a life without the sponsor's release, by retiring the
// sponsor before it heard of the Join. With the acknowledgements this site has
// every release on which that could rest, and it is bound by them all.
func (u *update) admit() {
	self, _ := loadMember(u.tx, u.Site)
	if self.Retired || self.Changed.At == u.Admitted || !u.Synced || len(u.agreement().lacking(self.Changed.At)) > 0 {
		return
	}
	u.Admitted = self.Changed.At
	for _, expired := range take(trashIndex.key().all(u.tx), -1) {
		u.changeLife(lastDot(expired.key), func(_ *stored, l *life) { l.Barred = len(l.Releases) > 0 })
	}
}

// mayRevive reports whether a snapshot has a life that no site can free without this one's release.
func (u *update) mayRevive(s *stored) bool {
	self, _ := loadMember(u.tx, u.Site)
	admitted := self.Changed.At == u.Admitted
	return slices.ContainsFunc(s.Lives, func(l life) bool {
		barred := l.Barred || !admitted && len(l.Releases) > 0
		return !l.releasedBy(u.Site) && (!barred || !u.obeys(ruleInherit))
	})
}

// Retire says that sites are gone for good. They stop holding back expiry once
// every remaining site has acknowledged it.
func (c *Catalog) Retire(tx kv.Tx, names ...string) error { return c.retire(tx, c.Vector(tx), names) }

// RetireAsSecondRelease is Retire for the entries that the first two releases left in a site's log. They did not say what they knew.
func (c *Catalog) RetireAsSecondRelease(tx kv.Tx, names ...string) error {
	return c.retire(tx, nil, names)
}

func (c *Catalog) retire(tx kv.Tx, knew record.Vector, names []string) error {
	var retiring, unrecorded []string
	for _, name := range names {
		m, known := loadMember(tx, name)
		_, heard := loadAuthor(tx, name)
		switch {
		case !known && heard && name != c.Site && c.Replaying(tx): // The rebuild waits for it, and no record names it yet.
			unrecorded = append(unrecorded, name)
		case !known:
			return rpc.Errorf(rpc.NotFound, "the mesh has no site %q: see `meshvault site list`", name)
		case name == c.Site:
			return rpc.Errorf(rpc.Invalid, "site %s cannot retire itself: ask a site that remains, with --site", name)
		case !m.Retired:
			retiring = append(retiring, name)
		}
	}
	if len(retiring)+len(unrecorded) == 0 {
		return nil
	}
	u := c.begin(tx)
	if err := u.mayPromise(slices.Concat(retiring, unrecorded)); err != nil {
		return err
	}
	for _, name := range unrecorded {
		tx.Delete(heardSiteTable.key().name(name))
		u.reconsider()
	}
	if len(retiring) > 0 {
		u.append(record.Body{Retire: retiring, Knew: knew})
	}
	u.finish()
	return nil
}

func (u *update) applyRetire(r *record.Record) {
	for _, name := range r.Body.Retire {
		if m, known := loadMember(u.tx, name); known && stampOf(r).beats(m.Changed) {
			m.Retired, m.Changed = true, stampOf(r)
			u.storeMember(&m)
		}
	}
	u.noteRetirement(r.Body.Knew)
}
