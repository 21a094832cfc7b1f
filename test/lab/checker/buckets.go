package checker

import (
	"maps"
	"slices"
	"time"
)

// The promises for buckets. Only some drills have any, so Promises leaves them out.
const (
	BucketSaved  Promise = "bucket-saved"  // A site reflects what it has confirmed or shown.
	BucketPrefix Promise = "bucket-prefix" // A site that shows a write reflects all that the write's site showed before it.
	BucketSame   Promise = "bucket-same"   // An object is what was put, and at rest all sites list the same.
	BucketApart  Promise = "bucket-apart"  // What a merge drops stays in the restore point of a clash.
	BucketRewind Promise = "bucket-rewind" // What is removed stays in a restore point.
	BucketLocked Promise = "bucket-locked" // A locked version is not deleted, or else comes back.
	BucketKept   Promise = "bucket-kept"   // What a site lists, it can read.
)

// BucketPromises lists them.
func BucketPromises() []Promise {
	return []Promise{BucketSaved, BucketPrefix, BucketSame, BucketApart, BucketRewind, BucketLocked, BucketKept}
}

func (j *judge) checkBuckets() {
	for _, b := range j.buckets() {
		j.checkObjects(b)
		for _, listing := range b.byKind[ListObjects] {
			if listing.OK() {
				j.checkState(b, listing)
			}
		}
		for _, rest := range b.byKind[Rest] {
			if rest.End != Forever {
				j.checkRest(b, rest)
			}
		}
	}
}

// checkObjects checks the requests for single objects, and what listings say of each.
func (j *judge) checkObjects(b *bucket) {
	first := map[string]Object{}
	for _, e := range b.byKind[ListObjects] {
		for _, listed := range e.Objects {
			if _, ok := first[listed.ETag]; !ok {
				first[listed.ETag] = listed
			}
			o := b.byETag[listed.ETag]
			j.expect(BucketSame, o != nil && o.Key == listed.Key, e, "%s lists %v in %s, which nobody put", e.Site, listed, b.name)
			j.expect(BucketSame, listed == first[listed.ETag], e, "%s lists %v in %s, which was %v before", e.Site, listed, b.name, first[listed.ETag])
		}
	}
	for _, e := range b.byKind[Get] {
		o := b.byETag[e.Object.ETag]
		if e.OK() {
			j.expect(BucketSame, e.Digest == e.Object.ETag, e, "%s read %v of %s as %s", e.Site, e.Object, b.name, e.Digest)
		}
		// A Get with a Target reads that restore point.
		if o != nil && j.serving(e.Site, e) && len(j.faults(e.Site, e, NodesDown)) == 0 && (e.Target != "" || o.written.at(e.moment()) && !b.mayBeGone(o, e.End)) {
			j.expect(BucketKept, e.OK(), e, "%s lists %v of %s, and can't read it: %s", e.Site, e.Object, b.name, e.Error)
		}
	}
	for _, o := range b.objects {
		for _, e := range o.deletes {
			if o.locked.at(e.moment()) {
				j.expect(BucketLocked, !e.OK(), e, "%s deleted %v of %s, which it had locked", e.Site, o.Object, b.name)
			}
		}
	}
}

// checkState checks a listing against its site's past, and against the past of each write that it shows.
func (j *judge) checkState(b *bucket, listing *Event) {
	j.checkReflects(BucketSaved, b, listing, listing.moment())
	for _, m := range j.causes(b, listing) {
		j.checkReflects(BucketPrefix, b, listing, m)
	}
	places := b.placesIn(listing)
	for o, place := range places {
		for _, older := range b.byKey[o.Key] {
			if places[older] > 0 && older.written.at(o.put.moment()) {
				j.expect(BucketPrefix, place < places[older], listing, "%s ranks %v of %s above the later %v", listing.Site, older.Object, b.name, o.Object)
			}
		}
	}
}

// causes returns the moments of the writes that a listing shows, less those that a later one stands for.
func (j *judge) causes(b *bucket, listing *Event) []moment {
	type life struct {
		site  string
		until time.Duration
	}
	latest, shown := map[life]moment{}, b.placesIn(listing)
	add := func(write *Event) {
		if l := (life{write.Site, j.lasts(write.Site, write)}); write.End < l.until && write.Start >= latest[l].start {
			latest[l] = write.moment()
		}
	}
	for o := range shown {
		add(o.put)
	}
	// An object that is missing shows its delete, if there was only one.
	known := append(slices.Collect(maps.Values(latest)), listing.moment())
	for _, o := range b.objects {
		if deletes := begunBy(o.deletes, listing.End); shown[o] == 0 && len(deletes) == 1 && slices.ContainsFunc(known, o.written.at) {
			add(deletes[0])
		}
	}
	return slices.Collect(maps.Values(latest))
}

// checkReflects checks that a listing has the effects of all that some site knew at some moment.
func (j *judge) checkReflects(p Promise, b *bucket, listing *Event, m moment) {
	shown, keys := b.placesIn(listing), map[string]bool{}
	for o := range shown {
		keys[o.Key] = true
	}
	for _, o := range b.objects {
		switch {
		case o.locked.at(m):
			j.expect(BucketLocked, shown[o] > 0, listing, "%s lacks %v of %s, which %s had locked", listing.Site, o.Object, b.name, m.site)
		case shown[o] > 0 && o.written.at(m):
			mayShow := !o.removed.at(m) || len(begunBy(o.locks, listing.End)) > 0
			j.expect(p, mayShow, listing, "%s lists %v of %s, which was gone at %s", listing.Site, o.Object, b.name, m.site)
		case o.written.at(m) && len(begunBy(o.deletes, listing.End)) == 0:
			j.expect(p, o.put.Replaces && keys[o.Key], listing, "%s lacks %v of %s, which %s had", listing.Site, o.Object, b.name, m.site)
		}
	}
}

// checkRest checks that the sites end with one state, which reflects what any of them knew.
func (j *judge) checkRest(b *bucket, rest *Event) {
	last := map[string]*Event{}
	for _, e := range b.byKind[ListObjects] {
		if e.within(rest) {
			last[e.Site] = e
		}
	}
	var first *Event
	for _, site := range j.Sites {
		listing := last[site]
		if j.expect(BucketSame, listing != nil && listing.OK(), rest, "%s can't list %s at rest", site, b.name); listing == nil || !listing.OK() {
			continue
		}
		if first == nil {
			first = listing
		}
		j.expect(BucketSame, slices.Equal(listing.Objects, first.Objects), listing, "%s and %s list %s differently at rest", first.Site, site, b.name)
		j.checkPoints(b, site, rest)
	}
}

// checkPoints checks what a site's restore points have. The drill opens them only if it has forgotten none.
func (j *judge) checkPoints(b *bucket, site string, rest *Event) {
	opened := func(kind Kind) []*Event {
		return slices.DeleteFunc(slices.Clone(b.byKind[kind]), func(e *Event) bool { return e.Site != site })
	}
	points, clashes := opened(OpenPoint), opened(OpenClash)
	for _, e := range slices.Concat(points, clashes) {
		j.expect(BucketRewind, e.OK(), e, "%s can't open restore point %q of %s: %s", site, e.Target, b.name, e.Error)
	}
	if len(points) == 0 {
		return
	}
	inPoint, inClash := b.placesIn(points...), b.placesIn(clashes...)
	for _, o := range b.objects {
		if slices.ContainsFunc(j.Sites, func(at string) bool { return o.written.at(moment{at, rest.Start, rest.End}) }) {
			j.expect(BucketRewind, inPoint[o] > 0, rest, "no restore point of %s at %s has %v", b.name, site, o.Object)
		}
		if other := j.writtenApart(b, o, rest); other != nil {
			j.expect(BucketApart, inClash[o] > 0, o.deletes[0], "%v of %s was deleted apart from the put of %v, and no clash at %s has it", o.Object, b.name, other.Object, site)
		}
	}
}

// writtenApart returns an object that was put beside o at one site, while another deleted o and neither knew of the other.
// Each site's next listing proves that. A site that is wiped before the rest ends may take either state with it.
func (j *judge) writtenApart(b *bucket, o *object, rest *Event) *object {
	if len(o.deletes) != 1 || len(o.locks) > 0 {
		return nil
	}
	deleted := o.deletes[0]
	if !deleted.OK() || !o.written.at(deleted.moment()) || slices.ContainsFunc(j.wipes, func(w *Event) bool { return w.End > o.put.Start && w.Start < rest.End }) {
		return nil
	}
	next := func(write *Event) *Event {
		listings := b.byKind[ListObjects]
		if i := slices.IndexFunc(listings, func(e *Event) bool { return e.Site == write.Site && e.Start > write.End && e.OK() }); i >= 0 {
			return listings[i]
		}
		return nil
	}
	ours := next(deleted)
	if ours == nil {
		return nil
	}
	shown := b.placesIn(ours)
	for _, other := range b.objects {
		if !other.put.OK() || other.put.Site == deleted.Site || !o.written.at(other.put.moment()) || o.removed.at(other.put.moment()) ||
			shown[other] > 0 || b.mayBeGone(other, ours.End) {
			continue
		}
		if theirs := next(other.put); theirs != nil && b.placesIn(theirs)[o] > 0 {
			return other
		}
	}
	return nil
}
