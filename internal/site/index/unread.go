package index

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/stripe"
)

// mostUnread is more packs than a crash leaves to be read again. Beyond it the index waits for their trailers.
const mostUnread = 2 * flushPacks

// unreadAgain is how long a pack whose trailer is beyond parity is not searched for it, unless its shards or their nodes change.
const unreadAgain = 10 * time.Minute

// failedRead is the circumstances in which a pack's trailer was found to be beyond parity. Each try may read all that is left of the pack.
type failedRead struct {
	layout uint32
	spares int
	at     time.Time
}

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

// readUnread indexes the packs that were passed over and can be read now. Those that can't go to the back, and into failed.
func (x *Index) readUnread(ctx context.Context, failed map[packtable.Number]failedRead) error {
	maps.DeleteFunc(failed, func(_ packtable.Number, f failedRead) bool { return time.Since(f.at) > unreadAgain })
	was, trusted, _ := x.current()
	if !trusted || len(was.Unread) == 0 {
		return nil
	}
	tried := was.Unread[:min(len(was.Unread), stepPacks)]
	var packs, lost []*packtable.Pack
	var left []packtable.Number
	v := x.Roster.View()
	x.Group.Look(func(r kv.Reader) {
		for _, n := range tried {
			p := packtable.Get(r, n)
			if f, ok := failed[n]; ok && p != nil && f.layout == p.Layout && f.spares == v.Spares(p) && v.Beyond(p.Shape()) {
				lost = append(lost, p)
			} else if p != nil {
				packs = append(packs, p)
			} else if packtable.Summarize(r).Last > was.Cursor { // The packs that replace it must be indexed first.
				left = append(left, n)
			}
		}
	})
	updates, failure := x.updatesOf(ctx, packs, was.Held, false)
	returned, _ := x.updatesOf(stripe.WithoutParity(ctx), lost, was.Held, false) // A disk serves its shards before the table has them back.
	updates = append(updates, returned...)
	batch := x.db.NewBatch()
	for i, p := range slices.Concat(packs, lost) {
		if insert(batch, p.Number, updates[i].entries, &was.Held); updates[i].id != p.ID {
			if left = append(left, p.Number); i < len(packs) && errors.Is(failure, stripe.ErrLost) {
				failed[p.Number] = failedRead{p.Layout, v.Spares(p), time.Now()}
			}
		}
	}
	err := x.commit(batch, func(s *state) { s.Unread = slices.Concat(s.Unread[len(tried):], left) }) // Others only append.
	if err != nil {
		return err
	}
	return failure
}
