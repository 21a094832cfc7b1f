package buckets

import (
	"slices"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/s3/bucket"
)

const (
	// A leader can date a bucket's last rememberedMerges, and remembers its last rememberedRefusals.
	rememberedMerges, rememberedRefusals = 256, 256
	// repeatWithin is the time in which a client has sent most of a refused body again.
	repeatWithin = time.Hour
)

// past is what a leader remembers of each bucket, to judge the writes that were held up. Its times are ages of the term.
// Unlike the marks, no bucket's writes push out another's. The zero value is empty.
type past struct {
	mu sync.Mutex
	of map[bucket.ID]*bucketPast
}

type bucketPast struct {
	// changed is when a client of the site last changed it.
	changed time.Duration
	// merges dates its other changes, oldest first.
	merges   []datedWrites
	refusals []refusal
}

// datedWrites are some that a bucket had by a time.
type datedWrites struct {
	by     time.Duration
	writes record.Vector
}

// sentBody names the bytes of an object or a part.
type sentBody struct {
	target
	etag string
}

type refusal struct {
	sentBody
	// at is when it was refused, and made when a write of those bytes was last made since, or zero.
	at, made time.Duration
}

func (p *past) with(id bucket.ID, use func(*bucketPast)) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.of == nil {
		p.of = map[bucket.ID]*bucketPast{}
	}
	if p.of[id] == nil {
		p.of[id] = &bucketPast{}
	}
	use(p.of[id])
}

// keepLast appends an item, and drops the oldest beyond most.
func keepLast[T any](all []T, item T, most int) []T {
	return append(all[max(len(all)+1-most, 0):], item)
}

// noteChange takes a change that has been made, and its body if it has one.
func (p *past) noteChange(body sentBody, now time.Duration) {
	p.with(body.bucket, func(b *bucketPast) {
		b.changed = now
		for i := range b.refusals {
			if b.refusals[i].sentBody == body {
				b.refusals[i].made = now
			}
		}
	})
}

func (p *past) lastChange(id bucket.ID) (changed time.Duration) {
	p.with(id, func(b *bucketPast) { changed = b.changed })
	return changed
}

// beginMerge must be given a bucket's writes before each merge.
func (p *past) beginMerge(id bucket.ID, writes record.Vector) {
	p.with(id, func(b *bucketPast) {
		if b.merges == nil {
			b.merges = []datedWrites{{0, writes}}
		}
	})
}

// endMerge is given them afterwards.
func (p *past) endMerge(id bucket.ID, now datedWrites) {
	p.with(id, func(b *bucketPast) { b.merges = keepLast(b.merges, now, rememberedMerges) })
}

// writesAt returns writes that a bucket had at some time, if it has merged in this term and those are still known.
func (p *past) writesAt(id bucket.ID, when time.Duration) (had record.Vector, merged, known bool) {
	p.with(id, func(b *bucketPast) {
		for _, then := range b.merges {
			if merged = true; then.by <= when {
				had, known = then.writes, true
			}
		}
	})
	return had, merged, known
}

// repeats reports whether a body was refused before the pause for which it is in doubt now. If not, it notes its refusal.
// A slow client may pause in every try, and only one that has heard the refusal sends the same bytes after it.
// But once any try has been made, the refusal is made up for. No other may then undo the target's last change, which was at changed.
func (p *past) repeats(body sentBody, paused, changed, now time.Duration) (repeats bool) {
	p.with(body.bucket, func(b *bucketPast) {
		repeats = slices.ContainsFunc(b.refusals, func(r refusal) bool {
			return r.sentBody == body && r.at < paused && paused-r.at < repeatWithin && (r.made == 0 || r.made >= changed)
		})
		if !repeats {
			b.refusals = keepLast(b.refusals, refusal{sentBody: body, at: now}, rememberedRefusals)
		}
	})
	return repeats
}
