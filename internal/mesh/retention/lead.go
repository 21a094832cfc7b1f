package retention

import (
	"context"
	"iter"
	"slices"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/site/follow"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/members"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/settings"
	"github.com/meshvault/meshvault/internal/wait"
)

const (
	// The leader's turns are at least minPause apart, and take at most a hundredth of the time.
	minPause   = 15 * time.Second
	pauseRatio = 100
	// rotation is how many datasets a turn judges although they have not changed, since snapshots also give way as time passes.
	rotation = 10
)

var policyChanges = settings.AnyChange(policyTopic, zoneTopic, floorTopic, retirementTopic, catalog.FullTopic)

// datasets yields the datasets that a plan is for, in order, after one that is zero at first.
type datasets func(r kv.Reader, after catalog.DatasetName) iter.Seq[catalog.DatasetName]

// progress is how far the leader has applied the policies.
type progress struct {
	version                     uint64
	datasets, policies, members follow.Mark
	// rotated is the last dataset that had its turn in the rotation.
	rotated catalog.DatasetName
}

// advance moves on to r, and returns the datasets to judge, with the aging ones, or nil. A new leader, policy or member makes that all of them.
func (p *progress) advance(c *catalog.Catalog, r kv.Reader, aging ...catalog.DatasetName) datasets {
	if ledger.Version(r) == p.version && len(aging) == 0 {
		return nil
	}
	names, all, mark := catalog.DatasetChanges.Since(r, p.datasets)
	names = slices.Concat(names, aging)
	p.version, p.datasets = ledger.Version(r), mark
	if policies, members := policyChanges.Moved(r, &p.policies), catalog.MemberChanges.Moved(r, &p.members); all || policies || members {
		return c.Snapshots.Datasets
	}
	from, full := p.rotated, len(names)+rotation
	p.rotated = catalog.DatasetName{}
	for name := range c.Snapshots.Datasets(r, from) {
		if names = append(names, name); len(names) == full {
			p.rotated = name
			break
		}
	}
	slices.SortFunc(names, catalog.DatasetName.Compare)
	names = slices.Compact(names)
	return func(_ kv.Reader, after catalog.DatasetName) iter.Seq[catalog.DatasetName] {
		i, found := slices.BinarySearchFunc(names, after, catalog.DatasetName.Compare)
		if found {
			i++
		}
		return slices.Values(names[i:])
	}
}

// firstKeptBy narrows some datasets, which may be nil, to those of which a site is the first keeper by name.
func firstKeptBy(site string, placed members.Placement, all datasets) datasets {
	if all == nil || !placed.Ruled() {
		return all
	}
	return func(r kv.Reader, after catalog.DatasetName) iter.Seq[catalog.DatasetName] {
		return func(yield func(catalog.DatasetName) bool) {
			for name := range all(r, after) {
				if slices.Index(placed.Keepers(name.Host), site) == 0 && !yield(name) {
					return
				}
			}
		}
	}
}

// Run applies the policies whenever this node leads, until ctx ends, to the hosts whose first keeper
// by name this site is. One site is enough: a snapshot counts only once all keepers have it.
// Every site's leader judges again the expiries that its catalog doubts.
func (t *Retention) Run(ctx context.Context) { t.config.Group.WhileLeader(ctx, t.lead) }

func (t *Retention) lead(ctx context.Context) {
	var doubts sync.WaitGroup
	defer doubts.Wait()
	doubts.Go(func() { t.resolveDoubts(ctx) })

	c := t.config.Catalog
	var noted follow.Mark
	for pause, done := minPause, (progress{}); wait.Sleep(ctx, pause); {
		mark, moved := noted, false
		t.config.Group.Look(func(r kv.Reader) { moved = policyChanges.Moved(r, &mark) })
		if moved && t.noteRetirements(ctx) == nil {
			noted = mark
		}
		var due datasets
		next, aging := done, t.alarms.due()
		t.config.Group.Look(func(r kv.Reader) {
			placed := c.Mesh.Placement(r)
			if keepers := placed.AllKeepers(); len(keepers) > 0 && (placed.Ruled() || keepers[0] == c.Site) && t.mayApply(r) == nil {
				due = firstKeptBy(c.Site, placed, next.advance(c, r, aging...))
			}
		})
		if due == nil {
			continue
		}
		if len(aging) > 0 {
			t.tick(ctx)
		}
		began := time.Now()
		if err := t.pass(ctx, due); err == nil {
			done = next
			t.alarms.drop(aging, began)
		} else if ctx.Err() == nil {
			t.config.Log.Warn("retention policies were not applied", "error", err)
		}
		pause = max(minPause, wait.Times(pauseRatio, began, time.Hour))
	}
}

func (t *Retention) pass(ctx context.Context, over datasets) error {
	for req, expired := (&api.PlanRequest{}), 0; ; {
		resp, err := t.applyTo(ctx, req, over)
		if err != nil {
			return err
		}
		for _, v := range resp.Verdicts {
			if !v.Keep {
				expired++
			}
		}
		if req.After = resp.Next; req.After == [2]string{} {
			if expired > 0 {
				t.config.Log.Info("retention policies expired snapshots", "snapshots", expired)
			}
			return nil
		}
	}
}
