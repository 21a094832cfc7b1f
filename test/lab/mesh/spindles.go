package mesh

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"os"
	"path/filepath"
	"time"

	"github.com/meshvault/meshvault/test/lab/proc"
	"github.com/meshvault/meshvault/test/lab/spindle"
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
		default:
			if err := node.linkShards(ctx, folder); err != nil {
				return err
			}
		}
	}
	return nil
}

// linkShards serves comparisons with the first release, whose shards have a fixed folder.
// That may be a link, but only once the node has claimed its data folder.
func (n *Node) linkShards(ctx context.Context, folder string) error {
	shards := filepath.Join(n.DataDir, "shards")
	if err := n.Start(); err != nil {
		return err
	}
	for _, err := os.Stat(shards); err != nil; _, err = os.Stat(shards) {
		if err := cmp.Or(ctx.Err(), n.Crashed()); err != nil {
			return err
		}
		time.Sleep(10 * time.Millisecond)
	}
	n.Stop()
	return errors.Join(os.RemoveAll(shards), os.Mkdir(folder, 0o700), os.Symlink(folder, shards))
}

// Wipe empties all of the node's folders. The node must be down.
func (n *Node) Wipe(ctx context.Context) error {
	linked, _ := os.Readlink(filepath.Join(n.DataDir, "shards"))
	err := os.RemoveAll(n.DataDir)
	for _, disk := range n.Disks {
		err = errors.Join(err, os.RemoveAll(disk))
	}
	if linked != "" {
		err = errors.Join(err, os.RemoveAll(linked), n.linkShards(ctx, linked))
	}
	return err
}
