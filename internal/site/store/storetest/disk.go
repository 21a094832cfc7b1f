package storetest

import (
	"errors"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/meshvault/meshvault/internal/site/consensus/consensustest"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/shard"
)

// Disk is a file system whose shard files can be made to hang or fail.
type Disk struct {
	vfs.FS
	// Hang holds up every use of a shard file while it is set. Some uses hold a
	// mutex, so a test that lets time pass meanwhile must run on the real clock.
	Hang Hang
	// FailWrites and FailReads make those fail with an I/O error.
	FailWrites, FailReads atomic.Bool
	// Reads counts the reads of shard files.
	Reads atomic.Int64

	inner  vfs.FS
	shards *shard.Store
}

// Hang is a flag that can be waited for.
type Hang struct{ ended atomic.Pointer[chan struct{}] }

// Store begins or ends the hang.
func (h *Hang) Store(hangs bool) {
	if hangs {
		h.ended.CompareAndSwap(nil, new(make(chan struct{})))
	} else if ended := h.ended.Swap(nil); ended != nil {
		close(*ended)
	}
}

func newDisk(n *consensustest.Node, inner vfs.FS) *Disk {
	d := &Disk{inner: inner}
	d.FS = errorfs.Wrap(inner, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if !strings.Contains(op.Path, "shards/") {
			return nil
		}
		if ended := d.Hang.ended.Load(); ended != nil {
			select {
			case <-*ended:
			case <-n.Killed():
			}
		}
		switch {
		case op.Kind == errorfs.OpFileReadAt:
			d.Reads.Add(1)
			if d.FailReads.Load() {
				return errorfs.ErrInjected
			}
		case (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData) && d.FailWrites.Load():
			return errorfs.ErrInjected
		}
		return nil
	}))
	return d
}

// Shards returns the names of the shards on the disk, but for those that are dropped.
func (d *Disk) Shards(tb testing.TB) (names []string) {
	tb.Helper()
	for bucket := range shard.Buckets {
		held, _, err := d.shards.List(bucket)
		if !errors.Is(err, shard.ErrStarting) {
			must(tb, err)
		}
		for n := range held {
			names = append(names, n.String())
		}
	}
	return names
}

// Whole returns a pack once its last shard has landed. A write doesn't wait for a slow one.
func (s *Site) Whole(n packtable.Number) (p *packtable.Pack) {
	s.tb.Helper()
	s.Eventually("every shard of a pack", func() bool {
		for _, node := range s.Running() {
			if p = s.Store(node.Index).Table.Pack(n); p == nil || len(p.Shape().Holders) < len(p.Shards) {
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

// Rot flips a byte of shard i of p.
func (s *Site) Rot(p *packtable.Pack, i, offset int) {
	s.tb.Helper()
	s.Edit(p, i, func(file []byte) { file[offset] ^= 0xff })
}

// Edit changes shard i of p in place.
func (s *Site) Edit(p *packtable.Pack, i int, change func(data []byte)) {
	s.tb.Helper()
	d := s.Disk(s.Holder(p, i))
	Editor(s.tb, d.shards, p, i)(d.inner, change)
}

// Editor returns what changes shard i of p behind its node's back, on the node's file system or a copy.
func Editor(tb testing.TB, holder *shard.Store, p *packtable.Pack, i int) func(vfs.FS, func(data []byte)) {
	tb.Helper()
	path, offset, err := holder.Locate(p.Name(i))
	must(tb, err)
	return func(fs vfs.FS, change func(data []byte)) {
		tb.Helper()
		f, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		must(tb, err)
		data := make([]byte, p.Code().ShardSize())
		_, err = f.ReadAt(data, offset)
		must(tb, err)
		change(data)
		_, err = f.WriteAt(data, offset)
		must(tb, errors.Join(err, f.Sync(), f.Close()))
	}
}

// Erase overwrites a shard with zeros.
func Erase(data []byte) { clear(data) }

// Lose erases shard i of p behind its node's back.
func (s *Site) Lose(p *packtable.Pack, i int) {
	s.tb.Helper()
	s.Edit(p, i, Erase)
}

func must(tb testing.TB, err error) {
	tb.Helper()
	if err != nil {
		tb.Fatal(err)
	}
}
