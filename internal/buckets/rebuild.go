package buckets

import (
	"github.com/meshvault/meshvault/internal/buckets/journal"
	"github.com/meshvault/meshvault/internal/buckets/seals"
	"github.com/meshvault/meshvault/internal/buckets/tree"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/s3/s3err"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/rebuild"
)

var errOwed = s3err.Rebuilding.Withf("The site has yet to get back writes that it has shown of this bucket. Try again later.")

// mayAnswer refuses while the site may lack writes to a bucket that it has confirmed, as it may until it has heard from every member.
// S3 can't call an answer incomplete, so a program would take those objects for missing. Even an upload depends on them, since
// one may have turned on versioning or a retention.
func (s *Store) mayAnswer(r kv.Reader, id bucket.ID, head *journal.Head) error {
	if err := s.mustKeep(r, id.Owner); err != nil {
		return err
	}
	if progress := rebuild.StatusOf(s.Catalog.Mesh, r); progress.Returned && progress.Stage != rebuild.Fetching {
		return s3err.Rebuilding.Withf("%v", progress.Refusal())
	}
	for log, seq := range head.Owed() {
		if has, err := head.State.Has(s.life, s.Chunks.Lenient.Nodes(), record.Dot{Log: log, Seq: seq}); err != nil || !has {
			return errOwed
		}
	}
	return s.checkRegained(r, id, head)
}

// MayAnswer refuses while the site would refuse a client of the bucket.
func (s *Store) MayAnswer(r kv.Reader, id bucket.ID) error {
	return s.mayAnswer(r, id, new(journal.Load(r, id)))
}

// mustKeep refuses at a site that the placement rules do not give an owner's buckets.
func (s *Store) mustKeep(r kv.Reader, owner string) error {
	if err := s.Catalog.Mesh.MustKeep(r, owner); err != nil {
		return s3err.AccessDenied.Withf("%v", err)
	}
	return nil
}

// checkRegained refuses while the site knows that it lacks writes to a bucket that it has confirmed.
func (s *Store) checkRegained(r kv.Reader, id bucket.ID, head *journal.Head) error {
	awaits := s.Catalog.Buckets.Awaits(r, id.Owner, id.Name, head.Seal, s.MayCome)
	progress := rebuild.StatusOf(s.Catalog.Mesh, r)
	switch {
	case progress.Returned && (awaits || progress.Stage == rebuild.Replaying || id.Name != "" && s.lacksOwnWrites(r, id, progress.Stage, head)):
		return s3err.Rebuilding.Withf("%v", progress.Refusal())
	case awaits, progress.Stage == rebuild.Whole && id.Name != "" && s.lacksOwnWrites(r, id, progress.Stage, head):
		return s3err.Rebuilding
	}
	return nil
}

// mayList refuses while the list of an owner's buckets may lack a confirmed change.
func (s *Store) mayList(r kv.Reader, owner string) error {
	if err := s.mayAnswer(r, bucket.ID{Owner: owner}, &journal.Head{}); err != nil {
		return err
	}
	for id, head := range journal.Heads(r, owner) {
		if err := s.mayAnswer(r, id, &head); err != nil {
			return err
		}
	}
	return nil
}

// regained says that a bucket lacked none of the site's own writes at one stage of a rebuild, and so lacks none at a later revision.
type regained struct {
	stage             rebuild.Stage
	through, revision uint64
}

// lacksOwnWrites reports whether a member lists a seal with a write of this site that its head lacks.
// A rebuild ends once the site lists those seals, and the bucket may take them in much later.
func (s *Store) lacksOwnWrites(r kv.Reader, id bucket.ID, stage rebuild.Stage, head *journal.Head) bool {
	now := regained{stage, catalog.RebuiltThrough(r), head.Revision}
	if stage == rebuild.Whole && now.through == 0 {
		return false
	}
	found, _ := s.regained.Load(id)
	if was, ok := found.(regained); ok && was.stage == stage && was.through == now.through && was.revision <= now.revision {
		return false
	}
	b := seals.Bucket{Head: &seals.Seal{ID: head.Seal, State: head.State}}
	// A seal that came later has the site's lost writes only from one of these. Waiting for all would never end in a busy bucket.
	early, through := map[*seals.Seal]bool{}, catalog.FetchesThrough(r)
	for e := range s.Catalog.Buckets.Seals(r, id.Owner, id.Name) {
		state, err := tree.StateOf(&e.Snapshot)
		if err != nil {
			continue // The site will never show it.
		}
		seal := &seals.Seal{ID: e.ID, State: state, Ancestors: e.Ancestors}
		if stage != rebuild.Whole || e.Listed() && e.Snapshot.Order <= now.through {
			seal.Sites = e.Sites
		}
		early[seal] = e.Seq <= through
		if b.Seals = append(b.Seals, seal); e.ID == head.Seal {
			b.Head = seal
		}
	}
	lacks := b.Lacks(journal.OwnLogs(r, s.Catalog.Site), early)
	if !lacks && !head.Seal.IsZero() {
		s.regained.Store(id, now)
	}
	return lacks
}
