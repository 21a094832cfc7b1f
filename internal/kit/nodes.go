package kit

import (
	"cmp"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/meshvault/meshvault/internal/config"
)

// NoteNodes records which nodes a site has now, since its founders may all go. One that was noted
// before stays, unless it has been removed or another has its address: it may have yet to start.
func (k *Kit) NoteNodes(site string, present []config.Member, removed []string, racks map[string]string) error {
	i, err := k.find(site)
	if err != nil {
		return err
	}
	s := &k.Mesh.Sites[i]
	present = slices.Concat(present, slices.DeleteFunc(s.Present, func(old config.Member) bool {
		return slices.Contains(removed, old.Name) || slices.ContainsFunc(present, func(m config.Member) bool { return m.Name == old.Name || m.Addr == old.Addr })
	}))
	s.Present, s.Joined = slices.SortedFunc(slices.Values(present), byName), nil
	for _, node := range present {
		if !slices.Contains(s.Nodes, node.Addr) {
			s.Joined = append(s.Joined, node.Addr)
		}
	}
	for node, rack := range racks {
		noteRack(s, node, rack)
	}
	return k.saveMesh()
}

func noteRack(site *config.MeshSite, node, rack string) {
	if rack == "" || rack == site.Rack(node) {
		return
	}
	if site.RackOf == nil {
		site.RackOf = map[string]string{}
	}
	site.RackOf[node] = rack
}

// HasNode reports whether the kit takes a node to be part of a site.
func (k *Kit) HasNode(site, name string) bool {
	i, err := k.find(site)
	return err == nil && slices.ContainsFunc(lastKnown(k.Mesh.Sites[i]), func(m config.Member) bool { return m.Name == name })
}

// NoteRemoval records that a node has left its site.
func (k *Kit) NoteRemoval(site, name string) error {
	i, err := k.find(site)
	if err != nil {
		return err
	}
	s := &k.Mesh.Sites[i]
	s.Present = slices.DeleteFunc(lastKnown(*s), func(m config.Member) bool { return m.Name == name })
	return k.saveMesh()
}

// lastKnown returns a site's nodes as the kit last knew them, in the order of their names.
func lastKnown(site config.MeshSite) []config.Member {
	nodes := site.Present
	if len(nodes) == 0 {
		nodes = site.Members()
	}
	return slices.SortedFunc(slices.Values(nodes), byName)
}

// byName puts hamburg-9 before hamburg-10.
func byName(a, b config.Member) int {
	stem := func(m config.Member) string { return strings.TrimRight(m.Name, "0123456789") }
	return cmp.Or(cmp.Compare(stem(a), stem(b)), cmp.Compare(len(a.Name), len(b.Name)), cmp.Compare(a.Name, b.Name))
}

// ReinstallSite writes new folders for a site's nodes, which supersede its earlier
// machines. Each of nodes is an ADDRESS or NAME=ADDRESS. If there are none, the
// addresses stay. The site keeps its name and its signing key.
func (k *Kit) ReinstallSite(name string, nodes []string) (config.MeshSite, error) {
	i, err := k.find(name)
	if err != nil {
		return config.MeshSite{}, err
	}
	sites := slices.Clone(k.Mesh.Sites)
	site := &sites[i]
	members, err := reinstalledNodes(*site, nodes)
	if err != nil {
		return config.MeshSite{}, err
	}
	if len(nodes) > 0 || !slices.Equal(members, site.Members()) {
		*site = withNodes(*site, members)
	}
	// The time orders two rebuilds that were made from different copies of the kit.
	site.Installation = max(site.Installation+1, time.Now().Unix())
	return *site, k.update(sites, *site)
}

func reinstalledNodes(site config.MeshSite, nodes []string) ([]config.Member, error) {
	known := lastKnown(site)
	switch {
	case len(nodes) == 0 && len(known) >= config.MinNodes:
		return known, nil
	case len(nodes) == 0:
		return site.Members(), nil
	}
	members, named := config.MeshSite{Name: site.Name, Nodes: nodes}.Members(), 0
	for i, node := range nodes {
		if name, addr, ok := strings.Cut(node, "="); ok {
			members[i] = config.Member{Name: name, Addr: addr}
			named++
		} else if fits(known, nodes) {
			members[i].Name = known[i].Name
		}
	}
	if named > 0 && named < len(nodes) {
		return nil, errors.New("write every node as NAME=ADDRESS, or none")
	}
	return members, nil
}

// fits reports whether addrs has one address for each node, and none that is another's.
func fits(known []config.Member, addrs []string) bool {
	for i, node := range known {
		if at := slices.Index(addrs, node.Addr); at >= 0 && at != i {
			return false
		}
	}
	return len(known) == len(addrs)
}

// withNodes returns the site as if those nodes had founded it.
func withNodes(old config.MeshSite, members []config.Member) config.MeshSite {
	site := old
	site.Nodes, site.Names, site.Racks, site.Joined, site.Present, site.RackOf = nil, nil, nil, nil, nil, nil
	var names []string
	for _, m := range members {
		names, site.Nodes, site.Racks = append(names, m.Name), append(site.Nodes, m.Addr), append(site.Racks, old.Rack(m.Name))
	}
	if !slices.Equal(site.Members(), members) {
		site.Names = names
	}
	if slices.Contains(site.Racks, "") {
		site.Racks = nil
		for _, m := range members {
			noteRack(&site, m.Name, old.Rack(m.Name))
		}
	}
	return site
}
