// Package kit writes the folder from which a mesh is installed and recovered:
//
//	admin.profile        an administrator of every site
//	nodes/NAME/          node.toml and credentials.pem, to copy to that node
//	recovery/root.pem    the root key, which belongs offline
//	recovery/mesh.toml   the sites, their founding nodes, and the addresses of later ones
//
// Everything else can be made again from recovery/.
package kit

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/config"
	"github.com/meshvault/meshvault/internal/trust"
)

const (
	adminProfile = "admin.profile"
	nodesDir     = "nodes"
	recoveryDir  = "recovery"
	meshFile     = recoveryDir + "/mesh.toml"
)

// RootFile is where a kit's folder has the root key.
const RootFile = recoveryDir + "/root.pem"

var (
	// Entries are the names that a kit takes in its folder. Open needs the last, which is written last.
	Entries = []string{nodesDir, adminProfile, recoveryDir}
	// RecoveryEntries are those in its recovery folder.
	RecoveryEntries = []string{filepath.Base(RootFile), filepath.Base(meshFile)}
)

// Kit is an open kit folder.
type Kit struct {
	Dir  string
	Mesh *config.Mesh
	keys *trust.Kit
}

// Create founds a mesh and writes its kit into dir. It overwrites nothing.
func Create(dir string, mesh *config.Mesh) (*Kit, error) {
	if err := cmp.Or(mesh.Check(), config.CheckApart(mesh.Sites...)); err != nil {
		return nil, err
	}
	if dir == "" {
		return nil, errors.New("the kit's folder has no name")
	}
	for _, entry := range Entries {
		if err := refuseExisting(filepath.Join(dir, entry)); err != nil {
			return nil, fmt.Errorf("%w: a new mesh can't read an old one's backups, so choose another folder", err)
		}
	}
	keys, err := trust.NewKit()
	if err != nil {
		return nil, err
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	staging, err := os.MkdirTemp(dir, ".init-")
	if err != nil {
		return nil, err
	}
	defer func() { _ = os.RemoveAll(staging) }()
	k := &Kit{Dir: staging, Mesh: mesh, keys: keys}
	if err := k.writeAll(); err != nil {
		return nil, err
	}
	for _, entry := range Entries {
		if err := os.Rename(filepath.Join(staging, entry), filepath.Join(dir, entry)); err != nil {
			return nil, err
		}
	}
	config.SyncDir(dir)
	k.Dir = dir
	return k, nil
}

func refuseExisting(path string) error {
	_, err := os.Lstat(path)
	switch {
	case err == nil:
		return fmt.Errorf("%s exists already", path)
	case errors.Is(err, fs.ErrNotExist):
		return nil
	}
	return err
}

func (k *Kit) writeAll() error {
	root, err := k.keys.Marshal()
	if err != nil {
		return err
	}
	if err := os.Mkdir(filepath.Join(k.Dir, recoveryDir), 0o700); err != nil {
		return err
	}
	if err := config.WriteFile(filepath.Join(k.Dir, RootFile), root); err != nil {
		return err
	}
	if err := k.Mesh.Save(filepath.Join(k.Dir, meshFile)); err != nil {
		return err
	}
	for _, site := range k.Mesh.Sites {
		if err := k.writeSite(site); err != nil {
			return err
		}
	}
	return k.WriteAdmin("admin", k.AdminProfile())
}

// Open reads a kit, of which only recovery/ need be left. If there is none,
// the error is fs.ErrNotExist.
func Open(dir string) (*Kit, error) {
	text, err := config.ReadText(filepath.Join(dir, RootFile))
	if err != nil {
		return nil, fmt.Errorf("%s is not a recovery kit: %w", dir, err)
	}
	keys, err := trust.ParseKit(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", filepath.Join(dir, RootFile), err)
	}
	mesh, err := config.LoadMesh(filepath.Join(dir, meshFile))
	if err != nil {
		return nil, err
	}
	return &Kit{Dir: dir, Mesh: mesh, keys: keys}, nil
}

// OpenFor is Open for work on a running mesh. It refuses the kit of another mesh than the profile's.
func OpenFor(dir string, profile *config.Profile) (*Kit, error) {
	k, err := Open(dir)
	if err == nil && !k.keys.SameMesh(profile.Credentials) {
		return nil, fmt.Errorf("%s is the kit of another mesh than this profile's", dir)
	}
	return k, err
}

// Endorse is that of trust.Kit.
func (k *Kit) Endorse(holder trust.Identity, what string) ([]byte, error) {
	return k.keys.Endorse(holder, what)
}

// AdminProfile returns the path of the first administrator's profile.
func (k *Kit) AdminProfile() string { return filepath.Join(k.Dir, adminProfile) }

// NodeConfig returns the path of a node's node.toml.
func (k *Kit) NodeConfig(name string) string {
	return filepath.Join(k.Dir, nodesDir, name, "node.toml")
}

// Deputy returns credentials that stand for a site itself, as its nodes' do. They are not stored.
func (k *Kit) Deputy(site string) (*trust.Credentials, error) {
	return k.keys.Node(site, "recovery-kit")
}

// Operator returns the credentials of an administrator of every site. They are not stored.
func (k *Kit) Operator() (*trust.Credentials, error) { return k.keys.Admin("recovery-kit") }

// WriteAdmin writes a new profile for an administrator of every site.
func (k *Kit) WriteAdmin(name, path string) error {
	credentials, err := k.keys.Admin(name)
	if err != nil {
		return err
	}
	profile := config.Profile{Credentials: credentials}
	for _, site := range k.Mesh.Sites {
		profile.Sites = append(profile.Sites, config.Site{Name: site.Name, Nodes: site.Addresses()})
	}
	return profile.Save(path)
}

// Site returns a site of the mesh, and the key that verifies its records.
func (k *Kit) Site(name string) (config.Peer, error) {
	i, err := k.find(name)
	if err != nil {
		return config.Peer{}, err
	}
	site := k.Mesh.Sites[i]
	return config.Peer{Name: name, Nodes: site.Nodes, Key: k.keys.SitePublicKey(name), Added: site.Added}, nil
}

func (k *Kit) find(site string) (int, error) {
	i := slices.IndexFunc(k.Mesh.Sites, func(s config.MeshSite) bool { return s.Name == site })
	if i < 0 {
		return 0, fmt.Errorf("%s has no site %q", filepath.Join(k.Dir, meshFile), site)
	}
	return i, nil
}

// AddNode writes the folder of a node of an existing site, in place of any old
// one. A node that is not one of the site's founders joins when it starts.
func (k *Kit) AddNode(site, name, addr string) error {
	i, err := k.find(site)
	if err != nil {
		return err
	}
	if err := errors.Join(trust.CheckName(name), config.CheckAddr(addr)); err != nil {
		return err
	}
	old, err := k.settingsOf(name)
	if err != nil {
		return err
	} else if old.Site != "" && old.Site != site {
		return fmt.Errorf("site %s has a node called %s already", old.Site, name)
	}
	founders := k.Mesh.Sites[i].Members()
	if j := slices.IndexFunc(founders, func(m config.Member) bool { return m.Name == name }); j >= 0 && founders[j].Addr != addr {
		// Profiles and nodes that are written later must find the founder where it is now.
		// One that has left the site gives up its address.
		if left := slices.Index(k.Mesh.Sites[i].Nodes, addr); left >= 0 && !k.HasNode(site, founders[left].Name) {
			k.Mesh.Sites[i].Nodes[left] = founders[j].Addr
		}
		k.Mesh.Sites[i].Nodes[j] = addr
		if err := k.Mesh.Check(); err != nil {
			return err
		}
		if err := k.saveMesh(); err != nil {
			return err
		}
	}
	return k.writeNode(k.Mesh.Sites[i], config.Member{Name: name, Addr: addr}, old)
}

// AddSite records a site that joins a running mesh, and writes its nodes'
// folders. Repeating it is harmless.
func (k *Kit) AddSite(site config.MeshSite) error {
	site.Added = true
	if i, err := k.find(site.Name); err == nil {
		if old := k.Mesh.Sites[i]; !old.Added || !slices.Equal(old.Nodes, site.Nodes) {
			return fmt.Errorf("the mesh has a site called %s already", site.Name)
		}
		had, _ := k.Mesh.Sites[i].TrashPeriod() // Open has checked it.
		if asked, err := site.TrashPeriod(); err != nil || site.Trash != nil && asked != had {
			return cmp.Or(err, fmt.Errorf("the kit has site %s already, with a trash period of %s; to change that, edit %s and each of its node.toml",
				site.Name, config.Duration(had), filepath.Join(k.Dir, meshFile)))
		}
		return nil
	}
	return k.update(append(slices.Clone(k.Mesh.Sites), site), site)
}

// CheckApart refuses a site that has an address of another in the kit, unless that one is among the retired, which the kit does not know.
func (k *Kit) CheckApart(site config.MeshSite, retired ...string) error {
	for _, other := range k.Mesh.Sites {
		if other.Name == site.Name || slices.Contains(retired, other.Name) {
			continue
		}
		if err := config.CheckApart(withNodes(other, lastKnown(other)), site); err != nil {
			return err
		}
	}
	return nil
}

// update writes the folders of the site that changed, and then the list of sites.
func (k *Kit) update(sites []config.MeshSite, changed config.MeshSite) error {
	mesh := &config.Mesh{Sites: sites}
	if err := mesh.Check(); err != nil {
		return err
	}
	if err := k.writeSite(changed); err != nil {
		return err
	}
	k.Mesh = mesh
	return k.saveMesh()
}

// saveMesh writes the list of sites, and teaches it to the first administrator's
// profile if that is still in the kit.
func (k *Kit) saveMesh() error {
	if err := k.Mesh.Save(filepath.Join(k.Dir, meshFile)); err != nil {
		return err
	}
	profile, err := config.LoadProfile(k.AdminProfile())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	for _, site := range k.Mesh.Sites {
		profile.Learn(config.Site{Name: site.Name, Nodes: site.Addresses()})
	}
	return profile.Save(k.AdminProfile())
}

// writeSite writes the folders of a site's nodes, and keeps the settings in the
// files that it replaces. All the nodes get the longest trash period of any.
func (k *Kit) writeSite(site config.MeshSite) error {
	old, trash := map[string]config.Node{}, time.Duration(0)
	for _, member := range site.Members() {
		node, err := k.settingsOf(member.Name)
		if err != nil {
			return err
		}
		old[member.Name], trash = node, max(trash, node.Trash)
	}
	for _, member := range site.Members() {
		kept := old[member.Name]
		kept.Trash = trash
		if err := k.writeNode(site, member, kept); err != nil {
			return err
		}
	}
	return nil
}

// settingsOf reads a node's file that is about to be replaced. They are zero if there is none.
func (k *Kit) settingsOf(name string) (config.Node, error) {
	node, err := config.ReadNode(k.NodeConfig(name))
	if errors.Is(err, fs.ErrNotExist) {
		return config.Node{}, nil
	} else if err != nil {
		return config.Node{}, fmt.Errorf("%w; correct the file, or delete it to have it written afresh", err)
	}
	return *node, nil
}

// writeNode writes a node's folder, with those of kept's settings that still apply.
func (k *Kit) writeNode(site config.MeshSite, member config.Member, kept config.Node) error {
	node := config.Node{
		Site: site.Name, Name: member.Name, Addr: member.Addr, Nodes: site.Members(), Added: site.Added, Installation: site.Installation,
		Rack: cmp.Or(site.Rack(member.Name), kept.Rack), CacheSize: kept.CacheSize, Capacity: kept.Capacity, S3: kept.S3,
	}
	if kept.Addr == member.Addr {
		node.Listen = kept.Listen
	}
	host, _, err := net.SplitHostPort(member.Addr)
	if err != nil {
		return err
	}
	if node.Credentials, err = k.keys.Node(site.Name, member.Name, host); err != nil {
		return err
	}
	if node.Trash, err = site.TrashPeriod(); err != nil {
		return err
	}
	node.Trash = max(node.Trash, kept.Trash)
	for _, other := range k.Mesh.Sites {
		if other.Name != site.Name {
			node.Peers = append(node.Peers, config.Peer{Name: other.Name, Nodes: other.Addresses(), Key: k.keys.SitePublicKey(other.Name), Added: other.Added})
		}
	}
	dir := filepath.Dir(k.NodeConfig(member.Name))
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	defer config.SyncDir(filepath.Dir(dir))
	return node.Save(dir)
}
