package seed

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/pack"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/text"
)

// Archive reads an archive, and changes nothing in it.
type Archive struct {
	dir   string
	label label
	key   [32]byte
	warn  func(error)
}

// Stored says where a pack is.
type Stored struct {
	_     struct{} `cbor:",toarray"`
	ID    pack.ID
	Path  []byte
	Start int64
}

// OpenArchive reads an archive's label. warn hears of each damaged file that is met, now or later.
func OpenArchive(dir string, keyOf func(*api.SeedKeyRequest) ([32]byte, error), warn func(error)) (*Archive, error) {
	l, err := readLabel(dir)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, fmt.Errorf("%s: %w", dir, errNoLabel)
	case err != nil:
		return nil, fmt.Errorf("%s: %w", dir, err)
	case !l.isArchive():
		return nil, fmt.Errorf("%s is no archive, but a seed disk for site %s", dir, l.For)
	}
	key, err := keyOf(&api.SeedKeyRequest{Seed: l.Seed})
	if err != nil {
		return nil, err
	}
	if keyCheck(key) != l.KeyCheck {
		return nil, fmt.Errorf("%s is an archive of another mesh", dir)
	}
	for _, name := range []string{labelFile, labelCopy} {
		if _, err := parseLabel(filepath.Join(dir, name)); err != nil {
			warn(fmt.Errorf("%s: %w", dir, err))
		}
	}
	return &Archive{dir, l, key, warn}, nil
}

// Cipher returns that of one of the archive's packs.
func (a *Archive) Cipher(id pack.ID) *pack.Cipher { return pack.NewCipher(a.key, id) }

// Listed is what an archive's lists say.
type Listed struct {
	Snapshots []api.SnapshotInfo
	// Lost counts the records of which no copy can be read.
	Lost   int
	copies map[record.ID]int
	// marks is the label's Marks, made anew for each list that is whole.
	marks [][]string
}

// Snapshots reads the lists.
func (a *Archive) Snapshots(ctx context.Context) Listed {
	all := Listed{copies: map[record.ID]int{}}
	anywhere, short := map[string]bool{}, map[int]int{}
	for list, count := range a.label.Lists {
		inList := map[string]bool{}
		for _, path := range listPaths(a.dir, list) {
			found, err := readList(ctx, path, a.key)
			a.warnIfShort(path, "record", len(found), count, err)
			for _, info := range found {
				if all.copies[info.ID]++; all.copies[info.ID] == 1 {
					all.Snapshots = append(all.Snapshots, info)
				}
				inList[markOf(info.ID, a.key)] = true
			}
		}
		maps.Copy(anywhere, inList)
		var marks []string
		if len(inList) >= count {
			marks = slices.Sorted(maps.Keys(inList))
		} else if short[list] = count - len(inList); list < len(a.label.Marks) {
			marks = a.label.Marks[list]
		}
		all.marks = append(all.marks, marks)
	}
	for list, lacking := range short {
		unknown := a.label.Lists[list]
		for _, mark := range all.marks[list] {
			if anywhere[mark] {
				unknown--
			}
		}
		all.Lost += max(min(lacking, unknown), 0)
	}
	return all
}

func (a *Archive) warnIfShort(path, things string, whole, count int, err error) {
	switch {
	case whole >= count:
	case err != nil:
		a.warn(fmt.Errorf("%s is damaged: %w", path, err))
	default:
		a.warn(fmt.Errorf("%s is damaged in %d of %s", path, count-whole, text.Count(count, things)))
	}
}

// Trailers visits the chunks of each volume whose file of trailers is sound. It reads no pack.
func (a *Archive) Trailers(ctx context.Context, visit func(Stored, []pack.Entry) error) error {
	for volume := range a.label.Volumes {
		path := []byte(packsPath(a.dir, volume))
		for _, at := range readLayout(a.dir, volume, a.key) {
			entries, err := pack.ParseTrailer(at.trailer)
			if err == nil {
				err = visit(Stored{ID: at.id, Path: path, Start: at.start}, entries)
			}
			if err := cmp.Or(err, context.Cause(ctx)); err != nil {
				return err
			}
		}
	}
	return nil
}

// Scan reads the packs that Trailers passes over, or all of them, and visits the chunks that are sound.
func (a *Archive) Scan(ctx context.Context, all bool, visit func(Stored, []pack.Entry) error) error {
	err := a.scanVolumes(ctx, all, visit)
	for volume := 0; volume < len(a.label.Manifests) && err == nil; volume++ {
		err = a.scanFile(ctx, manifestsPath(a.dir, volume), nil, a.label.Manifests[volume], visit)
	}
	return err
}

func (a *Archive) scanVolumes(ctx context.Context, all bool, visit func(Stored, []pack.Entry) error) error {
	for volume, count := range a.label.Volumes {
		layout := readLayout(a.dir, volume, a.key)
		if layout == nil {
			a.warn(fmt.Errorf("%s is damaged, or does not fit its packs", trailersPath(a.dir, volume)))
		} else if !all {
			continue
		}
		if err := a.scanFile(ctx, packsPath(a.dir, volume), layout, count, visit); err != nil {
			return err
		}
	}
	return nil
}

func (a *Archive) scanFile(ctx context.Context, path string, layout []placement, count int, visit func(Stored, []pack.Entry) error) error {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	whole, err := readPacks(ctx, path, layout, a.key, func(b storedBlock) {
		if err := visit(Stored{ID: b.pack.id, Path: []byte(path), Start: b.pack.start}, pack.EntriesOf(b.Block, b.frame)); err != nil {
			fail(err)
		}
	})
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	a.warnIfShort(path, "pack", whole, count, err)
	return nil
}
