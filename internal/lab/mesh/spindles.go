package mesh

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"

	"meshvault/internal/lab/proc"
	"meshvault/internal/lab/spindle"
)

// mountSpindles gives each node the disk that the configuration asks for.
func (m *Mesh) mountSpindles(ctx context.Context) error {
	if m.cfg.Spindles == "" {
		return nil
	}
	help, err := proc.Here().Succeed(ctx, m.command(nil, "serve", "--help"))
	if err != nil {
		return err
	}
	for _, node := range m.Nodes() {
		if node.Spindle, err = spindle.New(ctx, filepath.Join(m.cfg.Dir, "data", node.Name+".spindle"), m.cfg.SpindleSize); err != nil {
			return err
		}
		folder := filepath.Join(node.Spindle.Dir, "meshvault")
		switch {
		case m.cfg.Spindles == "all":
			node.DataDir = folder
		case bytes.Contains(help.Stdout, []byte("--disk")):
			node.Disks = []string{folder}
		default: // the first release, with which others are compared, has a fixed folder for its shards
			err = errors.Join(os.Mkdir(folder, 0o700), os.Mkdir(node.DataDir, 0o700), os.Symlink(folder, filepath.Join(node.DataDir, "shards")))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// Wipe empties all of the node's folders. The node must be down.
func (n *Node) Wipe() error {
	link := filepath.Join(n.DataDir, "shards")
	linked, _ := os.Readlink(link)
	err := os.RemoveAll(n.DataDir)
	for _, disk := range n.Disks {
		err = errors.Join(err, os.RemoveAll(disk))
	}
	if linked != "" {
		err = errors.Join(err, os.RemoveAll(linked), os.Mkdir(linked, 0o700), os.Mkdir(n.DataDir, 0o700), os.Symlink(linked, link))
	}
	return err
}
