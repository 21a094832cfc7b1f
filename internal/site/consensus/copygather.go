package consensus

import (
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/statefile"
	"github.com/meshvault/meshvault/internal/wait"
)

// If every data folder is empty, a node whose copy is damaged reads the other nodes' files together with its own.
var (
	listCopies = rpc.Method[rpc.Empty, []copyRange]{Path: "/consensus/copies/list", Allow: rpc.SiteNodes}
	readCopy   = rpc.Method[copyRange, copyBytes]{Path: "/consensus/copies/read", Allow: rpc.SiteNodes, MaxBytes: 2 * mostCopyBytes}
)

const mostCopyBytes = 1 << 20

// Copies says where a node keeps its copies of the state.
type Copies struct {
	// Files returns those of any lineage. With an error, it returns those that it could list.
	Files  func() ([]statefile.File, error)
	Secret [32]byte
}

type copyRange struct {
	Path           string
	Offset, Length int64
}

type copyBytes struct {
	Bytes []byte
	// Fault is the disk's error, which is no failure of the call.
	Fault string
}

func (c *Copies) serve(mux *rpc.Mux) {
	if c == nil {
		return
	}
	listCopies.Handle(mux, func(context.Context, *rpc.Empty) (*[]copyRange, error) {
		var all []copyRange
		files, _ := c.Files() // This node has logged what it can't read.
		for _, f := range files {
			_ = f.With(func(file *io.SectionReader) error {
				all = append(all, copyRange{Path: f.Path, Length: file.Size()})
				return nil
			})
		}
		return &all, nil
	})
	readCopy.Handle(mux, func(_ context.Context, r *copyRange) (*copyBytes, error) {
		files, _ := c.Files()
		i := slices.IndexFunc(files, func(f statefile.File) bool { return f.Path == r.Path })
		if i < 0 || r.Length < 0 || r.Length > mostCopyBytes {
			return nil, rpc.Errorf(rpc.Invalid, "that is no part of a copy of the site's state")
		}
		reply := &copyBytes{Bytes: make([]byte, r.Length)}
		if err := files[i].With(func(file *io.SectionReader) error { _, err := file.ReadAt(reply.Bytes, r.Offset); return err }); err != nil {
			return &copyBytes{Fault: err.Error()}, nil
		}
		return reply, nil
	})
}

// gathering reads other nodes' files, one call at a time.
type gathering struct {
	g *Group
	// failure is the first call that failed. A reader takes that for damage, so what it found does not count.
	failure error
}

type remoteFile struct {
	*gathering
	addr, path string
}

func (f remoteFile) ReadAt(buf []byte, offset int64) (n int, _ error) {
	ctx, cancel := context.WithTimeout(f.g.ctx, time.Minute)
	defer cancel()
	for n < len(buf) && f.failure == nil {
		length := min(len(buf)-n, mostCopyBytes)
		reply, err := readCopy.Call(ctx, f.g.cfg.Client, f.addr, &copyRange{f.path, offset + int64(n), int64(length)})
		if f.failure = err; err != nil {
			break
		} else if len(reply.Bytes) != length {
			return n, errors.New(reply.Fault)
		}
		n += copy(buf[n:], reply.Bytes)
	}
	return n, f.failure
}

func (t *gathering) filesOf(p Peer) (files []statefile.File) {
	ctx, cancel := context.WithTimeout(t.g.ctx, time.Minute)
	defer cancel()
	listed, err := listCopies.Call(ctx, t.g.cfg.Client, p.Addr, &rpc.Empty{})
	if err != nil {
		if rpc.CodeOf(err) != rpc.Unsupported {
			t.failure = err
		}
		return nil
	}
	for _, r := range *listed {
		files = append(files, statefile.File{Path: r.Path + " on " + p.Name, With: func(read func(*io.SectionReader) error) error {
			return read(io.NewSectionReader(remoteFile{t, p.Addr, r.Path}, 0, r.Length))
		}})
	}
	return files
}

// gatherCopies has the files of some nodes read together, unless that is under way.
func (g *Group) gatherCopies(heard map[string]hello) {
	alone := g.copy.Load()
	if alone == nil || !alone.damaged || alone.gathering.Swap(true) {
		return
	}
	go func() { // It is no worker, since a disk may hang.
		t := &gathering{g: g}
		files, _ := g.cfg.Copies.Files() // seekCopy has logged that.
		for name, h := range heard {
			if name != g.cfg.Self.Name {
				files = append(files, t.filesOf(h.Peer)...)
			}
		}
		found, err := g.findCopy(files, statefile.Stamp{})
		if err = errors.Join(err, t.failure); err != nil && g.ctx.Err() == nil {
			g.cfg.Log.Error("can't put the site's state together from the copies of all nodes", "error", err)
		}
		if t.failure != nil {
			wait.Sleep(g.ctx, time.Second)
			alone.gathering.Store(false)
			return
		}
		if found.Copy == nil {
			found = &foundCopy{Copy: alone.Copy, members: alone.members, epochs: alone.epochs}
		}
		g.copy.CompareAndSwap(alone, found)
	}()
}
