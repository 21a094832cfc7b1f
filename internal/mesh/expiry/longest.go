package expiry

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/gossip"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/members"
)

var (
	// A node answers trashPeriod even without a majority.
	trashPeriod = rpc.Method[rpc.Empty, time.Duration]{Path: "/v1/expiry/period", Allow: rpc.MeshNodes}
	askOutlook  = rpc.Method[rpc.Empty, outlook]{Path: "/v1/expiry/outlook", Allow: rpc.MeshNodes}
)

// outlook is a site's trash period, and the sites that it knows to be retired or intends to retire.
type outlook struct {
	Trash   time.Duration
	Leaving []string
}

func (e *Expiry) outlook(ctx context.Context, _ *rpc.Empty) (*outlook, error) {
	o := &outlook{Trash: e.config.Trash}
	return o, e.config.Group.Read(ctx, func(r kv.Reader) error {
		o.Leaving = members.Leaving(r)
		return nil
	})
}

// retireRunning retires sites of which some are running, and have the given trash periods.
func (e *Expiry) retireRunning(ctx context.Context, sites []string, periods map[string]time.Duration) error {
	intent := members.Intent{Key: record.NewKey(), Sites: sites}
	defer func() {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), syncTime)
		defer cancel()
		_, _ = e.commands.dropIntent.Propose(ctx, e.config.Group, &intent.Key) // Otherwise it runs out.
	}()
	if _, err := e.commands.intend.Propose(ctx, e.config.Group, &intent); err != nil {
		return err
	}
	if err := e.protectLongestTrash(ctx, periods); err != nil {
		return err
	}
	_, err := e.commands.retireIntended.Propose(ctx, e.config.Group, &intent.Key)
	return err
}

// protectLongestTrash refuses to retire a running site that keeps its trash longer than any that stays. That period
// is the defence against a stolen administrator's profile, so ending it takes someone who can stop the site's nodes.
func (e *Expiry) protectLongestTrash(ctx context.Context, retiring map[string]time.Duration) error {
	own, err := e.outlook(ctx, nil)
	if err != nil {
		return err
	}
	outlooks := askEach(ctx, e, e.others(), askOutlook) // A retired site may not know that, and be retiring another.
	outlooks[e.config.Catalog.Site] = *own
	var leaving []string
	for _, o := range outlooks {
		leaving = append(leaving, o.Leaving...)
	}
	var kept time.Duration
	for site, o := range outlooks {
		if !slices.Contains(leaving, site) {
			kept = max(kept, o.Trash)
		}
	}
	for _, site := range slices.Sorted(maps.Keys(retiring)) {
		if retiring[site] > kept {
			return rpc.Errorf(rpc.Conflict, "%s is running, and keeps its trash longer than any other site that answers and is not being retired; "+
				"stop its nodes before you retire it, or give another site that trash period", site)
		}
	}
	return ctx.Err()
}

// askEach returns the answers of those sites that give one in time.
func askEach[Resp any](ctx context.Context, e *Expiry, sites []string, m rpc.Method[rpc.Empty, Resp]) map[string]Resp {
	ctx, cancel := context.WithTimeout(ctx, syncTime)
	defer cancel()
	replies := make([]*Resp, len(sites))
	var calls sync.WaitGroup
	for i, site := range sites {
		calls.Go(func() {
			if reply, err := gossip.Ask(ctx, e.config.Gossip, site, m, nil); err == nil {
				replies[i] = reply
			}
		})
	}
	calls.Wait()
	answers := map[string]Resp{}
	for i, reply := range replies {
		if reply != nil {
			answers[sites[i]] = *reply
		}
	}
	return answers
}
