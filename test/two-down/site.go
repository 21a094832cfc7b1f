package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

// link decides which program runs from now on.
func (b *bench) link(program string) error {
	path, err := mesh.FindProgram(program)
	name := filepath.Join(b.work, "meshvault")
	return errors.Join(err, os.RemoveAll(name), os.Symlink(path, name))
}

func (b *bench) upgrade(ctx context.Context) error {
	if b.earlier == "" {
		return nil
	}
	if err := b.prepare(ctx); err != nil {
		return err
	}
	err := errors.Join(b.eachNode(func(n *mesh.Node) error { n.Stop(); return nil }), b.link(b.program),
		b.eachNode(func(n *mesh.Node) error { return n.Start() }), b.mesh.WaitHealthy(ctx))
	if err != nil || !b.move {
		return err
	}
	began := time.Now()
	err = errors.Join(b.backUp(ctx, "moving"), b.playNights(ctx, "moving", b.nights-1),
		b.await(ctx, func(s *api.SiteStatus) bool { return s.Storage.MovingPacks == 0 }))
	fmt.Printf("the packs have moved over after %.1f s\n", time.Since(began).Seconds())
	return err
}

func (b *bench) eachNode(do func(*mesh.Node) error) error {
	var group errgroup.Group
	for _, n := range b.mesh.Nodes() {
		group.Go(func() error { return do(n) })
	}
	return group.Wait()
}

func (b *bench) status(ctx context.Context) (*api.SiteStatus, error) {
	var s api.SiteStatus
	return &s, b.site.Ask(ctx, &s, "status")
}

func (b *bench) await(ctx context.Context, holds func(*api.SiteStatus) bool) error {
	for ctx.Err() == nil {
		if s, err := b.status(ctx); err == nil && holds(s) {
			break
		}
		time.Sleep(100 * time.Millisecond)
	}
	return ctx.Err()
}

func countDown(s *api.SiteStatus) (down int) {
	for _, n := range s.Nodes {
		if n.Version == "" {
			down++
		}
	}
	return down
}

// expendable returns nodes without which the site keeps its leader and most of its voters. The voters come first.
func (b *bench) expendable(s *api.SiteStatus) []*mesh.Node {
	var voters, others []*mesh.Node
	for _, n := range s.Nodes {
		node := b.site.Nodes[slices.IndexFunc(b.site.Nodes, func(m *mesh.Node) bool { return m.Name == n.Name })]
		if !n.Voter {
			others = append(others, node)
		} else if n.Name != s.Leader {
			voters = append(voters, node)
		}
	}
	return append(voters[:len(voters)/2], others...)
}
