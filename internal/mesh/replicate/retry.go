package replicate

import (
	"context"
	"log/slog"
	"time"

	"meshvault/internal/format/record"
	"meshvault/internal/wait"
)

const (
	// firstRetry doubles up to lastRetry while a snapshot can't be had.
	firstRetry = 200 * time.Millisecond
	lastRetry  = 3 * time.Second
	// retryEach is added to that limit for each pending snapshot, so that a cut-off
	// site with a million of them does not spend its processors on finding them still out of reach.
	retryEach = 100 * time.Microsecond
	// warnEvery spaces out the warnings of failed tries.
	warnEvery = time.Minute
)

// retry spaces out the tries at snapshots that can't be had.
type retry struct {
	d     *director
	pause time.Duration
	heal  <-chan struct{}
}

func (d *director) newRetry() *retry {
	d.mu.Lock()
	defer d.mu.Unlock()
	return &retry{d, firstRetry, d.heal}
}

// healed reports whether a site has come into reach since the last wait.
func (r *retry) healed() bool {
	select {
	case <-r.heal:
		return true
	default:
		return false
	}
}

// wait pauses for longer each time, unless a site comes into reach or ctx ends.
func (r *retry) wait(ctx context.Context) {
	wait.Nap(ctx, r.pause, r.heal)
	r.d.mu.Lock()
	defer r.d.mu.Unlock()
	if r.pause = min(2*r.pause, lastRetry+time.Duration(len(r.d.pulls))*retryEach); r.healed() {
		r.pause, r.heal = firstRetry, r.d.heal
	}
}

// setbacks sums up the tries that failed with a holder in reach. One cause fails thousands.
type setbacks struct {
	count    int
	snapshot record.ID
	err      error
	reported time.Time
}

func (s *setbacks) add(snapshot record.ID, err error) {
	s.count, s.snapshot, s.err = s.count+1, snapshot, err
}

// report logs those since the last report, unless that was too lately.
func (s *setbacks) report(log *slog.Logger, now time.Time, pending int) {
	if s.count > 0 && now.Sub(s.reported) >= warnEvery {
		log.Warn("snapshots could not be fetched yet", "pending", pending, "failed_tries", s.count, "last", s.snapshot.Short(), "error", s.err)
		*s = setbacks{reported: now}
	}
}
