package buckets

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/buckets/journal"
	"github.com/meshvault/meshvault/internal/buckets/tree"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/store"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/rebuild"
	"github.com/meshvault/meshvault/internal/snapshots/gate"
	"github.com/meshvault/meshvault/internal/wait"
)

// A site that is lost leaves seals of which only a part has arrived. The bucket can't show that part, since
// it may have an index without its data. So the whole objects in it become a restore point, as one side of a clash does.

const (
	// After a look for lost seals the leader rests for rescueRest, and rescueFactor times as long as it took.
	rescueRest, rescueFactor = 3 * time.Second, 50
	// chunksAtOnce is how many chunks of an object are looked up together.
	chunksAtOnce = 1024
)

// rescueAll rescues what has arrived of lost seals, until ctx ends.
func (s *Store) rescueAll(ctx context.Context) {
	var before map[bucket.ID]lostWrites
	for rest := rescueRest; wait.Sleep(ctx, rest); {
		changed, began := s.Group.Changed(), time.Now()
		var due map[bucket.ID]lostWrites
		s.Group.Look(func(r kv.Reader) { due = s.toRescue(r) })
		for id, lost := range due {
			// One look is not enough: the last segments are still being stored, and a site that was just retired may be running.
			if last, known := before[id]; !known || last.offered != lost.offered || !maps.Equal(last.writes, lost.writes) {
				continue
			}
			if err := s.rescue(ctx, id, lost); err != nil && ctx.Err() == nil {
				s.Log.Warn("the objects that had arrived from a lost site can't be gathered yet", "host", id.Owner, "bucket", id.Name, "error", err)
			}
		}
		before, rest = due, rescueRest+wait.Times(rescueFactor, began, time.Minute)
		if len(due) == 0 {
			wait.Nap(ctx, time.Minute, changed)
		}
	}
}

// lostWrites are those of the seals of a bucket that went with their sites.
type lostWrites struct {
	writes record.Vector
	// offered says that a retired site or old machines are handing those seals over.
	offered bool
}

// toRescue returns the buckets with lost writes that have not been searched, or of which more is arriving after all.
func (s *Store) toRescue(r kv.Reader) map[bucket.ID]lostWrites {
	if kv.Format(r) < 5 || rebuild.IsReplaying(r) || s.Catalog.Mesh.LeftBehind(r) || s.Catalog.Mesh.MaySpeak(r) != nil {
		return nil
	}
	all := map[bucket.ID]lostWrites{}
	note := func(e *catalog.Entry) {
		if e.Snapshot.Kind != record.KindSeal || !e.Lost() && !e.LostInTrash() || len(e.Damaged) > 0 || s.Catalog.Snapshots.KeepsRemains(r, e.ID) {
			return
		}
		if s.Catalog.Mesh.MustKeep(r, e.Snapshot.Host) != nil {
			return
		}
		name, _ := record.BucketOf(e.Snapshot.Dataset)
		id := bucket.ID{Owner: e.Snapshot.Host, Name: name}
		lost := lostWrites{writesOf(e), all[id].offered || s.Replicator.HandsOver(e.Holders)}
		lost.writes.Merge(all[id].writes)
		all[id] = lost
	}
	for e := range s.Catalog.Snapshots.Pending(r, 0) {
		note(&e)
	}
	for e := range s.Catalog.Trash.Elsewhere(r) {
		note(&e)
	}
	maps.DeleteFunc(all, func(id bucket.ID, lost lostWrites) bool {
		if lost.offered {
			return len(journal.Searched(r, id)) == 0
		}
		safe := journal.Load(r, id).State.Writes.Vector()
		safe.Merge(journal.Searched(r, id))
		for _, site := range s.Catalog.Mesh.Keepers(r, id.Owner) {
			for e := range s.Catalog.Buckets.SealsAt(r, id.Owner, id.Name, site) {
				if !e.Lost() {
					safe.Merge(writesOf(&e))
					break
				}
			}
		}
		return safe.Covers(lost.writes)
	})
	return all
}

// MayCome reports whether this site may yet get a seal. One that no member has may come from a site whose disks are away, or from a
// retired site or old machines. Those get until the search for its objects to be heard.
func (s *Store) MayCome(r kv.Reader, seal *catalog.Entry) bool {
	switch {
	case len(seal.Sites) > 0 || len(seal.Damaged) > 0 || s.Replicator.HandsOver(seal.Holders):
		return true
	case s.Catalog.Snapshots.KeepsRemains(r, seal.ID):
		return s.Catalog.Snapshots.AwaitsRest(r, seal.ID)
	}
	name, _ := record.BucketOf(seal.Snapshot.Dataset)
	searched := journal.Searched(r, bucket.ID{Owner: seal.Snapshot.Host, Name: name})
	return seal.Lost() && !searched.Covers(writesOf(seal))
}

// writesOf returns what a seal's record has of its vector. That is nothing if the record can't be read, and then no site shows the seal.
func writesOf(seal *catalog.Entry) record.Vector {
	state, _ := tree.StateOf(&seal.Snapshot)
	return state.Writes.Vector()
}

func (s *Store) rescue(ctx context.Context, id bucket.ID, lost lostWrites) error {
	if lost.offered { // If the handover breaks off, what it has brought needs another search.
		return s.Journal.NoteRescue(ctx, journal.Rescue{Bucket: id})
	}
	done := journal.Rescue{Bucket: id, Searched: maps.Clone(lost.writes)}
	var head tree.State
	var unlisted []tree.State
	s.Group.Look(func(r kv.Reader) {
		head = journal.Load(r, id).State
		done.Searched.Merge(journal.Searched(r, id))
		for e := range s.Catalog.Snapshots.Dataset(r, id.Owner, record.SealsDataset(id.Name)) {
			if state, err := tree.StateOf(&e.Snapshot); err == nil && !e.Listed() && !head.Covers(state) {
				unlisted = append(unlisted, state)
			}
		}
	})
	nodes := s.newNodes(ctx, id)
	defer nodes.close()
	nodes.Source = s.Chunks.Conclusive.Nodes()
	search := &tree.Rescue{Nodes: nodes, Whole: func(object *manifest.Entry) (bool, error) { return s.hasWhole(ctx, object) }}
	state, err := search.Apply(ctx, head, unlisted)
	if err != nil {
		return err
	} else if search.Found.IsZero() {
		return s.Journal.NoteRescue(ctx, done)
	}
	return s.commitRescue(ctx, nodes, state, search.Found, done)
}

// commitRescue makes a state a restore point. The same found objects get the same key, and so only one point.
func (s *Store) commitRescue(ctx context.Context, nodes *nodes, state tree.State, found chunk.Name, done journal.Rescue) error {
	var base record.ID
	s.Group.Look(func(r kv.Reader) { base = journal.Load(r, done.Bucket).Seal })
	proof, missing, err := s.check(ctx, nodes, state, base, 1)
	if len(missing) > 0 {
		return lacked(missing[0])
	} else if err != nil {
		return err
	}
	seal := state.Seal(done.Bucket)
	seal.Origin, seal.Time = s.Catalog.Site, s.now()
	point, key := seal.RescuePoint(), chunk.Sum(append(found[:], s.Catalog.Site...))
	point.Key = record.Key(key[:len(point.Key)])
	return s.Gate.Present(ctx, point.Host, proof, func(claim gate.Claim) error {
		done.Point, done.Claim = point.Reencode(), claim
		return s.Journal.NoteRescue(ctx, done)
	})
}

// hasWhole reports whether the site has every chunk of an object. It fails if it can't tell.
func (s *Store) hasWhole(ctx context.Context, object *manifest.Entry) (bool, error) {
	var names []chunk.Name
	hasAll := func() (bool, error) {
		if len(names) == 0 {
			return true, nil
		}
		have, err := s.Chunks.Conclusive.Have(ctx, names, s.Group.Applied())
		names = names[:0]
		return err == nil && !slices.ContainsFunc(have, func(p store.Presence) bool { return p.State == store.Absent }), err
	}
	for x, err := range manifest.Extents(ctx, s.Chunks.Conclusive.Nodes(), object, 0, object.Size) {
		if _, missing := errors.AsType[*manifest.MissingError](err); missing {
			return false, nil
		} else if err != nil {
			return false, err
		}
		if !x.Hole() {
			names = append(names, x.Name)
		}
		if len(names) == chunksAtOnce {
			if whole, err := hasAll(); !whole {
				return false, err
			}
		}
	}
	return hasAll()
}
