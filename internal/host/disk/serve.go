package disk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"strings"
	"syscall"
	"time"

	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/host/browse"
	"github.com/meshvault/meshvault/internal/host/disk/overlay"
	"github.com/meshvault/meshvault/internal/host/fetch"
	"github.com/meshvault/meshvault/internal/nbd"
)

const (
	serveCache = 128 << 20
	// sitePatience is how long a silent site is waited for before the next is asked. Guests give up on a disk after 30 s.
	sitePatience = 5 * time.Second
)

// Server serves an image over NBD.
type Server struct {
	Image
	// Sites are connections that have made no call yet. The first is known to list the snapshot.
	Sites  []*client.Site
	Socket string
	// Overlay is the file for writes. Without one, the disk is read-only.
	Overlay string
	// Ready is called once clients can connect.
	Ready func()
	Warn  func(error)
}

// Run serves until ctx ends. If it returns nil, every write is durable.
func (s *Server) Run(ctx context.Context) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	sources := make([]chunk.Source, len(s.Sites))
	for i, site := range s.Sites {
		site.Timing.Patience = sitePatience
		sources[i] = fetch.Source(site, s.Snapshot)
	}
	src := fetch.NewSites(sources, s.Warn).Steady(ctx, s.Root)
	file, err := s.open(ctx, src, serveCache)
	if err != nil {
		return err
	}
	server := nbd.Server{Disk: saved{file}, Warn: s.Warn}
	if s.Overlay != "" {
		var o *overlay.Overlay
		if o, err = overlay.Open(s.Overlay, s.Snapshot.String()+":"+s.Path, server.Disk); err != nil {
			return err
		}
		defer func() { err = cmp.Or(err, o.Close()) }()
		server.Disk = o
	}
	release, err := fetch.Hold(ctx, s.Sites, s.Snapshot)
	defer release()
	if err != nil {
		return fmt.Errorf("the snapshot can't be kept from being freed: %w", err)
	}
	l, err := listen(ctx, s.Socket)
	if err != nil {
		return err
	}
	s.Ready()
	return server.Serve(ctx, l)
}

// listen makes a socket that only its owner can use. It replaces one that a dead server has left.
func listen(ctx context.Context, path string) (net.Listener, error) {
	if strings.HasPrefix(path, "@") {
		path = "./" + path // or Linux would make a socket that has no file, and is open to all
	}
	if info, err := os.Lstat(path); err == nil {
		conn, err := new(net.Dialer).DialContext(ctx, "unix", path)
		if err == nil {
			_ = conn.Close()
		}
		if info.Mode().Type() != os.ModeSocket || !errors.Is(err, syscall.ECONNREFUSED) {
			return nil, fmt.Errorf("%s is in use; name another socket", path)
		}
		if err := os.Remove(path); err != nil {
			return nil, err
		}
	}
	defer makePrivate()()
	return new(net.ListenConfig).Listen(ctx, "unix", path)
}

// saved is a file as an nbd.Disk.
type saved struct{ file *browse.File }

func (s saved) Size() int64 { return int64(s.file.Size()) }

func (s saved) ReadAt(ctx context.Context, p []byte, offset int64) error {
	_, err := s.file.ReadAt(ctx, p, uint64(offset))
	return err
}

func (s saved) Status(ctx context.Context, from, to int64) (list []nbd.Extent, err error) {
	spans, err := s.file.Spans(ctx, uint64(from), min(uint64(to), uint64(from)+browse.MaxStretch))
	for _, span := range spans {
		x := nbd.Extent{Offset: max(from, int64(span.Offset))}
		if x.Length = min(to, int64(span.Offset+span.Size)) - x.Offset; span.Hole() {
			x.Flags = nbd.Hole | nbd.Zero
		}
		list = nbd.Append(list, x)
	}
	return list, err
}
