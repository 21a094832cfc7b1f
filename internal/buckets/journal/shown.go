package journal

import (
	"iter"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/buckets/tree"
	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/site/kv"
)

// maxLocks bounds Shown.Locks. A further one pushes out the oldest, which protects nothing in a bucket that can't change.
const maxLocks = 64

// Same reports whether other, which may be nil, shows the same point in the same way.
func (s *Shown) Same(other *Shown) bool {
	return other != nil && s.ID == other.ID && s.WithRemoved == other.WithRemoved && s.Before.Equal(other.Before)
}

// shownItems is Items for a restore point. It leaves out the locks that restic had when the point was made, which would keep it from reading.
func (v *View) shownItems(from bucket.Position) iter.Seq2[tree.Item, error] {
	var locks layer[tree.Item]
	for _, w := range v.Shown.Locks {
		overwrite(&locks, codeWrite(v.journal.decrypt, w))
	}
	return locks.over(func(yield func(tree.Item, error) bool) {
		for item, err := range v.pointItems(from) {
			stale := false
			if config, is := bucket.ResticLock(item.Key, item.Size); is {
				stale, err = v.pointHas(config)
			}
			if !stale && !yield(item, err) {
				return
			}
		}
	}, from, func(item tree.Item) bucket.Position { return placeOf(&item.Version) })
}

func (v *View) pointHas(key string) (bool, error) {
	for item, err := range v.pointItems(bucket.Position{Key: key}) {
		return item.Key == key, err
	}
	return false, nil
}

func (v *View) pointItems(from bucket.Position) iter.Seq2[tree.Item, error] {
	if !v.Shown.WithRemoved {
		return v.Shown.State.Versions(v.ctx, v.journal.nodes, from.Key, from.ID)
	}
	return func(yield func(tree.Item, error) bool) {
		before := v.Shown.Before.Truncate(time.Second) // Versions are dated to the second.
		for item, err := range v.Shown.State.WithRemoved(v.ctx, v.journal.nodes, from.Key, from.ID) {
			if (err != nil || v.Shown.Before.IsZero() || item.Modified.Before(before)) && !yield(item, err) {
				return
			}
		}
	}
}

// changeLocks makes a write to a restore point. It concerns only this site, and is never sealed.
func (d *Draft) changeLocks(w tree.Write) error {
	setup, shown := d.Setup, *d.Shown
	shown.Locks = slices.DeleteFunc(slices.Clone(shown.Locks), func(lock tree.Write) bool { return w.Remove != nil && lock.Add.ID == w.Remove.ID })
	if kv.Format(d.reader) < 5 || w.Remove != nil && len(shown.Locks) == len(d.Shown.Locks) {
		return bucket.ErrReadOnly
	}
	if w.Add != nil {
		shown.Locks = append(shown.Locks, codeWrite(d.encrypt, tree.Write{Add: w.Add, Content: w.Content}))
	}
	shown.Locks, setup.Shown = shown.Locks[max(len(shown.Locks)-maxLocks, 0):], &shown
	d.Numbered++
	d.setUp(setup)
	return nil
}
