package replicate

import (
	"context"
	"iter"
	"maps"
	"math"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/rebuild"
	"github.com/meshvault/meshvault/internal/wait"
)

// Objects that were offered arrive far ahead of the steps through their bucket's seals. If their site is then lost, only
// a list of keys says what their bytes are. So a site that is behind stores the newest list at once. See journal/bucket-rescue.md.

const (
	// keysAfter is how long a bucket's only pending seal is left to its own transfer.
	keysAfter = time.Second
	// A try at a list ends after keysPatience, and the next continues it.
	// That comes after keysAfter, and keysRestFactor times as long as the last took.
	keysPatience, keysRestFactor = time.Minute, 4
	// keyListsAtOnce bounds the tries that are under way.
	keyListsAtOnce = 16
)

// sealer stands for the seals that one site makes of one bucket. Each has the writes of those before it.
type sealer struct{ host, dataset, origin string }

// keyList is that of a sealer's newest pending seal.
type keyList struct {
	seal  record.ID
	order uint64
	due   time.Time
	// busy is set during a try and the rest after it. Only whoever has set it may change stored.
	busy   atomic.Bool
	stored record.ID
}

// followKeyLists stores the newest lists of keys of the buckets on which the site is behind.
func (d *director) followKeyLists() {
	lists, tries := map[sealer]*keyList{}, semaphore.NewWeighted(keyListsAtOnce)
	for seq := uint64(0); d.Group.Rest(d.ctx, followEvery); {
		d.Group.View(func(r kv.Reader, _ consensus.Position) { seq = d.updateKeyLists(r, lists, seq) })
		for _, l := range lists {
			if l.busy.Load() || l.stored == l.seal || time.Now().Before(l.due) || !tries.TryAcquire(1) {
				continue
			}
			l.busy.Store(true)
			seal, began := l.seal, time.Now()
			d.wg.Go(func() {
				defer l.busy.Store(false)
				ctx, cancel := context.WithTimeout(d.ctx, keysPatience)
				defer cancel()
				if d.storeKeyList(ctx, seal) == nil { // The seal's own transfer reports what is amiss.
					l.stored = seal
				}
				tries.Release(1)
				wait.Sleep(d.ctx, keysAfter+wait.Times(keysRestFactor, began, keysPatience))
			})
		}
	}
}

// storeKeyList stores a seal's manifest. The last objects that a site had room for have their keys in a list that comes when it is full.
func (d *director) storeKeyList(ctx context.Context, seal record.ID) error {
	if !d.isFull() {
		unlessFull, stop := wait.Unless(ctx, roomEvery, d.isFull)
		err := d.FetchManifest(unlessFull, seal, record.ID{})
		if stop(); err == nil || !d.isFull() {
			return err
		}
	}
	return d.storeInKeptRoom(ctx, seal)
}

// updateKeyLists drops the lists that the site no longer lacks, and notes the seals that have become
// pending after the snapshot with that Seq. It returns the Seq from which to go on.
func (d *director) updateKeyLists(r kv.Reader, lists map[sealer]*keyList, seq uint64) uint64 {
	maps.DeleteFunc(lists, func(_ sealer, l *keyList) bool {
		e, _ := d.Catalog.Snapshots.Lookup(r, l.seal)
		return !e.Fetched()
	})
	if rebuild.IsReplaying(r) || rebuild.Halfway(r) { // Most seals of the history are long gone.
		return seq
	}
	for e := range d.pendingSeals(r, seq) {
		s := &e.Snapshot
		by := sealer{s.Host, s.Dataset, s.Origin}
		if l := lists[by]; l == nil {
			lists[by] = &keyList{seal: e.ID, order: s.Order, due: time.Now().Add(keysAfter)}
		} else if l.due = (time.Time{}); s.Order >= l.order {
			l.seal, l.order = e.ID, s.Order
		}
	}
	return d.Catalog.Snapshots.LastPending(r)
}

// pendingSeals yields the seals that have become pending after the snapshot with that Seq.
// If very many snapshots have, as for a new leader during a backlog, it goes through the buckets instead.
func (d *director) pendingSeals(r kv.Reader, seq uint64) iter.Seq[catalog.Entry] {
	sources := []iter.Seq[catalog.Entry]{d.Catalog.Snapshots.Pending(r, seq)}
	if d.overflows(r, seq) {
		names, _ := d.Catalog.Buckets.Changed(r, 0)
		sources = nil
		for _, name := range names {
			sources = append(sources, d.Catalog.Snapshots.Lacked(r, name.Host, record.SealsDataset(name.Bucket), math.MaxUint64))
		}
	}
	return func(yield func(catalog.Entry) bool) {
		for _, entries := range sources {
			for e := range entries {
				if e.Snapshot.Kind == record.KindSeal && e.Seq > seq && !yield(e) {
					return
				}
			}
		}
	}
}
