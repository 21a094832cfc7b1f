package audit

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/trust"
)

// Whoever has had a credential can cause refusals. So they have a log of their own, and a node writes
// one an hour for each credential and action, and at most refusalsPerHour for hosts and again for operators.
const refusalsPerHour = 1000

// refusals are those that a node has recorded in the present hour, of hosts and of operators.
type refusals struct {
	mu    sync.Mutex
	began time.Time
	seen  map[string]map[[2]string]bool
}

func (r *refusals) admit(e Event) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if time.Since(r.began) > time.Hour {
		r.began, r.seen = time.Now(), map[string]map[[2]string]bool{hostsTopic: {}, operatorsTopic: {}}
	}
	seen, key := r.seen[e.Topic], [2]string{string(e.Entry.Key), e.Entry.Action}
	if seen[key] || len(seen) == refusalsPerHour {
		return false
	}
	seen[key] = true
	return true
}

// Refused records, soon, that the holder of a credential was not allowed to do something. why names no file.
func (l *Log) Refused(caller trust.Identity, action string, why error) {
	if caller.Role == "" || caller.Role == trust.Node || action == "" || action == "ping" || action == rpc.Ping.Path || action == "end-run" {
		return
	}
	e := NewEvent(rpc.WithCaller(context.Background(), caller), action, "")
	if !l.refusals.admit(e) {
		return
	}
	e.Topic, e.Entry.Error = string(api.RefusalsLog), fmt.Sprintf("refused: %.*s", maxError, strings.ToValidUTF8(why.Error(), "?"))
	select {
	case l.refused <- e:
	default: // The node's own log has it too.
	}
}

// Run writes the refusals to the log, until ctx ends.
func (l *Log) Run(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case e := <-l.refused:
			if err := l.Record(ctx, e); err != nil && ctx.Err() == nil {
				l.log.Warn("can't record a refused call", "action", e.Entry.Action, "error", err)
			}
		}
	}
}
