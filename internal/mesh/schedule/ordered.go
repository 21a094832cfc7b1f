package schedule

import "iter"

// ordered is a map that yields its keys in the order in which they were added. The scheduler uses it for
// whatever it goes through, since the order of a Go map would make equal runs differ. The zero value is empty.
//
// It may be changed in the midst of a loop, as a Go map may.
type ordered[K comparable, V any] struct {
	places      map[K]*place[K, V]
	first, last *place[K, V]
}

// orderedSet is an ordered map without values.
type orderedSet[K comparable] = ordered[K, struct{}]

type place[K comparable, V any] struct {
	key   K
	value V
	// A place that is deleted keeps its next, for a loop that stands on it.
	deleted        bool
	previous, next *place[K, V]
}

func (o *ordered[K, V]) len() int { return len(o.places) }

func (o *ordered[K, V]) has(key K) bool { return o.places[key] != nil }

// get returns the key's value, or the zero value.
func (o *ordered[K, V]) get(key K) (value V) {
	if p := o.places[key]; p != nil {
		return p.value
	}
	return value
}

// put sets the key's value. A key that is there keeps its place.
func (o *ordered[K, V]) put(key K, value V) { o.add(key).value = value }

// add returns the key's place, and makes it if there is none.
func (o *ordered[K, V]) add(key K) *place[K, V] {
	if p := o.places[key]; p != nil {
		return p
	}
	if o.places == nil {
		o.places = map[K]*place[K, V]{}
	}
	p := &place[K, V]{key: key, previous: o.last}
	if o.last == nil {
		o.first = p
	} else {
		o.last.next = p
	}
	o.places[key], o.last = p, p
	return p
}

func (o *ordered[K, V]) delete(key K) {
	p := o.places[key]
	if p == nil {
		return
	}
	delete(o.places, key)
	if p.previous == nil {
		o.first = p.next
	} else {
		p.previous.next = p.next
	}
	if p.next == nil {
		o.last = p.previous
	} else {
		p.next.previous = p.previous
	}
	p.deleted = true
}

func (o *ordered[K, V]) all() iter.Seq2[K, V] {
	return func(yield func(K, V) bool) {
		for p := o.first; p != nil; p = p.next {
			if !p.deleted && !yield(p.key, p.value) {
				return
			}
		}
	}
}

func (o *ordered[K, V]) keys() iter.Seq[K] {
	return func(yield func(K) bool) {
		for key := range o.all() {
			if !yield(key) {
				return
			}
		}
	}
}
