package journal

import (
	"iter"

	"github.com/google/btree"

	"github.com/meshvault/meshvault/internal/s3/bucket"
)

// layer holds changes to an ordered list. The zero value has none. Any number of readers may share one.
type layer[T any] struct{ changes *btree.BTreeG[change[T]] }

// change puts an item at a place, or with none removes what is there.
type change[T any] struct {
	at   bucket.Position
	item *T
	// added says that the list itself has nothing there.
	added bool
}

func before(a, b bucket.Position) bool { return a.Key < b.Key || a.Key == b.Key && a.ID < b.ID }

// after returns the first place after at.
func after(at bucket.Position) bucket.Position {
	return bucket.Position{Key: at.Key, ID: at.ID + "\x00"}
}

func (l *layer[T]) set(at bucket.Position, item *T) { l.put(change[T]{at: at, item: item}) }

// add is set for a place that has never had an item.
func (l *layer[T]) add(at bucket.Position, item *T) { l.put(change[T]{at, item, true}) }

// remove leaves no trace of an item that was added, so that a key costs a reader no more for being overwritten often.
func (l *layer[T]) remove(at bucket.Position) {
	if was := l.put(change[T]{at: at}); was.added {
		l.changes.Delete(was)
	}
}

func (l *layer[T]) put(c change[T]) (was change[T]) {
	if l.changes == nil {
		l.changes = btree.NewG(16, func(a, b change[T]) bool { return before(a.at, b.at) })
	}
	was, _ = l.changes.ReplaceOrInsert(c)
	return was
}

// clone takes constant time. Two calls for one layer must not overlap.
func (l layer[T]) clone() layer[T] {
	if l.changes != nil {
		l.changes = l.changes.Clone()
	}
	return l
}

func (l layer[T]) first(from bucket.Position) (first change[T], found bool) {
	l.changes.AscendGreaterOrEqual(change[T]{at: from}, func(c change[T]) bool {
		first, found = c, true
		return false
	})
	return first, found
}

// over yields a list, which starts at a place, as the changes leave it.
func (l layer[T]) over(list iter.Seq2[T, error], from bucket.Position, placeOf func(T) bucket.Position) iter.Seq2[T, error] {
	if l.changes == nil {
		return list
	}
	return func(yield func(T, error) bool) {
		next, more := l.first(from)
		for item, err := range list {
			if err != nil {
				yield(item, err)
				return
			}
			at, replaced := placeOf(item), false
			for ; more && !before(at, next.at); next, more = l.first(after(next.at)) {
				if replaced = next.at == at; next.item != nil && !yield(*next.item, nil) {
					return
				}
			}
			if !replaced && !yield(item, nil) {
				return
			}
		}
		for ; more; next, more = l.first(after(next.at)) {
			if next.item != nil && !yield(*next.item, nil) {
				return
			}
		}
	}
}
