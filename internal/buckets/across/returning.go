package across

import (
	"context"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/buckets/journal"
	"github.com/meshvault/meshvault/internal/buckets/tree"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/gossip"
	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

const (
	// owedEvery is how often a keeper looks whether the writes that it owes can still come.
	owedEvery = 2 * time.Second
	// levelPatience is the time that another site has to answer, and to send its records.
	levelPatience = 10 * time.Second
)

// settle ends a keeper's wait for the writes that it had shown before it left a bucket, once they are back or no member can supply them.
// It reports whether the wait goes on.
func (t *tender) settle(ctx context.Context, id bucket.ID) (waits bool, _ error) {
	var head journal.Head
	t.Group.Look(func(r kv.Reader) { head = journal.Load(r, id) })
	has, err := head.State.Vector(ctx, t.Buckets.Chunks.Lenient.Nodes())
	if err != nil {
		return true, err
	}
	owed, forgone := head.Owed(), head.Forgone.Beyond(has)
	if len(owed) == 0 && maps.Equal(forgone, head.Forgone) {
		return false, nil
	}
	if !has.Covers(owed) {
		if t.maySupply(ctx, id, head.Departures, has) {
			return true, nil
		}
		t.Log.Warn("no site has all the writes that this site had shown of a bucket, so it goes on without them", "host", id.Owner, "bucket", id.Name)
	}
	t.suppliers.Delete(absence{id, head.Departures})
	owed.Merge(forgone)
	return false, t.Buckets.Journal.Settle(ctx, journal.Settlement{Bucket: id, Departures: head.Departures, Forgone: owed.Beyond(has)})
}

// absence names a time for which the site had left a bucket.
type absence struct {
	bucket     bucket.ID
	departures uint16
}

// maySupply reports whether a seal may yet bring writes from before an absence that the site does not have.
//
// A member may have fetched those from a site that has since been lost, so each must be heard first. Only the seals that are known
// by then count. A later one has such writes only from one of them, and waiting for all would never end in a busy bucket.
func (t *tender) maySupply(ctx context.Context, id bucket.ID, departures uint16, has record.Vector) (may bool) {
	found, heard := t.suppliers.Load(absence{id, departures})
	if !heard && !t.hearAll(ctx) {
		return true
	}
	t.Group.Look(func(r kv.Reader) {
		if !heard {
			found = slices.Collect(t.sealsBeyond(r, id, has))
			t.suppliers.Store(absence{id, departures}, found)
		}
		mayBring := func(supplier catalog.Entry) bool {
			state, _ := tree.StateOf(&supplier.Snapshot) // sealsBeyond has read it.
			now, _ := t.Catalog.Snapshots.Lookup(r, supplier.ID)
			return !state.Writes.Within(has) && (now.ID.IsZero() || now.Expired() || t.Buckets.MayCome(r, &now))
		}
		for range t.sealsBeyond(r, id, has) { // A supplier that has expired leaves its writes to one of these.
			may = slices.ContainsFunc(found.([]catalog.Entry), mayBring)
			break
		}
	})
	return may
}

// sealsBeyond yields the seals that have more than some writes, and that the site lists or may yet get.
func (s *Service) sealsBeyond(r kv.Reader, id bucket.ID, has record.Vector) iter.Seq[catalog.Entry] {
	return func(yield func(catalog.Entry) bool) {
		for e := range s.Catalog.Buckets.Seals(r, id.Owner, id.Name) {
			state, err := tree.StateOf(&e.Snapshot)
			if err == nil && !state.Writes.Within(has) && s.Buckets.MayCome(r, &e) && !yield(e) {
				return
			}
		}
	}
}

// hearAll reports whether this site now has all records of every other member.
func (s *Service) hearAll(ctx context.Context) bool {
	var others []string
	s.Group.Look(func(r kv.Reader) {
		others = s.Catalog.Mesh.MemberNames(r) //nolint:forbidigo // Any member may have been a keeper.
	})
	others = slices.DeleteFunc(others, func(site string) bool { return site == s.Catalog.Site })
	if slices.ContainsFunc(others, func(site string) bool { return !s.Gossip.InContact(site) }) {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, levelPatience)
	defer cancel()
	return !slices.ContainsFunc(s.Gossip.Level(ctx, others, levelPatience), func(h gossip.Hearing) bool { return h != gossip.Wholly })
}

// acceptForgone ends the warning of writes that the site has gone on without, and reports whether there was one.
func (s *Service) acceptForgone(ctx context.Context, id bucket.ID) (head journal.Head, accepted bool, _ error) {
	s.Group.Look(func(r kv.Reader) { head = journal.Load(r, id) })
	if len(head.Forgone) == 0 || len(head.Owed()) > 0 {
		return head, false, nil
	}
	return head, true, s.Buckets.Journal.Settle(ctx, journal.Settlement{Bucket: id, Departures: head.Departures})
}
