package storetest

import (
	"context"
	"io"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"meshvault/internal/site/consensus/consensustest"
	"meshvault/internal/site/packtable"
	"meshvault/internal/site/shard"
	"meshvault/internal/wait"
)

// Disk is a file system whose shard files can be made to hang or fail.
type Disk struct {
	vfs.FS
	// Hang holds up every use of a shard file while it is set.
	Hang atomic.Bool
	// FailWrites and FailReads make those fail with an I/O error.
	FailWrites, FailReads atomic.Bool
	// Reads counts the reads of shard files.
	Reads atomic.Int64

	inner vfs.FS
}

func newDisk(n *consensustest.Node, inner vfs.FS) *Disk {
	d := &Disk{inner: inner}
	d.FS = errorfs.Wrap(inner, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if !strings.Contains(op.Path, "shards/") {
			return nil
		}
		for d.Hang.Load() && n.Running() {
			wait.Sleep(context.Background(), time.Millisecond)
		}
		switch {
		case op.Kind == errorfs.OpFileReadAt:
			if d.Reads.Add(1); d.FailReads.Load() {
				return errorfs.ErrInjected
			}
		case op.Kind == errorfs.OpFileSync && d.FailWrites.Load():
			return errorfs.ErrInjected
		}
		return nil
	}))
	return d
}

// Shards returns the paths of the shard files on the disk.
func (d *Disk) Shards(tb testing.TB) (paths []string) {
	tb.Helper()
	folders, err := d.inner.List("/shards")
	must(tb, err)
	for _, folder := range folders {
		files, err := d.inner.List("/shards/" + folder)
		must(tb, err)
		for _, file := range files {
			paths = append(paths, "/shards/"+folder+"/"+file)
		}
	}
	return paths
}

// Whole returns a pack once its last shard has landed. A write doesn't wait for a slow one.
func (s *Site) Whole(n packtable.Number) (p *packtable.Pack) {
	s.tb.Helper()
	s.Eventually("every shard of a pack", func() bool {
		for _, node := range s.Running() {
			if p = s.Store(node.Index).Pack(n); p == nil || len(p.Shape().Holders) < len(p.Shards) {
				return false
			}
		}
		return true
	})
	return p
}

// Holder returns the index of the node that holds shard i of p.
func (s *Site) Holder(p *packtable.Pack, i int) int {
	s.tb.Helper()
	for _, n := range s.Nodes {
		if n.Group.Self().ID == p.Shards[i].Node {
			return n.Index
		}
	}
	s.tb.Fatalf("no node holds shard %d of pack %d", i, p.Number)
	return -1
}

func shardPath(p *packtable.Pack, i int) string { return "/shards/" + shard.Path(p.Name(i)) }

// Rot flips a byte of shard i of p.
func (s *Site) Rot(p *packtable.Pack, i, offset int) {
	s.tb.Helper()
	s.Edit(p, i, func(file []byte) { file[offset] ^= 0xff })
}

// Edit changes the file of shard i of p in place.
func (s *Site) Edit(p *packtable.Pack, i int, change func(file []byte)) {
	s.tb.Helper()
	f, err := s.Disk(s.Holder(p, i)).inner.OpenReadWrite(shardPath(p, i), vfs.WriteCategoryUnspecified)
	must(s.tb, err)
	file, err := io.ReadAll(f)
	must(s.tb, err)
	change(file)
	_, err = f.WriteAt(file, 0)
	must(s.tb, err)
	must(s.tb, f.Sync())
	must(s.tb, f.Close())
}

// Lose deletes shard i of p behind its node's back.
func (s *Site) Lose(p *packtable.Pack, i int) {
	s.tb.Helper()
	must(s.tb, s.Disk(s.Holder(p, i)).inner.Remove(shardPath(p, i)))
}

func must(tb testing.TB, err error) {
	tb.Helper()
	if err != nil {
		tb.Fatal(err)
	}
}
