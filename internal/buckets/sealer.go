package buckets

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/buckets/journal"
	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/wait"
)

const (
	// sealEvery is the least time between the starts of two seals of a bucket.
	sealEvery = time.Second
	// No seal is freed while a member is away. So a bucket with more than manySeals is sealed every
	// sealAwaited while another site has its last seal or a keeper is in contact, and otherwise every sealSlowly.
	manySeals, sealAwaited, sealSlowly = 500, 10 * time.Second, 5 * time.Minute
	// stepBytes of new objects are sealed as if they were awaited, since a site that catches up can show only whole seals.
	stepBytes = 256 << 20
	// urgentFullness is the journal.Head.Fullness from which it is sealed all the same.
	urgentFullness = 0.5
	// parallelSeals is how many buckets are sealed at once.
	parallelSeals = 32
)

// sealAll seals the buckets that have changed, until the term ends.
func (s *Store) sealAll(t *term) {
	var sealers sync.WaitGroup
	defer sealers.Wait()
	var busy sync.Map // has the buckets that are being sealed, or resting after that
	slots := make(chan struct{}, parallelSeals)
	// An entry whose proposer gave up may still apply, and wakes nobody.
	for pause := time.Duration(0); wait.Nap(t.ctx, pause, t.written); pause = patience {
		var changed []bucket.ID
		s.Group.Look(func(r kv.Reader) { changed = journal.Unsealed(r) })
		for _, id := range changed {
			if _, taken := busy.LoadOrStore(id, true); !taken {
				sealers.Go(func() {
					s.sealAndRest(t.ctx, id, slots)
					busy.Delete(id)
					wait.Wake(t.written)
				})
			}
		}
	}
}

func (s *Store) sealAndRest(ctx context.Context, id bucket.ID, slots chan struct{}) {
	began := time.Now()
	for pause := sealEvery / 4; ; pause = min(2*pause, patience) {
		slots <- struct{}{}
		// A seal borrows as much as a dozen deletes take, so one in each second would soon leave them nothing.
		err := s.sealInTurn(ctx, id, sealOptions{replaceLost: true, mayBorrow: time.Since(began) >= s.sealSlowly})
		<-slots
		if err == nil || !wait.Sleep(ctx, pause) {
			break
		}
		if pause > 2*sealEvery {
			s.Log.Warn("a bucket's last writes can't be sealed yet, so other sites lack them", "host", id.Owner, "bucket", id.Name, "error", err)
		}
	}
	for next := sealEvery; wait.Sleep(ctx, next-time.Since(began)) && next < s.interval(id); {
		next += sealEvery
	}
}

// interval returns the time between two seals of a bucket, as things stand.
func (s *Store) interval(id bucket.ID) (interval time.Duration) {
	s.Group.Look(func(r kv.Reader) {
		c, h := s.Catalog, journal.Load(r, id)
		handsOver := c.Mesh.LeftBehind(r) || c.Mesh.MaySpeak(r) != nil
		if handsOver || h.Fullness(r) >= urgentFullness || c.Buckets.UnfreedSeals(r, id.Owner, id.Name) <= s.manySeals {
			interval = sealEvery
		} else if last, _ := c.Snapshots.Lookup(r, h.Seal); len(last.Sites) > 1 || h.Backlog.Bytes >= s.stepBytes {
			interval = sealAwaited
		} else if slices.ContainsFunc(c.Mesh.Keepers(r, id.Owner), s.Gossip.InContact) {
			interval = sealAwaited // The bytes of new objects cross even to a site that is behind, and only a seal names them.
		} else {
			interval = s.sealSlowly
		}
	})
	return interval
}
