// Package front serves hosts and operators: it checks who may do what, passes backups
// to package ingest, and hands snapshots out. It keeps no state that matters, so any call may go to any node.
package front

import (
	"cmp"
	"context"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/ingest"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/store"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/members"
	"github.com/meshvault/meshvault/internal/snapshots/detect"
	"github.com/meshvault/meshvault/internal/snapshots/nameset"
	"github.com/meshvault/meshvault/internal/trust"
)

// Config is what a node gives its front.
type Config struct {
	Group       *consensus.Group
	Store       *store.Chunks
	Catalog     *catalog.Catalog
	Detector    *detect.Detector
	Ingest      *ingest.Service
	Trees       *nameset.Cache
	Mux         *rpc.Mux
	Credentials *trust.Credentials
	// ClaimName is access.Service.ClaimName.
	ClaimName func(ctx context.Context, host string) error
	// Confirm is gossip.Gossip.Confirm.
	Confirm func(ctx context.Context, sites []string, patience time.Duration) catalog.Counted
	// Outage is repair.Repair.Outage.
	Outage func() (why string, total bool)
	// Began, unless nil, is told of each backup that begins.
	Began func(context.Context, *api.BeginRequest)
	// Scratch is a folder on the node's disk, for files that have no name.
	Scratch string
}

type front struct {
	Config
	aheads walks
}

// Serve adds the calls of package api for backups and snapshots to the Mux.
func Serve(c Config) {
	f := &front{Config: c}
	api.Ping.Handle(c.Mux, func(context.Context, *rpc.Empty) (*api.PingResponse, error) {
		problem := f.Group.Blocked()
		resp := &api.PingResponse{Ready: problem == "", Problem: problem}
		f.Group.Look(func(r kv.Reader) { resp.Fences = members.AnyFence(r) })
		return resp, nil
	})
	c.Mux.Readiness(func() bool { return f.Group.Blocked() == "" })
	c.Mux.Screen(f.screen)
	handle(f, api.AskFence, f.askFence)
	handle(f, api.Begin, f.begin)
	handle(f, api.Upload, explainNodesDown(f, f.upload))
	handle(f, api.Signatures, f.signatures)
	handle(f, api.Commit, explainNodesDown(f, f.commit))
	handle(f, api.Await, f.await)
	handle(f, api.AwaitVerdict, f.awaitVerdict)
	handle(f, api.Renew, f.renew)
	handle(f, api.End, f.end)
	handle(f, api.Snapshots, withVerdicts(f, f.vouchedSnapshots))
	handle(f, api.Resolve, withVerdicts(f, f.resolve))
	handle(f, api.ListJobs, withVerdicts(f, f.listJobs))
	handle(f, api.FindLatest, withVerdicts(f, f.findLatest))
	handle(f, api.Completeness, f.completeness)
	handle(f, api.Read, explainNodesDown(f, explainOutage(f, f.read)))
	handle(f, api.Prepare, f.prepare)
	handle(f, api.Ahead, explainNodesDown(f, explainOutage(f, f.ahead)))
	handle(f, api.SeedKey, f.seedKey)
	handle(f, api.SeedTrash, f.seedTrash)
	handle(f, api.SeedOmitted, f.seedOmitted)
}

// handle serves a method only while the node keeps up with its site.
func handle[Req, Resp any](f *front, m rpc.Method[Req, Resp], handler func(context.Context, *Req) (*Resp, error)) {
	m.Handle(f.Mux, func(ctx context.Context, req *Req) (*Resp, error) {
		if !f.Group.KeepsUp() {
			return nil, rpc.Errorf(rpc.Unavailable, "%s cannot serve: %s", f.Group.Self().Name, f.Group.Blocked())
		}
		resp, err := handler(ctx, req)
		if rpc.CodeOf(err) == rpc.NotFound { // A site's old machines lack what the new ones have.
			err = cmp.Or(f.maySpeak(), err)
		}
		return resp, err
	})
}

func (f *front) maySpeak() (err error) {
	f.Group.Look(func(r kv.Reader) { err = f.Catalog.Mesh.MaySpeak(r) })
	return err
}

// ownHost returns the host that a call is about. A caller may name only one that it sees,
// and a host means itself if it names none.
func ownHost(ctx context.Context, host string) (string, error) {
	caller := rpc.Caller(ctx)
	switch {
	case host != "" && !caller.Sees(host):
		return "", rpc.Errorf(rpc.Denied, "%s may not act for host %.80q", caller, host)
	case caller.Role == trust.Host:
		return caller.Name, nil
	}
	return host, nil
}

// mayKnow reports whether the caller may learn that the snapshot exists.
func mayKnow(ctx context.Context, e catalog.Entry) bool {
	return rpc.Caller(ctx).Sees(e.Snapshot.Host)
}

// listed returns a snapshot that is whole at this site. To a host, another
// host's snapshot looks like one that does not exist.
func (f *front) listed(ctx context.Context, id record.ID) (e catalog.Entry, err error) {
	look := func(r kv.Reader) error {
		if e, _ = f.Catalog.Snapshots.Lookup(r, id); !e.Listed() || !mayKnow(ctx, e) {
			return rpc.Errorf(rpc.NotFound, "site %s does not list snapshot %s", f.Catalog.Site, id.Short())
		}
		return nil
	}
	f.Group.View(func(r kv.Reader, _ consensus.Position) { err = look(r) })
	if err != nil {
		err = f.Group.Read(ctx, look)
	}
	return e, err
}

func (f *front) liveNodes() (addrs []string) {
	for _, m := range f.Group.Current() {
		addrs = append(addrs, m.Addr)
	}
	return addrs
}
