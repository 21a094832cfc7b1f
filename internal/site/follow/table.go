package follow

import (
	"iter"
	"slices"
	"sync"

	"github.com/meshvault/meshvault/internal/site/kv"
)

const (
	// Leeway is how many changed subjects background work leaves for the next request to read. A small site so does none.
	Leeway = 250

	// readers share the subjects, each with at least leastShare of them.
	readers, leastShare = 4, 32
)

// Source says how a Table is made from the state that Update is given.
type Source[K comparable, V any] struct {
	// Topic must cover every row that Read depends on.
	Topic *Topic[K]
	All   iter.Seq[K]
	// Read returns false if the subject has no value. It is called concurrently, and may look at the earlier Values.
	Read func(K) (V, bool)
	// Stale, if set, reports whether a value must be read again for another reason, such as the time.
	Stale func(K, V) bool
}

// Table holds a value for each subject of a topic. The zero Table is ready. It is not safe for concurrent use.
type Table[K comparable, V any] struct {
	Values map[K]V
	mark   Mark
}

// Update makes the values those of r. With a leeway it does nothing until so many subjects have changed.
func (t *Table[K, V]) Update(r kv.Reader, leeway int, from Source[K, V]) {
	subjects, all, next := from.Topic.Since(r, t.mark)
	if !all && len(subjects) < leeway {
		return
	}
	t.mark = Mark{} // If a read panics, the next call starts afresh.
	if all {
		t.Values, subjects = map[K]V{}, slices.Collect(from.All)
	}
	if from.Stale != nil {
		changed := make(map[K]bool, len(subjects))
		for _, subject := range subjects {
			changed[subject] = true
		}
		for subject, value := range t.Values {
			if from.Stale(subject, value) && !changed[subject] {
				subjects = append(subjects, subject)
			}
		}
	}
	share := len(subjects)
	if all || leeway == 0 { // Somebody may be waiting.
		share = len(subjects)/readers + 1
	}
	for i, found := range readAll(subjects, max(leastShare, share), from.Read) {
		if found == nil {
			delete(t.Values, subjects[i])
		} else {
			t.Values[subjects[i]] = *found
		}
	}
	t.mark = next
}

// Mark returns that of the state whose values the table has.
func (t *Table[K, V]) Mark() Mark { return t.mark }

// ReadAll reads some subjects on several processors, unless they are few. One that has no value gets nil.
func ReadAll[K, V any](subjects []K, read func(K) (V, bool)) []*V {
	const few = 8
	return readAll(subjects, max(few, len(subjects)/readers+1), read)
}

// readAll passes a reader's panic on to its caller, since that is how a kv.Reader reports a failed disk.
func readAll[K, V any](subjects []K, share int, read func(K) (V, bool)) []*V {
	found := make([]*V, len(subjects))
	var reading sync.WaitGroup
	panics := make(chan any, readers)
	for first := 0; first < len(subjects); first += share {
		reading.Go(func() {
			defer func() {
				if p := recover(); p != nil {
					panics <- p
				}
			}()
			for i := first; i < min(first+share, len(subjects)); i++ {
				if value, ok := read(subjects[i]); ok {
					found[i] = &value
				}
			}
		})
	}
	if reading.Wait(); len(panics) > 0 {
		panic(<-panics)
	}
	return found
}
