package shard

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"maps"
	"slices"

	"github.com/meshvault/meshvault/internal/buffer"
	"github.com/meshvault/meshvault/internal/format/pack"
	"github.com/meshvault/meshvault/internal/site/vfsutil"
)

const (
	// maxSuspects bounds the names that Touched returns. No review could read more.
	maxSuspects = 1 << 18
	// Shards of about checkAhead bytes are read at once, so that the queue can join small ones.
	checkAhead, leastCheckers, mostCheckers = 32 << 20, 4, 256
)

// Held is a shard that the node has, and its size.
type Held struct {
	Name Name
	Size uint32
}

// List returns the sizes of the shards in one bucket that are not dropped. Those
// whose volumes are away it only names.
func (s *Store) List(bucket int) (sizes map[Name]uint32, away []Name, err error) {
	if !s.isLoaded() {
		return nil, nil, ErrStarting
	}
	// A shard that is being converted is in the map before its file goes.
	old, err := s.legacy.list(bucket)
	if err != nil {
		return nil, nil, err
	}
	var mapped []resident
	err = s.volumes.locations.inBucket(bucket, func(n Name, encoded []byte) error {
		size, home, dropped, err := glanceAt(encoded)
		if err == nil && !dropped {
			mapped = append(mapped, resident{n, size, home})
		}
		return err
	})
	sizes = make(map[Name]uint32, len(old)+len(mapped))
	maps.Copy(sizes, old)
	for i := 0; i < len(mapped) && err == nil; i++ {
		r := mapped[i]
		if s.volumes.diskOf(r.at) == nil {
			var found *entry // It may have moved since the scan began.
			if found, err = s.volumes.locations.find(r.name); found == nil || s.volumes.diskOf(found.Home) == nil {
				away = append(away, r.name)
				continue
			}
		}
		sizes[r.name] = r.size
	}
	return sizes, away, err
}

// Locate returns the file in which the node keeps a shard, and the offset of its first byte there.
func (s *Store) Locate(n Name) (path string, offset int64, err error) {
	if !s.isLoaded() {
		return "", 0, ErrStarting
	}
	found, err := s.volumes.locations.find(n)
	if found == nil {
		return "", 0, cmp.Or(err, fs.ErrNotExist)
	}
	d := s.volumes.diskOf(found.Home)
	if d == nil {
		return "", 0, fs.ErrNotExist
	}
	return d.volumePath(found.Home.Volume), found.Home.Offset + dataOffset(found.Size), nil
}

// Verify reads whole shards from the disk itself, and reports whether each is as it was stored.
func (s *Store) Verify(ctx context.Context, shards []Held, background bool) (good []bool, err error) {
	wants := make([]Want, len(shards))
	for i, h := range shards {
		wants[i] = Want{Name: h.Name, Size: h.Size, Ranges: []pack.Range{{Length: h.Size}}}
	}
	return s.Inspect(ctx, wants, background)
}

// Inspect is Verify for the pages from the first of each want's ranges to the last.
func (s *Store) Inspect(ctx context.Context, wants []Want, background bool) (good []bool, err error) {
	largest := uint32(1)
	for _, w := range wants {
		largest = max(largest, w.Size)
	}
	good, failures := make([]bool, len(wants)), make([]error, len(wants))
	checkers := min(max(checkAhead/int(largest), leastCheckers), mostCheckers)
	s.reader.readEach(ctx, wants, priority{background: background, checking: true}, checkers, func(i int, r Reading) {
		good[i] = r.Good()
		if vfsutil.IsShortage(r.Err) || errors.Is(r.Err, errClosed) {
			failures[i] = r.Err // It says nothing of the shard.
		}
		for _, b := range r.Buffers {
			buffer.Put(b)
		}
	})
	return good, errors.Join(ctx.Err(), errors.Join(failures...))
}

// Volumes returns, for each volume in one of Buckets parts, a function that lists its shards in
// the order in which they lie. A shard that moves between two parts is checked by the move.
func (s *Store) Volumes(part int) (lists []func() ([]Held, error)) {
	for _, v := range s.volumes.where(func(v *volume) bool { return v.disk != nil && v.Live > 0 && v.id%Buckets == uint64(part) }) {
		lists = append(lists, func() (held []Held, err error) {
			residents, err := s.volumes.locations.residents(v.id)
			for _, r := range residents {
				held = append(held, Held{r.name, r.size})
			}
			return held, err
		})
	}
	return append(lists, func() (held []Held, err error) {
		sizes, err := s.legacy.list(part)
		for n, size := range sizes {
			held = append(held, Held{n, size})
		}
		return held, err
	})
}

// Touched returns the shards that may have been damaged since it was last called,
// because someone else has changed their files. It also says whether shards have
// gone or come with their volumes or disks, which only List can then show.
//
// Where the kernel doesn't report changes, it looks for them only if thorough is set.
func (s *Store) Touched(thorough bool) (names []Name, regrouped bool, err error) {
	s.Registry.looking.Lock()
	defer s.Registry.looking.Unlock()
	files, complete := s.volumes.watch.take()
	relist := !complete && (thorough || s.volumes.watch.active())
	for file, certain := range files {
		relist = s.volumes.noteEvent(file, certain) || relist
	}
	for _, d := range append(slices.Clone(s.disks.all()), s.flash.disk) {
		err = errors.Join(err, s.Registry.look(d, relist))
	}
	if err = errors.Join(err, s.Registry.forgetSpentDisks()); err != nil {
		s.log.Warn("can't note which disks the node has", "error", err)
	}

	s.volumes.mu.Lock()
	defer s.volumes.mu.Unlock()
	names = s.volumes.suspects
	volumes := slices.DeleteFunc(slices.Collect(maps.Keys(s.volumes.altered)), func(v *volume) bool { return v.alteration != unreported })
	for i := 0; i < len(volumes) && len(names) < maxSuspects; i++ {
		residents, err := s.volumes.locations.residents(volumes[i].id)
		if err != nil {
			return nil, false, err
		}
		for _, r := range residents {
			names = append(names, r.name)
		}
	}
	for _, v := range volumes {
		v.alteration = reported
	}
	regrouped, s.volumes.suspects, s.volumes.regrouped = s.volumes.regrouped, nil, false
	return names, regrouped, nil
}

// Reviewed says that all which Touched has named has been looked into, so that a restart need not.
func (s *Store) Reviewed() error {
	s.volumes.mu.Lock()
	none := len(s.volumes.altered) == 0
	s.volumes.mu.Unlock()
	if none {
		return nil
	}
	return s.volumes.edit(func(e *edit) {
		for v := range s.volumes.altered {
			if v.alteration == reported {
				v.alteration, e.changed[v] = trusted, true
				delete(s.volumes.altered, v)
			}
		}
	})
}
