package drill

import (
	"cmp"
	"context"
	"math/rand/v2"
	"strconv"
	"time"

	"github.com/meshvault/meshvault/test/lab/checker"
)

// retained returns the actor of a host whose snapshots only a policy expires. It
// moves between sites, so it makes siblings, and it sets and applies the policy anywhere.
func (w *workload) retained(t *tree) actor {
	site, keepLast := pick(t.rng, w.sites), cmp.Or(w.KeepLast, 3)
	return actor{t.rng, 100 * time.Millisecond, time.Second, func(ctx context.Context) error {
		if err := t.change(); err != nil {
			return err
		}
		elsewhere, move := pick(t.rng, w.sites), t.rng.IntN(8)
		// What follows depends on replies, so it must not draw from the host's own stream.
		rng := rand.New(rand.NewPCG(t.rng.Uint64(), 0))
		w.writing.RLock()
		defer w.writing.RUnlock()
		w.backup(ctx, t, request{Event: checker.Event{Site: site}})
		w.list(ctx, site, t.host)
		policy := checker.Event{Kind: checker.Policy, Site: elsewhere, Host: t.host, Keep: keepLast}
		switch move {
		case 0, 1:
			site = elsewhere
		case 2: // Again and again, since a site that is wiped may take the policy with it.
			w.do(ctx, request{Event: policy, args: []string{"policy", "set", t.host, "--host", t.host, "--keep-last", strconv.Itoa(keepLast), "--force"}})
		case 3, 4:
			w.do(ctx, request{Event: policy, args: []string{"policy", "apply", "--host", t.host}})
		default:
			if listed := w.list(ctx, elsewhere, t.host); len(listed) > 0 {
				w.restoreSnapshot(ctx, elsewhere, pick(rng, listed))
			}
		}
		return nil
	}}
}
