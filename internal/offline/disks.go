package offline

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/meshvault/meshvault/internal/buffer"
	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/pack"
	"github.com/meshvault/meshvault/internal/format/patch"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/shard"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/ondisks"
	"github.com/meshvault/meshvault/internal/text"
	"github.com/meshvault/meshvault/internal/trust"
)

const (
	// deepestVolume is how many folders may lie between one that is named and its volumes.
	deepestVolume = 3
	// A trailer costs a seek, so trailersAtOnce keep many spindles busy. A whole pack costs memory.
	trailersAtOnce, scansAtOnce = 64, 3
)

// disks is a medium whose references are each the index's key for a pack's shards.
type disks struct {
	secret [32]byte
	warn   func(error)
	// volumes has the paths of those in each folder.
	volumes  [][]string
	surveyed bool
	mended   mended
	// cutShort says that damage hides the end of the catalog.
	cutShort bool
	// journals has those of the newest catalog first.
	journals []*ondisks.Journal
	// standIns are the expired snapshots that the site kept because it lacked their successors.
	standIns map[record.ID]bool
	// badShards counts those that a scan has found rotten.
	badShards atomic.Uint64
}

// openDisks finds the volumes below some folders, and the snapshots that those record.
func openDisks(ctx context.Context, folders []string, secrets *trust.Credentials, warn func(error)) (*disks, []catalog.Entry, error) {
	secret := secrets.Secret("pack")
	d := &disks{secret: secret, warn: warn, standIns: map[record.ID]bool{}}
	var there []string
	var missing []error
	for _, folder := range folders {
		if _, err := os.ReadDir(folder); err != nil {
			missing = append(missing, err)
		} else {
			there, d.volumes = append(there, folder), append(d.volumes, d.findVolumes(ctx, folder))
		}
	}
	if len(there) == 0 {
		return nil, nil, errors.Join(missing...)
	}
	for _, err := range missing {
		warn(err)
	}
	found, err := ondisks.Read(ctx, vfs.Default, there, secret)
	if errors.Is(err, ondisks.ErrNoCatalog) {
		return nil, nil, fmt.Errorf("%s is no archive, and %w", there[0], err)
	} else if err != nil {
		return nil, nil, err
	}
	for _, err := range found.Faults {
		warn(err)
	}
	if d.cutShort = found.Later != nil; d.cutShort {
		warn(fmt.Errorf("damage hides what site %s did after %s", found.Site, text.Time(time.Unix(0, found.Written))))
	}
	entries := slices.Collect(found.Snapshots())
	for i := range entries {
		if e := &entries[i]; e.Expired() && found.StandsIn(e.ID) {
			d.standIns[e.ID] = true
		}
	}
	d.journals = found.Journals(secrets.Sealer())
	for _, others := range []iter.Seq2[*ondisks.Catalog, error]{found.OtherLineages(ctx, vfs.Default, there, secret), found.Forks(ctx, vfs.Default, there, secret)} {
		for earlier, err := range others {
			if err != nil {
				warn(err)
				continue
			}
			d.journals = append(d.journals, earlier.Journals(secrets.Sealer())...)
			for e := range earlier.UnknownTo(found) {
				e.Head = false
				entries = append(entries, e)
			}
		}
	}
	return d, entries, nil
}

func hasCatalog(folder string) bool {
	return len(shard.StateDirs(vfs.Default, []string{folder}, "")) > 0
}

func (d *disks) findVolumes(ctx context.Context, folder string) (paths []string) {
	_ = fs.WalkDir(os.DirFS(folder), ".", func(path string, e fs.DirEntry, err error) error { // It fails only with ctx.
		switch {
		case err != nil && e != nil && e.Name() == "lost+found":
		case err != nil:
			d.warn(fmt.Errorf("%s: %w", folder, err))
		case e.IsDir() && strings.Count(path, "/") == deepestVolume:
			return fs.SkipDir
		case !e.IsDir() && shard.IsVolume(e.Name()):
			paths = append(paths, filepath.Join(folder, path))
		}
		return ctx.Err()
	})
	return paths
}

// foundShard is a shard in one of d.volumes.
type foundShard struct {
	_              struct{} `cbor:",toarray"`
	Folder, Volume int
	Shard          shard.Found
}

// survey enters every shard under its pack. It reads each folder in order, as suits a spindle.
func (d *disks) survey(ctx context.Context, x *index) error {
	folders, ctx := errgroup.WithContext(ctx)
	for folder, paths := range d.volumes {
		folders.Go(func() (failure error) {
			for volume := 0; volume < len(paths) && failure == nil; volume++ {
				err := surveyVolume(ctx, paths[volume], func(f shard.Found) error {
					// A pack that was being cut anew has shards of two codes.
					key := append(append([]byte{keyShards}, f.Name.Pack[:]...), byte(f.Label.Code.Data))
					failure = cmp.Or(x.Merge(key, kv.Encode(foundShard{Folder: folder, Volume: volume, Shard: f}), pebble.NoSync), ctx.Err())
					return failure
				})
				if failure = cmp.Or(failure, ctx.Err()); err != nil && failure == nil {
					d.warn(err)
				}
			}
			return failure
		})
	}
	return folders.Wait()
}

func surveyVolume(ctx context.Context, path string, visit func(shard.Found) error) error {
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	return withFile(ctx, path, func(f io.ReaderAt) error { return shard.Survey(f, info.Name(), info.Size(), visit) })
}

// eachPack visits the packs that the index has under one kind of key, so many at once.
func (d *disks) eachPack(ctx context.Context, x *index, kind byte, atOnce int, visit func(ref []byte, p *stripedPack) error) error {
	if !d.surveyed {
		if err := d.survey(ctx, x); err != nil {
			return err
		}
		d.surveyed = true
	}
	visits, ctx := errgroup.WithContext(ctx)
	visits.SetLimit(atOnce)
	err := x.each(kind, func(key, shards []byte) error {
		visits.Go(func() error { return visit(key, d.packOf(ctx, shards)) })
		return ctx.Err()
	})
	return cmp.Or(visits.Wait(), err)
}

func (d *disks) trailers(ctx context.Context, x *index, v visitor) error {
	return d.eachPack(ctx, x, keyShards, trailersAtOnce, func(ref []byte, p *stripedPack) error {
		if entries := p.entries(); entries != nil {
			return v.entries(ref, entries)
		}
		return x.Set(append([]byte{keyUnlisted}, ref[1:]...), p.encoded, pebble.NoSync)
	})
}

func (d *disks) scan(ctx context.Context, x *index, all bool, v visitor) error {
	kind := byte(keyUnlisted)
	if all {
		kind = keyShards
	} else if err := d.warnOfShortPacks(ctx, x); err != nil {
		return err
	}
	return d.eachPack(ctx, x, kind, scansAtOnce, func(ref []byte, p *stripedPack) error {
		whole, rotten := p.assemble()
		d.badShards.Add(uint64(rotten))
		var entries []pack.Entry
		for frame, contents := range p.cipher.Frames(whole) {
			if patch.Is(contents) {
				if err := v.patch(ref, frame); err != nil {
					return err
				}
				continue
			}
			var loan buffer.Loan
			if b, err := block.DecodeLent(contents, &loan); err == nil && len(b) == 1 {
				entries = append(entries, pack.EntriesOf(b[0], frame)...)
			}
			loan.End()
		}
		return v.entries(ref, entries)
	})
}

// warnOfShortPacks lets an operator who has left out a disk stop before a long scan. A few such packs are usual.
func (d *disks) warnOfShortPacks(ctx context.Context, x *index) error {
	short, all := 0, 0
	err := d.eachPack(ctx, x, keyShards, 1, func(_ []byte, p *stripedPack) error {
		if all++; !p.hasEnoughShards() {
			short++
		}
		return nil
	})
	if err == nil && short > 0 {
		d.warn(fmt.Errorf("these folders have too few shards for %d of %s; if the site has other disks, name them too", short, text.Count(all, "pack")))
	}
	return err
}

func (d *disks) open(ctx context.Context, x *index, ref []byte) (*packReader, error) {
	shards, err := x.value(ref)
	if err != nil {
		return nil, err
	}
	return d.packOf(ctx, shards).reader(), nil
}
