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

// scope is what a plan is for.
type scope struct {
	over datasets
	// shared means that all sites' leaders plan, so that only a host's first applier thins it.
	shared bool
}

func (s scope) thinsAt(site string, placed members.Placement, host string) bool {
	return !s.shared || slices.Index(appliers(placed, host), site) == 0
}

// appliers returns the sites that apply a host's limits, by name: its keepers, or all members if it has none.
func appliers(placed members.Placement, host string) []string {
	if keepers := placed.Keepers(host); len(keepers) > 0 {
		return keepers
	}
	return placed.Under().Keepers(host)
}

// leaveThinning keeps those of some planned snapshots that are not past a limit, unless this site thins them.
func leaveThinning(jobs [][]*candidate, thins bool) {
	if thins {
		return
	}
	for _, c := range slices.Concat(jobs...) {
		if c.past == nil && !c.kept() {
			c.keep("left to the first keeper")
		}
	}
}

// appliedBy narrows some datasets, which may be nil, to those of which a site is the first applier, or with limited any applier.
func appliedBy(site string, placed members.Placement, limited bool, all datasets) datasets {
	if all == nil {
		return nil
	}
	return func(r kv.Reader, after catalog.DatasetName) iter.Seq[catalog.DatasetName] {
		return func(yield func(catalog.DatasetName) bool) {
			for name := range all(r, after) {
				if turn := slices.Index(appliers(placed, name.Host), site); (turn == 0 || turn > 0 && limited) && !yield(name) {
					return
				}
			}
		}
	}
}

// Run applies the policies whenever this node leads, until ctx ends, to the hosts that this site keeps.
// The first keeper by name is enough for the keep rules, since a snapshot counts only once all keepers have it.
// A limit also goes by a site's own running time, so every keeper applies that.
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
		next, aging, limited := done, t.alarms.due(), t.hasLimits(&api.PlanRequest{})
		t.config.Group.Look(func(r kv.Reader) {
			placed := c.Mesh.Placement(r)
			if (limited || placed.Ruled() || slices.Index(placed.AllKeepers(), c.Site) == 0) && t.mayApply(r) == nil {
				due = appliedBy(c.Site, placed, limited, next.advance(c, r, aging...))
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
		resp, err := t.applyTo(ctx, req, scope{over: over, shared: true})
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
