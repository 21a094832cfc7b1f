package collect

import (
	"context"
	"time"

	"meshvault/internal/site/packtable"
	"meshvault/internal/wait"
)

const (
	// yield is how many times as long a node rests as it has worked, while the
	// site has a backup, restore or transfer to serve.
	yield = 3
	// A session rests only during its first leastLeisure, and these for what the store holds.
	// One that takes longer is waiting for something, and rests would multiply that wait.
	leastLeisure, leisurePerMB, leisurePerChunk = 10 * time.Second, 5 * time.Millisecond, 50 * time.Microsecond
)

// restAfter returns how long to rest after some work, in a session of that age.
func (p purpose) restAfter(work, age time.Duration, store packtable.Summary) time.Duration {
	leisure := leastLeisure + time.Duration(store.Bytes/1e6)*leisurePerMB + time.Duration(store.Chunks)*leisurePerChunk
	return min(yield*work, max(leisure-age, 0))
}

// pace makes way for hosts and transfers, after work that began at the given time.
func (t *task) pace(ctx context.Context, began time.Time) {
	if t.busy.Load() {
		t.rest(ctx, t.purpose.restAfter(time.Since(began), time.Since(t.opened), t.Store.Summary()))
	}
}

// rest waits that long, or until the site has no other work.
func (c *Collector) rest(ctx context.Context, d time.Duration) {
	for until := time.Now().Add(d); c.busy.Load() && time.Now().Before(until); {
		if !wait.Sleep(ctx, min(time.Until(until), tick)) {
			return
		}
	}
}
