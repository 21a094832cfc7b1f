package replicate

import (
	"context"
	"path"
	"slices"

	"github.com/meshvault/meshvault/internal/format/archive"
	"github.com/meshvault/meshvault/internal/format/manifest"
)

// Samples of chunks find nothing for a compressed file. So the receiver proposes some files of the snapshot's
// base, which it has for certain, and the sender takes the one whose content begins most like the new file's.
const (
	// leastProposedFor is the size of the smallest file for which others are read.
	leastProposedFor = 64 << 10
	// A file gets leastProposed, and one more for each bytesPerProposed, up to mostProposed. Each may cost the sender a seek.
	leastProposed, bytesPerProposed, mostProposed = 4, 256 << 10, 32
)

// proposer adds such files to those of a diff.
type proposer struct {
	lookalikes manifest.Lookalikes
	last       *manifest.Versions
}

func (r *Replicator) newProposer() *proposer {
	return &proposer{lookalikes: manifest.Lookalikes{Source: r.Store.Lenient.Nodes(), Suits: func(e *manifest.Entry) bool {
		return e.Size >= leastProposedFor && (archive.LooksCompressed(e.Name) || path.Ext(e.Name) == "")
	}}}
}

// propose takes a missing chunk. One that is an edit shows that its file has a base.
func (p *proposer) propose(ctx context.Context, item manifest.Item) {
	file := item.File
	if file == p.last {
		return
	}
	if p.last = file; item.Edited && len(item.Like) > 0 {
		return
	}
	found := p.lookalikes.For(ctx, file, int(min(leastProposed+file.Size/bytesPerProposed, mostProposed)))
	if len(found) > 0 && len(file.Old) == 0 {
		found = append(found, &manifest.Entry{}) // See archive.Span.
	}
	file.Old = slices.Concat(file.Old, found)
}
