package across

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/buckets"
	"github.com/meshvault/meshvault/internal/buckets/journal"
	"github.com/meshvault/meshvault/internal/buckets/seals"
	"github.com/meshvault/meshvault/internal/buckets/tree"
	"github.com/meshvault/meshvault/internal/clock"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/pin"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/members"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/rebuild"
	"github.com/meshvault/meshvault/internal/wait"
)

// A merge holds back the bucket's seals, and at first its writes. So the next waits restFactor times as long as it took, and longestRest at most.
const restFactor, longestRest = 4, 5 * time.Second

// A clash leaves two restore points that only an operator can release. So the next merge also waits
// clashRest for each clash that has not been dismissed, and longestClashRest at most.
const clashRest, longestClashRest = 100 * time.Millisecond, 5 * time.Minute

// tender does one term's work on buckets.
type tender struct {
	*Service
	agenda *agenda
	// emptied has, for each bucket, the ID of the restore point for which its hidden folder was last emptied.
	emptied sync.Map
	// rested has the time from which each may take in another seal.
	rested   sync.Map
	failures failures
	// suppliers has, for each absence that is not settled, the seals that may bring writes from before it.
	suppliers sync.Map
}

// chores are what a bucket needs now.
type chores struct {
	adopt bool
	// reseal says that no site lists the bucket's seal.
	reseal bool
	// leave is the head that the site gives up, since it is no keeper any more, or zero.
	leave record.ID
	// owes says that the site keeps the bucket again, and may lack writes that it had shown.
	owes  bool
	spent []catalog.Displacement
	// point is the seal that becomes a restore point after untilPoint, or zero.
	point      record.ID
	untilPoint time.Duration
	saved      *seals.Seal
}

// tend does what a bucket needs, and returns when it will need more though nothing changes, or zero.
// Whatever it does changes the catalog, which brings the bucket up again.
func (t *tender) tend(ctx context.Context, id bucket.ID) (again time.Duration, err error) {
	var c chores
	t.Group.Look(func(r kv.Reader) { c, err = t.plan(r, id) })
	again = c.untilPoint
	if rested, merged := t.rested.Load(id); c.adopt && merged && time.Now().Before(rested.(time.Time)) {
		c.adopt, again = false, max(time.Until(rested.(time.Time)), pause) // The other chores can't wait for merges that may never end.
	} else if c.adopt {
		failed := t.adopt(ctx, id)
		t.noteTry(ctx, id, failed)
		err = errors.Join(err, failed)
	} else {
		t.failures.clear(id)
	}
	if c.reseal {
		err = errors.Join(err, t.Buckets.Seal(ctx, id))
	}
	if !c.leave.IsZero() {
		err = errors.Join(err, t.Buckets.Journal.Leave(ctx, id, c.leave))
	}
	if c.owes {
		waits, failed := t.settle(ctx, id)
		if err = errors.Join(err, failed); waits && (again == 0 || again > owedEvery) {
			again = owedEvery
		}
	}
	if len(c.spent) > 0 {
		_, failed := t.commands.expire.Propose(ctx, t.Group, &c.spent)
		err = errors.Join(err, failed)
	}
	switch {
	case c.adopt || err != nil:
	case c.saved != nil:
		return pause, t.empty(ctx, id, c.saved)
	case !c.point.IsZero() && c.untilPoint == 0:
		err = t.listPoint(ctx, id, c.point)
	}
	return again, err
}

func (t *tender) plan(r kv.Reader, id bucket.ID) (c chores, _ error) {
	if rebuild.IsReplaying(r) {
		return c, rebuild.StatusOf(t.Catalog.Mesh, r).Refusal()
	}
	if err := t.Catalog.Mesh.MaySpeak(r); err != nil {
		return c, err
	}
	v := look(r, t.Catalog, id)
	c.adopt, c.reseal = v.ToAdopt() != nil, v.Head != nil && len(v.Head.Sites) == 0
	head, hasFormat := journal.Load(r, id), kv.Format(r) >= journal.LeaveFormat
	if t.Catalog.Mesh.MustKeep(r, id.Owner) != nil {
		if hasFormat && head.IsSealed() && v.MayLeave() && t.Catalog.Mesh.Placement(r).Of(id.Owner).Enough() {
			return chores{leave: head.Seal}, v.err
		}
		// The keepers take in each other's seals. This site only sees to it that they can get its own writes.
		c.adopt = v.Head != nil && v.ToAdopt() == v.Head
		return c, v.err
	}
	c.owes = hasFormat && len(head.Owed())+len(head.Forgone) > 0
	// Sites that have retired each other each count as the only member, and would expire the seals that the other is fetching.
	if self, _ := members.Recorded(r, v.Site); !self.Retired {
		for s, successor := range v.Spent() {
			c.spent = append(c.spent, catalog.Displacement{ID: s.ID, Successor: successor.ID})
		}
	}
	if left, needed := v.UntilPoint(v.points, clock.Now(), t.pointPeriod()); needed {
		c.point, c.untilPoint = v.Head.ID, left
	}
	if p := v.Saved(v.points); p != nil {
		// A switch can bring back the point's own tree, and then no later point would come.
		if last, _ := t.emptied.Load(id); last != p.ID || p.State.Root == v.Head.State.Root {
			c.saved = p
		}
	}
	return c, v.err
}

func (t *tender) adopt(ctx context.Context, id bucket.ID) error {
	m, began := &merge{}, time.Now()
	var pins sync.WaitGroup
	defer pins.Wait()
	ctx, unpin := context.WithCancel(ctx)
	defer unpin()
	err := t.Buckets.Replace(ctx, id, func(ctx context.Context, head record.ID, state tree.State, nodes tree.Nodes) (buckets.Next, error) {
		var v *view
		t.Group.Look(func(r kv.Reader) { // Replace may have sealed more writes.
			v, m.shared = look(r, t.Catalog, id), isShared(r, id)
		})
		// A site that goes on writing expires its seal within seconds, but a clash needs it until the merge has ended.
		if other := v.ToAdopt(); other != nil && v.Head != nil && !other.State.Covers(v.Head.State) {
			pins.Go(func() { t.keep(ctx, other.ID) }) // Writes are held back now, so it must not add to their wait.
		}
		step, err := v.Adopt(ctx, nodes)
		switch {
		case err != nil || step.Other == nil:
			return buckets.Next{}, err
		case step.Merged == nil:
			return buckets.Next{Switch: step.Other.ID}, nil
		}
		return m.next(head, state, step), nil
	})
	rest := wait.Times(restFactor, began, longestRest)
	if m.clashed && err == nil {
		name := catalog.BucketName{Host: id.Owner, Bucket: id.Name}
		t.Group.Look(func(r kv.Reader) {
			rest += min(time.Duration(t.Catalog.Buckets.Clashes(r, name)[name])*clashRest, longestClashRest)
		})
		t.Log.Warn("sites changed a bucket while apart, and both of its states are now restore points", "host", id.Owner, "bucket", id.Name)
	}
	if m.begun {
		t.rested.Store(id, time.Now().Add(rest))
	}
	return err
}

// keep pins a seal until ctx ends. Without the pin, a merge can only fail and be tried again.
func (t *tender) keep(ctx context.Context, seal record.ID) {
	if release, err := pin.Keep(ctx, t.Group, seal); err == nil {
		<-ctx.Done()
		release()
	}
}

func (t *tender) empty(ctx context.Context, id bucket.ID, point *seals.Seal) error {
	err := t.Buckets.Replace(ctx, id, func(ctx context.Context, _ record.ID, state tree.State, nodes tree.Nodes) (buckets.Next, error) {
		emptied, err := tree.Empty(ctx, nodes, state, point.State)
		if err != nil || emptied.Root == state.Root {
			return buckets.Next{}, err
		}
		return buckets.Next{State: &emptied, SameWrites: true}, nil
	})
	if err == nil {
		t.emptied.Store(id, point.ID)
	}
	return err
}
