package index

import (
	"context"
	"slices"

	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/packtable"
)

// mostUnread is more packs than a crash leaves to be read again. Beyond it the index waits for their trailers.
const mostUnread = 2 * flushPacks

// passOver returns the packs that have no update, if the index may go on without them. It may if
// they are beyond parity: their chunks can't be read anyway, and they may stay away for days.
func (x *Index) passOver(packs []*packtable.Pack, updates []update) (unread []packtable.Number, ok bool) {
	v := x.Roster.View()
	for i, p := range packs {
		if updates[i].id == p.ID {
			continue
		}
		if !v.Beyond(p.Shape()) {
			return nil, false
		}
		unread = append(unread, p.Number)
	}
	s, _, _ := x.current()
	return unread, len(s.Unread)+len(unread) <= mostUnread
}

func (s *state) addUnread(packs []packtable.Number) {
	for _, n := range packs {
		if !slices.Contains(s.Unread, n) {
			s.Unread = append(slices.Clip(s.Unread), n)
		}
	}
}

// readUnread indexes the packs that were passed over and can be read now. Those that can't go to the back.
func (x *Index) readUnread(ctx context.Context) error {
	was, trusted, _ := x.current()
	if !trusted || len(was.Unread) == 0 {
		return nil
	}
	tried := was.Unread[:min(len(was.Unread), stepPacks)]
	var packs []*packtable.Pack
	var left []packtable.Number
	x.Group.Look(func(r kv.Reader) {
		for _, n := range tried {
			if p := packtable.Get(r, n); p != nil {
				packs = append(packs, p)
			} else if packtable.Summarize(r).Last > was.Cursor { // The packs that replace it must be indexed first.
				left = append(left, n)
			}
		}
	})
	updates, failure := x.updatesOf(ctx, packs, was.Held, false)
	batch := x.db.NewBatch()
	for i, p := range packs {
		if insert(batch, p.Number, updates[i].entries, &was.Held); updates[i].id != p.ID {
			left = append(left, p.Number)
		}
	}
	err := x.commit(batch, func(s *state) { s.Unread = slices.Concat(s.Unread[len(tried):], left) }) // Others only append.
	if err != nil {
		return err
	}
	return failure
}
