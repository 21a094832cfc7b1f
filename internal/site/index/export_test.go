package index

import (
	"context"
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/meshvault/meshvault/internal/site/roster"
)

// Newcomer returns a second, empty index for x's node, which has taken on its partitions. It does nothing by itself.
func (x *Index) Newcomer() (*Index, error) {
	y := &Index{Config: x.Config, advanced: make(chan struct{})}
	y.FS = vfs.NewMem()
	if err := y.open(); err != nil {
		return nil, err
	}
	return y, y.reassign(new(assignment))
}

// CopyFrom asks a node for all incomplete partitions.
func (x *Index) CopyFrom(ctx context.Context, n *roster.Node) error {
	was, _, _ := x.current()
	return x.copyFrom(ctx, n, was.Filling, was)
}

// Advance indexes the next packs.
func (x *Index) Advance(ctx context.Context) error {
	_, err := x.advance(ctx, false)
	return err
}

// GiveUpAndTakeOn releases all partitions, and takes them on again.
func (x *Index) GiveUpAndTakeOn() error {
	var a assignment
	err := x.reassign(&a)
	clear(a.sets)
	return errors.Join(err, x.reassign(&a), x.reassign(new(assignment)))
}
