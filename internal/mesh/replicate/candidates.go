package replicate

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/format/archive"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
	"github.com/meshvault/meshvault/internal/wait"
)

// A dataset's first snapshot has no base. But a standby, or a machine that was renamed, holds
// nearly what another host's snapshot does, whose chunks then serve as delta bases. All of this
// happens between sites, so no host learns of it.
const (
	// minCandidateBytes is the size below which a snapshot is not worth the search.
	minCandidateBytes = 1 << 20
	// likenessSample is how many chunks tell whether a snapshot resembles another.
	likenessSample = 256
)

// baseCandidates is a node's list of the datasets' newest snapshots, by size.
type baseCandidates struct {
	mu      sync.Mutex
	all     []baseCandidate
	sources map[chunk.Name]bool
	version uint64
	// stale is when it may be made again, which must not take more than a small share of the time.
	stale time.Time
}

type baseCandidate struct {
	root, sources chunk.Name
	bytes         uint64
}

func (r *Replicator) refreshCandidates() (all []baseCandidate, sources map[chunk.Name]bool) {
	l := &r.baseCandidates
	l.mu.Lock()
	defer l.mu.Unlock()
	r.Group.Look(func(state kv.Reader) {
		began, version := time.Now(), ledger.Version(state)
		if version == l.version || began.Before(l.stale) {
			return
		}
		l.all, l.sources = nil, map[chunk.Name]bool{}
		for _, e := range r.Catalog.Snapshots.Heads(state, "", "") {
			if s := &e.Snapshot; s.Bytes >= minCandidateBytes {
				l.all = append(l.all, baseCandidate{s.Root, s.SourcesHash(), s.Bytes})
				l.sources[s.SourcesHash()] = true
			}
		}
		slices.SortFunc(l.all, func(a, b baseCandidate) int { return cmp.Or(cmp.Compare(a.bytes, b.bytes), a.root.Compare(b.root)) })
		l.version, l.stale = version, time.Now().Add(wait.Times(50, began, 5*time.Minute))
	})
	return l.all, l.sources
}

// MayHaveSimilar reports whether some dataset has a snapshot of the sources with that hash.
func (r *Replicator) MayHaveSimilar(sources chunk.Name) bool {
	if len(r.Peers.all()) == 0 {
		return false
	}
	_, known := r.refreshCandidates()
	return known[sources]
}

// candidates returns the roots of the snapshots that are nearest in size to s: two of the same paths, and two of any.
func (r *Replicator) candidates(s *record.Snapshot) (roots []chunk.Name) {
	if s.Bytes < minCandidateBytes {
		return nil
	}
	all, _ := r.refreshCandidates()
	above, _ := slices.BinarySearchFunc(all, s.Bytes, func(l baseCandidate, bytes uint64) int { return cmp.Compare(l.bytes, bytes) })
	sources, same, others := s.SourcesHash(), 2, 2
	for below := above - 1; same+others > 0 && (below >= 0 || above < len(all)); {
		var l baseCandidate
		if below < 0 || above < len(all) && all[above].bytes-s.Bytes < s.Bytes-all[below].bytes {
			l, above = all[above], above+1
		} else {
			l, below = all[below], below-1
		}
		left := &others
		if l.sources == sources {
			left = &same
		}
		if *left > 0 && l.root != s.Root {
			roots = append(roots, l.root)
			*left--
		}
	}
	return roots
}

var errSampled = errors.New("the sample is complete")

// mostSimilar returns the candidate with which the tree at root shares most chunk boundaries, or zero.
func (r *Replicator) mostSimilar(ctx context.Context, root chunk.Name, candidates []chunk.Name) (best chunk.Name) {
	most := 0
	for _, candidate := range candidates {
		seen, edited := 0, 0
		_ = manifest.Diff(ctx, r.Store.Lenient.Nodes(), candidate, root, func(item manifest.Item) error { // A failure only costs bytes.
			if item.Node {
				return nil
			}
			if item.Edited || len(item.Like) > 0 && item.Offset == 0 && archive.LooksCompressed(item.File.Name) {
				edited++
			}
			seen++
			if seen == likenessSample {
				return errSampled
			}
			return nil
		})
		if edited > most {
			best, most = candidate, edited
		}
	}
	return best
}
