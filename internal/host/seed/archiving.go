package seed

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/filelock"
	"github.com/meshvault/meshvault/internal/format/pack"
	"github.com/meshvault/meshvault/internal/host/failover"
	"github.com/meshvault/meshvault/internal/host/fetch"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/scratch"
)

const lockFile = "meshvault-seed.lock"

// Wanted is a snapshot, and the sites at which to look for it.
type Wanted struct {
	api.SnapshotInfo
	From []*client.Site
}

// Archiving adds snapshots to an archive, which it makes if need be.
type Archiving struct {
	// Snapshots must not be empty. Run takes out those that no site serves when their turn comes, and LeftOut then names them.
	Snapshots []Wanted
	LeftOut   []error
	Dir       string
	// Repair reads all that the archive holds, and not only what these snapshots reuse.
	Repair bool
	// Scratch is for about 100 bytes a chunk.
	Scratch string
	Tally   *Tally
	// Warn hears of each damaged file that is met.
	Warn func(error)

	*shipment
	pins fetch.Pins
}

// Run returns how many snapshots the archive then holds. Unless it fails, they are all synced.
func (a *Archiving) Run(ctx context.Context) (held int, err error) {
	if err := os.MkdirAll(a.Dir, 0o700); err != nil {
		return 0, err
	}
	lock, err := os.Create(filepath.Join(a.Dir, lockFile))
	if err != nil {
		return 0, err
	}
	defer lock.Close()
	if err := filelock.Try(lock); err != nil {
		return 0, fmt.Errorf("%s can't be locked, so another export may be writing to it: %w", a.Dir, err)
	}
	w, err := newWriter(a.Dir)
	if err != nil {
		return 0, err
	}
	a.pins.SkipFor = failover.StaleAfter
	defer a.pins.Close()
	for _, s := range a.Snapshots {
		a.pins.Locate(s.ID, s.From...)
	}
	archive, err := a.open(ctx, w)
	if err != nil {
		return 0, err
	}
	if a.shipment, err = newShipment(&a.pins, a.Scratch, a.Tally); err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, a.names.close()) }()
	places, err := scratch.Open(a.Scratch)
	if err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, places.Close()) }()
	a.key, a.nodesTwice, a.old = archive.key, true, &oldChunks{archive: archive, db: places, warned: map[int]bool{}}
	if err := a.learnNames(ctx, archive); err != nil {
		return 0, err
	}
	if err := a.write(ctx, []*writer{w}, a.plan); err != nil {
		return 0, err
	}
	return a.list(ctx, archive, w)
}

// open labels a folder that is no archive yet.
func (a *Archiving) open(ctx context.Context, w *writer) (*Archive, error) {
	site, err := a.anySite(ctx)
	if err != nil {
		return nil, err
	}
	askKey := func(req *api.SeedKeyRequest) ([32]byte, error) {
		resp, err := client.Call(ctx, site, api.SeedKey, req)
		if err != nil {
			return [32]byte{}, err
		}
		return resp.Key, nil
	}
	if w.label.Seed != "" {
		return OpenArchive(a.Dir, askKey, a.Warn)
	}
	l := label{Format: labelFormat, Seed: rand.Text(), From: site.Name}
	key, err := askKey(&api.SeedKeyRequest{Seed: l.Seed})
	if err != nil {
		return nil, err
	}
	l.KeyCheck = keyCheck(key)
	err = l.write(a.Dir)
	w.label = l
	return &Archive{a.Dir, l, key, a.Warn}, err
}

// anySite returns a site that serves one of the snapshots.
func (a *Archiving) anySite(ctx context.Context) (site *client.Site, first error) {
	for _, s := range a.Snapshots {
		site, err := a.reach(ctx, s)
		if err == nil || !isAway(err) {
			return site, err
		}
		first = cmp.Or(first, err)
	}
	return nil, first
}

// reach pins a snapshot at a site that serves it.
func (a *Archiving) reach(ctx context.Context, s Wanted) (at *client.Site, err error) {
	err = a.pins.At(ctx, s.ID, func(site *client.Site) (err error) {
		at = site
		_, err = client.Call(ctx, site, api.Read, &api.ReadRequest{Snapshot: s.ID})
		return err
	})
	return at, err
}

func isAway(err error) bool {
	return errors.Is(err, client.ErrUnreachable) || rpc.CodeOf(err) == rpc.NotFound
}

// learnNames enters the chunks that the archive holds.
func (a *Archiving) learnNames(ctx context.Context, archive *Archive) error {
	add := func(_ Stored, entries []pack.Entry) (err error) {
		for i := 0; i < len(entries) && err == nil; i++ {
			_, err = a.names.add(entries[i].Name)
		}
		return err
	}
	if !a.Repair {
		if err := archive.Trailers(ctx, a.old.enter); err != nil {
			return err
		}
	}
	return archive.scanVolumes(ctx, a.Repair, add)
}

// plan goes from the newest snapshot back, so that it lies in the longest runs. The first of each
// dataset has no base: that the archive holds a manifest node does not show that it holds what is below.
func (a *Archiving) plan(ctx context.Context, start func(read)) error {
	slices.SortFunc(a.Snapshots, func(x, y Wanted) int { return y.Compare(&x.SnapshotInfo) })
	a.Snapshots = slices.CompactFunc(a.Snapshots, func(x, y Wanted) bool { return x.ID == y.ID })
	var planned []Wanted
	for _, s := range a.Snapshots {
		// Once a snapshot is begun it can't be left out, since later ones count on its chunks.
		site, err := a.reach(ctx, s)
		if isAway(err) {
			a.LeftOut = append(a.LeftOut, fmt.Errorf("snapshot %s of %s is left out: %s", s.ID.Short(), s.Snapshot.Host, err.Error()))
			continue
		}
		if err == nil {
			err = a.planSnapshot(ctx, s.SnapshotInfo, start)
		}
		if err != nil {
			return err
		}
		planned, a.bases[datasetOf(s.SnapshotInfo)] = append(planned, Wanted{s.SnapshotInfo, []*client.Site{site}}), s.Snapshot.Root
	}
	a.Snapshots = planned
	return nil
}

// list writes the records that the archive does not have twice, and then the label.
func (a *Archiving) list(ctx context.Context, archive *Archive, w *writer) (held int, err error) {
	listed := archive.Snapshots(ctx)
	w.label.Marks = listed.marks
	var fresh []api.SnapshotInfo
	for _, s := range a.Snapshots {
		if listed.copies[s.ID] < 2 {
			if s.Verdict.Pending() {
				s.From[0].AwaitVerdict(ctx, &s.SnapshotInfo)
			}
			fresh, listed.copies[s.ID] = append(fresh, s.SnapshotInfo), 2
		}
	}
	if err = context.Cause(ctx); err == nil && len(fresh) > 0 {
		err = w.addList(fresh, a.key)
	}
	if err != nil {
		return 0, err
	}
	return len(listed.copies), w.label.write(a.Dir)
}
