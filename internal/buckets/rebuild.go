package buckets

import (
	"github.com/meshvault/meshvault/internal/buckets/journal"
	"github.com/meshvault/meshvault/internal/buckets/seals"
	"github.com/meshvault/meshvault/internal/buckets/tree"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/s3/s3err"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/rebuild"
)

// mayAnswer refuses while the site may lack writes to a bucket that it has confirmed. S3 can't call an answer
// incomplete, so a program would take those objects for missing. head is the seal that the site shows, with its state.
func (s *Store) mayAnswer(r kv.Reader, id bucket.ID, head record.ID, state tree.State) error {
	awaits := s.Catalog.Buckets.Awaits(r, id.Owner, id.Name, head)
	progress := rebuild.StatusOf(s.Catalog.Mesh, r)
	switch {
	case progress.Returned && (awaits || progress.Stage != rebuild.Fetching || id.Name != "" && s.lacksOwnWrites(r, id, head, state)):
		return s3err.Rebuilding.Withf("%v", progress.Refusal())
	case awaits:
		return s3err.Rebuilding
	}
	return nil
}

// mayList is mayAnswer for the list of an owner's buckets.
func (s *Store) mayList(r kv.Reader, owner string) error {
	if err := s.mayAnswer(r, bucket.ID{Owner: owner}, record.ID{}, tree.State{}); err != nil || !rebuild.IsUnderWay(r) {
		return err
	}
	for id, head := range journal.Heads(r, owner) {
		if err := s.mayAnswer(r, id, head.Seal, head.State); err != nil {
			return err
		}
	}
	return nil
}

// lacksOwnWrites reports whether a member lists a seal with a write of this site that its head lacks.
func (s *Store) lacksOwnWrites(r kv.Reader, id bucket.ID, head record.ID, state tree.State) bool {
	if regained, _ := s.regained.Load(id); regained == head {
		return false
	}
	b := seals.Bucket{Head: &seals.Seal{ID: head, State: state}}
	for e := range s.Catalog.Buckets.Seals(r, id.Owner, id.Name) {
		state, err := tree.StateOf(&e.Snapshot)
		if err != nil {
			continue // The site will never show it.
		}
		seal := &seals.Seal{ID: e.ID, State: state, Ancestors: e.Ancestors, Sites: e.Sites}
		if b.Seals = append(b.Seals, seal); e.ID == head {
			b.Head = seal
		}
	}
	lacks := b.Lacks(func(log record.Log) bool { return ledger.HeadOf(r, log).Site == s.Catalog.Site })
	if !lacks && !head.IsZero() {
		s.regained.Store(id, head)
	}
	return lacks
}
