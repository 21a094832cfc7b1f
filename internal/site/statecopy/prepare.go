package statecopy

import (
	"context"
	"time"
)

// Busy reports whether this node leads a round, or its rounds have lately needed rests. To Prepare would then hold up those who wait.
func (c *Copies) Busy() bool {
	r := &c.rounds
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.running != nil || time.Since(r.rested) < lag
}

// Prepare moves the site's shards from flash, for a caller that will soon settle something which names them.
// That round then has only the copies to save. It only saves time, and settles nothing.
func (c *Copies) Prepare(ctx context.Context) {
	if !c.OnDisks() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, lag)
	defer cancel()
	c.TakeCensus(ctx)
}
