package audit

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"strings"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/redact"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/trust"
)

// intercept checks each caller against the site's latest state, and writes the entry that the method declares.
func (l *Log) intercept(ctx context.Context, call rpc.Request, handle func() error) error {
	role, entry := rpc.Caller(ctx).Role, call.Rules.Audit
	if entry == rpc.RequestEntry || entry == rpc.LateEntry || entry == rpc.JointEntry && role == trust.Admin {
		return l.recordRequest(ctx, call, handle)
	}
	if search, ok := call.Body.(*api.SearchRequest); ok {
		return l.searchAtNode(ctx, search, handle)
	}
	if role != trust.Node && !call.Rules.AdmitsAlone {
		if err := l.vetSoon(ctx); err != nil {
			return err
		}
	}
	switch entry {
	case rpc.NamesEntry:
		return l.recordNames(ctx, call, handle)
	case rpc.ReadEntry:
		return l.readSnapshot(ctx, call.Body.(api.SnapshotReader).ReadsSnapshot(), call, handle)
	case rpc.SearchEntry:
		return l.announceSearch(ctx, call.Body.(*api.CompletenessRequest).Search, handle)
	case rpc.DescribedEntry:
		if change := call.Body.(api.Audited).Audit(); role != trust.Host || !change.Routine {
			return l.recordChange(ctx, change, call, handle)
		}
	case rpc.NoEntry, rpc.HandlerEntry, rpc.JointEntry, rpc.RequestEntry, rpc.LateEntry:
	}
	return handle()
}

// recordRequest runs an operator's call whose entry has its whole request.
func (l *Log) recordRequest(ctx context.Context, call rpc.Request, handle func() error) error {
	detail, err := json.Marshal(call.Body)
	if err != nil {
		return fmt.Errorf("describe the call for the audit log: %w", err)
	}
	if call.Rules.Audit == rpc.LateEntry {
		if err := handle(); err != nil {
			return err
		}
		if err := l.Record(ctx, l.eventOf(ctx, call, detail)); err != nil {
			return err
		}
		return l.vetAfresh(ctx)
	}
	if err := l.vetAfresh(ctx); err != nil {
		return err
	}
	e := l.eventOf(ctx, call, detail)
	if call.Rules.Audit == rpc.RequestEntry { // The entry comes first, so that no crash leaves a change without one.
		if err := l.Record(ctx, e); err != nil {
			return err
		}
	}
	err = handle()
	if result, checked := call.Reply().(*api.CheckResponse); checked && err == nil {
		return l.Record(ctx, NewEvent(ctx, "check/result", describeCheck(result)))
	}
	if err == nil && !call.Rules.Rescues {
		// Restores need new credentials also while the disks are full. A site that has lost the record of one lists it at its first use.
		if err := l.settle(ctx); call.Path != api.Issue.Path || rpc.CodeOf(err) != rpc.NodesDown {
			return err
		}
	}
	return l.recordFailure(ctx, e, err)
}

// readSnapshot runs a call that hands out part of a snapshot. The reply is withheld unless the log has its entry.
func (l *Log) readSnapshot(ctx context.Context, id record.ID, call rpc.Request, handle func() error) error {
	if err := handle(); err != nil {
		return err
	}
	if onlySearches(ctx, call) {
		return l.RecordSearch(ctx, "")
	}
	return l.RecordRead(ctx, id)
}

// recordChange runs a call that has declared its change. The entry comes first, so that no crash leaves the change without one.
func (l *Log) recordChange(ctx context.Context, change api.AuditedChange, call rpc.Request, handle func() error) error {
	e := NewEvent(ctx, change.Action, change.Detail)
	if err := l.Record(ctx, e); err != nil {
		return err
	}
	err := handle()
	if opened, reads := call.Reply().(*api.OpenedBucketPoint); reads && err == nil {
		return l.RecordRead(ctx, opened.ID)
	}
	if change.Routine {
		return err
	}
	return l.recordFailure(ctx, e, err)
}

// recordFailure adds to an event why its call was refused, if it was, and returns err.
func (l *Log) recordFailure(ctx context.Context, e Event, err error) error {
	if code := rpc.CodeOf(err); err != nil && code != rpc.Unavailable && code != rpc.Busy {
		e.Entry.Error = fmt.Sprintf("%.*s", maxError, strings.ToValidUTF8(err.Error(), "?"))
		if e.Entry.SealedPath != nil && code == rpc.Invalid { // The error may quote the request.
			e.Entry.Error = redact.Hidden
		}
		if err := l.Record(ctx, e); err != nil {
			l.log.Warn("can't record a failed call", "action", e.Entry.Action, "error", err)
		}
	}
	return err
}

// vetAfresh refuses a caller whose revocation this node had missed when the call came in.
func (l *Log) vetAfresh(ctx context.Context) error {
	if _, err := l.group.Barrier(ctx); err != nil {
		return err
	}
	return l.mux.Vet(rpc.Caller(ctx))
}

// vetSoon is vetAfresh for a call that another node should get if this one can't serve.
func (l *Log) vetSoon(ctx context.Context) error {
	if !l.group.KeepsUp() || l.group.CatchUp(ctx) != nil {
		return rpc.Errorf(rpc.Unavailable, "%s cannot serve: %s", l.group.Self().Name, cmp.Or(l.group.Blocked(), "it has not caught up with its leader"))
	}
	return l.mux.Vet(rpc.Caller(ctx))
}

func describeCheck(c *api.CheckResponse) string {
	return fmt.Sprintf("snapshots %d, damaged %d, bad shards %d, nodes skipped %d, bytes read %d",
		c.Snapshots, c.DamagedSnapshots, c.BadShards, len(c.SkippedNodes), c.ReadBytes)
}

// logDenial puts refusals of access in the node's own log, and some in the mesh's.
func (l *Log) logDenial(o rpc.Outcome) {
	if rpc.CodeOf(o.Err) == rpc.Denied {
		l.Refused(o.Caller, strings.TrimPrefix(o.Path, "/v1/"), o.Err)
		l.denials.Do(func() {
			l.log.Warn("denied", "method", o.Path, "caller", o.Caller.String(), "key", o.Caller.Key, "reason", o.Err)
		})
	}
}
