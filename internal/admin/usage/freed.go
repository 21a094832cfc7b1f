package usage

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/clock"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/settings"
	"github.com/meshvault/meshvault/internal/wait"
)

// A site that never applies a commit, such as one that is rebuilt later, has no catalog.FreedCost for it.
// So any site that has one tells it, for a host with a quota or without.
const (
	freedTopic = "usage/1/freed" // host/key -> toldCost
	// freesEvery is how often the leader looks for new ones.
	freesEvery = 5 * time.Second
)

type toldCost struct {
	Cost catalog.FreedCost
	Time time.Time
}

// decodeTold dates a cost by this site's clock. A freed snapshot's origin is not known, so the site that told of it,
// by whose clock it was recent, counts as that. The cost is long over if the value is not one.
func (c clocks) decodeTold(setting settings.Setting) catalog.FreedCost {
	var told toldCost
	if kv.Unmarshal(setting.Value, &told) != nil {
		return catalog.FreedCost{}
	}
	told.Cost.Time = c.here(setting.Site, told.Time)
	return told.Cost
}

// toldCosts returns those of a host, of any date.
func (c clocks) toldCosts(r kv.Reader, host string) (costs []catalog.FreedCost) {
	for setting := range settings.Under(r, freedTopic, host+"/", "") {
		costs = append(costs, c.decodeTold(setting))
	}
	return costs
}

func (l *book) watchFrees(ctx context.Context) {
	for done, begun := uint64(0), false; wait.Sleep(ctx, freesEvery); {
		if freed := l.Catalog.Snapshots.Freed(); (!begun || freed != done) && l.tellFreed(ctx) == nil {
			done, begun = freed, true
		}
	}
}

func (l *book) tellFreed(ctx context.Context) error {
	var untold []settings.Setting
	// Freed grows before the change can be seen, and Read waits for that.
	err := l.Group.Read(ctx, func(r kv.Reader) error {
		now := clock.Now()
		for cost := range catalog.FreedCosts(r, now.Add(-api.Night), now.Add(api.Night)) {
			key := fmt.Sprintf("%s/%x", cost.Host, cost.Key[:])
			if _, told := settings.Get(r, freedTopic, key); !told {
				untold = append(untold, settings.Setting{Key: key, Value: kv.Encode(toldCost{cost, cost.Time})})
			}
		}
		return nil
	})
	// All sites free a snapshot at about the same time. Each takes an order of its own, and so leaves most to the others.
	rand.Shuffle(len(untold), func(i, j int) { untold[i], untold[j] = untold[j], untold[i] })
	for ; err == nil && len(untold) > 0; untold = untold[1:] {
		var told bool
		if l.Group.Look(func(r kv.Reader) { _, told = settings.Get(r, freedTopic, untold[0].Key) }); !told {
			err = l.Gossip.Set(ctx, freedTopic, untold[0].Key, untold[0].Value)
		}
	}
	return err
}

// retractFreed takes the told costs out of the catalog once they are a night old.
func (l *book) retractFreed(ctx context.Context) {
	var over []string
	clocks := l.clocks()
	l.Group.Look(func(r kv.Reader) {
		for setting := range settings.All(r, freedTopic) {
			if isOver(clocks.decodeTold(setting).Time) {
				over = append(over, setting.Key)
			}
		}
	})
	for _, key := range over {
		_ = l.Gossip.Set(ctx, freedTopic, key, nil) // The next sweep tries again.
	}
}
