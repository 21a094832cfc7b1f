package tree

import (
	"context"
	"slices"

	"github.com/meshvault/meshvault/internal/format/manifest"
)

// cursors has one into the same key list of each side. Keys must be sought in order.
type cursors [2]*manifest.Cursor

func (m *merger) cursors(ours, theirs manifest.Entry) cursors {
	return cursors{manifest.NewCursor(m.nodes, &ours), manifest.NewCursor(m.nodes, &theirs)}
}

// noteLostDelete finds the clash in which one side has removed a version of a key or added a delete marker, and
// gets an object under that key from the other, which did not know. pairs has the versions in which they differ.
func (m *merger) noteLostDelete(ctx context.Context, removed cursors, pairs []pair) error {
	for side := range 2 {
		gains := false
		for p, v := range m.survivors(pairs) {
			gains = gains || p[side] == nil && shown(v) && !v.DeleteMarker
		}
		if m.clash || !gains {
			continue
		}
		m.clash = slices.ContainsFunc(pairs, func(p pair) bool { return p.either().DeleteMarker && m.isNews(side, p[side]) })
		key := pairs[0].either().key
		for from := manifest.BeforeKey(key); !m.clash; {
			e, err := removed[side].From(ctx, from)
			if err != nil {
				return err
			}
			if e == nil || e.Name >= manifest.AfterKey(key) {
				break
			}
			v, err := decodeVersion(e)
			if err != nil {
				return err
			}
			m.clash, from = m.isNews(side, v), e.Name+"\x00"
		}
	}
	return nil
}

// isNews reports whether a side's version, which may be nil, has a life that the other side has not seen.
func (m *merger) isNews(side int, v *version) bool {
	return slices.ContainsFunc(v.lives(), func(l life) bool { return !m.seen[1-side].Has(l.Born) })
}

// noteDeletesSince is noteLostDelete for the keys of which theirs has removed a version since the base.
// One that it has both written and deleted since then looks unchanged among its versions.
func (m *merger) noteDeletesSince(ctx context.Context, ours, theirs *folders) error {
	versions, removed := m.cursors(ours.versions, theirs.versions), m.cursors(ours.removed, theirs.removed)
	return m.changedKeys(ctx, theirs.removed, func(key string) error {
		var pairs []pair
		if err := compareKey(ctx, versions, key, func(p pair) error {
			pairs = append(pairs, p)
			return nil
		}); err != nil {
			return err
		}
		return m.noteLostDelete(ctx, removed, pairs)
	})
}
