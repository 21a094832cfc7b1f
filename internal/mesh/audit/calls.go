package audit

import (
	"context"
	"encoding/json"
	"fmt"
	"strings"
	"sync"
	"time"

	"meshvault/internal/api"
	"meshvault/internal/format/record"
	"meshvault/internal/rpc"
	"meshvault/internal/site/kv"
	"meshvault/internal/trust"
)

// intercept records reads of a snapshot's content or names, and every call that only an
// administrator may make, so that a new one is covered without asking.
func (l *Log) intercept(ctx context.Context, call rpc.Request, handle func() error) error {
	if id, reads := snapshotRead(call.Body); reads {
		if err := handle(); err != nil {
			return err
		}
		return l.RecordRead(ctx, id)
	}
	administers := rpc.Caller(ctx).Role == trust.Admin && call.Allow&(rpc.Hosts|rpc.Restorers|rpc.Viewers) == 0
	if !administers && call.Path != api.EmptyTrash.Path {
		return handle()
	}
	detail, err := json.Marshal(call.Body)
	if err != nil {
		return fmt.Errorf("describe the call for the audit log: %w", err)
	}
	e := NewEvent(ctx, strings.TrimPrefix(call.Path, "/v1/"), string(detail))
	switch call.Body.(type) {
	case *api.IssueRequest, *api.RevokeRequest:
		// These write their entry in the same step as their change.
	case *api.RecoverRequest:
		// Until this has succeeded, the site can record nothing.
		if err := handle(); err != nil {
			return err
		}
		return l.Record(ctx, e)
	default:
		// The entry comes first, so that no crash leaves a change without one.
		if err := l.Record(ctx, e); err != nil {
			return err
		}
	}
	err = handle()
	if code := rpc.CodeOf(err); err != nil && code != rpc.Unavailable && code != rpc.Busy {
		e.Entry.Error = fmt.Sprintf("%.*s", maxError, strings.ToValidUTF8(err.Error(), "?"))
		if err := l.Record(ctx, e); err != nil {
			l.log.Warn("can't record a failed call", "action", e.Entry.Action, "error", err)
		}
	}
	return err
}

// snapshotRead returns the snapshot of which a request asks for chunks.
func snapshotRead(request any) (id record.ID, reads bool) {
	switch req := request.(type) {
	case *api.ReadRequest:
		return req.Snapshot, true
	case *api.AheadRequest:
		return req.Snapshot, true
	}
	return id, false
}

// RecordRead notes that the caller in ctx is about to be given part of a
// snapshot's content. If it fails, the content must be withheld.
func (l *Log) RecordRead(ctx context.Context, id record.ID) error {
	read := reader{rpc.Caller(ctx).Key, id}
	if l.reads.has(read) {
		return nil
	}
	detail := id.String()
	l.group.Look(func(r kv.Reader) {
		if entry, ok := l.catalog.Lookup(r, id); ok {
			detail += fmt.Sprintf(" of %s/%s", entry.Snapshot.Host, entry.Snapshot.Dataset)
		}
	})
	if err := l.Record(ctx, NewEvent(ctx, "snapshots/read", detail)); err != nil {
		return err
	}
	l.reads.add(read)
	return nil
}

// logDenial puts refusals of access in the node's own log only. Anyone can
// cause one, and so must not be able to fill the mesh's.
func (l *Log) logDenial(o rpc.Outcome) {
	if rpc.CodeOf(o.Err) == rpc.Denied {
		l.denials.Do(func() {
			l.log.Warn("denied", "method", o.Path, "caller", o.Caller.String(), "key", o.Caller.Key, "reason", o.Err)
		})
	}
}

const (
	// readWindow is how often a long restore is recorded again.
	readWindow = time.Hour
	maxReaders = 1 << 16
)

type reader struct {
	key      trust.Fingerprint
	snapshot record.ID
}

// recentReads are the reads that this node has had recorded. Forgetting them
// costs only a repeated entry.
type recentReads struct {
	mu       sync.Mutex
	recorded map[reader]time.Time
}

func (r *recentReads) has(read reader) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return time.Since(r.recorded[read]) < readWindow
}

func (r *recentReads) add(read reader) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.recorded == nil || len(r.recorded) >= maxReaders {
		r.recorded = map[reader]time.Time{}
	}
	r.recorded[read] = time.Now()
}
