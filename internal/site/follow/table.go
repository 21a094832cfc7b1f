package follow

import (
	"iter"
	"slices"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/site/kv"
)

const (
	// Leeway is how many changed subjects background work leaves for the next request to read. A small site so does none.
	Leeway = 250
	// Pause lies between two turns of that work, so that the several changes of one backup cost one read.
	Pause = 2 * time.Second

	// readers share the subjects, each with at least leastShare of them.
	readers, leastShare = 4, 32
)

// Source says how a Table is made from the state that Update is given.
type Source[K comparable, V any] struct {
	// Topic must cover every row that Read depends on.
	Topic *Topic[K]
	All   iter.Seq[K]
	// Read returns false if the subject has no value. It is called concurrently.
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
	for _, subject := range subjects {
		delete(t.Values, subject)
	}
	if from.Stale != nil {
		for subject, value := range t.Values {
			if from.Stale(subject, value) {
				delete(t.Values, subject)
				subjects = append(subjects, subject)
			}
		}
	}
	t.read(subjects, from.Read)
	t.mark = next
}

// read passes a reader's panic on to its caller, since that is how a kv.Reader reports a failed disk.
func (t *Table[K, V]) read(subjects []K, read func(K) (V, bool)) {
	var mu sync.Mutex
	var reading sync.WaitGroup
	panics := make(chan any, readers)
	for share := range slices.Chunk(subjects, max(leastShare, len(subjects)/readers+1)) {
		reading.Go(func() {
			defer func() {
				if p := recover(); p != nil {
					panics <- p
				}
			}()
			for _, subject := range share {
				if value, ok := read(subject); ok {
					mu.Lock()
					t.Values[subject] = value
					mu.Unlock()
				}
			}
		})
	}
	if reading.Wait(); len(panics) > 0 {
		panic(<-panics)
	}
}
