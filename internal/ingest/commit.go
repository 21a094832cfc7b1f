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
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/members"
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
// the same key, it confirms the first snapshot afresh. It calls approve once the snapshot is found whole, and saves nothing if that fails.
func (in *Service) Commit(ctx context.Context, req *api.CommitRequest, approve func() error) (*Outcome, error) {
	if err := cmp.Or(checkBackup(req.Host, req.Dataset, req.Key, req.Time), checkLabels(req)); err != nil {
		return nil, err
	}
	if len(req.Receipts) > 0 { // An unchanged host has sent the other sites nothing.
		in.Replicator.Ending(req.Key)
	}
	for tries := 1; ; tries++ {
		outcome, err := in.tryCommit(ctx, req, approve)
		if errors.Is(err, gate.ErrBaseGone) || rpc.CodeOf(err) == rpc.Unavailable && !req.Base.IsZero() && !in.Store.Health.ReadableFor(ctx, req.Host) {
			return &Outcome{BaseGone: true}, nil
		}
		if err == nil && len(outcome.Missing) > 0 {
			return outcome, in.Meter.AllowResend(ctx, usage.Backup{Host: req.Host, Key: req.Key})
		}
		if err == nil || rpc.CodeOf(err) != rpc.Busy || errors.Is(err, errNoTurn) || tries == commitTries {
			return outcome, err
		}
	}
}

func (in *Service) tryCommit(ctx context.Context, req *api.CommitRequest, approve func() error) (*Outcome, error) {
	outcome := &Outcome{}
	var first catalog.Entry
	var snapshot record.Snapshot
	var baseRoot chunk.Name
	err := in.Group.Read(ctx, func(r kv.Reader) error {
		if first = in.committed(r, req); first.Listed() || first.Expired() {
			return gate.Unexpired(&first)
		}
		base, _ := in.Catalog.Lookup(r, req.Base)
		if !req.Base.IsZero() && (!base.Listed() || base.Snapshot.Host != req.Host) {
			return gate.ErrBaseGone
		}
		snapshot, baseRoot = in.draft(r, req), base.Snapshot.Root
		return nil
	})
	if err != nil {
		return nil, err
	}
	if first.Listed() {
		return in.repeat(ctx, &first)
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
			return outcome.note(item, held)
		},
	})
	if err != nil && !errors.Is(err, errManyMissing) {
		return nil, err
	}
	if proof == nil {
		return outcome, nil
	}
	snapshot.Root = req.Root
	reuse := gate.Reuse{Snapshot: &snapshot, Base: req.Base, LastOld: req.LastPack, Key: req.Key, Proof: proof}
	return in.save(ctx, req, reuse, approve, usage.Ending{
		Backup: usage.Backup{Host: req.Host, Key: req.Key}, Changed: changed, Receipted: uint64(sent.Size()), Try: record.NewKey(),
	})
}

// note takes what the gate has found of a chunk.
func (o *Outcome) note(item manifest.Item, held bool) error {
	if !held {
		o.Missing = append(o.Missing, item.Name)
	}
	if len(o.Missing) == api.MaxMissing {
		return errManyMissing
	}
	return nil
}

// save takes a proven snapshot through the gate. From the charge on, the quota takes it for saved.
func (in *Service) save(ctx context.Context, req *api.CommitRequest, reuse gate.Reuse, approve func() error, ending usage.Ending) (*Outcome, error) {
	var id record.ID
	var added record.Added
	var charged bool
	var refusal error
	err := in.Gate.Confirm(ctx, gate.Write{
		Host: req.Host, Reuse: reuse,
		Charge: func() error {
			if err := approve(); err != nil {
				return err
			}
			charged = true
			added, refusal = in.Meter.Settle(ctx, ending)
			return refusal
		},
		Propose: func(c gate.Claim) (err error) {
			id, err = in.Gate.Commit(ctx, *reuse.Snapshot, c, added)
			return err
		},
	})
	if charged && id.IsZero() {
		in.Meter.Withdraw(ctx, ending)
	}
	if err != nil && refusal == nil {
		return nil, err
	}
	var first catalog.Entry
	if err == nil { // The log answers with an earlier try's snapshot, even if that has another tree than the proven one.
		in.Group.Look(func(r kv.Reader) { first, _ = in.Catalog.Lookup(r, id) })
		if first.Snapshot.Root == req.Root {
			return &Outcome{Saved: id}, nil
		}
		err = gate.ErrOvertaken
	} else if unread := in.Group.Read(ctx, func(r kv.Reader) error {
		first = in.committed(r, req) // Another try may have got through meanwhile, and be what has used up the quota.
		return nil
	}); unread != nil {
		return nil, unread
	}
	if !first.Listed() {
		return nil, err
	}
	return in.repeat(ctx, &first)
}

// repeat confirms the snapshot of an earlier try, whose answer the host has missed. The site may have lost disks since.
func (in *Service) repeat(ctx context.Context, first *catalog.Entry) (*Outcome, error) {
	outcome := &Outcome{}
	proof, err := in.checkInTurn(ctx, gate.Check{Root: first.Snapshot.Root, Base: first.ID, FromHost: true, After: in.Group.Applied(), Found: outcome.note})
	if err != nil && !errors.Is(err, errManyMissing) {
		return nil, err
	}
	if proof == nil {
		return outcome, nil
	}
	if err := in.Gate.Reconfirm(ctx, gate.Reuse{Snapshot: &first.Snapshot, Base: first.ID, Proof: proof}); err != nil {
		return nil, err
	}
	return &Outcome{Saved: first.ID}, nil
}

// committed returns the snapshot that an earlier try of a commit has made, or zero.
func (in *Service) committed(r kv.Reader, req *api.CommitRequest) catalog.Entry {
	e, _ := in.Catalog.ByKey(r, req.Key)
	if s := e.Snapshot; s.Host == req.Host && s.Dataset == req.Dataset && s.Root == req.Root {
		return e
	}
	return catalog.Entry{}
}

// draft makes the record of a commit, all but what the catalog fills in.
func (in *Service) draft(r kv.Reader, req *api.CommitRequest) record.Snapshot {
	s := record.Snapshot{
		Host: req.Host, Dataset: req.Dataset, Time: clock.Now(), Key: req.Key, Paths: req.Paths, Tags: req.Tags, Private: req.Private,
		Files: req.Files, Bytes: req.Bytes, Omitted: req.Omitted, Changed: req.Changed, Dropped: req.Dropped, MadeBy: cmp.Or(req.Job, record.JobOf(req.Paths)),
		Busy: req.Busy, Unread: req.Unread, Recipe: req.Recipe, Annotations: annotationsOf(req),
	}
	if members.Fenced(r, req.Host) {
		s.AbridgeToRoot()
	}
	if !req.Time.IsZero() { // Imported history follows nothing.
		s.Time, s.Imported, s.ImportedAt = req.Time, true, s.Time
		return s
	}
	// A parent must be of the same dataset, or a host could pass its snapshot off as another's successor.
	var parents []*record.Snapshot
	for _, id := range slices.Compact(slices.SortedFunc(slices.Values(req.Parents), record.ID.Compare)) {
		if e, _ := in.Catalog.Lookup(r, id); e.Snapshot.Host == s.Host && e.Snapshot.Dataset == s.Dataset {
			s.Parents, parents = append(s.Parents, id), append(parents, &e.Snapshot)
		}
	}
	if kv.Format(r) >= 6 { // A site that does not know these keys skips them, and is no worse off than without them.
		if kv.Format(r) >= 7 {
			s.Follow(req.Machine, parents)
			s.Stamp = req.Stamp
		} else {
			s.FollowAsFormat6(req.Machine, parents)
		}
		s.Outlived = req.Outlived
	}
	s.Began, s.Passed = req.Began, in.Catalog.Passed(r, &s)
	if kv.Format(r) >= 6 {
		s.Previous = in.Catalog.Previous(r, &s)
		if req.Started.Unix() > 0 && req.Started.Before(s.Time) {
			s.Started = req.Started
		}
	}
	if s.Omitted > 0 && !in.followsOnly(r, &s, req.Base) {
		s.Dropped = s.Omitted
	}
	return s
}
