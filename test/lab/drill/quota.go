package drill

import (
	"context"
	"errors"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/meshvault/meshvault/test/lab/checker"
)

const quota, quotaStep = 160 << 10, 16 << 10

// rationed returns the actor of a host that brings new bytes with every backup, and moves
// between sites, so that it soon runs into its quota.
func (w *workload) rationed(t *tree) actor {
	site := pick(t.rng, w.sites)
	return actor{t.rng, 100 * time.Millisecond, time.Second, func(ctx context.Context) error {
		elsewhere, move := pick(t.rng, w.sites), t.rng.IntN(6)
		err := errors.Join(os.RemoveAll(t.dir), os.MkdirAll(t.dir, 0o750), t.stamp(), os.WriteFile(t.path("new"), noise(t.rng, quotaStep), 0o600))
		if err != nil {
			return err
		}
		w.writing.RLock()
		defer w.writing.RUnlock()
		switch move {
		case 0:
			site = elsewhere
		case 1, 2: // Again and again, since a site that is wiped may take the quota with it.
			w.do(ctx, request{
				Event: checker.Event{Kind: checker.Quota, Site: elsewhere, Host: t.host, Limit: quota},
				args:  []string{"quota", "set", t.host, "--host", t.host, "--nightly", strconv.Itoa(quota>>10) + "KiB"},
			})
		}
		w.backup(ctx, t, request{
			Event:   checker.Event{Site: site, Bytes: quotaStep},
			inspect: func(e *checker.Event) { e.OverQuota = strings.Contains(e.Error, "past its quota") },
		})
		return nil
	}}
}
