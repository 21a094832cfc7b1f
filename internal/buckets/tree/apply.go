package tree

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/s3/bucket"
)

// parallelLookups is how many old versions Apply looks for at once.
const parallelLookups = 16

// Write is the part of a bucket.Edit that other sites see. All that is set is done, in the order of the fields.
type Write struct {
	// Number is fixed when the write is confirmed. Its Log derives from the catalog's at that moment. Its Seq exceeds
	// that of the bucket's earlier writes in that log, and may leave gaps.
	Number record.Dot
	// Create, unless it is zero, makes the bucket anew at that time. The time is kept to the second.
	Create       time.Time
	Settings     *bucket.Settings
	RemoveBucket bool

	// Of Remove, only Key and ID are read. Of Relock, Null and Lock are too.
	Remove, Add, Relock *bucket.Version
	// Relocked is the part of Relock's lock that the write sets.
	Relocked bucket.LockPart `cbor:",omitzero" format:"5"`
	// Content has the bytes of Add.
	Content manifest.Content
}

// Apply returns the state after some writes, each of which was decided on base and the writes before it.
// It reads and emits only the nodes on the way to the versions that they name, and reads none that it has emitted.
func Apply(ctx context.Context, src chunk.Source, base State, writes []Write, emit manifest.Emit) (next State, err error) {
	if len(writes) == 0 {
		return base, nil
	}
	f := namedFolders()
	if !base.Root.IsZero() {
		if f, err = readFolders(ctx, src, base.Root); err != nil {
			return State{}, err
		}
	}
	b := &batch{
		old: map[string]*version{}, oldRemoved: map[string]*version{}, outranked: map[string][]string{},
		versions: map[string]*version{}, removed: map[string]*version{},
	}
	if err := b.lookUp(ctx, src, f, writes); err != nil {
		return State{}, err
	}
	next = State{Writes: base.Writes, Setups: base.setupsAfter(writes), Totals: base.Totals}
	seen, raised := base.Writes.Vector(), record.Vector{}
	for _, w := range writes {
		if seen.Has(w.Number) {
			return State{}, fmt.Errorf("the bucket already has write %v", w.Number)
		}
		if err := b.apply(w); err != nil {
			return State{}, err
		}
		seen[w.Number.Log], raised[w.Number.Log] = w.Number.Seq, w.Number.Seq
		heads := []record.Dot{w.Number}
		next.Writes = Writes{Heads: heads, Recent: recent(seen, heads, next.Writes.Recent)}
	}
	if err := f.raise(ctx, src, raised, emit); err != nil {
		return State{}, err
	}
	if err := editKeys(ctx, src, &f.versions, editsOf(b.old, b.versions, next.Totals.count), emit); err != nil {
		return State{}, err
	}
	if err := editKeys(ctx, src, &f.removed, editsOf(b.oldRemoved, b.removed, next.Totals.countRemoved), emit); err != nil {
		return State{}, err
	}
	next.Root, err = f.write(emit)
	return next, err
}

// batch gathers what some writes do. Its versions are by name, and nil stands for none.
type batch struct {
	// old and oldRemoved are what the base has of the versions that the writes remove or relock.
	old, oldRemoved map[string]*version
	// outranked names, for a key whose null version is among those, the null versions behind it.
	outranked map[string][]string
	// versions and removed are the changes to the two folders.
	versions, removed map[string]*version
}

func (b *batch) lookUp(ctx context.Context, src chunk.Source, f *folders, writes []Write) error {
	wanted := map[string]bool{}
	for _, w := range writes {
		for _, v := range []*bucket.Version{w.Remove, w.Relock} {
			if v != nil {
				wanted[manifest.KeyName(v.Key, v.ID)] = true
			}
		}
	}
	var mu sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelLookups)
	for _, name := range slices.Sorted(maps.Keys(wanted)) {
		group.Go(func() error {
			found, err := withOutranked(ctx, src, &f.versions, name)
			for i, v := range found {
				// A version that a lock has brought back is in both folders.
				removed, err := withOutranked(ctx, src, &f.removed, v.name())
				if err != nil {
					return err
				}
				mu.Lock()
				b.old[v.name()] = v
				if i > 0 {
					b.outranked[v.key] = append(b.outranked[v.key], v.name())
				}
				if len(removed) > 0 {
					b.oldRemoved[v.name()] = removed[0]
				}
				mu.Unlock()
			}
			return err
		})
	}
	return group.Wait()
}

// withOutranked returns the version that has a name, if any, and then those that it outranks.
func withOutranked(ctx context.Context, src chunk.Source, dir *manifest.Entry, name string) (found []*version, _ error) {
	for v, err := range versionsFrom(ctx, src, dir, name) {
		switch {
		case err != nil:
			return nil, err
		case found == nil && v.name() != name || found != nil && v.key != found[0].key:
			return found, nil
		case found == nil && !v.null():
			return []*version{v}, nil
		case found == nil || v.Outranked:
			found = append(found, v)
		}
	}
	return found, nil
}

func (b *batch) get(name string) *version {
	if v, changed := b.versions[name]; changed {
		return v
	}
	return b.old[name]
}

func (b *batch) existing(w Write, named *bucket.Version) (*version, error) {
	if v := b.get(manifest.KeyName(named.Key, named.ID)); v != nil {
		return v, nil
	}
	return nil, fmt.Errorf("write %v names version %s of %q, which the bucket lacks", w.Number, named.ID, named.Key)
}

func (b *batch) apply(w Write) error {
	if w.Remove != nil {
		v, err := b.existing(w, w.Remove)
		if err != nil {
			return err
		}
		b.remove(w.Number, v)
		if v.null() {
			b.clearOutranked(w.Number, v.key)
		}
	}
	if w.Add != nil {
		if uint64(w.Add.Size) != w.Content.Size {
			return fmt.Errorf("write %v gives %q %d bytes, and its content has %d", w.Number, w.Add.Key, w.Add.Size, w.Content.Size)
		}
		v := newVersion(w.Number, w.Add, w.Content)
		b.versions[v.name()] = v
	}
	if w.Relock != nil {
		v, err := b.existing(w, w.Relock)
		if err != nil {
			return err
		}
		b.versions[v.name()] = v.relocked(w.Number, w.Relocked, w.Relock)
	}
	return nil
}

// remove moves a version to the hidden folder. A delete marker has nothing worth keeping.
func (b *batch) remove(write record.Dot, v *version) {
	b.versions[v.name()] = nil
	if !v.DeleteMarker {
		b.removed[v.name()] = v.with([]life{{Born: write}})
	}
}

// clearOutranked keeps an older null version from taking the place of one that a client has removed.
// A locked one stays as clients saw it, under its own ID.
func (b *batch) clearOutranked(write record.Dot, key string) {
	for _, name := range b.outranked[key] {
		switch v := b.get(name); {
		case v == nil || !v.Outranked:
		case v.locked():
			b.versions[name] = v.with(livesOf(write, false, v.lock()))
		default:
			b.remove(write, v)
		}
	}
}

// editsOf returns the changes to a folder in order of name, and counts them.
func editsOf(old, changed map[string]*version, count func(*version, int64)) (edits []manifest.Edit) {
	for _, name := range slices.Sorted(maps.Keys(changed)) {
		count(old[name], -1)
		count(changed[name], 1)
		edits = append(edits, manifest.Edit{Name: name, Entry: changed[name].entry()})
	}
	return edits
}
