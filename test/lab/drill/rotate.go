package drill

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"github.com/meshvault/meshvault/test/lab/checker"
)

const (
	rotatedFiles = 9
	// regretted is how far back among the forgets a change of mind may reach.
	regretted = 16
)

// rotator returns the actor of a host that replaces a few of its files before each backup, and
// keeps only its last snapshots. So every pack decays bit by bit, and collections have to copy.
func (w *workload) rotator(t *tree, site string) actor {
	var kept []string
	keep := 1 + t.rng.IntN(3)
	return actor{t.rng, 100 * time.Millisecond, time.Second, func(ctx context.Context) error {
		err := t.stamp()
		for range 1 + t.rng.IntN(3) {
			name := fmt.Sprint("rotated-", t.rng.IntN(rotatedFiles))
			err = errors.Join(err, os.WriteFile(t.path(name), noise(t.rng, 4<<10), 0o600))
		}
		if err != nil {
			return err
		}
		w.writing.RLock()
		defer w.writing.RUnlock()
		if e := w.backup(ctx, t, request{Event: checker.Event{Site: site}}); e.OK() {
			kept = append(kept, e.ID)
		}
		if len(kept) > keep {
			w.mark(ctx, checker.Forget, site, kept[0])
			kept = kept[1:]
		}
		return nil
	}}
}

// regretter returns the actor that asks any site to undelete or hold what has lately been
// forgotten, without knowing how far each site has got with releasing and freeing it.
func (w *workload) regretter(rng *rand.Rand) actor {
	return actor{rng, 50 * time.Millisecond, 500 * time.Millisecond, func(ctx context.Context) error {
		kind, site, age := pick(rng, []checker.Kind{checker.Undelete, checker.Undelete, checker.Hold}), pick(rng, w.sites), rng.IntN(regretted)
		w.writing.RLock()
		defer w.writing.RUnlock()
		for _, e := range slices.Backward(w.history.History().Events) {
			if e.Kind != checker.Forget {
				continue
			}
			if age == 0 {
				w.mark(ctx, kind, site, e.ID)
				break
			}
			age--
		}
		return nil
	}}
}
