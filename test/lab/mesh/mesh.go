// Package mesh runs a mesh of real meshvault processes and drives it through
// the command line alone, as an operator would.
package mesh

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/meshvault/meshvault/test/lab/links"
	"github.com/meshvault/meshvault/test/lab/proc"
)

// Config describes a mesh.
type Config struct {
	Program string         // the meshvault program
	Dir     string         // for the kit, the nodes' data and the hosts' caches; see proc.Scratch
	LogDir  string         // for the nodes' logs; Dir/logs if empty
	Network *links.Network // nil runs everything on loopback, which needs no privileges
	Sites   int            // the network's, or else 4, if zero
	Nodes   int            // at each site; 3 if zero
	Unborn  int            // how many of the last sites are only laid out, for `site add`
	Trash   string         // as in mesh.toml; the program's default if empty
	Env     []string       // KEY=value for every node and command
	Places  []proc.Place   // of the sites, in place of Network and Sites
	Disks   int            // how many folders each node gets with --disk
	Racks   int            // over how many racks each site's nodes are dealt; none are named if zero
	Lossy   bool           // allows Node.Lose, given a Network

	// Addresses, if set, are those of each site's nodes in a mesh that Dir already holds. See Reopen.
	Addresses [][]string

	// StartTimeout is how long the mesh may take to become healthy; a minute if zero.
	StartTimeout time.Duration

	// TrashAt, if it is set, gives each site a trash period of its own.
	TrashAt func(site int) string

	Spindles    string // what each node keeps on a spindle of its own: "", "shards" or "all"
	SpindleSize int64
}

// Mesh is a running mesh.
type Mesh struct {
	Sites   []*Site // in the order of the network's sites
	Kit     string  // the folder that init wrote
	Profile string  // the administrator's profile
	cfg     Config
}

// Start runs init, starts every node, and returns once every site is healthy.
func Start(ctx context.Context, cfg Config) (*Mesh, error) {
	m, err := lay(cfg)
	if err != nil {
		return nil, err
	}
	file := filepath.Join(m.cfg.Dir, "mesh.toml")
	if err := os.WriteFile(file, []byte(m.description()), 0o600); err != nil {
		return nil, err
	}
	if _, err := m.Sites[0].Place.Succeed(ctx, m.command(nil, "init", file, "--out", m.Kit)); err != nil {
		return nil, err
	}
	err = m.mountSpindles(ctx)
	for _, site := range m.founders() {
		for _, node := range site.Nodes {
			err = cmp.Or(err, node.Start())
		}
	}
	if err == nil {
		ctx, cancel := context.WithTimeout(ctx, cmp.Or(cfg.StartTimeout, time.Minute))
		defer cancel()
		err = m.WaitHealthy(ctx)
	}
	if err != nil {
		m.Close()
		return nil, err
	}
	return m, nil
}

// Reopen returns the mesh that an earlier Start has left in Dir, with its nodes stopped.
func Reopen(cfg Config) (*Mesh, error) { return lay(cfg) }

// lay fills in the defaults and gives every node its name, address and folders.
func lay(cfg Config) (_ *Mesh, err error) {
	if cfg.Program, err = FindProgram(cfg.Program); err != nil {
		return nil, err
	}
	if cfg.Network != nil {
		cfg.Sites = cfg.Network.Sites()
	}
	cfg.Sites, cfg.Nodes = cmp.Or(cfg.Sites, 4), cmp.Or(cfg.Nodes, 3)
	cfg.LogDir = cmp.Or(cfg.LogDir, filepath.Join(cfg.Dir, "logs"))
	if err := errors.Join(os.MkdirAll(cfg.Dir, 0o700), os.MkdirAll(cfg.LogDir, 0o700)); err != nil {
		return nil, err
	}
	kit := filepath.Join(cfg.Dir, "kit")
	m := &Mesh{Kit: kit, Profile: filepath.Join(kit, "admin.profile"), cfg: cfg}
	if cfg.Places == nil {
		cfg.Places = proc.Places(cfg.Network, cfg.Sites)
	}
	for index, place := range cfg.Places {
		site := &Site{Index: index, Name: SiteName(index), Place: place, mesh: m}
		addresses, err := place.FreeAddresses(cfg.Nodes)
		if err != nil {
			return nil, err
		}
		if cfg.Addresses != nil {
			addresses = cfg.Addresses[index]
		}
		for i, address := range addresses {
			node := site.NewNode(i+1, address)
			if cfg.Racks > 0 {
				node.Rack = fmt.Sprint("rack-", i%cfg.Racks+1)
			}
			site.Nodes = append(site.Nodes, node)
		}
		m.Sites = append(m.Sites, site)
	}
	return m, nil
}

// FindProgram returns the absolute path of the meshvault program.
func FindProgram(name string) (string, error) {
	if info, err := os.Stat(name); err == nil && !info.IsDir() {
		return filepath.Abs(name)
	}
	program, err := exec.LookPath(name)
	if err != nil {
		return "", fmt.Errorf("%w: build it with `go build ./cmd/meshvault`, and name it with --meshvault", err)
	}
	return filepath.Abs(program)
}

// SiteName returns the name of the site with the given index.
func SiteName(index int) string {
	if names := []string{"hamburg", "newark", "santos", "singapore"}; index < len(names) {
		return names[index]
	}
	return fmt.Sprintf("site%d", index)
}

func (m *Mesh) founders() []*Site { return m.Sites[:len(m.Sites)-m.cfg.Unborn] }

// description returns mesh.toml.
func (m *Mesh) description() string {
	var b strings.Builder
	for _, site := range m.founders() {
		fmt.Fprintf(&b, "[[site]]\nname = %q\nnodes = [\n", site.Name)
		for _, node := range site.Nodes {
			fmt.Fprintf(&b, "  %q,\n", node.Address)
		}
		b.WriteString("]\n")
		if m.cfg.Racks > 0 {
			b.WriteString("racks = [")
			for _, node := range site.Nodes {
				fmt.Fprintf(&b, "%q, ", node.Rack)
			}
			b.WriteString("]\n")
		}
		trash := m.cfg.Trash
		if m.cfg.TrashAt != nil {
			trash = m.cfg.TrashAt(site.Index)
		}
		if trash != "" {
			fmt.Fprintf(&b, "trash = %q\n", trash)
		}
	}
	return b.String()
}

func (m *Mesh) command(env []string, args ...string) *exec.Cmd {
	cmd := exec.Command(m.cfg.Program, args...)
	cmd.Env = append(os.Environ(), "MESHVAULT_PROFILE="+m.Profile, "XDG_CACHE_HOME="+filepath.Join(m.cfg.Dir, "cache"))
	cmd.Env = append(append(cmd.Env, m.cfg.Env...), env...)
	return cmd
}

// Nodes returns the nodes of all sites.
func (m *Mesh) Nodes() (nodes []*Node) {
	for _, site := range m.Sites {
		nodes = append(nodes, site.Nodes...)
	}
	return nodes
}

// WaitHealthy waits until every founding site says that it is healthy.
func (m *Mesh) WaitHealthy(ctx context.Context) error {
	for _, site := range m.founders() {
		if err := site.WaitHealthy(ctx); err != nil {
			return err
		}
	}
	return nil
}

// Crashed returns an error for every node that has ended without being told to.
func (m *Mesh) Crashed() (err error) {
	for _, node := range m.Nodes() {
		err = errors.Join(err, node.Crashed())
	}
	return err
}

// Close kills every node. Their files stay, but for those on spindles.
func (m *Mesh) Close() {
	for _, node := range m.Nodes() {
		node.Kill()
		if node.Spindle != nil {
			_ = node.Spindle.Close() // what stays mounted makes the work folder's removal fail, which is reported
		}
	}
}
