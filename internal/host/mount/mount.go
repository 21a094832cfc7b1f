//go:build linux || darwin

package mount

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/host/browse"
	"github.com/meshvault/meshvault/internal/host/fetch"
)

const (
	cacheSize = 56 << 20
	// keptNodes is how many entries the kernel may remember undisturbed. It comes to hold twice as many.
	keptNodes = 8192
	// maxHanding bounds the reads that are handing over other files. Each may wait for
	// another read of those, so together they must not fill the kernel's twelve places.
	maxHanding = 8
	// Snapshots never change, so the kernel may remember what is in them.
	treeTimeout = time.Hour
	// listTimeout is how long a new snapshot may take to appear.
	listTimeout = 5 * time.Second
)

// filesystem is what all the nodes of a mount share.
type filesystem struct {
	Config
	// lifetime ends with the mount.
	lifetime     context.Context
	cache        *fetch.Cache
	window       browse.Window
	handing      chan struct{}
	owner        fuse.Owner
	inodeEvictor *inodeEvictor
	answers      answers
	// admitted has, by folder and name, the snapshots at other sites to which a "latest" has led.
	admitted sync.Map

	mu     sync.Mutex
	index  index
	given  givenNames
	listed time.Time
}

// Serve mounts the snapshots, and serves them until ctx ends or they are unmounted.
func Serve(ctx context.Context, cfg Config) error {
	return serveWith(ctx, cfg, newInodeEvictor(keptNodes))
}

func serveWith(ctx context.Context, cfg Config, f *inodeEvictor) error {
	if info, err := os.Stat(cfg.Dir); err != nil || !info.IsDir() {
		return fmt.Errorf("the mount point %s must be an existing folder", cfg.Dir)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	fsys := &filesystem{
		Config: cfg, lifetime: ctx, cache: fetch.NewCache(cacheSize), handing: make(chan struct{}, maxHanding),
		owner: *fuse.CurrentOwner(), inodeEvictor: f, given: givenNames{}, answers: answers{byFolder: map[string]answer{}},
	}
	if _, err := fsys.snapshots(ctx); err != nil {
		return err
	}
	opts := &fs.Options{NullPermissions: true, MountOptions: fuse.MountOptions{
		Name: "meshvault", FsName: "meshvault", Options: []string{"ro"}, AllowOther: cfg.AllowOther,
		DirectMount: os.Geteuid() == 0, MaxWrite: 1 << 20, DisableSplice: true,
	}}
	if cfg.AllowOther {
		// The kernel must then hold others to the recorded owners, modes and ACLs.
		opts.Options = append(opts.Options, "default_permissions")
		opts.EnableAcl = true
	}
	root := &menu{fsys: fsys, path: "/"}
	server, err := fs.Mount(cfg.Dir, root, opts)
	if err != nil {
		return fmt.Errorf("mount %s: %w (it needs FUSE: the fuse3 package on Linux, macFUSE on macOS)", cfg.Dir, err)
	}
	f.root = &root.Inode
	var sweeping sync.WaitGroup
	sweeping.Go(func() { f.run(ctx) })
	// A sweep may be waiting in the kernel for a request, so it must end while those are still served.
	defer sweeping.Wait()
	defer cancel()
	cfg.Ready()
	unmounted := make(chan struct{})
	go func() {
		server.Wait()
		close(unmounted)
	}()
	select {
	case <-unmounted:
		return nil
	case <-ctx.Done():
	}
	// Unmount comes second, since it keeps trying for a while if the mount is busy.
	if detach(cfg.Dir) == nil || server.Unmount() == nil {
		return nil
	}
	return fmt.Errorf("%s is still in use; unmount it when it no longer is", cfg.Dir)
}

// errno turns the error of a request into its reply.
func (fsys *filesystem) errno(ctx context.Context, err error) syscall.Errno {
	switch {
	case err == nil:
		return fs.OK
	case errors.Is(err, manifest.ErrNotFound):
		return syscall.ENOENT
	case ctx.Err() != nil:
		return syscall.EINTR
	case fsys.lifetime.Err() == nil:
		fsys.Warn(err)
	}
	return syscall.EIO
}
