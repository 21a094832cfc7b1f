package expiry

import (
	"cmp"
	"context"
	"slices"
	"time"
	"unicode/utf8"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
	"github.com/meshvault/meshvault/internal/wait"
)

const (
	// page is the most snapshots in one reply.
	page = 5000
	// syncTime is how long a request waits for a site that has just started to
	// hear from the others, before the catalog refuses it.
	syncTime = 5 * time.Second
)

func (e *Expiry) serveSnapshots() {
	mux := e.config.Mux
	api.Identify.Handle(mux, e.identify)
	api.Forget.Handle(mux, e.forget)
	api.PreviewForget.Handle(mux, e.previewForget)
	api.Undelete.Handle(mux, e.keeper(e.commands.undelete))
	api.Hold.Handle(mux, e.keeper(e.commands.hold))
	api.Unhold.Handle(mux, e.unhold)
	api.Lock.Handle(mux, e.lock)
	api.Trash.Handle(mux, e.trash)
	api.EmptyTrash.Handle(mux, e.emptyTrash)
}

func (e *Expiry) proposer(command consensus.Command[api.IDs, rpc.Empty], needsSync bool) func(context.Context, *api.IDs) (*rpc.Empty, error) {
	return func(ctx context.Context, req *api.IDs) (*rpc.Empty, error) {
		if len(req.Reason) > api.MaxReason || !utf8.ValidString(req.Reason) {
			return nil, rpc.Errorf(rpc.Invalid, "a reason is text of up to %d bytes", api.MaxReason)
		}
		if err := e.prepare(ctx, req.IDs, needsSync); err != nil {
			return nil, err
		}
		change := &api.IDs{IDs: req.IDs, Lives: req.Lives}
		if e.config.Group.Format() >= 7 {
			change.Reason = req.Reason
		}
		return command.Propose(ctx, e.config.Group, change)
	}
}

// prepare waits a little until this site can decide on some snapshots, or says why it cannot.
func (e *Expiry) prepare(ctx context.Context, ids []record.ID, needsSync bool) error {
	if err := checkCount(len(ids)); err != nil {
		return err
	}
	if err := e.config.Gossip.AwaitCatalog(ctx); err != nil {
		return err
	}
	if err := e.mayDecide(ctx); err != nil {
		return err
	}
	if err := e.requireKnown(ids); err != nil {
		return err
	}
	if needsSync {
		e.awaitSync(ctx, 0)
	}
	return nil
}

// forget passes over snapshots that this site has freed since the command found them, as it may have for an earlier copy of the call.
func (e *Expiry) forget(ctx context.Context, req *api.IDs) (*rpc.Empty, error) {
	err := e.prepare(ctx, req.IDs, false)
	var heard record.Vector
	e.config.Group.Look(func(r kv.Reader) { heard = ledger.Vector(r) })
	freed := rpc.CodeOf(err) == rpc.NotFound && len(req.Lives) > 0 && !slices.ContainsFunc(req.Lives, func(born record.Dot) bool { return !heard.Has(born) })
	if err != nil && !freed {
		return nil, err
	}
	if err := e.checkHostHolds(ctx, req.IDs); err != nil {
		return nil, err
	}
	all, err := e.withTwins(*req)
	if err != nil {
		return nil, err
	}
	return e.commands.forget.Propose(ctx, e.config.Group, all)
}

// withTwins adds the restore points that `bucket points` shows as one with those named.
func (e *Expiry) withTwins(named api.IDs) (_ *api.IDs, err error) {
	lives := e.config.Catalog.Lives
	e.config.Group.Look(func(r kv.Reader) {
		twins := e.config.Catalog.Buckets.Twins(r, named.IDs)
		if len(named.Lives) > 0 && len(twins) > 0 {
			err = lives.Check(r, named.IDs, named.Lives) // A twin's later life would vouch for one of theirs.
			named.Lives = slices.Concat(named.Lives, lives.Latest(r, twins))
		}
		named.IDs = slices.Concat(named.IDs, twins)
	})
	return &named, err
}

// requireKnown is for a command that has found its snapshots at another site.
func (e *Expiry) requireKnown(ids []record.ID) (err error) {
	e.config.Group.Look(func(r kv.Reader) {
		for _, id := range ids {
			if _, known := e.config.Catalog.Snapshots.Lookup(r, id); !known {
				err = rpc.Errorf(rpc.NotFound, "site %s has not heard of snapshot %s, or has freed it", e.config.Catalog.Site, id.Short())
			}
		}
	})
	return err
}

// mayDecide refuses at a site's old machines. They could not take back what they had let go.
func (e *Expiry) mayDecide(ctx context.Context) error {
	return e.config.Group.Read(ctx, e.config.Catalog.Mesh.MaySpeak)
}

func checkCount(n int) error {
	if n == 0 || n > api.MaxIDs {
		return rpc.Errorf(rpc.Invalid, "name from 1 to %d snapshots at a time, not %d", api.MaxIDs, n)
	}
	return nil
}

// awaitSync waits a little for the site to hear from all but some number of members.
func (e *Expiry) awaitSync(ctx context.Context, except int) {
	for deadline := time.Now().Add(syncTime); time.Now().Before(deadline); {
		changed, synced := e.config.Group.Changed(), false
		e.config.Group.Look(func(r kv.Reader) {
			synced = e.config.Catalog.Mesh.Unintroduced(r) == nil && len(e.config.Catalog.Mesh.Unsynced(r)) <= except
		})
		if synced || !wait.Nap(ctx, time.Until(deadline), changed) {
			return
		}
	}
}

func (e *Expiry) identify(ctx context.Context, req *api.IdentifyRequest) (*api.IDs, error) {
	if err := checkCount(len(req.Prefixes)); err != nil {
		return nil, err
	}
	if err := e.config.Gossip.AwaitCatalog(ctx); err != nil {
		return nil, err
	}
	found := &api.IDs{IDs: make([]record.ID, len(req.Prefixes))}
	return found, e.config.Group.Read(ctx, func(r kv.Reader) (err error) {
		for i := 0; i < len(req.Prefixes) && err == nil; i++ {
			found.IDs[i], err = e.identifyOne(r, req.Prefixes[i])
		}
		found.Lives = e.config.Catalog.Lives.Latest(r, found.IDs)
		return err
	})
}

// minPrefix keeps a stray short argument from naming a snapshot.
const minPrefix = 4

func (e *Expiry) identifyOne(r kv.Reader, prefix string) (record.ID, error) {
	var id record.ID
	if len(prefix) < minPrefix {
		return id, rpc.Errorf(rpc.Invalid, "%q is too short for a snapshot ID: give at least %d digits", prefix, minPrefix)
	}
	for entry := range e.config.Catalog.Snapshots.ByPrefix(r, prefix) {
		if !id.IsZero() {
			return id, rpc.Errorf(rpc.Invalid, "several snapshot IDs start with %s: give more digits", prefix)
		}
		id = entry.ID
	}
	if id.IsZero() {
		return id, rpc.Errorf(rpc.NotFound, "site %s knows of no snapshot %.80q: see `meshvault snapshots` and `meshvault trash`",
			e.config.Catalog.Site, prefix)
	}
	return id, nil
}

func (e *Expiry) trash(ctx context.Context, req *api.SnapshotsRequest) (*api.TrashResponse, error) {
	if err := e.config.Gossip.AwaitCatalog(ctx); err != nil {
		return nil, err
	}
	resp := &api.TrashResponse{}
	return resp, e.config.Group.Read(ctx, func(r kv.Reader) error {
		for t := range e.config.Catalog.Trash.After(r, e.config.Trash, req.After) {
			if req.Host != "" && req.Host != t.Snapshot.Host || req.Dataset != "" && req.Dataset != t.Snapshot.Dataset || !rpc.Caller(ctx).Sees(t.Snapshot.Host) {
				continue
			}
			item := describe(t)
			item.Lives = e.config.Catalog.Lives.Of(r, []record.ID{t.ID})
			resp.Snapshots = append(resp.Snapshots, item)
			if len(resp.Snapshots) == page {
				resp.Next = t.Position
				return nil
			}
		}
		return nil
	})
}

func describe(t catalog.Trashed) api.Trashed {
	return api.Trashed{
		Brief: api.BriefOf(t.ID, &t.Snapshot), Tags: append([]string{}, t.Snapshot.Tags...), Released: t.Released, LeftSeconds: t.Left.Seconds(),
		Obstacle: string(t.Obstacle), WaitingFor: append([]string{}, t.WaitingFor...),
	}
}

// stillMeant leaves out the snapshots that have been undeleted or held since the command found them.
// A call that has waited at a paused node must not end the trash period of a later forget.
func (e *Expiry) stillMeant(r kv.Reader, req *api.IDs) []record.ID {
	if len(req.Lives) == 0 {
		return req.IDs
	}
	known := catalog.Spanning(req.Lives)
	return slices.DeleteFunc(slices.Clone(req.IDs), func(id record.ID) bool {
		return slices.ContainsFunc(e.config.Catalog.Lives.Of(r, []record.ID{id}), func(born record.Dot) bool { return !known.Has(born) })
	})
}

// emptyTrash releases snapshots as if this site's trash period were zero. Every
// other obstacle stands, and so does every other site's period.
func (e *Expiry) emptyTrash(ctx context.Context, req *api.IDs) (*api.EmptyTrashResponse, error) {
	if err := checkCount(len(req.IDs)); err != nil {
		return nil, err
	}
	if err := e.mayDecide(ctx); err != nil {
		return nil, err
	}
	c := e.config.Catalog
	// The snapshots may have been forgotten, or undeleted, elsewhere a moment ago.
	if _, err := e.catchUpWithAll(ctx); err != nil {
		return nil, err
	}
	if err := e.checkHostHolds(ctx, req.IDs); err != nil {
		return nil, err
	}
	if err := e.config.Group.Decide(ctx, func(ctx context.Context) (err error) {
		var lives []record.Dot
		e.config.Group.Look(func(r kv.Reader) { lives, err = c.Trash.Expiries(r, e.stillMeant(r, req)) })
		for pass := 0; pass < 2 && err == nil; pass++ { // A job's last copy goes only after the forgotten ones that this site lacks.
			_, err = e.commands.release.Propose(ctx, e.config.Group, &releaseRequest{Lives: lives})
		}
		return err
	}); err != nil {
		return nil, err
	}
	asked, resp := map[record.ID]bool{}, &api.EmptyTrashResponse{}
	for _, id := range req.IDs {
		asked[id] = true
	}
	return resp, e.config.Group.Read(ctx, func(r kv.Reader) error {
		for t := range c.Trash.All(r, 0) {
			if asked[t.ID] && !t.Released {
				t.Obstacle = cmp.Or(t.Obstacle, "its state has changed since this command began")
				resp.Kept = append(resp.Kept, describe(t))
			}
		}
		return nil
	})
}
