package expiry

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/retention"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/follow"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/rebuild"
	"github.com/meshvault/meshvault/internal/wait"
)

const (
	// maxTick is the longest between two ticks, and so the most that a change of
	// leader adds to a trash period.
	maxTick = time.Minute
	// breather is the least pause between two looks at the trash, and longestRest the most while there is work.
	breather, longestRest = 25 * time.Millisecond, 5 * time.Second

	// ReleaseNow gives the other sites catchUpTime to answer, and then settleTime to release.
	catchUpTime = 2 * time.Second
	settleTime  = 2 * time.Second
)

// The work of a mass expiry. Other sites take each release as one record, and the last of them also frees its snapshots.
var (
	starting  = &consensus.Bulk{Least: 64, Most: 256}
	releasing = &consensus.Bulk{Least: 64, Most: 128}
	tidying   = &consensus.Bulk{Least: 1, Most: 1}
)

// Run does the leader's work whenever this node leads, until ctx ends.
func (e *Expiry) Run(ctx context.Context) { e.config.Group.WhileLeader(ctx, e.lead) }

func (e *Expiry) lead(ctx context.Context) {
	for _, err := e.config.Group.Barrier(ctx); err != nil; _, err = e.config.Group.Barrier(ctx) {
		if !wait.Sleep(ctx, breather) {
			return
		}
	}
	var helpers sync.WaitGroup
	defer helpers.Wait()
	helpers.Go(func() { e.rescueStranded(ctx) })

	e.config.Group.Look(func(r kv.Reader) { e.config.Clock.Lead(ctx, e.config.Catalog.Trash.Elapsed(r)) })
	helpers.Go(func() { e.answerAges(ctx) })
	var holds follow.Mark
	for {
		changed, step := e.config.Group.Changed(), time.Now()
		now, err := e.config.Clock.Now()
		if err != nil {
			return
		}
		idle, flows, err := e.step(ctx, now.Running)
		if err == nil {
			err = e.rescueReleased(ctx, &holds)
		}
		if err != nil && ctx.Err() == nil {
			e.config.Log.Warn("expiry will try again", "error", err)
			idle = time.Second
		}
		if flows && err == nil { // Its entries have been paced.
			continue
		}
		// Looking for work takes at most a quarter of the time.
		if !wait.Sleep(ctx, max(breather, wait.Times(3, step, longestRest))) || !wait.Nap(ctx, idle, changed) {
			return
		}
	}
}

// step does a batch of whatever is due, and returns how long nothing more will
// be, unless the state changes. flows means that it has started or released a whole batch of lives.
func (e *Expiry) step(ctx context.Context, now time.Duration) (idle time.Duration, flows bool, _ error) {
	c, trash := e.config.Catalog, e.config.Trash
	var nextTick time.Duration
	var tallied bool
	var unstarted []record.Dot
	e.config.Group.Look(func(r kv.Reader) {
		last := c.Trash.Elapsed(r)
		nextTick, tallied = last+maxTick, c.Tallies.Tallied(r)
		if due, waiting := c.Trash.NextTick(r, trash); waiting {
			nextTick = min(nextTick, due, last+trash/8)
		}
		if nextTick <= now && kv.Format(r) >= 6 {
			unstarted = c.Trash.Unstarted(r)
		}
	})
	if nextTick <= now {
		if err := e.tick(ctx, unstarted); err != nil {
			return 0, false, err
		}
	}
	if !tallied {
		if _, err := e.commands.tally.Propose(ctx, e.config.Group, &rpc.Empty{}); err != nil {
			return 0, false, err
		}
	}
	locksIdle, err := e.advanceLocks(ctx)
	if err != nil {
		return 0, false, err
	}
	flows = c.Trash.FillsBatch(unstarted)
	if found, err := e.releaseDue(ctx, e.untidy); found != noWork || flows || !tallied || err != nil {
		return 0, flows || found == wholeBatch, err
	}
	return min(nextTick-now, locksIdle), false, nil
}

// tick moves the catalog's clock on, and starts the trash periods of some lives.
func (e *Expiry) tick(ctx context.Context, unstarted []record.Dot) error {
	now, err := e.config.Clock.Now()
	if err != nil {
		return err
	}
	if len(unstarted) == 0 {
		_, err := e.commands.tick.Propose(ctx, e.config.Group, &now.Running)
		return err
	}
	return consensus.InParts(ctx, e.config.Group, starting, unstarted, func(ctx context.Context, part []record.Dot) error {
		_, err := e.commands.start.Propose(ctx, e.config.Group, &startRequest{Now: now.Running, Lives: part})
		return err
	})
}

// workload is how much there was to release or tidy.
type workload int

const (
	noWork  workload = iota
	oneStep          // which has done it all
	backlog
	wholeBatch // a backlog of which a whole batch has been released
)

// untidy reports whether the leader is to tidy. While the site replays a history, upkeep of the logs would take every other
// turn of bulk work from that, and begin again at each checkpoint in it.
func (e *Expiry) untidy(r kv.Reader) bool {
	log := e.config.Catalog.Log
	return log.Pressing(r) || log.Untidy(r) && !rebuild.LacksHistory(r)
}

// releaseDue releases a batch of what is due, and tidies a little if wanted says so.
func (e *Expiry) releaseDue(ctx context.Context, wanted func(kv.Reader) bool) (workload, error) {
	var due, floor []record.Dot
	var successors []record.Expiry
	var orphans, held []record.ID
	var untidy bool
	c := e.config.Catalog
	e.config.Group.Look(func(r kv.Reader) {
		due, untidy = c.Trash.Due(r, e.config.Trash), wanted(r)
		if kv.Format(r) >= 5 {
			floor = retention.FloorNeeds(c, r, due, e.config.Trash)
		}
		var next time.Duration
		orphans, next = c.Retrials.Orphaned(r, due, time.Duration(e.examined.Load()))
		e.examined.Store(int64(next))
		_, held = heldWithHosts(c, r, due)
		if len(due) == 0 {
			successors = c.Retrials.NewSuccessors(r, e.config.Trash)
		}
	})
	var err error
	switch {
	case len(held) > 0:
		e.config.Log.Warn("undeleting snapshots whose hosts are on hold", "snapshots", len(held), "first", held[0].Short())
		_, err = e.commands.rescue.Propose(ctx, e.config.Group, &api.IDs{IDs: held})
	case len(orphans) > 0:
		e.config.Log.Warn("undeleting snapshots that a policy expired while their successors were being forgotten", "snapshots", len(orphans), "first", orphans[0].Short())
		_, err = e.commands.undelete.Propose(ctx, e.config.Group, &api.IDs{IDs: orphans})
	case len(floor) > 0:
		_, err = e.commands.prolong.Propose(ctx, e.config.Group, &floor)
	case len(due) > 0:
		err = consensus.InParts(ctx, e.config.Group, releasing, due, func(ctx context.Context, part []record.Dot) error {
			_, err := e.commands.release.Propose(ctx, e.config.Group, &releaseRequest{Lives: part, Trash: e.config.Trash})
			return err
		})
	case len(successors) > 0:
		_, err = e.commands.restate.Propose(ctx, e.config.Group, &successors)
	}
	if untidy && err == nil { // Steady expiry must not hold up a checkpoint, or the end of a rebuild.
		err = e.tidy(ctx, wanted)
	}
	switch {
	case len(held)+len(orphans)+len(floor) == 0 && c.Trash.FillsBatch(due):
		return wholeBatch, err
	case untidy || len(held)+len(orphans)+len(floor)+len(successors) > 0:
		return backlog, err
	case len(due) > 0:
		return oneStep, err
	}
	return noWork, err
}

// tidySteps is how many steps of tidying follow one look at the trash.
const tidySteps = 10

func (e *Expiry) tidy(ctx context.Context, wanted func(kv.Reader) bool) (err error) {
	for i, untidy := 0, true; i < tidySteps && untidy && err == nil; i++ {
		err = tidying.Step(ctx, e.config.Group, func(ctx context.Context, _ int) (int, error) {
			_, err := e.commands.tidy.Propose(ctx, e.config.Group, &rpc.Empty{})
			return 1, err
		})
		e.config.Group.Look(func(r kv.Reader) { untidy = wanted(r) })
	}
	return err
}

// ReleaseNow fetches the latest from the sites that can be reached, releases
// what this site can, and gives those sites a moment to do the same. It takes a
// few seconds at most, besides the releasing itself, and works at any node.
// It leaves the upkeep of the logs to the leader. Without withOthers it waits for no other site. It returns what is still held back, by site.
func (e *Expiry) ReleaseNow(ctx context.Context, withOthers bool) (_ []api.Holdback, err error) {
	var reachable []string
	if withOthers {
		if reachable, err = e.catchUpWithAll(ctx); err != nil {
			return nil, err
		}
	}

	// The moment begins once the backlog is done. What expires later must not prolong it, or steady expiry would never let it end.
	for deadline, behind := (time.Time{}), true; ; {
		changed := e.config.Group.Changed()
		var found workload
		err := e.config.Group.Decide(ctx, func(ctx context.Context) (err error) {
			found, err = e.releaseDue(ctx, e.config.Catalog.Log.Pressing)
			return err
		})
		if behind {
			deadline, behind = time.Now().Add(settleTime), found >= backlog
		}
		switch {
		case err != nil:
			return nil, err
		case found != noWork && time.Now().Before(deadline):
		case !time.Now().Before(deadline) || !withOthers || !e.expects(reachable):
			var held []api.Holdback
			e.config.Group.Look(func(r kv.Reader) { held = e.Holdbacks(r) })
			return held, nil
		case !wait.Sleep(ctx, breather) || !wait.Nap(ctx, time.Until(deadline), changed):
			return nil, ctx.Err()
		}
	}
}

// catchUpWithAll fetches the latest from the members, and returns this site and those that answered.
func (e *Expiry) catchUpWithAll(ctx context.Context) ([]string, error) {
	members, err := e.members(ctx)
	if err != nil {
		return nil, err
	}
	return append(e.catchUp(ctx, members), e.config.Catalog.Site), nil
}

func (e *Expiry) catchUp(ctx context.Context, sites []string) []string {
	ctx, cancel := context.WithTimeout(ctx, catchUpTime)
	defer cancel()
	return e.config.Gossip.CatchUp(ctx, sites)
}

// expects reports whether a snapshot that has served its time in this site's
// trash waits for one of the given sites.
func (e *Expiry) expects(sites []string) (expected bool) {
	e.config.Group.Look(func(r kv.Reader) {
		for t := range e.config.Catalog.Trash.All(r, e.config.Trash) {
			if (t.Obstacle == "" || t.Obstacle == catalog.NotSynced) &&
				slices.ContainsFunc(t.WaitingFor, func(site string) bool { return slices.Contains(sites, site) }) {
				expected = true
				return
			}
		}
	})
	return expected
}
