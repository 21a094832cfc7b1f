package mesh

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/meshvault/meshvault/test/lab/proc"
)

// Site is one site of a mesh, and the place where its hosts run commands.
type Site struct {
	Index int
	Name  string
	Nodes []*Node
	Place proc.Place
	mesh  *Mesh
}

// NewNode lays out the site's nth node, counting from 1. It doesn't add it to Nodes.
func (s *Site) NewNode(n int, address string) *Node {
	cfg, name := s.mesh.cfg, fmt.Sprintf("%s-%d", s.Name, n)
	node := &Node{
		Site: s, Name: name, Address: address,
		DataDir: filepath.Join(cfg.Dir, "data", name), LogFile: filepath.Join(cfg.LogDir, name+".log"),
	}
	for disk := range cfg.Disks {
		node.Disks = append(node.Disks, fmt.Sprintf("%s.disk%d", node.DataDir, disk+1))
	}
	return node
}

// Twin returns the same site, with its nodes stopped, at a place that has other disks.
// It copies the kit to a new folder, since nodes leave notes in theirs.
func (s *Site) Twin(place proc.Place, kit string) (*Site, error) {
	twin := &Site{Index: s.Index, Name: s.Name, Place: place, mesh: &Mesh{Kit: kit, Profile: s.mesh.Profile, cfg: s.mesh.cfg}}
	for _, n := range s.Nodes {
		twin.Nodes = append(twin.Nodes, &Node{
			Site: twin, Name: n.Name, Address: n.Address, Rack: n.Rack, DataDir: n.DataDir, Disks: n.Disks, LogFile: n.LogFile + ".twin",
		})
	}
	return twin, os.CopyFS(kit, os.DirFS(s.mesh.Kit))
}

// Command returns `meshvault args...` for Place.Run or Place.Start. It adds no
// arguments. The environment names the administrator's profile and a shared
// cache folder, and env (KEY=value) overrides it.
func (s *Site) Command(env []string, args ...string) *exec.Cmd { return s.mesh.command(env, args...) }

// Run runs `meshvault --site NAME --json args...` on a host at this site.
// An exit code is no error: see proc.Place.Run.
func (s *Site) Run(ctx context.Context, env []string, args ...string) (proc.Result, error) {
	return s.Place.Run(ctx, s.Command(env, append([]string{"--site", s.Name, "--json"}, args...)...))
}

// Ask runs a command that must succeed, and decodes its output into reply unless that is nil.
func (s *Site) Ask(ctx context.Context, reply any, args ...string) error {
	r, err := s.Run(ctx, nil, args...)
	if err != nil {
		return err
	}
	if r.Exit != 0 || reply == nil {
		return r.Err()
	}
	if json.Unmarshal(r.Stdout, reply) == nil {
		return nil
	}
	if err := json.Unmarshal(r.LastLine(), reply); err != nil {
		return fmt.Errorf("%v at %s: %w", args, s.Name, err)
	}
	return nil
}

// WaitHealthy waits until the site says that it is healthy. It gives up as soon as one of its nodes crashes.
func (s *Site) WaitHealthy(ctx context.Context) error {
	last := errors.New("no answer")
	for {
		var status struct{ Healthy bool }
		attempt, cancel := context.WithTimeout(ctx, 10*time.Second)
		err := s.Ask(attempt, &status, "status")
		cancel()
		switch {
		case err == nil && status.Healthy:
			return nil
		case err == nil:
			last = errors.New("status says so")
		case ctx.Err() == nil:
			last = err
		}
		for _, node := range s.Nodes {
			if err := node.Crashed(); err != nil {
				return err
			}
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("%s is not healthy (%w): %w", s.Name, last, context.Cause(ctx))
		case <-time.After(100 * time.Millisecond):
		}
	}
}

// Leader returns the node that `status` names as the site's leader.
func (s *Site) Leader(ctx context.Context) (*Node, error) {
	var status struct{ Leader string }
	if err := s.Ask(ctx, &status, "status"); err != nil {
		return nil, err
	}
	for _, node := range s.Nodes {
		if node.Name == status.Leader {
			return node, nil
		}
	}
	return nil, fmt.Errorf("the status of %s names no leader", s.Name)
}
