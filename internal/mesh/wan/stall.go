package wan

import (
	"context"
	"errors"
	"time"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/wait"
)

// ErrStalled is the cause of a transfer that Watch has ended.
var ErrStalled = errors.New("no data has arrived")

// Watch runs a transfer, and ends it once no bulk at all has arrived over the link for that long. Probes
// can't show this: they pass a site whose transfers hang, and a path that loses only large packets.
func Watch[Reply any](ctx context.Context, l *Link, stall time.Duration, transfer func(context.Context) (*Reply, error)) (*Reply, error) {
	watched, end := context.WithCancelCause(ctx)
	defer end(nil)
	defer time.AfterFunc(stall, func() {
		for left := l.untilStalled(stall); left > 0 && wait.Sleep(watched, left); {
			left = l.untilStalled(stall)
		}
		end(ErrStalled)
	}).Stop()
	reply, err := transfer(watched)
	if err != nil && errors.Is(context.Cause(watched), ErrStalled) {
		err = rpc.Errorf(rpc.Unavailable, "%w for %v", ErrStalled, stall)
	}
	return reply, err
}

// untilStalled allows for a link whose probes are slow, since its bulk waits as long for lost packets.
func (l *Link) untilStalled(stall time.Duration) time.Duration {
	return time.Duration(float64(stall)*l.slowness()) - l.bulk.quiet()
}

// quiet returns how long ago any of the connections last received anything, from those addresses if some are given.
func (cs *bulkConns) quiet(from ...string) time.Duration {
	var last time.Time
	for _, client := range cs.clients(maxConns) {
		if received := client.Received(from...); received.After(last) {
			last = received
		}
	}
	return time.Since(last)
}
