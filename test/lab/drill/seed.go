package drill

import (
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/meshvault/meshvault/test/lab/checker"
)

// courier returns the actor that exports what one site lacks at another, and imports
// it a while later. Meanwhile the link may bring the same data, or a collection free it.
func (w *workload) courier(rng *rand.Rand) actor {
	return actor{rng, 100 * time.Millisecond, 2 * time.Second, func(ctx context.Context) error {
		order, journey, fresh := rng.Perm(len(w.sites)), between(rng, 0, 3*time.Second), oneIn(rng, 2)
		from, to := w.sites[order[0]], w.sites[order[1]]
		disk := filepath.Join(w.scratch, "disk-for-"+to)
		var err error
		if fresh {
			err = os.RemoveAll(disk)
		}
		if err = errors.Join(err, os.MkdirAll(disk, 0o750)); err != nil {
			return err
		}
		w.writing.RLock()
		defer w.writing.RUnlock()
		export := request{Event: checker.Event{Kind: checker.Export, Site: from, Target: to}, args: []string{"seed", "export", "--for", to, "--to", disk}}
		if e := w.do(ctx, export); e.OK() && sleep(ctx, journey) {
			w.do(ctx, request{Event: checker.Event{Kind: checker.Import, Site: to}, args: []string{"seed", "import", disk}})
		}
		return nil
	}}
}
