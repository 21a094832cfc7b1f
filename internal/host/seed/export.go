package seed

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/buffer"
	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/pack"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
)

const (
	// A read of readSize plain bytes becomes one pack, and readers are under way at once.
	readSize, readers = 8 << 20, 6
	// nodeSize is what a manifest node counts for, whose size is not known before it is read.
	nodeSize = 16 << 10
)

// ErrDisksFull ends an export that has more to write.
var ErrDisksFull = errors.New("the disks are full; run the same command with another --to beside them, and it goes on")

// Tally counts an export's or an import's work. It may be read meanwhile.
type Tally struct {
	// Bytes are as on the disks.
	Snapshots, Chunks, Bytes atomic.Uint64
}

// Export is the writing of what one site lacks.
type Export struct {
	From *client.Site
	For  string
	// All takes that site to be empty, whatever it last said.
	All bool
	// Dirs has a folder on each disk. What an earlier export for the same site left there is not written again.
	Dirs []string
	// Scratch is for about 20 bytes a chunk.
	Scratch string
	Tally   *Tally

	key   [32]byte
	names *nameSet
	// bases has, for each dataset, a tree that the site has or the disks will.
	bases map[datasetName]chunk.Name
}

type datasetName struct{ host, dataset string }

func datasetOf(info api.SnapshotInfo) datasetName {
	return datasetName{info.Snapshot.Host, info.Snapshot.Dataset}
}

// read is chunks of one snapshot.
type read struct {
	snapshot record.ID
	names    []chunk.Name
}

// Run exports. If it is stopped, all that it has written counts.
func (e *Export) Run(ctx context.Context) (err error) {
	if e.For == e.From.Name {
		return rpc.Errorf(rpc.Conflict, "site %s can't be its own source: name another with --site", e.For)
	}
	if e.names, err = newNameSet(e.Scratch); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, e.names.close()) }()
	writers, err := e.openDisks(ctx)
	if err != nil {
		return err
	}

	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	packs := make(chan sealedPack, 1)
	var writing errgroup.Group
	for _, w := range writers {
		writing.Go(func() error {
			err := w.run(packs, func(p sealedPack) {
				e.Tally.Chunks.Add(uint64(len(p.Entries)))
				e.Tally.Bytes.Add(uint64(len(p.Bytes)))
				buffer.Put(p.Bytes)
			})
			if err != nil {
				cancel(err)
			}
			return err
		})
	}
	produced := make(chan error, 1)
	go func() {
		defer close(packs)
		produced <- e.produce(ctx, packs)
	}()
	if err := writing.Wait(); err != nil {
		return cmp.Or(err, <-produced)
	}
	// The writers have stopped either because there is no more, or because they have no room.
	if _, more := <-packs; more {
		cancel(ErrDisksFull)
		return cmp.Or(ErrDisksFull, <-produced)
	}
	return <-produced
}

// openDisks labels the new disks, and learns what the others hold.
func (e *Export) openDisks(ctx context.Context) (writers []*writer, err error) {
	set := label{Format: labelFormat, From: e.From.Name, For: e.For}
	var folders []fs.FileInfo
	for _, dir := range e.Dirs {
		if err := os.MkdirAll(dir, 0o700); err != nil {
			return nil, err
		}
		folder, err := os.Stat(dir)
		if err != nil {
			return nil, err
		}
		if slices.ContainsFunc(folders, func(other fs.FileInfo) bool { return os.SameFile(folder, other) }) {
			return nil, fmt.Errorf("%s is named twice", dir)
		}
		l, err := readLabel(dir)
		switch {
		case errors.Is(err, fs.ErrNotExist):
		case err != nil:
			return nil, fmt.Errorf("%s: %w", dir, err)
		case l.For != e.For || set.Seed != "" && l.Seed != set.Seed:
			return nil, fmt.Errorf("%s holds another export, for site %s; empty it, or name another folder", dir, l.For)
		default:
			set.Seed = l.Seed
		}
		folders = append(folders, folder)
		writers = append(writers, &writer{dir: dir, label: l})
	}
	set.Seed = cmp.Or(set.Seed, rand.Text())
	resp, err := client.Call(ctx, e.From, api.SeedKey, &api.SeedKeyRequest{Seed: set.Seed, For: e.For})
	if err != nil {
		return nil, err
	}
	e.key, set.KeyCheck = resp.Key, keyCheck(resp.Key)
	for _, w := range writers {
		if w.label.Seed == "" {
			w.label = set
		} else if w.label.KeyCheck != set.KeyCheck {
			err = errForeign
		}
		for volume := 0; volume < len(w.label.Volumes) && err == nil; volume++ {
			err = e.names.addVolume(w.dir, volume, e.key)
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %w", w.dir, err)
		}
	}
	name := rand.Text()
	for i, w := range writers {
		w.label.Set, w.label.Disk, w.label.Disks = name, i+1, len(writers)
		if err := w.label.write(w.dir); err != nil {
			return nil, fmt.Errorf("%s: %w", w.dir, err)
		}
	}
	return writers, nil
}

// produce reads and seals all that is missing.
func (e *Export) produce(ctx context.Context, packs chan<- sealedPack) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(readers)
	err := e.plan(ctx, func(r read) {
		group.Go(func() error {
			p, err := e.seal(ctx, r)
			if err != nil {
				return err
			}
			select {
			case packs <- p:
				return nil
			case <-ctx.Done():
				return context.Cause(ctx)
			}
		})
	})
	return cmp.Or(group.Wait(), err)
}

// plan takes one dataset at a time, as the site lists them. The trash comes last, since the disks may not hold all.
func (e *Export) plan(ctx context.Context, start func(read)) error {
	e.bases = map[datasetName]chunk.Name{}
	var dataset []api.SnapshotInfo
	for info, err := range e.From.Snapshots(ctx, api.SnapshotsRequest{Buckets: true}) {
		if err != nil {
			return err
		}
		if len(dataset) > 0 && datasetOf(info) != datasetOf(dataset[0]) {
			if err := e.planDataset(ctx, dataset, start); err != nil {
				return err
			}
			dataset = nil
		}
		dataset = append(dataset, info)
	}
	if err := e.planDataset(ctx, dataset, start); err != nil {
		return err
	}
	return e.planTrash(ctx, start)
}

// planTrash takes the snapshots in the trash that the site has had, since it is not whole again without them.
func (e *Export) planTrash(ctx context.Context, start func(read)) error {
	for req := (api.SeedTrashRequest{For: e.For}); ; {
		page, err := client.Call(ctx, e.From, api.SeedTrash, new(req))
		if err != nil {
			return err
		}
		for _, info := range page.Snapshots {
			if err := e.planDataset(ctx, []api.SnapshotInfo{info}, start); err != nil {
				return err
			}
		}
		if req.After = page.Next; len(req.After) == 0 {
			return nil
		}
	}
}

// planDataset goes from the newest snapshot back, each against the one before, so the newest lies in the longest runs.
func (e *Export) planDataset(ctx context.Context, dataset []api.SnapshotInfo, start func(read)) error {
	if len(dataset) == 0 {
		return nil
	}
	slices.SortFunc(dataset, func(a, b api.SnapshotInfo) int { return b.Snapshot.Compare(&a.Snapshot) })
	held := func(info api.SnapshotInfo) bool { return !e.All && slices.Contains(info.Sites, e.For) }
	name := datasetOf(dataset[0])
	if newest := slices.IndexFunc(dataset, held); newest >= 0 {
		e.bases[name] = dataset[newest].Snapshot.Root
	}
	for _, info := range dataset {
		if !held(info) {
			if err := e.planSnapshot(ctx, info, e.bases[name], start); err != nil {
				return fmt.Errorf("snapshot %s of %s: %w", info.ID.Short(), info.Snapshot.Host, err)
			}
			e.Tally.Snapshots.Add(1)
		}
		e.bases[name] = info.Snapshot.Root
	}
	return nil
}

func (e *Export) planSnapshot(ctx context.Context, info api.SnapshotInfo, base chunk.Name, start func(read)) error {
	next, size := read{snapshot: info.ID}, uint64(0)
	err := manifest.Diff(ctx, e.From.Source(info.ID), base, info.Snapshot.Root, func(item manifest.Item) error {
		if item.Absent {
			return &manifest.MissingError{Name: item.Name}
		}
		if fresh, err := e.names.add(item.Name); err != nil || !fresh {
			return err
		}
		next.names = append(next.names, item.Name)
		if item.Node {
			size += nodeSize
		} else {
			size += item.Size
		}
		if size >= readSize || len(next.names) == api.MaxNames {
			start(next)
			next.names, size = nil, 0
		}
		return ctx.Err()
	})
	if err == nil && len(next.names) > 0 {
		start(next)
	}
	return err
}

func (e *Export) seal(ctx context.Context, r read) (sealedPack, error) {
	resp, err := client.Call(ctx, e.From, api.Read, &api.ReadRequest{Snapshot: r.snapshot, Names: r.names})
	if err != nil {
		return sealedPack{}, err
	}
	var loan buffer.Loan
	defer loan.End()
	blocks, err := block.DecodeLent(resp.Bytes(), &loan)
	if err != nil {
		return sealedPack{}, err
	}
	got := block.Names(blocks)
	slices.SortFunc(got, chunk.Name.Compare)
	for _, name := range r.names {
		if _, found := slices.BinarySearchFunc(got, name, chunk.Name.Compare); !found {
			return sealedPack{}, fmt.Errorf("snapshot %s: %w; run `meshvault check`, and then this command again", r.snapshot.Short(), &manifest.MissingError{Name: name})
		}
	}
	id := pack.NewID()
	return sealedPack{id, pack.NewCipher(e.key, id).Seal(buffer.Get(pack.MaxSealedSize(blocks...)), pack.DescribeAll(blocks))}, nil
}
