// Package follow keeps figures in a node's memory up to date with the site's state, by reading again only what has changed.
//
// The node tells its [Feed] of every row that it writes. A [Topic] says what a row is about, such as a host.
// A [Table] holds a value for each of those. Nothing here is stored, and no rule of the state may depend on it.
package follow

import (
	"iter"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/meshvault/meshvault/internal/site/kv"
)

// maxSubjects bounds what a feed remembers of one topic. It then forgets the older half, and a reader that is so far behind starts afresh.
const maxSubjects = 1 << 16

// Topic sorts some of the state's rows by their subject.
type Topic[K comparable] struct {
	Prefixes []string
	// Subject is called for each key with one of the prefixes that an entry has set or deleted, with the state after that entry.
	Subject func(r kv.Reader, key string) (K, bool)
}

// Join returns the topic that has the rows of all those given.
func Join[K comparable](topics ...*Topic[K]) *Topic[K] {
	joined := &Topic[K]{Subject: func(r kv.Reader, key string) (K, bool) {
		return topics[slices.IndexFunc(topics, func(t *Topic[K]) bool { return t.has(key) })].Subject(r, key)
	}}
	for _, t := range topics {
		joined.Prefixes = append(joined.Prefixes, t.Prefixes...)
	}
	return joined
}

func (t *Topic[K]) has(key string) bool {
	return slices.ContainsFunc(t.Prefixes, func(prefix string) bool { return strings.HasPrefix(key, prefix) })
}

// Feed remembers when each subject last changed, for the topics that have been asked about. It serves one history:
// a state that is replaced needs a new one.
type Feed struct {
	mu     sync.Mutex
	at     uint64
	topics map[any]noter
}

type noter interface {
	note(r kv.Reader, keys iter.Seq[string], at uint64)
}

// changes has all of a topic's after the position from. The latest was at last.
type changes[K comparable] struct {
	topic      *Topic[K]
	from, last uint64
	bySubject  map[K]uint64
}

// NewFeed returns the feed of a state that is at a position.
func NewFeed(at uint64) *Feed { return &Feed{at: at, topics: map[any]noter{}} }

// Note takes the keys that the entry at a position has written. No reader may see those writes before it returns.
func (f *Feed) Note(r kv.Reader, keys iter.Seq[string], at uint64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.at = at
	for _, t := range f.topics {
		t.note(r, keys, at)
	}
}

func (c *changes[K]) note(r kv.Reader, keys iter.Seq[string], at uint64) {
	for key := range keys {
		if !c.topic.has(key) {
			continue
		}
		if subject, ok := c.topic.Subject(r, key); ok {
			c.bySubject[subject], c.last = at, at
		}
	}
	if len(c.bySubject) > maxSubjects {
		c.from = slices.Sorted(maps.Values(c.bySubject))[len(c.bySubject)-maxSubjects/2]
		maps.DeleteFunc(c.bySubject, func(_ K, changed uint64) bool { return changed <= c.from })
	}
}

// Reader is a state that knows its feed, and its own position. With any other kv.Reader everything counts as changed.
type Reader interface {
	kv.Reader
	Feed() (*Feed, uint64)
}

// Mark is how far somebody has followed a topic. Zero is the start.
type Mark struct {
	feed *Feed
	at   uint64
}

// Since returns, in no order, the subjects whose rows may differ between a mark and r, or else
// that all may. It also returns the mark of r. The first call makes the feed note the topic.
func (t *Topic[K]) Since(r kv.Reader, mark Mark) (changed []K, all bool, next Mark) {
	followed, ok := r.(Reader)
	if !ok {
		return nil, true, next
	}
	next.feed, next.at = followed.Feed()
	f := next.feed
	f.mu.Lock()
	defer f.mu.Unlock()
	c, known := f.topics[t].(*changes[K])
	if !known {
		c = &changes[K]{topic: t, from: f.at, bySubject: map[K]uint64{}}
		f.topics[t] = c
	}
	since := min(mark.at, next.at) // r may be the older.
	if mark.feed != f || since < c.from {
		return nil, true, next
	}
	if c.last > since {
		for subject, at := range c.bySubject {
			if at > since {
				changed = append(changed, subject)
			}
		}
	}
	return changed, false, next
}

// Moved reports whether any row of the topic may have changed since a mark, and moves that to r.
func (t *Topic[K]) Moved(r kv.Reader, mark *Mark) bool {
	changed, all, next := t.Since(r, *mark)
	*mark = next
	return all || len(changed) > 0
}
