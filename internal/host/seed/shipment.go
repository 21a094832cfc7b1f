package seed

import (
	"cmp"
	"context"
	"fmt"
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

// shipment takes chunks from sites to disks, for a seed export or an archive.
type shipment struct {
	key   [32]byte
	names *nameSet
	tally *Tally
	// from reads the snapshots.
	from reader
	// bases has, for each dataset, a tree that the receiver has or the disks will.
	bases map[datasetName]chunk.Name
	// nodesTwice gives manifest nodes packs of their own, which are written twice.
	nodesTwice bool
	// old, if set, has chunks that are not among the names until they have been read.
	old *oldChunks
	// mayMiss lets it go on without a snapshot that the site has dropped or freed meanwhile.
	mayMiss bool
	// lostSome says that it has.
	lostSome atomic.Bool
}

// reader is fetch.Pins, or oneSite.
type reader interface {
	At(ctx context.Context, id record.ID, read func(*client.Site) error) error
	Source(record.ID) chunk.Source
}

// oneSite reads at one site, and takes no pins.
type oneSite struct{ *client.Site }

func (s oneSite) At(_ context.Context, _ record.ID, read func(*client.Site) error) error {
	return read(s.Site)
}

// misses reports whether an error only says that a snapshot has gone, and tallies that.
func (s *shipment) misses(id record.ID, err error) bool {
	if !s.mayMiss || rpc.CodeOf(err) != rpc.NotFound {
		return false
	}
	s.lostSome.Store(true)
	s.tally.Gone.Store(id, true)
	return true
}

func newShipment(from reader, scratch string, tally *Tally) (*shipment, error) {
	names, err := newNameSet(scratch)
	return &shipment{from: from, names: names, tally: tally, bases: map[datasetName]chunk.Name{}}, err
}

// read is chunks of one snapshot.
type read struct {
	snapshot record.ID
	names    []chunk.Name
	size     uint64
	twice    bool
}

// A planner starts the reads of all that is missing.
type planner func(ctx context.Context, start func(read)) error

// write fills the disks. If it is stopped, all that it has written counts.
func (s *shipment) write(ctx context.Context, writers []*writer, plan planner) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	packs := make(chan sealedPack, 1)
	var writing errgroup.Group
	for _, w := range writers {
		writing.Go(func() error {
			err := w.run(packs, func(p sealedPack) {
				s.tally.Chunks.Add(uint64(len(p.Entries)))
				if s.tally.Bytes.Add(uint64(len(p.Bytes))); p.twice {
					s.tally.Bytes.Add(uint64(len(p.Bytes)))
				}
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
		produced <- s.produce(ctx, plan, packs)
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

// produce reads and seals all that is missing.
func (s *shipment) produce(ctx context.Context, plan planner, packs chan<- sealedPack) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(readers)
	err := plan(ctx, func(r read) {
		group.Go(func() error {
			var p sealedPack
			err := s.from.At(ctx, r.snapshot, func(site *client.Site) (err error) {
				p, err = s.seal(ctx, site, r)
				return err
			})
			if s.misses(r.snapshot, err) {
				return nil
			} else if err != nil {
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

// planSnapshot reads what is neither on the disks nor in the base of the snapshot's dataset.
func (s *shipment) planSnapshot(ctx context.Context, info api.SnapshotInfo, start func(read)) error {
	once, twice := read{snapshot: info.ID}, read{snapshot: info.ID, twice: true}
	flush := func(r *read) {
		if len(r.names) > 0 {
			start(*r)
			r.names, r.size = nil, 0
		}
	}
	err := manifest.Diff(ctx, s.from.Source(info.ID), s.bases[datasetOf(info)], info.Snapshot.Root, func(item manifest.Item) error {
		if item.Absent {
			return &manifest.MissingError{Name: item.Name}
		}
		if fresh, err := s.names.add(item.Name); err != nil || !fresh {
			return err
		}
		if s.old != nil {
			if sound, err := s.old.sound(ctx, item.Name); err != nil || sound {
				return cmp.Or(err, ctx.Err())
			}
		}
		next := &once
		if item.Node {
			if item.Size = nodeSize; s.nodesTwice {
				next = &twice
			}
		}
		next.names, next.size = append(next.names, item.Name), next.size+item.Size
		if next.size >= readSize || len(next.names) == api.MaxNames {
			flush(next)
		}
		return ctx.Err()
	})
	if err != nil {
		return fmt.Errorf("snapshot %s of %s: %w", info.ID.Short(), info.Snapshot.Host, err)
	}
	flush(&once)
	flush(&twice)
	s.tally.Snapshots.Add(1)
	return nil
}

func (s *shipment) seal(ctx context.Context, site *client.Site, r read) (sealedPack, error) {
	resp, err := client.Call(ctx, site, api.Read, &api.ReadRequest{Snapshot: r.snapshot, Names: r.names})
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
	return sealedPack{id, pack.NewCipher(s.key, id).Seal(buffer.Get(pack.MaxSealedSize(blocks...)), pack.DescribeAll(blocks)), r.twice}, nil
}
