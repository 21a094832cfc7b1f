package offline

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strconv"
	"sync"
	"unicode/utf8"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/recent"
)

const (
	// A check names mostNamed files in all, and beyond those fewNamed of each snapshot.
	mostNamed, fewNamed = 100_000, 20
	// wholeTrees bounds the folders and files that are remembered to be whole.
	wholeTrees = 1 << 20
)

// Report is what a check has found.
type Report struct {
	Site string `json:"site"`
	api.CheckResponse
	// LostRecords counts the snapshots that can't even be named.
	LostRecords int `json:"lost_records"`
	// CatalogCutShort says that damage hides what a site did last, and so any number of snapshots.
	CatalogCutShort bool `json:"catalog_cut_short"`
	// Faults name the damaged files of the folders themselves. They need not have cost anything.
	Faults []string `json:"faults"`
}

// Check reads and hashes every chunk, and names the files that lack one. It must be the first use of s.
func (s *Site) Check(ctx context.Context) (*Report, error) {
	defer s.showing("checking")()
	if err := s.chunks.verify(); err != nil {
		return nil, err
	}
	list, err := s.sealed()
	if err != nil {
		return nil, err
	}
	r := &Report{Site: s.name, LostRecords: s.lostRecords}
	r.ReadBytes = s.chunks.entered.Load()
	in, named := inspection{chunks: s.chunks, whole: recent.Map[chunk.Name, bool]{Limit: wholeTrees}}, 0
	for _, e := range list.all {
		if e.Expired() && !s.standsIn(e.ID) {
			continue
		}
		files, lacking, err := in.casualties(ctx, e.Snapshot.Root, max(mostNamed-named, fewNamed))
		if err != nil {
			return nil, err
		}
		if len(files) > 0 && !e.Listed() {
			continue // It had yet to arrive.
		}
		if r.Snapshots++; len(files) > 0 {
			r.Damaged = append(r.Damaged, api.Damaged{Brief: api.BriefOf(e.ID, &e.Snapshot), Files: files, MoreFiles: lacking, Sites: []string{}})
			named += len(files)
		}
	}
	if s.disks != nil {
		r.BadShards, r.CatalogCutShort = s.disks.badShards.Load(), s.disks.cutShort
	}
	if s.disks != nil && len(r.Damaged) > 0 {
		if err := s.disks.warnOfShortPacks(ctx, s.chunks.index); err != nil {
			return nil, err
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	r.DamagedSnapshots, r.Faults = len(r.Damaged), append([]string{}, slices.Sorted(maps.Keys(s.faults))...)
	return r, nil
}

// inspection looks up the chunks of trees in the index.
type inspection struct {
	*chunks
	mu    sync.Mutex
	whole recent.Map[chunk.Name, bool]
}

var errEnough = errors.New("enough files are named")

// casualties returns up to so many paths that lack data, and whether there are more.
func (in *inspection) casualties(ctx context.Context, root chunk.Name, most int) (paths []string, more bool, err error) {
	// before has, for each entry that the walk is in, how many paths were named before it.
	var before []int
	var last *manifest.Path
	err = manifest.Walk(ctx, in.chunks, "/", manifest.Root(root), in.choose, func(ev manifest.Event) error {
		switch ev.Kind {
		case manifest.Enter:
			before = append(before, len(paths))
		case manifest.Leave:
			if before[len(before)-1] == len(paths) && !ev.Entry.Tree.IsZero() {
				in.mu.Lock()
				in.whole.Put(ev.Entry.Tree, true, 1)
				in.mu.Unlock()
			}
			before = before[:len(before)-1]
		default:
			if sound, err := in.sound(ev); sound || err != nil || last != nil && last.String() == ev.Path.String() {
				return err
			}
			if len(paths) == most {
				return errEnough
			}
			last, paths = ev.Path, append(paths, printable(ev.Path.String()))
		}
		return nil
	})
	if errors.Is(err, errEnough) {
		return paths, true, nil
	}
	return paths, false, err
}

func (in *inspection) choose(_ *manifest.Path, e *manifest.Entry) manifest.Choice {
	in.mu.Lock()
	defer in.mu.Unlock()
	if whole, _ := in.whole.Get(e.Tree); whole {
		return manifest.Skip
	}
	return manifest.Open
}

func (in *inspection) sound(ev manifest.Event) (bool, error) {
	for _, x := range ev.Extents {
		if x.Hole() {
			continue
		}
		if has, err := in.has(x.Name); !has {
			return false, err
		}
	}
	return ev.Kind != manifest.Fault, nil
}

func printable(path string) string {
	if !utf8.ValidString(path) {
		return strconv.Quote(path)
	}
	return path
}
