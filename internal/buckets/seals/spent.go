package seals

import "iter"

// Spent yields the seals that this site should expire, each with a seal that it lists in its place.
//
// Every member must list a seal that beats it. Otherwise the only site with a later one may be destroyed, and
// the others would never fetch this one. Two members that both list it must also share such a seal.
// That one is the base of their next transfer, without which they would go through the whole tree.
func (b *Bucket) Spent() iter.Seq2[*Seal, *Seal] {
	return func(yield func(spent, successor *Seal) bool) {
		shared := map[[2]string][]*Seal{}
		for i, one := range b.Members {
			for _, other := range b.Members[i:] {
				shared[[2]string{one, other}] = b.best(one, other)
			}
		}
		needed := func(s *Seal) bool {
			for pair, tops := range shared {
				if (pair[0] == pair[1] || s.isAt(pair[0]) && s.isAt(pair[1])) && b.beater(tops, s) == nil {
					return true
				}
			}
			return false
		}
		for _, s := range b.Seals {
			if !s.Expired && b.tends(s) && !needed(s) && !yield(s, b.beater(shared[[2]string{b.Site, b.Site}], s)) {
				return
			}
		}
	}
}
