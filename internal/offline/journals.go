package offline

import (
	"context"
	"slices"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/ondisks"
)

// listFor returns the snapshots for a question about some datasets of seals. It seals the journals only if
// one of them is meant, since that takes the index.
func (s *Site) listFor(meant func(host, dataset string) bool) (snapshots, error) {
	if s.disks != nil && slices.ContainsFunc(s.disks.journals, func(j *ondisks.Journal) bool { return meant(j.Bucket.Owner, record.SealsDataset(j.Bucket.Name)) }) {
		return s.sealed()
	}
	return s.list, nil
}

// sealJournals returns the list with a seal for each journal that no listed one includes. Its new nodes are only in memory.
func (s *Site) sealJournals(ctx context.Context) (snapshots, error) {
	if s.disks == nil {
		return s.list, nil
	}
	entries := slices.Clone(s.list.all)
	for _, j := range s.disks.journals {
		if slices.ContainsFunc(entries, func(e *catalog.Entry) bool { return e.Visible() && j.SealedIn(ctx, s.chunks, &e.Snapshot) }) {
			continue
		}
		seal, err := j.Seal(ctx, s.chunks, s.chunks.keep)
		switch {
		case ctx.Err() != nil:
			return snapshots{}, context.Cause(ctx)
		case err != nil:
			s.warn(err)
			s.lostRecords++
		default:
			entries = append(entries, &catalog.Entry{ID: seal.ID(), Snapshot: seal, Verdict: record.Verdict{Judged: true}, State: catalog.StateVisible})
		}
	}
	return snapshotsOf(entries), nil
}
