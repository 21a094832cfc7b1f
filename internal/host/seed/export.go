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
	"sync"
	"sync/atomic"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
)

// ErrDisksFull ends an export that has more to write.
var ErrDisksFull = errors.New("the disks are full; run the same command with another --to beside them, and it goes on")

// Tally counts an export's or an import's work. It may be read meanwhile.
type Tally struct {
	// Bytes are as on the disks.
	Snapshots, Chunks, Bytes atomic.Uint64
	// Gone has the IDs of the snapshots that left the site while they were being exported. The links bring what that has left out.
	Gone sync.Map
}

// Export is the writing of what one site lacks of the hosts that it keeps.
type Export struct {
	From *client.Site
	For  string
	// All takes that site to be empty, whatever it last said.
	All bool
	// Dirs has a folder on each disk. What an earlier export for the same site left there is not written again.
	Dirs []string
	// Scratch is for about 30 bytes a chunk.
	Scratch string
	Tally   *Tally

	*shipment
	// planned are the snapshots that this run has taken.
	planned []record.ID
}

type datasetName struct{ host, dataset string }

func datasetOf(info api.SnapshotInfo) datasetName {
	return datasetName{info.Snapshot.Host, info.Snapshot.Dataset}
}

// Run exports. If it is stopped, all that it has written counts.
func (e *Export) Run(ctx context.Context) (err error) {
	if e.For == e.From.Name {
		return rpc.Errorf(rpc.Conflict, "site %s can't be its own source: name another with --site", e.For)
	}
	if e.shipment, err = newShipment(oneSite{e.From}, e.Scratch, e.Tally); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, e.names.close()) }()
	e.mayMiss, e.planned = true, nil
	writers, err := e.openDisks(ctx)
	if err != nil {
		return err
	}
	if err := e.write(ctx, writers, e.plan); err != nil {
		return err
	}
	return e.noteWhole(writers)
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
		w, err := newWriter(dir)
		if err != nil {
			return nil, err
		}
		switch l := w.label; {
		case l.Seed == "":
		case l.isArchive():
			return nil, fmt.Errorf("%s holds an archive; name another folder", dir)
		case l.For != e.For || set.Seed != "" && l.Seed != set.Seed:
			return nil, fmt.Errorf("%s holds another export, for site %s; empty it, or name another folder", dir, l.For)
		default:
			set.Seed = l.Seed
		}
		folders, writers = append(folders, folder), append(writers, w)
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

// plan takes one dataset at a time, as the site lists them. The trash comes last, since the disks may not hold all.
func (e *Export) plan(ctx context.Context, start func(read)) error {
	var dataset []api.SnapshotInfo
	for info, err := range e.From.Snapshots(ctx, api.SnapshotsRequest{Buckets: true, KeptBy: e.For}) {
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
			if err := e.planSnapshot(ctx, info, start); e.misses(info.ID, err) {
				continue
			} else if err != nil {
				return err
			}
			e.planned = append(e.planned, info.ID)
		}
		e.bases[name] = info.Snapshot.Root
	}
	return nil
}
