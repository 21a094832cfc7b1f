package drill

import (
	"context"
	"errors"
	"os"
	"slices"
	"time"

	"github.com/meshvault/meshvault/test/lab/checker"
)

// A content comes back between leastLag and mostLag rounds after it was
// forgotten, which is about when the sites are collecting it.
const leastLag, mostLag = 10, 40

// reviver returns the actor that makes garbage live again, several times a
// second. Other hosts hardly ever do, since some snapshot nearly always keeps
// what they share. Each round saves a new content and forgets it, and then saves
// one that it forgot some rounds ago. With revive-elsewhere it saves that one at the
// next site, and sooner, so that the first site hears of it while it has the garbage.
func (w *workload) reviver(t *tree, site string) actor {
	save := func(ctx context.Context, site string, n int) (checker.Event, error) {
		content := noise(w.stream(poolStreams+poolSize+n), 96<<10)
		if err := errors.Join(t.stamp(), os.WriteFile(t.path("revenant"), content, 0o600)); err != nil {
			return checker.Event{}, err
		}
		return w.backup(ctx, t, request{Event: checker.Event{Site: site}}), nil
	}
	round, second, least, most := 0, site, leastLag, mostLag
	if w.does("revive-elsewhere") {
		second, least, most = w.sites[(slices.Index(w.sites, site)+1)%len(w.sites)], 1, leastLag
	}
	return actor{t.rng, 10 * time.Millisecond, 200 * time.Millisecond, func(ctx context.Context) error {
		w.writing.RLock()
		defer w.writing.RUnlock()
		round++
		old := round - least - t.rng.IntN(most-least)
		e, err := save(ctx, site, round)
		if err != nil || !e.OK() {
			return err
		}
		w.list(ctx, site, t.host)
		w.mark(ctx, checker.Forget, site, e.ID)
		if old > 0 {
			_, err = save(ctx, second, old)
		}
		return err
	}}
}
