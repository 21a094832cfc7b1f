package checker

import (
	"cmp"
	"slices"
	"time"
)

// bucket is a history of one bucket, indexed by object.
type bucket struct {
	name    string
	byKind  map[Kind][]*Event // In order of End.
	objects []*object
	byETag  map[string]*object
	byKey   map[string][]*object
}

// object is all that is known of one Put.
type object struct {
	Object
	put            *Event
	deletes, locks []*Event // With any outcome.
	// These say when a site must know that the object was written, that it was removed, and that it was locked.
	written, removed, locked knowledge
}

// knowledge holds spans of time for each site. Both ends ascend.
type knowledge map[string][]span

// moment is some instant of a site between two times.
type moment struct {
	site       string
	start, end time.Duration
}

func (e *Event) moment() moment { return moment{e.Site, e.Start, e.End} }

func (k knowledge) at(m moment) bool {
	return slices.ContainsFunc(k[m.site], func(s span) bool { return s.from <= m.start && m.end < s.until })
}

// note adds that e's site knew something when it answered e.
func (f *facts) note(k knowledge, e *Event) {
	known, spans := span{e.End, f.lasts(e.Site, e)}, k[e.Site]
	if len(spans) == 0 || known.until > spans[len(spans)-1].until {
		k[e.Site] = append(spans, known)
	}
}

func (f *facts) buckets() map[string]*bucket {
	all := map[string]*bucket{}
	var events []*Event
	for _, kind := range []Kind{Put, Delete, Lock, Get, ListObjects, OpenPoint, OpenClash, Rest} {
		for _, e := range f.byKind[kind] {
			b := all[e.Bucket]
			if b == nil {
				b = &bucket{name: e.Bucket, byKind: map[Kind][]*Event{}, byETag: map[string]*object{}, byKey: map[string][]*object{}}
				all[e.Bucket] = b
			}
			b.byKind[kind], events = append(b.byKind[kind], e), append(events, e)
			if kind == Put {
				o := &object{Object: e.Object, put: e, written: knowledge{}, removed: knowledge{}, locked: knowledge{}}
				b.objects, b.byETag[o.ETag], b.byKey[o.Key] = append(b.objects, o), o, append(b.byKey[o.Key], o)
			}
		}
	}
	slices.SortStableFunc(events, func(a, b *Event) int { return cmp.Compare(a.End, b.End) })
	for _, e := range events {
		if b := all[e.Bucket]; e.Kind == ListObjects && e.OK() {
			f.witnessObjects(b, e)
		} else if o := b.byETag[e.Object.ETag]; o != nil {
			f.witnessObject(b, o, e)
		}
	}
	return all
}

func (f *facts) witnessObjects(b *bucket, listing *Event) {
	shown := b.placesIn(listing)
	for _, o := range b.objects {
		if shown[o] > 0 {
			f.note(o.written, listing)
		} else if o.written.at(listing.moment()) {
			f.note(o.removed, listing)
		}
	}
}

func (f *facts) witnessObject(b *bucket, o *object, e *Event) {
	var removes []*object
	switch {
	case e.Kind == Delete:
		o.deletes, removes = append(o.deletes, e), []*object{o}
	case e.Kind == Lock:
		if o.locks = append(o.locks, e); e.OK() {
			f.note(o.locked, e)
		}
	case e.Kind == Put && e.OK():
		if f.note(o.written, e); e.Replaces {
			removes = b.byKey[o.Key]
		}
	}
	for _, old := range removes {
		if e.OK() && old.written.at(e.moment()) { // S3 also confirms the delete of what it lacks.
			f.note(old.removed, e)
		}
	}
}

// placesIn numbers the objects of a listing from one.
func (b *bucket) placesIn(listings ...*Event) map[*object]int {
	places := map[*object]int{}
	for _, listing := range listings {
		for i, listed := range listing.Objects {
			if o := b.byETag[listed.ETag]; o != nil {
				places[o] = i + 1
			}
		}
	}
	return places
}

// begunBy returns those of some requests that had started by t.
func begunBy(requests []*Event, t time.Duration) []*Event {
	return slices.DeleteFunc(slices.Clone(requests), func(e *Event) bool { return e.Start > t })
}

// mayBeGone reports whether a request that could remove an object had started by t.
func (b *bucket) mayBeGone(o *object, t time.Duration) bool {
	return len(begunBy(o.deletes, t)) > 0 ||
		slices.ContainsFunc(b.byKey[o.Key], func(other *object) bool { return other != o && other.put.Replaces && other.put.Start <= t })
}
