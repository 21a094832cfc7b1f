package audit

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/trust"
)

// tellNothing are the calls that show and commit nothing, so that the node's own state is enough to admit their callers.
// A poll catches up by itself, on the rare occasions that it has something to tell.
var tellNothing = []string{rpc.Ping.Path, rpc.EndRun.Path, api.Ping.Path, api.Upload.Path, api.Poll.Path}

// needNoDisks are the calls by which an operator rescues a site whose disks take no writes, so they don't wait to be settled.
var needNoDisks = []string{
	api.SeedKey.Path, api.SeedTrash.Path, api.SeedOmitted.Path, api.ChangeDisk.Path, api.AcceptLoss.Path,
	api.Collect.Path, api.AdmitNode.Path, api.EnterNode.Path,
}

// ofTheKit are the calls that the recovery kit makes as one of the site's nodes.
var ofTheKit = []string{
	api.EmptyTrash.Path, api.TurnFloorOff.Path, api.SetLongestLock.Path, api.SetPolicy.Path, api.RemovePolicy.Path, api.RetireHosts.Path,
	api.SetPlacement.Path, api.RemovePlacement.Path,
}

// intercept checks each caller against the site's latest state. It records reads of a snapshot's content
// or names, and every call of an operator that a viewer may not make, so that a new one is covered without asking.
func (l *Log) intercept(ctx context.Context, call rpc.Request, handle func() error) error {
	if call.Path == api.Status.Path { // It checks its caller itself, since it must also answer at a node that can't catch up.
		return l.recordNames(ctx, call, handle)
	}
	role := rpc.Caller(ctx).Role
	privileged := (role == trust.Admin || role == trust.Restorer) && call.Allow&(rpc.Hosts|rpc.Viewers) == 0 ||
		slices.Contains(ofTheKit, call.Path)
	if !privileged && role != trust.Node && !slices.Contains(tellNothing, call.Path) {
		if err := l.vetSoon(ctx); err != nil {
			return err
		}
	}
	if call.Path == api.Report.Path {
		return l.recordNames(ctx, call, handle)
	}
	if id, reads := snapshotRead(call.Body); reads {
		return l.readSnapshot(ctx, id, call, handle)
	}
	if req, ok := call.Body.(*api.SearchRequest); ok {
		return l.searchAtNode(ctx, req, handle)
	}
	if req, ok := call.Body.(*api.CompletenessRequest); ok && req.Search != "" && role != trust.Viewer {
		if err := handle(); err != nil {
			return err
		}
		return l.RecordSearch(ctx, req.Search)
	}
	if req, ok := call.Body.(api.Audited); ok && (role != trust.Host && role != trust.Node || !req.Audit().Routine) {
		return l.recordChange(ctx, req.Audit(), call, handle)
	}
	if !privileged {
		return handle()
	}
	detail, err := json.Marshal(call.Body)
	if err != nil {
		return fmt.Errorf("describe the call for the audit log: %w", err)
	}
	if _, recovers := call.Body.(*api.RecoverRequest); !recovers {
		if err := l.vetAfresh(ctx); err != nil {
			return err
		}
	}
	e := l.eventOf(ctx, call, detail)
	switch call.Body.(type) {
	case *api.IssueRequest, *api.RevokeRequest:
		// These write their entry in the same step as their change.
	case *api.RecoverRequest:
		// Until this has succeeded, the site can record nothing.
		if err := handle(); err != nil {
			return err
		}
		if err := l.Record(ctx, e); err != nil {
			return err
		}
		return l.vetAfresh(ctx)
	default:
		// The entry comes first, so that no crash leaves a change without one.
		if err := l.Record(ctx, e); err != nil {
			return err
		}
	}
	err = handle()
	if result, checked := call.Reply().(*api.CheckResponse); checked && err == nil {
		return l.Record(ctx, NewEvent(ctx, "check/result", describeCheck(result)))
	}
	if err == nil && !slices.Contains(needNoDisks, call.Path) {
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
