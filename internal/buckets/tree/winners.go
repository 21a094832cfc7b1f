package tree

import (
	"context"
	"slices"
)

// noteWinner finds the side that has won a key: its object becomes the current one, was put apart from the other side's, and has other bytes.
// pairs has the versions of that key, newest first.
func (m *merger) noteWinner(ctx context.Context, removed cursors, pairs []pair) error {
	var winner pair
	// current has each side's current version, and left what the merge leaves of that.
	var current [2]pair
	var left [2]*version
	for p, v := range m.survivors(pairs) {
		if winner.either() == nil && shown(v) {
			winner = p
		}
		for side, was := range p {
			if current[side].either() == nil && shown(was) {
				current[side], left[side] = p, v
			}
		}
	}
	side := slices.IndexFunc(winner[:], isObject)
	if side < 0 || m.won[side] || !isObject(left[1-side]) || winner[side].ETag == left[1-side].ETag {
		return nil
	}
	won, err := m.isNewPut(ctx, removed, side, winner)
	if won && !left[1-side].Outranked { // An outranked loser's put may be known, since a side's writes can arrive in steps.
		won, err = m.isNewPut(ctx, removed, 1-side, current[1-side])
	}
	m.won[side] = won
	return err
}

// isNewPut reports whether the other side has not seen the put of a side's version.
// A lock gives a known version a new life, which before format 5 looks like that of a put. So the other side's tree is asked too.
func (m *merger) isNewPut(ctx context.Context, removed cursors, side int, p pair) (bool, error) {
	if p[1-side] != nil || !slices.ContainsFunc(p[side].Lives, func(l life) bool { return !l.ForLock && !m.seen[1-side].Has(l.Born) }) {
		return false, nil
	}
	next, err := removed[1-side].From(ctx, p[side].name())
	return err == nil && (next == nil || next.Name != p[side].name()), err
}
