// Package node runs one storage node. It owns the data folder and the port, and
// wires the parts together. It holds no rules of its own.
package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/meshvault/meshvault/internal/budget"
	"github.com/meshvault/meshvault/internal/buffer"
	"github.com/meshvault/meshvault/internal/config"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/rpc/spool"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/headroom"
	"github.com/meshvault/meshvault/internal/site/shard"
	"github.com/meshvault/meshvault/internal/wait"
)

// Run serves a node from a data folder until ctx ends, and then returns nil.
func Run(ctx context.Context, cfg *config.Node, dir string, log *slog.Logger) error {
	lock, err := claimDir(dir, cfg)
	if err != nil {
		return fmt.Errorf("data folder %s: %w", dir, err)
	}
	defer lock.Close()
	defer profileOnSignals(cfg.Name, log)()

	reserve := headroom.Reserve(vfs.Default, filepath.Join(dir, headroomDir), log)
	ended := make(chan error, 1)
	go func() { ended <- serveAfresh(ctx, cfg, dir, reserve, log) }()
	var look <-chan time.Time
	for stopping := ctx.Done(); ; {
		select {
		case err := <-ended:
			return err
		case err := <-reserve.Failed():
			if headroom.IsFull(err) {
				return fmt.Errorf("the storage under data folder %s is full, and has lost a write: %w; free some space there, and start the node again", dir, err)
			}
			return fmt.Errorf("the disk of data folder %s has failed: %w; give the node an empty folder on a sound one, and the site will fill it", dir, err)
		case <-stopping:
			stopping, look = nil, time.Tick(time.Second)
		case <-look:
			// A write that waits for space can't be called off. Leaving it is as safe as a crash.
			if reserve.Err() != nil {
				log.Warn("stopping without closing the databases, since the disk is full")
				return nil
			}
		}
	}
}

// restartPause keeps a fault that every start meets from making the node spin.
const restartPause = time.Second

// serveAfresh serves, and starts again if the map of the shards is damaged. It does so as an
// empty node if the disk's history is not the site's, or its copy of the state is damaged.
func serveAfresh(ctx context.Context, cfg *config.Node, dir string, reserve *headroom.Headroom, log *slog.Logger) error {
	for {
		reason := serve(ctx, cfg, dir, reserve, log)
		switch {
		case errors.Is(reason, consensus.ErrRemoved):
			return fmt.Errorf("%w; to bring it back, run: meshvault node add %s %s --site %s --kit KIT", reason, cfg.Name, cfg.Addr, cfg.Site)
		case errors.Is(reason, shard.ErrMapDamaged):
			log.Warn("starting again, to rebuild the map of the shards from the disks", "reason", reason)
			if !wait.Sleep(ctx, restartPause) {
				return nil
			}
			continue
		case !errors.Is(reason, consensus.ErrDiverged) && !errors.Is(reason, consensus.ErrDamaged):
			return reason
		}
		aside, err := setAside(vfs.Default, dir)
		if err != nil {
			return fmt.Errorf("%w, and setting it aside failed: %w", reason, err)
		}
		log.Warn("starting again as an empty node; delete the old data once the site is healthy",
			"reason", reason, "old_data", aside)
	}
}

// node is what the parts share, and the means to stop them in order.
type node struct {
	cfg     *config.Node
	dir     string
	reserve *headroom.Headroom
	log     *slog.Logger
	mux     *rpc.Mux
	client  *rpc.Client // for calls inside the site
	group   *consensus.Group
	// mapDamage is shard.Store.MapDamage.
	mapDamage <-chan error
	// balancerChecked is when a balancer last asked for its health, or nil.
	balancerChecked atomic.Pointer[time.Time]

	loops   []func(context.Context)
	closers []func() error
}

// run has loop called once the node is wired. It must return when its context ends.
func (n *node) run(loop func(context.Context)) { n.loops = append(n.loops, loop) }

// onClose has f called, in reverse order, when all loops and handlers have returned.
func (n *node) onClose(f func() error) { n.closers = append(n.closers, f) }

func (n *node) close() (err error) {
	for _, f := range slices.Backward(n.closers) {
		err = errors.Join(err, f())
	}
	return err
}

func serve(ctx context.Context, cfg *config.Node, dir string, reserve *headroom.Headroom, log *slog.Logger) (err error) {
	listener, err := rpc.Listen(ctx, cfg.Listen)
	if err != nil {
		return err
	}
	defer listener.Close()
	n := &node{cfg: cfg, dir: dir, reserve: reserve, log: log, mux: rpc.NewMux(cfg.Credentials, cfg.Addr, log)}
	n.mux.Memory.Resize(budget.Node + spentCache(cfg))
	n.mux.Spool = spool.New(dir, func() int64 {
		usage, _ := vfs.Default.GetDiskUsage(dir) // If it fails, nothing counts as free.
		return int64(usage.AvailBytes)
	})
	if ownsHeap.Load() {
		defer buffer.WatchMemory(n.mux.Memory)()
	}
	n.client = rpc.NewClient(cfg.Credentials, rpc.Options{Site: cfg.Site, Local: n.mux})
	defer n.client.Close()
	defer func() { err = errors.Join(err, n.close()) }()
	if err := n.wire(); err != nil {
		return err
	}

	// The parts outlive ctx, so that the node can hand over first.
	life, stop := context.WithCancelCause(context.WithoutCancel(ctx))
	var parts sync.WaitGroup
	defer n.leave(ctx)
	defer parts.Wait()
	defer stop(nil)
	parts.Go(func() { stop(n.mux.Serve(life, listener)) })
	for _, loop := range n.loops {
		parts.Go(func() { loop(life) })
	}
	parts.Go(func() {
		if n.group.WaitReady(life) == nil {
			log.Info("ready", "position", n.group.Applied())
		}
	})
	log.Info("listening", "address", listener.Addr().String(), "data", dir)

	select {
	case <-life.Done():
		return fmt.Errorf("serve %s: %w", cfg.Listen, context.Cause(life))
	case <-n.group.Done():
		return n.group.Err()
	case err := <-n.mapDamage:
		n.handOver(life)
		return err
	case <-ctx.Done():
		log.Info("stopping")
		n.handOver(life)
		return nil
	}
}
