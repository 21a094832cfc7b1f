package seals

import (
	"cmp"
	"iter"
	"slices"
	"time"
)

// recentPoints is how many of a bucket's newest restore points Saved reads. A member that is away or being rebuilt lacks
// thousands, and each change of the bucket would read them all. Emptying waits until that member lists a recent one.
const recentPoints = 32

// UntilPoint returns how long the site should wait before it makes its head a restore point, or false if it needs none.
// points are the bucket's restore points, newest first. A wrong clock can only make a point early, or a few periods late.
func (b *Bucket) UntilPoint(points iter.Seq[*Seal], now time.Time, period time.Duration) (time.Duration, bool) {
	if b.Head == nil || !b.Head.isAt(b.Site) || !slices.Contains(b.Members, b.Site) {
		return 0, false
	}
	head := b.Head.State
	since, needed := head.Info().Created, head.Totals.Objects+head.Totals.Removed > 0
	for p := range points {
		if p.Aged && p.State.Root == head.Root { // The limit may end another point of this state at once.
			return 0, false
		}
		if !p.Expired && len(p.Sites) > 0 {
			// A point of a later state serves for this one, unless this one has been emptied since.
			later := p.State.Covers(head) && !head.Covers(p.State)
			since, needed = p.Time, p.State.Root != head.Root && !later
			break
		}
	}
	needed = needed || b.PointsForked && b.tends(b.Head) // A point gives way only to a descendant.
	left := period - now.Sub(since).Abs()
	if !b.tends(b.Head) { // Its origin has the first turn, but may be cut off.
		left = max(left, 2*period-now.Sub(b.Head.Time).Abs())
	}
	return max(left, 0), needed
}

// Saved returns the restore point for which this site should call tree.Empty on its head, or nil: the newest of the recentPoints that every member lists.
// A member that lacked it could switch to the emptied tree, and show a removal without having what was removed.
// A point that was made apart from the head lacks this site's latest writes, however new it is. So it is chosen only if there is no other.
//
// A member may have no room for a point, or be too slow. Once all have freed that point, none owes what it had. Its tree is gone, so a seal of its writes stands for it.
func (b *Bucket) Saved(points iter.Seq[*Seal]) (saved *Seal) {
	if b.Head == nil || b.Head.State.Totals.Removed == 0 || !b.tends(b.Head) {
		return nil
	}
	read := 0
	for p := range points {
		if read++; read > recentPoints {
			break
		}
		if p.Expired || slices.ContainsFunc(b.Members, func(site string) bool { return !p.isAt(site) }) {
			continue
		}
		if head := b.Head.State; head.Covers(p.State) || p.State.Covers(head) {
			saved = p
			break
		}
		saved = cmp.Or(saved, p)
	}
	for _, s := range b.Seals {
		if s.isAt(b.Site) && b.Freed.Covers(s.State) && (saved == nil || s.State.Covers(saved.State) && !saved.State.Covers(s.State)) {
			return s
		}
	}
	return saved
}
