//go:build linux

package main

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/host/upload"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/trust"
	"github.com/meshvault/meshvault/internal/wait"
)

// patience is how long anything is tried again.
const patience = 10 * time.Minute

var (
	// errSendAgain is no failure: `meshvault backup` would go on by itself.
	errSendAgain = errors.New("the site asked for chunks again")
	// errWrongBase ends the run, since a snapshot that was confirmed is gone or hidden.
	errWrongBase = errors.New("the site does not offer the host's last snapshot as its base")
)

// wholeHost is the paths of every backup.
var wholeHost = [][]byte{[]byte("/")}

// persist tries until it succeeds.
func persist(ctx context.Context, try func() error) error {
	for began := time.Now(); ; {
		err := try()
		if err == nil || errors.Is(err, errWrongBase) || time.Since(began) > patience || !wait.Sleep(ctx, 100*time.Millisecond+time.Since(began)/50) {
			return err
		}
	}
}

// connect returns a connection to a site, and the function that closes it.
func (p *plan) connect(credentials *trust.Credentials, site int) (*client.Site, func()) {
	connection := rpc.NewClient(credentials, rpc.Options{Site: siteNames[site], Dial: p.dialer(site)})
	s := client.New(siteNames[site], connection, p.sites()[site])
	s.Timing = s.Timing.LastResort()
	return s, func() { connection.Close() }
}

// dialer returns a dialer that calls from inside a site, or nil if the usual one will do.
func (p *plan) dialer(site int) rpc.Dialer {
	if p.network == nil {
		return nil
	}
	return func(ctx context.Context, network, address string) (conn net.Conn, err error) {
		err = p.network.At(site, func() (err error) {
			conn, err = new(net.Dialer).DialContext(ctx, network, address)
			return err
		})
		return conn, err
	}
}

func issue(authority *trust.Credentials, host string) (*trust.Credentials, error) {
	key, err := trust.NewKey()
	if err != nil {
		return nil, err
	}
	public, err := key.Public()
	if err != nil {
		return nil, err
	}
	now := time.Now()
	chain, err := authority.Issue(trust.Identity{Role: trust.Host, Name: host, Issued: now, Expires: now.Add(24 * time.Hour)}, public)
	if err != nil {
		return nil, err
	}
	return authority.Adopt(key, chain)
}

// backup makes the calls that `meshvault backup` makes, for files that exist only in memory.
type backup struct {
	*upload.Uploader
	request *api.CommitRequest
	// base is nil in a first backup.
	base *api.SnapshotInfo
	// end must be called last.
	end func()
	// saved is nil until the commit is confirmed.
	saved *api.SnapshotInfo
}

// beginBackup counts in uploaded the chunks that the site confirms.
func beginBackup(ctx context.Context, site *client.Site, host, dataset string, uploaded *atomic.Int64) (*backup, error) {
	request := &api.CommitRequest{Host: host, Dataset: dataset, Key: record.NewKey(), Paths: wholeHost}
	begun, err := client.Call(ctx, site, api.Begin, &api.BeginRequest{Host: host, Dataset: dataset, Key: request.Key, Job: record.JobOf(request.Paths), Afresh: true})
	if err != nil {
		return nil, err
	}
	site.SetLive(begun.Nodes)
	request.Parents, request.Began, request.LastPack = begun.Parents, begun.Began, begun.LastPack
	if begun.Base != nil {
		request.Base = begun.Base.ID
	}
	stopRenewing := site.KeepAlive(ctx, api.RenewRequest{Key: request.Key, Snapshot: request.Base}, begun.Lease)
	uploads, fail := context.WithCancelCause(ctx)
	b := &backup{request: request, base: begun.Base, Uploader: upload.New(uploads, fail, upload.Config{
		Site: site, Host: host, Key: request.Key, Base: request.Base, Counters: &upload.Counters{},
		OnReceipt: func(r api.Receipt) { uploaded.Add(int64(len(r.Names))) },
	})}
	b.end = func() {
		fail(nil)
		if stopRenewing(); b.saved == nil {
			site.Unpin(ctx, request.Key)
		}
	}
	return b, nil
}

// finish makes the root of some entries, and waits until the site has every chunk.
func (b *backup) finish(entries ...*manifest.Entry) (err error) {
	b.request.Root, err = buildRoot(entries, func(n manifest.Node) error {
		b.AddNode(upload.Piece{Chunk: n.Chunk})
		return nil
	})
	return errors.Join(err, b.Finish(b.request))
}

func buildRoot(entries []*manifest.Entry, emit manifest.Emit) (chunk.Name, error) {
	root := manifest.NewDirBuilder(nil, emit)
	for _, e := range entries {
		if err := root.Add(e); err != nil {
			return chunk.Name{}, err
		}
	}
	return root.Finish()
}

func (b *backup) commit(ctx context.Context, tag string) error {
	b.request.Tags = []string{tag}
	reply, err := client.Call(ctx, b.Site, api.Commit, b.request)
	if err != nil {
		return err
	}
	if b.saved = reply.Snapshot; b.saved == nil {
		return errSendAgain
	}
	return nil
}
