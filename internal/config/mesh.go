package config

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/meshvault/meshvault/internal/trust"
)

// The limits of a mesh.
const (
	MaxSites = 32
	MinNodes = 3 // in one site
	MaxNodes = 100
)

// DefaultTrash is how long an expired snapshot can be undeleted.
const DefaultTrash = 7 * day

// Mesh is mesh.toml: the sites, as the administrator describes them.
type Mesh struct {
	Sites []MeshSite `toml:"site"`
}

// MeshSite is one site of a Mesh.
type MeshSite struct {
	Name string `toml:"name"`
	// Nodes are addresses. The first is called NAME-1, and so on.
	Nodes []string `toml:"nodes"`
	// Racks, if there are any, has one for each node. Nodes in one rack may fail together.
	Racks []string `toml:"racks,omitempty"`
	Trash *string  `toml:"trash,omitempty"`
	// Joined has, in the recovery kit, the addresses of nodes that were added to the running site.
	Joined []string `toml:"joined,omitempty"`
	// Added marks, in the recovery kit, a site that joined a running mesh.
	Added bool `toml:"added,omitempty"`
	// Names has, in the recovery kit, the name of each of Nodes, unless they are numbered in order.
	Names []string `toml:"names,omitempty"`
	// Present has, in the recovery kit, the site's nodes as of the last time that one was added, replaced or removed.
	Present []Member `toml:"present,omitempty"`
	// RackOf has, in the recovery kit, the racks of nodes by name, where Racks does not say.
	RackOf map[string]string `toml:"rack_of,omitempty"`
	// Installation is, in the recovery kit, when `kit rebuild-site` last ran for the site, in Unix seconds. It only ever grows.
	Installation int64 `toml:"rebuilt,omitempty"`
}

// Members names the site's nodes.
func (s MeshSite) Members() []Member {
	members := make([]Member, len(s.Nodes))
	for i, addr := range s.Nodes {
		members[i] = Member{Name: fmt.Sprintf("%s-%d", s.Name, i+1), Addr: addr}
		if i < len(s.Names) {
			members[i].Name = s.Names[i]
		}
	}
	return members
}

// Addresses returns where the site may be reached, the newest nodes first.
func (s MeshSite) Addresses() []string {
	all := slices.Concat(s.Joined, slices.DeleteFunc(slices.Clone(s.Nodes), func(addr string) bool { return slices.Contains(s.Joined, addr) }))
	return all[:min(len(all), MaxNodes)]
}

// Rack returns the rack of one of the nodes that the site lists, or "".
func (s MeshSite) Rack(node string) string {
	if rack, ok := s.RackOf[node]; ok {
		return rack
	}
	if i := slices.IndexFunc(s.Members(), func(m Member) bool { return m.Name == node }); i >= 0 && i < len(s.Racks) {
		return s.Racks[i]
	}
	return ""
}

// CheckRack refuses a rack's name that is empty, long, or not plain text.
func CheckRack(name string) error {
	if name == "" || len(name) > 60 || !utf8.ValidString(name) || strings.TrimSpace(name) != name || strings.ContainsFunc(name, unicode.IsControl) {
		return fmt.Errorf("%.80q is not a rack's name: use 1 to 60 bytes of text, with no space at either end", name)
	}
	return nil
}

func (s MeshSite) checkRacks() error {
	if len(s.Racks) > 0 && len(s.Racks) != len(s.Nodes) {
		return fmt.Errorf("site %s has %d nodes and %d racks: name one rack for each node, in the same order", s.Name, len(s.Nodes), len(s.Racks))
	}
	for _, rack := range slices.AppendSeq(slices.Clone(s.Racks), maps.Values(s.RackOf)) {
		if err := CheckRack(rack); err != nil {
			return fmt.Errorf("site %s: %w", s.Name, err)
		}
	}
	return nil
}

func (s MeshSite) checkNames() error {
	if len(s.Names) > 0 && len(s.Names) != len(s.Nodes) {
		return fmt.Errorf("site %s has %d nodes and %d names for them", s.Name, len(s.Nodes), len(s.Names))
	}
	for _, node := range slices.Concat(s.Members(), s.Present) {
		if err := errors.Join(trust.CheckName(node.Name), CheckAddr(node.Addr)); err != nil {
			return fmt.Errorf("site %s: %w", s.Name, err)
		}
	}
	return nil
}

// TrashPeriod returns the site's trash period, or the default.
func (s MeshSite) TrashPeriod() (time.Duration, error) {
	if s.Trash == nil {
		return DefaultTrash, nil
	}
	var trash Duration
	if err := trash.Set(*s.Trash); err != nil {
		return 0, fmt.Errorf("site %s: trash: %w", s.Name, err)
	}
	return time.Duration(trash), nil
}

// LoadMesh reads and checks mesh.toml.
func LoadMesh(path string) (*Mesh, error) {
	var m Mesh
	if err := ReadTOML(path, &m); err != nil {
		return nil, err
	}
	return &m, inFile(path, m.Check())
}

// Save writes the mesh.
func (m *Mesh) Save(path string) error {
	return writeTOML(path, "The sites of a Meshvault mesh.", m)
}

// Check refuses a mesh that could not run. Two sites may list one address, since one of them may be retired.
func (m *Mesh) Check() error {
	sites := make([]Site, len(m.Sites))
	for i, site := range m.Sites {
		sites[i] = Site{site.Name, site.Nodes}
	}
	if err := checkSites(sites); err != nil {
		return err
	}
	names := map[string]bool{}
	for _, site := range m.Sites {
		if len(site.Nodes) < MinNodes {
			return fmt.Errorf("site %s has %d nodes, and needs 3 to survive the loss of one; nodes may share a machine and differ by port", site.Name, len(site.Nodes))
		}
		if _, err := site.TrashPeriod(); err != nil {
			return err
		}
		if err := cmp.Or(site.checkRacks(), site.checkNames()); err != nil {
			return err
		}
		for _, addr := range site.Joined {
			if err := CheckAddr(addr); err != nil {
				return fmt.Errorf("site %s: %w", site.Name, err)
			}
		}
		if err := CheckApart(site); err != nil {
			return err
		}
		for _, node := range site.Members() {
			if names[node.Name] {
				return fmt.Errorf("two nodes are called %s", node.Name)
			}
			names[node.Name] = true
		}
	}
	return nil
}

// CheckApart refuses sites among whose nodes two have one address.
func CheckApart(sites ...MeshSite) error {
	owners := map[string]string{}
	for _, site := range sites {
		for _, node := range site.Members() {
			canonical, err := canonicalAddr(node.Addr)
			if err != nil {
				return fmt.Errorf("site %s: %w", site.Name, err)
			}
			if other, taken := owners[canonical]; taken {
				return fmt.Errorf("nodes %s and %s both have the address %s", other, node.Name, node.Addr)
			}
			owners[canonical] = node.Name
		}
	}
	return nil
}

// Site is where a site's nodes can be reached.
type Site struct {
	Name  string   `toml:"name"`
	Nodes []string `toml:"nodes"`
}

func checkSites(sites []Site) error {
	if len(sites) == 0 {
		return errors.New("there is no [[site]]")
	}
	if len(sites) > MaxSites {
		return fmt.Errorf("there are %d sites, and the limit is %d", len(sites), MaxSites)
	}
	seen := map[string]bool{}
	for i, site := range sites {
		if err := trust.CheckName(site.Name); err != nil {
			return fmt.Errorf("site number %d: %w", i+1, err)
		}
		if len(site.Name) > 60 {
			return fmt.Errorf("site %s: a site's name has at most 60 characters", site.Name)
		}
		// Some file systems would give the two the same folders.
		if seen[strings.ToLower(site.Name)] {
			return fmt.Errorf("two sites are called %s", site.Name)
		}
		seen[strings.ToLower(site.Name)] = true
		if len(site.Nodes) == 0 || len(site.Nodes) > MaxNodes {
			return fmt.Errorf("site %s has %d nodes: list from 3 to %d addresses, as in nodes = [\"192.0.2.1:7401\", ...]", site.Name, len(site.Nodes), MaxNodes)
		}
		for _, addr := range site.Nodes {
			if err := CheckAddr(addr); err != nil {
				return fmt.Errorf("site %s: %w", site.Name, err)
			}
		}
	}
	return nil
}

// CheckAddr refuses anything but a host and port that others can dial.
func CheckAddr(addr string) error {
	_, err := canonicalAddr(addr)
	return err
}

func canonicalAddr(addr string) (string, error) {
	invalid := fmt.Errorf("%.300q is not a node's address: write HOST:PORT as other machines reach it, as in \"192.0.2.1:7401\"", addr)
	host, port, err := net.SplitHostPort(addr)
	if err != nil {
		return "", invalid
	}
	number, err := strconv.ParseUint(port, 10, 16)
	if err != nil || number == 0 {
		return "", invalid
	}
	switch ip, err := netip.ParseAddr(host); {
	case err == nil && !ip.IsUnspecified():
		host = ip.Unmap().String()
	case err == nil || trust.CheckName(host) != nil || strings.Contains(host, "@") || strings.Trim(host, "0123456789.") == "":
		return "", invalid
	}
	return net.JoinHostPort(strings.ToLower(host), strconv.FormatUint(number, 10)), nil
}
