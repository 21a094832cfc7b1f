package seals

import "slices"

// MayLeave reports whether a site that is no longer among the Members may give up its head: each of those lists a seal with all of its writes.
func (b *Bucket) MayLeave() bool {
	lacks := func(site string) bool {
		return !slices.ContainsFunc(b.best(site), func(top *Seal) bool { return top == b.Head || b.coveredBy(top)[b.Head] })
	}
	return b.Head != nil && len(b.Members) > 0 && !slices.Contains(b.Members, b.Site) && !slices.ContainsFunc(b.Members, lacks)
}
