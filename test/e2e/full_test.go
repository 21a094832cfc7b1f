//go:build linux

package e2e

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

// smallDisks moves a site's nodes to empty file systems of 128 MiB.
func (w *world) smallDisks(site *mesh.Site) {
	w.destroy(site.Nodes...)
	for _, n := range site.Nodes {
		w.check(os.Mkdir(n.DataDir, 0o700))
		if err := unix.Mount("meshvault-test", n.DataDir, "tmpfs", 0, "size=128m"); err != nil {
			w.t.Skipf("can't mount a small disk: %v", err)
		}
		w.t.Cleanup(func() { w.check(unix.Unmount(n.DataDir, unix.MNT_DETACH)) })
	}
	w.heal(site)
}

func hogOf(n *mesh.Node) string { return filepath.Join(n.DataDir, "hog") }

// fill has a stranger's file take the last byte of the nodes' disks.
func (w *world) fill(nodes ...*mesh.Node) {
	for _, n := range nodes {
		hog, err := os.OpenFile(hogOf(n), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
		w.check(err)
		if _, err := hog.Write(make([]byte, 128<<20)); !errors.Is(err, unix.ENOSPC) {
			w.t.Fatalf("filling a disk: %v", err)
		}
		w.check(hog.Close())
	}
}

func TestDisksFilledByAStranger(t *testing.T) {
	w := start(t, 1, 3)
	site := w.Sites[0]
	w.smallDisks(site)
	w.backup(site)

	w.fill(site.Nodes...)
	w.change(1 << 20)
	w.refused(site, "is full", "backup", w.source, "--host", "web")
	w.refused(site, "only after every site's trash period", "backup", w.source, "--host", "web")
	w.verify(site)
	kill(site.Nodes...)
	w.heal(site)
	w.verify(site)

	// A node with nothing left to give up waits, says why, and can still be stopped.
	first := site.Nodes[0]
	for _, n := range site.Nodes[1:] {
		w.check(os.Remove(hogOf(n)))
	}
	w.awaitStatus(site, "room on two nodes", func(s *api.SiteStatus) bool { return len(s.Warnings) <= 1 })
	w.eventually("the node to run out", func() bool {
		w.takeLastSpace(first)
		w.backup(site)
		log, err := os.ReadFile(first.LogFile)
		w.check(err)
		return bytes.Contains(log, []byte("its disk is full"))
	})
	w.awaitProblem(site, "its disk is full")
	w.verify(site)
	w.check(first.Crashed())
	first.Stop()
	w.check(first.Start())

	w.check(os.Remove(hogOf(first)))
	w.heal(site)
	w.verify(site)
}

func TestADrainSaysThatItWaitsForRoom(t *testing.T) {
	w := start(t, 1, 4)
	site := w.Sites[0]
	w.smallDisks(site)
	w.change(8 << 20)
	w.backup(site)
	w.heal(site)
	leaving, others := site.Nodes[0], site.Nodes[1:]
	w.fill(others...)
	w.awaitStatus(site, "three full nodes", func(s *api.SiteStatus) bool { return len(s.Warnings) >= len(others) })
	w.refused(site, "more room", "node", "drain", leaving.Name)
	leaving.Stop() // The drain of a node that is down is never refused.
	w.awaitProblem(site, leaving.Name+" is down")
	w.check(site.Command(nil, "node", "drain", leaving.Name).Run())
	w.check(leaving.Start())
	w.awaitProblem(site, "a drain waits")

	said, err := os.Create(filepath.Join(t.TempDir(), "stderr"))
	w.check(err)
	defer said.Close()
	drain := site.Command(nil, "node", "drain", leaving.Name, "--wait")
	drain.Stderr = said
	w.check(drain.Start())
	context.AfterFunc(w.ctx, func() { _ = drain.Process.Kill() }) // It has usually ended.
	w.eventually("the drain to say why it waits", func() bool {
		text, err := os.ReadFile(said.Name())
		w.check(err)
		return bytes.Contains(text, []byte("there is no room on")) && bytes.Contains(text, []byte(others[0].Name))
	})
	for _, n := range others {
		w.check(os.Remove(hogOf(n)))
	}
	w.check(drain.Wait())
	w.verify(site)
}

// takeLastSpace fills a node's disk, after taking its headroom and what its log has allocated ahead.
func (w *world) takeLastSpace(n *mesh.Node) {
	w.check(os.RemoveAll(filepath.Join(n.DataDir, "headroom")))
	logs, err := filepath.Glob(filepath.Join(n.DataDir, "consensus", "*.log"))
	w.check(err)
	n.Pause()
	defer n.Resume()
	for _, path := range logs {
		if info, err := os.Stat(path); err == nil {
			w.check(os.Truncate(path, info.Size()))
		}
	}
	w.fill(n)
}
