package config

import (
	"cmp"
	"crypto/ed25519"
	"encoding/hex"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/trust"
)

// DefaultCache is the memory that a node spends on caches.
const DefaultCache = 256 << 20

// credentialsFile lies beside node.toml.
const credentialsFile = "credentials.pem"

// Node is node.toml and the credentials beside it. Its lists are how the node
// first finds the others; afterwards the site and the catalog know better.
type Node struct {
	Site, Name string
	// Addr is where the others reach this node.
	Addr string
	// Listen is the address for rpc.Listen. It is Addr unless the file sets it.
	Listen string
	// Rack names what may fail together with this node, if anything is known to.
	Rack string
	// Nodes are the site's founding nodes. A node that is not among them joins.
	Nodes []Member
	// Added means that this site joined a running mesh.
	Added bool
	// Installation is the site's MeshSite.Installation when this was written.
	Installation int64
	// Peers are the other sites.
	Peers []Peer
	Trash time.Duration
	// CacheSize is in bytes.
	CacheSize int64
	// Capacity limits the bytes that this node stores. Zero means the whole disk.
	Capacity int64
	// Disks are the absolute paths of the folders for shards. They come from the command line.
	Disks []string
	S3    S3

	Credentials *trust.Credentials
	// Dir is the folder from which LoadNode read it.
	Dir string
}

// Member is a node of the same site.
type Member struct {
	Name string `toml:"name"`
	Addr string `toml:"address"`
}

// Peer is another site.
type Peer struct {
	Name  string
	Nodes []string
	Key   ed25519.PublicKey
	// Added means that it is not one of the mesh's founding sites.
	Added bool
}

// Joins reports whether this node was added to a running site.
func (n *Node) Joins() bool {
	return !slices.ContainsFunc(n.Nodes, func(m Member) bool { return m.Name == n.Name })
}

type nodeFile struct {
	Format       int        `toml:"format"`
	Site         string     `toml:"site"`
	Name         string     `toml:"name"`
	Addr         string     `comment:"Where other machines reach this node. Add listen = \"IP:PORT\" to bind another." toml:"address"`
	Listen       string     `toml:"listen,omitempty"`
	Rack         string     `toml:"rack,omitempty"`
	Trash        string     `comment:"How long an expired snapshot can be undeleted. Keep it equal on the site's nodes." toml:"trash"`
	Cache        string     `comment:"Memory for caches. Add capacity = \"8TB\" to use less than the whole disk." toml:"cache"`
	Capacity     string     `toml:"capacity,omitempty"`
	Added        bool       `toml:"added,omitempty"`
	Installation int64      `toml:"rebuilt,omitempty"`
	S3           S3         `toml:"s3,omitempty"`
	Nodes        []Member   `toml:"node"`
	Peers        []peerFile `toml:"peer,omitempty"`
}

type peerFile struct {
	Site
	Key   string `toml:"key"`
	Added bool   `toml:"added,omitempty"`
}

// Save writes node.toml and the credentials into a folder that exists.
func (n *Node) Save(dir string) error {
	credentials, err := n.Credentials.Marshal()
	if err != nil {
		return err
	}
	if err := WriteFile(filepath.Join(dir, credentialsFile), credentials); err != nil {
		return err
	}
	file := nodeFile{
		Format: format, Site: n.Site, Name: n.Name, Addr: n.Addr, Rack: n.Rack, Added: n.Added, Installation: n.Installation, Nodes: n.Nodes, S3: n.S3,
		Trash: Duration(n.Trash).String(), Cache: Size(cmp.Or(n.CacheSize, DefaultCache)).String(),
	}
	if n.Listen != n.Addr {
		file.Listen = n.Listen
	}
	if n.Capacity != 0 {
		file.Capacity = Size(n.Capacity).String()
	}
	for _, peer := range n.Peers {
		file.Peers = append(file.Peers, peerFile{Site{peer.Name, peer.Nodes}, hex.EncodeToString(peer.Key), peer.Added})
	}
	return writeTOML(filepath.Join(dir, "node.toml"), "A Meshvault node. Keep "+credentialsFile+" beside this file, and secret.", file)
}

// ReadNode reads and checks node.toml alone. The result has no Credentials.
func ReadNode(path string) (*Node, error) {
	var file nodeFile
	if err := ReadTOML(path, &file); err != nil {
		return nil, err
	}
	n, err := file.parse()
	if err != nil {
		return nil, inFile(path, err)
	}
	return n, nil
}

// LoadNode reads and checks node.toml and the credentials beside it.
func LoadNode(path string) (*Node, error) {
	n, err := ReadNode(path)
	if err != nil {
		return nil, err
	}
	n.Dir = filepath.Dir(path)
	credentialsPath := filepath.Join(n.Dir, credentialsFile)
	text, err := ReadText(credentialsPath)
	if err != nil {
		return nil, err
	}
	if n.Credentials, err = trust.ParseNode(text, n.certifiedNames()...); err != nil {
		return nil, inFile(credentialsPath, err)
	}
	if id := n.Credentials.Identity(); id.Site != n.Site || id.Name != n.Name {
		return nil, fmt.Errorf("%s is for node %s of %s, but %s belongs to %s of %s", path, n.Name, n.Site, credentialsPath, id.Name, id.Site)
	}
	return n, nil
}

func (f *nodeFile) parse() (*Node, error) {
	trash, cache, capacity := Duration(DefaultTrash), Size(DefaultCache), Size(0)
	if err := cmp.Or(
		checkFormat(f.Format), CheckAddr(f.Addr), f.S3.check(),
		setIfGiven("trash", f.Trash, &trash), setIfGiven("cache", f.Cache, &cache), setIfGiven("capacity", f.Capacity, &capacity),
	); err != nil {
		return nil, err
	}
	if f.Rack != "" {
		if err := CheckRack(f.Rack); err != nil {
			return nil, err
		}
	}
	n := &Node{
		Site: f.Site, Name: f.Name, Addr: f.Addr, Listen: cmp.Or(f.Listen, f.Addr), Rack: f.Rack, Nodes: f.Nodes, Added: f.Added, Installation: f.Installation,
		Trash: time.Duration(trash), CacheSize: int64(cache), Capacity: int64(capacity), S3: f.S3,
	}
	sites := []Site{{Name: f.Site}}
	names := map[string]bool{}
	for _, node := range f.Nodes {
		if err := trust.CheckName(node.Name); err != nil {
			return nil, err
		}
		if names[node.Name] {
			return nil, fmt.Errorf("two nodes are called %s", node.Name)
		}
		names[node.Name] = true
		sites[0].Nodes = append(sites[0].Nodes, node.Addr)
	}
	for _, peer := range f.Peers {
		key, err := hex.DecodeString(peer.Key)
		if err != nil || len(key) != ed25519.PublicKeySize {
			return nil, errors.New("the key of peer " + peer.Name + " is damaged")
		}
		sites = append(sites, peer.Site)
		n.Peers = append(n.Peers, Peer{peer.Name, peer.Nodes, key, peer.Added})
	}
	return n, checkSites(sites)
}
