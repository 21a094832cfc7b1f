package gate

import (
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/roster"
)

// maxListings bounds the snapshots in one entry of the log, unless they are of one listing.
const maxListings = 256

// chainTurns is how many entries of chains a node may have under way. Most of an entry's time is its wait for the other nodes.
const chainTurns = 3

type listing struct {
	ID    record.ID
	Proof Claim
	// Earlier are further snapshots of that host, which the claim covers too.
	Earlier []proven `cbor:",omitzero" format:"7"`
}

// proven is a snapshot, and the tree that was found whole for it.
type proven struct {
	_    struct{} `cbor:",toarray"`
	ID   record.ID
	Tree chunk.Name
}

// listings gathers the listings that come while an earlier entry is being
// committed. They share the next entry, and one signed record to the other
// sites. Their callers wait, which bounds it.
type listings struct {
	// turn holds a token for each caller that proposes.
	turn chan struct{}

	mu      sync.Mutex
	waiting []*waiter
}

type waiter struct {
	listing
	proof *Proof
	use   *packtable.Use
	done  chan error
}

// List lists a snapshot that the catalog already knows, and whose tree is the proven one.
func (g *Gate) List(ctx context.Context, id record.ID, proof *Proof) error {
	return g.list(ctx, &g.listings, ProvenChain{[]record.ID{id}, proof})
}

// ProvenChain is snapshots of one host, in the order of their proof's trees.
type ProvenChain struct {
	IDs   []record.ID
	Proof *Proof
}

// ListChains is List for many snapshots. It lists those that it can, and returns one of the refusals.
// A chain may have several snapshots only once format 7 is on.
func (g *Gate) ListChains(ctx context.Context, chains ...ProvenChain) error {
	return g.list(ctx, &g.chainListings, chains...)
}

func (g *Gate) list(ctx context.Context, q *listings, chains ...ProvenChain) error {
	for _, c := range chains {
		if err := g.group.Wait(ctx, c.Proof.At); err != nil {
			return err
		}
	}
	// Other sites hear of a listing at once. So the record and the chunks reach the disks before it, and are enough to list the snapshot again.
	if err := g.store.Copies.Settle(ctx); err != nil {
		return err
	}
	var listings errgroup.Group
	for _, c := range chains {
		listings.Go(func() error {
			l, host, err := g.listingOf(c)
			if err != nil {
				return err
			}
			return g.present(ctx, host, c.Proof, func(use *packtable.Use) error { return g.enqueue(ctx, q, l, c.Proof, use) })
		})
	}
	return listings.Wait()
}

// listingOf returns a chain's listing without its claim, and the host that will use its packs.
func (g *Gate) listingOf(c ProvenChain) (l listing, host string, err error) {
	if len(c.IDs) != len(c.Proof.Earlier)+1 {
		return l, "", rpc.Errorf(rpc.Invalid, "a proof of %d trees is presented for %d snapshots", len(c.Proof.Earlier)+1, len(c.IDs))
	}
	l.ID = c.IDs[len(c.IDs)-1]
	for i, tree := range c.Proof.Earlier {
		l.Earlier = append(l.Earlier, proven{ID: c.IDs[i], Tree: tree})
	}
	hosts := map[string]bool{}
	g.group.Look(func(r kv.Reader) {
		lookup := g.rules.Catalog.Snapshots.Lookups(r)
		for _, id := range c.IDs {
			if e, _ := lookup(id); e.ID == id {
				host, hosts[e.Snapshot.Host] = e.Snapshot.Host, true
			}
		}
	})
	if len(hosts) == 0 {
		err = errUnknown(l.ID)
	} else if len(hosts) > 1 {
		err = rpc.Errorf(rpc.Invalid, "one proof is presented for snapshots of %d hosts", len(hosts))
	}
	return l, host, err
}

func errUnknown(id record.ID) error {
	return rpc.Errorf(rpc.NotFound, "the catalog has no snapshot %s of that tree", id.Short())
}

// enqueue returns the log's answer to one listing.
func (g *Gate) enqueue(ctx context.Context, q *listings, l listing, proof *Proof, use *packtable.Use) error {
	w := &waiter{l, proof, use, make(chan error, 1)}
	q.mu.Lock()
	q.waiting = append(q.waiting, w)
	q.mu.Unlock()
	for turn := q.turn; len(w.done) == 0 && ctx.Err() == nil; {
		select {
		case err := <-w.done:
			return err
		case turn <- struct{}{}:
			if !g.listWaiting(ctx, q) { // Another caller is proposing this one.
				turn = nil
			}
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
	return rpc.Errorf(rpc.Unavailable, "waiting to list snapshot %s: %w", l.ID.Short(), ctx.Err())
}

// listWaiting proposes the oldest listings. If ctx ends first, all of them fail as Unavailable.
func (g *Gate) listWaiting(ctx context.Context, q *listings) (anyWaited bool) {
	q.mu.Lock()
	var taken []*waiter
	for snapshots := 0; len(taken) < len(q.waiting); taken = append(taken, q.waiting[len(taken)]) {
		if snapshots += 1 + len(q.waiting[len(taken)].Earlier); snapshots > maxListings && len(taken) > 0 {
			break
		}
	}
	q.waiting = slices.Delete(q.waiting, 0, len(taken))
	q.mu.Unlock()
	if len(taken) == 0 {
		return false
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
		batch = append(batch, listing{w.ID, c, w.Earlier})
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
	return true
}

// list judges each listing by itself, and returns why it refused those that it did.
func (u Rules) list() consensus.Command[[]listing, []error] {
	return consensus.Command[[]listing, []error]{Kind: "gate.list", Apply: func(tx kv.Tx, _ consensus.Position, batch *[]listing) (*[]error, error) {
		refusals := make([]error, len(*batch))
		var whole []record.ID
		for i, l := range *batch {
			var known []record.ID
			for _, p := range append(l.Earlier, proven{ID: l.ID, Tree: l.Proof.Root}) {
				if root, _ := u.Catalog.Snapshots.Tree(tx, p.ID); !root.IsZero() && root == p.Tree {
					known = append(known, p.ID)
				}
			}
			switch {
			case len(known) == 0:
				refusals[i] = errUnknown(l.ID)
			case !u.stands(tx, l.Proof):
				refusals[i] = ErrOvertaken
			default:
				u.recordUse(tx, l.Proof)
				whole = append(whole, known...)
			}
		}
		u.Catalog.Listings.List(tx, whole...)
		return &refusals, nil
	}}
}
