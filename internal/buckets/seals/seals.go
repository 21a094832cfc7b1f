// Package seals has the rules by which sites bring their copies of a bucket together. They read no
// clock and no catalog, so a model drives the same code as the leader does (package across).
//
//   - A site switches to a seal that it lists and that covers its state. If neither covers the other, it merges them (adopt.go).
//   - A seal expires only once every member lists one that covers it (spent.go).
//   - A bucket that has changed gets a restore point. Removed versions leave its tree only once every member lists one that has them, or has freed it (points.go).
package seals

import (
	"cmp"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/buckets/tree"
	"github.com/meshvault/meshvault/internal/format/record"
)

// Seal is a seal or a restore point, as one site knows it.
type Seal struct {
	ID     record.ID
	Order  uint64
	Origin string
	Time   time.Time
	State  tree.State
	// Ancestors are seals that this one was made from, directly or not.
	Ancestors []record.ID
	// Sites are the members that list it.
	Sites   []string
	Expired bool
	// Aged means that an age limit or a retirement has expired it.
	Aged bool
}

func (s *Seal) isAt(site string) bool { return slices.Contains(s.Sites, site) }

// Bucket is what one site knows of a bucket at one moment.
type Bucket struct {
	Site    string
	Members []string
	// Head is the seal that the site shows, or nil.
	Head *Seal
	// Seals are those that have not expired, and Head, newest first.
	Seals []*Seal
	// PointsForked says that sites have made restore points apart, and that no point follows them all.
	PointsForked bool
	// Freed is the state of the newest restore point that has been through the trash at every member, or zero.
	Freed tree.State

	covered map[*Seal]map[*Seal]bool
}

// coveredBy returns the seals all of whose writes top is known to have, itself included.
// A record has only a part of its vector, but top also has whatever the seals that it covers have.
func (b *Bucket) coveredBy(top *Seal) map[*Seal]bool {
	if covered, known := b.covered[top]; known {
		return covered
	}
	covered, writes, ancestors := map[*Seal]bool{}, record.Vector{}, map[record.ID]bool{}
	add := func(s *Seal) {
		covered[s] = true
		for _, d := range s.State.Writes.Recent {
			writes[d.Log] = max(writes[d.Log], d.Seq)
		}
		for _, id := range s.Ancestors {
			ancestors[id] = true
		}
	}
	add(top)
	for _, s := range b.Seals {
		if ancestors[s.ID] || s.State.Writes.Within(writes) {
			add(s)
		}
	}
	if b.covered == nil {
		b.covered = map[*Seal]map[*Seal]bool{}
	}
	b.covered[top] = covered
	return covered
}

// beats reports whether a site that has top has no use for s. Of two seals with the same writes, the later beats the other.
func (b *Bucket) beats(top, s *Seal) bool {
	if slices.Equal(top.State.Writes.Heads, s.State.Writes.Heads) {
		return cmp.Or(cmp.Compare(top.Order, s.Order), top.ID.Compare(s.ID)) > 0
	}
	return b.coveredBy(top)[s]
}

// best returns the seals that all of some sites list, and that no other such seal beats.
func (b *Bucket) best(sites ...string) (tops []*Seal) {
	for _, s := range b.Seals {
		if !slices.ContainsFunc(sites, func(site string) bool { return !s.isAt(site) }) && b.beater(tops, s) == nil {
			tops = append(slices.DeleteFunc(tops, func(top *Seal) bool { return b.beats(s, top) }), s)
		}
	}
	return tops
}

// beater returns the first of some seals that beats s, or nil.
func (b *Bucket) beater(tops []*Seal, s *Seal) *Seal {
	if i := slices.IndexFunc(tops, func(top *Seal) bool { return b.beats(top, s) }); i >= 0 {
		return tops[i]
	}
	return nil
}

// tends reports whether this site does the chores for a seal. Any site may, but one is enough while it is a member.
func (b *Bucket) tends(s *Seal) bool {
	return slices.Contains(b.Members, b.Site) && (s.Origin == b.Site || !slices.Contains(b.Members, s.Origin))
}
