package ingest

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
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/gate"
	"github.com/meshvault/meshvault/internal/snapshots/nameset"
)

// commitTries is how often a commit is checked afresh when collection overtakes it, before the host is asked to retry.
const commitTries = 3

var errManyMissing = errors.New("enough chunks are missing to report")

// Outcome is the result of a commit. One field is set.
type Outcome struct {
	Saved record.ID
	// Missing are chunks to upload before the next try.
	Missing []chunk.Name
	// BaseGone says that the backup must begin again.
	BaseGone bool
}

// Commit saves a snapshot if the site has all of it, and every chunk is in the host's base or receipts. Repeated with
// the same key, it finds the first result. It calls approve once the snapshot is found whole, and saves nothing if that fails.
func (in *Service) Commit(ctx context.Context, req *api.CommitRequest, approve func() error) (*Outcome, error) {
	if err := cmp.Or(checkBackup(req.Host, req.Dataset, req.Key, req.Time), checkLabels(req)); err != nil {
		return nil, err
	}
	for tries := 1; ; tries++ {
		outcome, err := in.tryCommit(ctx, req, approve)
		if errors.Is(err, gate.ErrBaseGone) || rpc.CodeOf(err) == rpc.Unavailable && !req.Base.IsZero() && !in.Store.Health.ReadableFor(ctx, req.Host) {
			return &Outcome{BaseGone: true}, nil
		}
		if err == nil && len(outcome.Missing) > 0 {
			return outcome, in.Meter.AllowResend(ctx, usage.Backup{Host: req.Host, Key: req.Key})
		}
		if err == nil {
			return outcome, in.Store.Copies.Settle(ctx)
		}
		if rpc.CodeOf(err) != rpc.Busy || errors.Is(err, errNoTurn) || tries == commitTries {
			return outcome, err
		}
	}
}

func (in *Service) tryCommit(ctx context.Context, req *api.CommitRequest, approve func() error) (*Outcome, error) {
	outcome := &Outcome{}
	var snapshot record.Snapshot
	var baseRoot chunk.Name
	err := in.Group.Read(ctx, func(r kv.Reader) error {
		if outcome.Saved = in.committed(r, req); !outcome.Saved.IsZero() {
			return nil
		}
		base, _ := in.Catalog.Lookup(r, req.Base)
		if !req.Base.IsZero() && (!base.Listed || base.Snapshot.Host != req.Host) {
			return gate.ErrBaseGone
		}
		snapshot, baseRoot = in.draft(r, req), base.Snapshot.Root
		return nil
	})
	if err != nil || !outcome.Saved.IsZero() {
		return outcome, err
	}
	sent := nameset.New(in.Scratch)
	defer sent.Close()
	missing, err := in.receipts(ctx, req, sent)
	if err != nil || len(missing) > 0 {
		return &Outcome{Missing: missing}, err
	}
	inBase := nameset.NewTree(in.Store.Lenient.Nodes(), baseRoot, in.Scratch)
	defer inBase.Close()
	own := &ownNames{nodes: in.Store.Lenient.Nodes(), sent: sent, inBase: inBase, base: baseRoot, root: req.Root}
	var changed uint64
	proof, err := in.checkInTurn(ctx, gate.Check{
		Root: req.Root, Base: req.Base, FromHost: true, After: in.Group.Applied(), // Read has just caught up
		Admit: own.has,
		Found: func(item manifest.Item, held bool) error {
			if !item.Node {
				changed += item.Size
			}
			if !held {
				outcome.Missing = append(outcome.Missing, item.Name)
				if len(outcome.Missing) == api.MaxMissing {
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
		return outcome, nil
	}
	snapshot.Root = req.Root
	reuse := gate.Reuse{Snapshot: &snapshot, Base: req.Base, LastOld: req.LastPack, Proof: proof}
	if err := in.Gate.CheckReuse(ctx, reuse); err != nil { // The next try allows for the damage that it met.
		return nil, err
	}
	if err := approve(); err != nil {
		return nil, err
	}
	return in.save(ctx, req, snapshot, proof, usage.Ending{
		Backup: usage.Backup{Host: req.Host, Key: req.Key}, Changed: changed, Receipted: uint64(sent.Size()), Try: record.NewKey(),
	})
}

// save takes a proven snapshot past the quota and through the gate. In between, the quota takes it for saved.
func (in *Service) save(ctx context.Context, req *api.CommitRequest, snapshot record.Snapshot, proof *gate.Proof, ending usage.Ending) (_ *Outcome, err error) {
	defer func() {
		if err != nil {
			in.Meter.Withdraw(ctx, ending)
		}
	}()
	added, err := in.Meter.Settle(ctx, ending)
	if err != nil {
		// Another try of this commit may have got through meanwhile, and be what has used up the quota.
		outcome := &Outcome{}
		unread := in.Group.Read(ctx, func(r kv.Reader) error {
			outcome.Saved = in.committed(r, req)
			return nil
		})
		if !outcome.Saved.IsZero() {
			return outcome, nil
		}
		return nil, cmp.Or(unread, err)
	}
	id, err := in.Gate.Commit(ctx, snapshot, proof, added)
	if err != nil {
		return nil, err
	}
	return &Outcome{Saved: id}, nil
}

// committed returns the snapshot that an earlier try of a commit has made, or zero.
func (in *Service) committed(r kv.Reader, req *api.CommitRequest) record.ID {
	e, _ := in.Catalog.ByKey(r, req.Key)
	if s := e.Snapshot; e.Listed && s.Host == req.Host && s.Dataset == req.Dataset && s.Root == req.Root {
		return e.ID
	}
	return record.ID{}
}

// draft makes the record of a commit, all but what the catalog fills in.
func (in *Service) draft(r kv.Reader, req *api.CommitRequest) record.Snapshot {
	s := record.Snapshot{
		Host: req.Host, Dataset: req.Dataset, Time: clock.Now(), Key: req.Key, Paths: req.Paths, Tags: req.Tags, Private: req.Private,
		Files: req.Files, Bytes: req.Bytes, Omitted: req.Omitted, Changed: req.Changed, Dropped: req.Dropped, MadeBy: cmp.Or(req.Job, record.JobOf(req.Paths)),
		Busy: req.Busy, Unread: req.Unread, Recipe: req.Recipe, Annotations: annotationsOf(req),
	}
	if !req.Time.IsZero() { // Imported history follows nothing.
		s.Time, s.Imported, s.ImportedAt = req.Time, true, s.Time
		return s
	}
	// A parent must be of the same dataset, or a host could pass its snapshot off as another's successor.
	for _, id := range slices.Compact(slices.SortedFunc(slices.Values(req.Parents), record.ID.Compare)) {
		if e, _ := in.Catalog.Lookup(r, id); e.Snapshot.Host == s.Host && e.Snapshot.Dataset == s.Dataset {
			s.Parents = append(s.Parents, id)
		}
	}
	s.Began, s.Passed = req.Began, in.Catalog.Passed(r, &s)
	if s.Omitted > 0 && !in.followsOnly(r, &s, req.Base) {
		s.Dropped = s.Omitted
	}
	return s
}
