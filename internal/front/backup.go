package front

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/meshvault/meshvault/internal/admin/usage"
	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/clock"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/pin"
	"github.com/meshvault/meshvault/internal/snapshots/gate"
	"github.com/meshvault/meshvault/internal/trust"
)

// commitTries is how often a commit is checked afresh when collection overtakes it, before the host is asked to retry.
const commitTries = 3

var errManyMissing = errors.New("enough chunks are missing to report")

// checkBackup refuses a backup that the caller may not make, or whose names are unsafe.
func checkBackup(ctx context.Context, host, dataset string, key record.Key) error {
	if _, err := ownHost(ctx, host); err != nil {
		return err
	}
	if err := trust.CheckName(host); err != nil {
		return rpc.Errorf(rpc.Invalid, "host: %w", err)
	}
	if err := trust.CheckName(dataset); err != nil {
		return rpc.Errorf(rpc.Invalid, "dataset: %w", err)
	}
	if key.IsZero() {
		return rpc.Errorf(rpc.Invalid, "a backup needs a key")
	}
	return nil
}

func (f *front) begin(ctx context.Context, req *api.BeginRequest) (*api.BeginResponse, error) {
	started := clock.Now().Add(-req.Elapsed)
	if err := cmp.Or(checkBackup(ctx, req.Host, req.Dataset, req.Key), checkDate(ctx, req.Time)); err != nil {
		return nil, err
	}
	if req.OnePass { // It must learn now of a full site, and not have its uploads dropped as copies of what is damaged.
		if err := cmp.Or(f.Store.Room(ctx), f.Store.Review(ctx)); err != nil {
			return nil, err
		}
	}
	opening := gate.Opening{Host: req.Host, Dataset: req.Dataset, Key: req.Key, Afresh: req.Afresh}
	f.Group.Look(func(r kv.Reader) {
		opening.Prefer = cmp.Or(f.sameJob(r, &record.Snapshot{Host: req.Host, Dataset: req.Dataset, MadeBy: req.Job}, req.Prefer), req.Prefer)
		if _, known := f.Catalog.Lookup(r, req.Prefer); req.Unconfirmed || !known && !req.Prefer.IsZero() {
			opening.Overtake = clock.Now()
		}
		opening.Follow = f.Catalog.Credible(r, req.LastOrder, clock.Now())
	})
	opened, err := f.Gate.Begin(ctx, opening)
	if err != nil {
		return nil, err
	}
	base := f.describeID(opened.Base)
	if base != nil && !f.Store.ReadableFor(ctx, base.Snapshot.Host) {
		base = nil // The host sends everything, and the site stores again what is out of reach.
	}
	if req.OnePass && base != nil {
		unsure := f.Gate.CheckReuse(ctx, gate.Reuse{Snapshot: &base.Snapshot, Base: base.ID}) != nil
		f.Group.Look(func(r kv.Reader) {
			if unsure || !f.Store.SoundFor(r, base.Snapshot.Host) {
				base = nil // The commit might ask for some of it again.
			}
		})
	}
	var began uint64
	f.Group.Look(func(r kv.Reader) {
		if began = f.Catalog.NextOrder(r); req.Elapsed > 0 {
			began = f.Catalog.FirstOrder(r, req.Host, started, clock.Now())
		}
	})
	return &api.BeginResponse{
		Base: base, Parents: opened.Parents, Began: began, Nodes: f.liveNodes(), Sites: f.sites(), Lease: pin.Lease, LastPack: f.Store.Summary().Last,
		// A lone site searches for no deltas, and a quota goes by the bytes as they come.
		TakesRaw: f.Replicator.HasPeers() && !f.Meter.HasQuota(req.Host),
	}, nil
}

func (f *front) renew(ctx context.Context, req *api.RenewRequest) (*api.RenewResponse, error) {
	if !req.Snapshot.IsZero() {
		if _, err := f.listed(ctx, req.Snapshot); err != nil {
			return nil, err
		}
	}
	_, err := pin.Renew.Propose(ctx, f.Group, &pin.Pin{Key: req.Key, Snapshot: req.Snapshot})
	return &api.RenewResponse{Lease: pin.Lease, Nodes: f.liveNodes(), Sites: f.sites()}, err
}

func (f *front) sites() (sites []api.SiteNodes) {
	f.Group.Look(func(r kv.Reader) { sites = f.Catalog.Addresses(r) })
	return sites
}

func (f *front) end(ctx context.Context, req *api.EndRequest) (*rpc.Empty, error) {
	return pin.End.Propose(ctx, f.Group, &[]pin.Pin{{Key: req.Key}})
}

func (f *front) commit(ctx context.Context, req *api.CommitRequest) (*api.CommitResponse, error) {
	if err := cmp.Or(checkBackup(ctx, req.Host, req.Dataset, req.Key), checkDate(ctx, req.Time), checkLabels(req)); err != nil {
		return nil, err
	}
	for tries := 1; ; tries++ {
		resp, err := f.tryCommit(ctx, req)
		if errors.Is(err, gate.ErrBaseGone) || rpc.CodeOf(err) == rpc.Unavailable && !req.Base.IsZero() && !f.Store.ReadableFor(ctx, req.Host) {
			return &api.CommitResponse{BaseGone: true}, nil
		}
		if err == nil && len(resp.Missing) > 0 {
			return resp, f.Meter.Doubt(ctx, usage.Backup{Host: req.Host, Key: req.Key})
		}
		if rpc.CodeOf(err) != rpc.Busy || tries == commitTries {
			return resp, err
		}
	}
}

func (f *front) tryCommit(ctx context.Context, req *api.CommitRequest) (*api.CommitResponse, error) {
	resp := &api.CommitResponse{}
	var snapshot record.Snapshot
	var baseRoot chunk.Name
	err := f.Group.Read(ctx, func(r kv.Reader) error {
		if resp.Snapshot = f.committed(r, req); resp.Snapshot != nil {
			return nil
		}
		base, _ := f.Catalog.Lookup(r, req.Base)
		if !req.Base.IsZero() && (!base.Listed || base.Snapshot.Host != req.Host) {
			return gate.ErrBaseGone
		}
		snapshot, baseRoot = f.draft(r, req), base.Snapshot.Root
		return nil
	})
	if err != nil || resp.Snapshot != nil {
		return resp, err
	}
	sent := newFingerprintSet(f.Scratch)
	defer sent.close()
	missing, err := f.receipts(ctx, req, sent)
	if err != nil || len(missing) > 0 {
		return &api.CommitResponse{Missing: missing}, err
	}
	inBase := newTreeSet(f.Store.Nodes(), baseRoot, f.Scratch)
	defer inBase.close()
	var changed uint64
	proof, err := f.Gate.Check(ctx, gate.Check{
		Root: req.Root, Base: req.Base, After: f.Group.Applied(), // Read has just caught up
		Admit: func(ctx context.Context, name chunk.Name) (bool, error) {
			if has, err := sent.has(name); has || err != nil {
				return has, err
			}
			return inBase.has(ctx, name)
		},
		Found: func(item manifest.Item, held bool) error {
			if !item.Node {
				changed += item.Size
			}
			if !held {
				resp.Missing = append(resp.Missing, item.Name)
				if len(resp.Missing) == api.MaxMissing {
					return errManyMissing
				}
			}
			return nil
		},
	})
	if err != nil && !errors.Is(err, errManyMissing) {
		return nil, err
	}
	if proof == nil {
		return resp, nil
	}
	snapshot.Root = req.Root
	reuse := gate.Reuse{Snapshot: &snapshot, Base: req.Base, LastOld: req.LastPack, Proof: proof}
	if err := f.Gate.CheckReuse(ctx, reuse); err != nil { // The next try allows for the damage that it met.
		return nil, err
	}
	if err := f.ClaimName(ctx, req.Host); err != nil {
		return nil, err
	}
	return f.save(ctx, req, snapshot, proof, usage.Ending{
		Backup: usage.Backup{Host: req.Host, Key: req.Key}, Changed: changed, Receipted: uint64(sent.size()), Try: record.NewKey(),
	})
}

// save takes a proven snapshot past the quota and through the gate. In between, the quota takes it for saved.
func (f *front) save(ctx context.Context, req *api.CommitRequest, snapshot record.Snapshot, proof *gate.Proof, ending usage.Ending) (_ *api.CommitResponse, err error) {
	defer func() {
		if err != nil {
			f.Meter.Withdraw(ctx, ending)
		}
	}()
	added, err := f.Meter.Settle(ctx, ending)
	if err != nil {
		// Another try of this commit may have got through meanwhile, and be what has used up the quota.
		resp := &api.CommitResponse{}
		unread := f.Group.Read(ctx, func(r kv.Reader) error {
			resp.Snapshot = f.committed(r, req)
			return nil
		})
		if resp.Snapshot != nil {
			return resp, nil
		}
		return nil, cmp.Or(unread, err)
	}
	id, err := f.Gate.Commit(ctx, snapshot, proof, added)
	if err != nil {
		return nil, err
	}
	return &api.CommitResponse{Snapshot: f.describeID(id)}, nil
}

// committed returns the snapshot that an earlier try of a commit has made, or nil.
func (f *front) committed(r kv.Reader, req *api.CommitRequest) *api.SnapshotInfo {
	e, _ := f.Catalog.ByKey(r, req.Key)
	if s := e.Snapshot; e.Listed && s.Host == req.Host && s.Dataset == req.Dataset && s.Root == req.Root {
		return new(f.describe(r, e))
	}
	return nil
}

// draft makes the record of a commit, all but what the catalog fills in.
func (f *front) draft(r kv.Reader, req *api.CommitRequest) record.Snapshot {
	s := record.Snapshot{
		Host: req.Host, Dataset: req.Dataset, Time: clock.Now(), Key: req.Key, Paths: req.Paths, Tags: req.Tags, Private: req.Private,
		Files: req.Files, Bytes: req.Bytes, Omitted: req.Omitted, Changed: req.Changed, Dropped: req.Dropped, MadeBy: cmp.Or(req.Job, record.JobOf(req.Paths)),
	}
	if !req.Time.IsZero() { // Imported history follows nothing.
		s.Time, s.Imported, s.ImportedAt = req.Time, true, s.Time
		return s
	}
	// A parent must be of the same dataset, or a host could pass its snapshot off as another's successor.
	for _, id := range slices.Compact(slices.SortedFunc(slices.Values(req.Parents), record.ID.Compare)) {
		if e, _ := f.Catalog.Lookup(r, id); e.Snapshot.Host == s.Host && e.Snapshot.Dataset == s.Dataset {
			s.Parents = append(s.Parents, id)
		}
	}
	s.Began, s.Passed = req.Began, f.Catalog.Passed(r, &s)
	return s
}

// await answers when enough sites list the snapshot, or after api.AwaitPoll.
func (f *front) await(ctx context.Context, req *api.AwaitRequest) (*api.AwaitResponse, error) {
	if _, err := f.listed(ctx, req.ID); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, api.AwaitPoll)
	defer cancel()
	resp := &api.AwaitResponse{}
	var members []string
	for version, replaying := uint64(0), true; ; {
		changed := f.Group.Changed()
		f.Group.View(func(r kv.Reader, _ consensus.Position) {
			if v := f.Catalog.Version(r); v != version || replaying {
				e, _ := f.Catalog.Lookup(r, req.ID)
				version, resp.Sites, members = v, e.Sites, f.Catalog.MemberNames(r)
				if !slices.Contains(members, f.Catalog.Site) { // It has yet to hear that it was added.
					members = append(members, f.Catalog.Site)
				}
				replaying = f.Catalog.Replaying(r) // The mesh may have members that the site has forgotten.
			}
		})
		if req.Sites < 0 || req.Sites > len(members) && !replaying {
			return nil, rpc.Errorf(rpc.Invalid, "can't wait for %d sites: the mesh has %d", req.Sites, len(members))
		}
		resp.Done = len(resp.Sites) >= req.Sites
		if req.Sites == 0 {
			resp.Done = !replaying && !slices.ContainsFunc(members, func(site string) bool { return !slices.Contains(resp.Sites, site) })
		}
		if resp.Done {
			return resp, nil
		}
		select {
		case <-ctx.Done():
			return resp, nil
		case <-changed:
		}
	}
}

// sameJob returns the snapshot that a backup of this job should build on. Two jobs may
// share a dataset, and the dataset's newest is then the other's as often as not.
func (f *front) sameJob(r kv.Reader, s *record.Snapshot, preferred record.ID) record.ID {
	if e, _ := f.Catalog.Lookup(r, preferred); e.Visible() && e.Snapshot.Host == s.Host && e.Snapshot.Dataset == s.Dataset {
		return preferred
	}
	for e := range f.Catalog.Dataset(r, s.Host, s.Dataset) {
		if e.Visible() && e.Snapshot.Job() == s.Job() {
			return e.ID
		}
	}
	return record.ID{}
}
