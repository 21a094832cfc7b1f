package drill

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/meshvault/meshvault/test/lab/checker"
)

const (
	// Each round of churn makes one piece of garbage for each of its ages, which
	// comes back ageStep rounds later than the one before.
	ages, ageStep = 12, 6
	// churnKept is how many snapshots of revived garbage wait to be restored.
	churnKept = 40
)

// churner returns the actor that gives every collection at a site something to
// lose. Like the reviver it saves bytes, forgets them and saves them again, but
// bytes of many ages at once, so that whenever a collection marks, the next backup
// revives some that it has found dead. Each such snapshot is restored a while later.
func (w *workload) churner(t *tree, site string, stream int) actor {
	save := func(ctx context.Context, roundOf func(age int) int) (checker.Event, error) {
		err := t.stamp()
		for age := range ages {
			content := noise(w.stream(stream+(roundOf(age)+ages*ageStep)*ages+age), 2<<10)
			err = errors.Join(err, os.WriteFile(t.path(fmt.Sprint("age-", age)), content, 0o600))
		}
		if err != nil {
			return checker.Event{}, err
		}
		return w.backup(ctx, t, request{Event: checker.Event{Site: site}}), nil
	}
	round, kept := 0, []string(nil)
	return actor{t.rng, 10 * time.Millisecond, 200 * time.Millisecond, func(ctx context.Context) error {
		w.writing.RLock()
		defer w.writing.RUnlock()
		round++
		fresh, err := save(ctx, func(int) int { return round })
		if err != nil || !fresh.OK() {
			return err
		}
		w.mark(ctx, checker.Forget, site, fresh.ID)
		revived, err := save(ctx, func(age int) int { return round - (age+1)*ageStep })
		if err != nil || !revived.OK() {
			return err
		}
		kept = append(kept, revived.ID)
		if len(kept) > churnKept {
			w.restore(ctx, site, kept[0], t)
			w.mark(ctx, checker.Forget, site, kept[0])
			kept = kept[1:]
		}
		return nil
	}}
}
