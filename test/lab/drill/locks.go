package drill

import (
	"context"
	"time"

	"github.com/meshvault/meshvault/test/lab/checker"
)

// Locks is the operation that locks snapshots, by command and by policy. It is opt-in, like Buckets.
const Locks = "locks"

const policyLock = 4 * time.Second

// locker returns the actor of a host whose snapshots are locked, and which an attacker keeps trying to forget at any site.
func (w *workload) locker(t *tree, byPolicy bool) actor {
	var saved []string
	return actor{t.rng, 50 * time.Millisecond, 400 * time.Millisecond, func(ctx context.Context) error {
		if err := t.change(); err != nil {
			return err
		}
		site, elsewhere, setPolicy, age := pick(t.rng, w.sites), pick(t.rng, w.sites), oneIn(t.rng, 3), t.rng.IntN(12)
		length := pick(t.rng, []time.Duration{time.Second, 3 * time.Second, 8 * time.Second})
		if oneIn(t.rng, 4) && !w.does("reclaim") {
			length = 24 * time.Hour // The last listings must still have it.
		}
		w.writing.RLock()
		defer w.writing.RUnlock()
		if byPolicy && setPolicy { // Again and again, since a site that is wiped may take the policy with it.
			w.do(ctx, request{
				Event: checker.Event{Kind: checker.LockPolicy, Site: site, Host: t.host, For: policyLock},
				args:  []string{"policy", "set", t.host, "--host", t.host, "--lock", policyLock.String(), "--force"},
			})
		}
		e := w.backup(ctx, t, request{Event: checker.Event{Site: site}})
		if !e.OK() {
			return nil
		}
		w.list(ctx, site, t.host)
		w.list(ctx, elsewhere, t.host)
		saved = append(saved, e.ID)
		target, old := e.ID, saved[max(0, len(saved)-3-age)]
		if !byPolicy { // The one before has had time to spread, so that a site which is cut off can forget it.
			target = saved[max(0, len(saved)-2)]
			w.do(ctx, request{
				Event: checker.Event{Kind: checker.LockSnapshot, Site: site, ID: target, For: length},
				args:  []string{"lock", w.full(target), "--for", length.String()},
			})
		}
		w.mark(ctx, checker.Forget, elsewhere, target)
		w.mark(ctx, checker.Forget, elsewhere, old)
		return nil
	}}
}
