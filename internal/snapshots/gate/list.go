package gate

import (
	"context"
	"slices"
	"sync"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/roster"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

// maxListings bounds the listings in one entry of the log.
const maxListings = 256

type listing struct {
	ID    record.ID
	Proof Claim
}

// listings gathers the listings that come while an earlier entry is being
// committed. They share the next entry, and one signed record to the other
// sites. Their callers wait, which bounds it.
type listings struct {
	// turn holds a token while a caller proposes.
	turn chan struct{}

	mu      sync.Mutex
	waiting []*waiter
}

type waiter struct {
	id    record.ID
	proof *Proof
	use   *packtable.Use
	done  chan error
}

// List lists a snapshot that the catalog already knows, and whose tree is the proven one.
func (g *Gate) List(ctx context.Context, id record.ID, proof *Proof) error {
	if err := g.group.Wait(ctx, proof.At); err != nil {
		return err
	}
	var e catalog.Entry
	g.group.Look(func(r kv.Reader) { e, _ = g.rules.Catalog.Snapshots.Lookup(r, id) })
	if e.ID != id {
		return errUnknown(id)
	}
	// Other sites hear of a listing at once. So the record and the chunks reach the disks before it, and are enough to list the snapshot again.
	if err := g.store.Copies.Settle(ctx); err != nil {
		return err
	}
	return g.present(ctx, e.Snapshot.Host, proof, func(use *packtable.Use) error { return g.enqueue(ctx, id, proof, use) })
}

func errUnknown(id record.ID) error {
	return rpc.Errorf(rpc.NotFound, "the catalog has no snapshot %s of that tree", id.Short())
}

// enqueue returns the log's answer to one listing.
func (g *Gate) enqueue(ctx context.Context, id record.ID, proof *Proof, use *packtable.Use) error {
	w, q := &waiter{id, proof, use, make(chan error, 1)}, &g.listings
	q.mu.Lock()
	q.waiting = append(q.waiting, w)
	q.mu.Unlock()
	for len(w.done) == 0 && ctx.Err() == nil {
		select {
		case err := <-w.done:
			return err
		case q.turn <- struct{}{}:
			g.listWaiting(ctx)
			<-q.turn
		case <-ctx.Done():
		}
	}
	if len(w.done) > 0 {
		return <-w.done
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	q.waiting = slices.DeleteFunc(q.waiting, func(other *waiter) bool { return other == w })
	return rpc.Errorf(rpc.Unavailable, "waiting to list snapshot %s: %w", id.Short(), ctx.Err())
}

// listWaiting proposes the oldest listings. If ctx ends first, all of them fail as Unavailable.
func (g *Gate) listWaiting(ctx context.Context) {
	q := &g.listings
	q.mu.Lock()
	taken := slices.Clone(q.waiting[:min(len(q.waiting), maxListings)])
	q.waiting = slices.Delete(q.waiting, 0, len(taken))
	q.mu.Unlock()
	if len(taken) == 0 {
		return
	}
	v, err := g.store.Health.Witnesses(ctx, func(v *roster.View) bool {
		return !slices.ContainsFunc(taken, func(w *waiter) bool { return !g.keepsSpares(v, w.proof) })
	})
	var batch []listing
	taken = slices.DeleteFunc(taken, func(w *waiter) bool {
		if err != nil {
			return false
		}
		c, refusal := g.claim(v, w.proof, w.use)
		if refusal != nil {
			w.done <- refusal
			return true
		}
		batch = append(batch, listing{w.id, c})
		return false
	})
	var refusals *[]error
	if err == nil && len(batch) > 0 {
		refusals, err = g.rules.list().Propose(ctx, g.group, &batch)
	}
	for i, w := range taken {
		if err != nil {
			w.done <- err
		} else {
			w.done <- (*refusals)[i]
		}
	}
}

// list judges each listing by itself, and returns why it refused those that it did.
func (u Rules) list() consensus.Command[[]listing, []error] {
	return consensus.Command[[]listing, []error]{Kind: "gate.list", Apply: func(tx kv.Tx, _ consensus.Position, batch *[]listing) (*[]error, error) {
		refusals := make([]error, len(*batch))
		var whole []record.ID
		for i, l := range *batch {
			switch root, _ := u.Catalog.Snapshots.Tree(tx, l.ID); {
			case root.IsZero() || root != l.Proof.Root:
				refusals[i] = errUnknown(l.ID)
			case !u.stands(tx, l.Proof):
				refusals[i] = ErrOvertaken
			default:
				u.recordUse(tx, l.Proof)
				whole = append(whole, l.ID)
			}
		}
		u.Catalog.Listings.List(tx, whole...)
		return &refusals, nil
	}}
}
