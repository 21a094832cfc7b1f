package front

import (
	"bytes"
	"context"
	"hash/maphash"
	"slices"

	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

const (
	// maxFuller is how many snapshots that were once spared are searched for files that a job can no longer read.
	maxFuller = 64
	// maxUnasked is how many snapshots from before version 3 are searched for such files.
	maxUnasked = 32
	// plenty is the number of such files beyond which they are not counted.
	plenty = 100_000
)

// findFuller adds to p the snapshots that may be the last to have something that s could not read.
func (f *front) findFuller(r kv.Reader, s *record.Snapshot, p *past) {
	if s.Omitted == 0 || len(p.recent) == 0 {
		return
	}
	large := p.newest(func(was *record.Snapshot) bool { return !was.Shrunken })
	for i, e := range p.recent {
		if i == 0 || e == large || slices.Contains(p.good, e) || slices.Contains(s.Parents, e.ID) {
			p.fuller.add(spare{Entry: e})
		}
	}
	if p.newest((*record.Snapshot).MaySpareMore) != nil {
		f.findCrowdedOut(r, s, p)
	}
	if p.recent[0].Snapshot.MadeBy == (record.Job{}) {
		f.newestOfJob(r, s, func(e *catalog.Entry) bool {
			if mayPrecede(e, s) {
				p.unasked = append(p.unasked, new(*e))
			}
			return len(p.unasked) == maxUnasked
		})
	}
}

// findCrowdedOut adds to p the snapshots that the job spared for unread files earlier, since a full list may have left them out.
func (f *front) findCrowdedOut(r kv.Reader, s *record.Snapshot, p *past) {
	named := map[record.ID]bool{}
	f.newestOfJob(r, s, func(e *catalog.Entry) bool {
		if named[e.ID] && mayPrecede(e, s) {
			p.fuller.add(spare{Entry: e})
		}
		for _, k := range e.Snapshot.Spares {
			named[k.ID] = named[k.ID] || k.Unread()
		}
		return len(p.fuller) >= maxFuller
	})
}

// assessUnread spares the partial snapshots that are the last with files which s could not read. It displaces no whole one anyway.
// A file that never could be read, or that is gone from its folder, keeps none.
func (f *front) assessUnread(ctx context.Context, s *record.Snapshot, p past) error {
	fuller := slices.Clone(p.fuller)
	for i := 1; i < len(p.unasked); i++ {
		if e := p.unasked[i]; e.Snapshot.Omitted > 0 && f.unreadShare(ctx, &p.unasked[i-1].Snapshot, &e.Snapshot, newPathSet()) > 0 {
			fuller.add(spare{Entry: e})
		}
	}
	fuller.newestFirst()
	safe := newPathSet()
	for i, k := range fuller {
		if !slices.ContainsFunc(fuller[i:], func(k spare) bool { return k.Snapshot.Omitted > 0 }) {
			break
		}
		if share := f.unreadShare(ctx, s, &k.Snapshot, safe); k.Snapshot.Omitted > 0 {
			fuller[i].stake = share
		}
	}
	s.Spares = append(s.Spares, fuller.records(record.MaxUnread)...)
	return context.Cause(ctx)
}

// pathSet holds hashes of paths.
type pathSet struct {
	seed maphash.Seed
	has  map[uint64]bool
}

func newPathSet() pathSet { return pathSet{maphash.MakeSeed(), map[uint64]bool{}} }

// unreadShare returns the share of was that s could not read and that is not yet safe, and adds that to safe.
// If it can't be counted, it is all.
func (f *front) unreadShare(ctx context.Context, s, was *record.Snapshot, safe pathSet) float64 {
	if s.Omitted == 0 {
		return 0
	}
	arrived, err := f.unreadArrivals(ctx, s, was)
	if err != nil {
		return 1
	}
	var lacks amount
	// hidden says of each folder above the entry at hand whether s may lack files that are in it.
	var hidden []bool
	var old trail
	err = f.comparePaths(ctx, was, s, func(c manifest.Change) error {
		depth := c.Path.Depth()
		old = append(old[:depth], c.Old)
		unread := c.New == nil && (hidden[depth-1] || arrived.mayHave(old)) || c.New != nil && (c.New.Omitted != "" || blocksSource(s, c))
		hidden = append(hidden[:depth], unread)
		if !unread || c.Old == nil || !isSaved(c.Old) {
			return nil
		}
		if key := maphash.String(safe.seed, c.Path.String()); !safe.has[key] {
			safe.has[key] = isSound(was)
			if lacks = lacks.plus(amount{1, float64(max(1, c.Old.Size))}); lacks.files >= plenty {
				return errEnough
			}
		}
		return nil
	})
	if err != nil {
		return 1
	}
	return lacks.shareOf(amount{float64(was.Files), float64(was.Bytes)})
}

func (f *front) comparePaths(ctx context.Context, was, s *record.Snapshot, visit func(manifest.Change) error) error {
	nodes, top := f.Store.Nodes(), manifest.Change{Path: manifest.NewPath("/"), Old: manifest.Root(was.Root), New: manifest.Root(s.Root)}
	return manifest.Compare(ctx, nodes, nodes, top, nil, visit)
}

// isSaved reports whether e is a file or a symlink that could be read.
func isSaved(e *manifest.Entry) bool {
	return e.Type == manifest.File && (e.Size > 0 || e.Omitted == "") || e.Type == manifest.Symlink && e.Omitted == ""
}

// blocksSource reports whether a folder on the way to a source of s has become something else, such as a dangling symlink.
func blocksSource(s *record.Snapshot, c manifest.Change) bool {
	if c.Old == nil || c.Old.Type != manifest.Dir || c.New.Type == manifest.Dir {
		return false
	}
	way := []byte(c.Path.String() + "/")
	return slices.ContainsFunc(s.Paths, func(source []byte) bool { return bytes.HasPrefix(source, way) })
}
