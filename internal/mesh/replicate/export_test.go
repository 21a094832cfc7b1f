package replicate

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/budget"
	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/format/segment"
	"github.com/meshvault/meshvault/internal/format/zstandard"
	"github.com/meshvault/meshvault/internal/mesh/schedule"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
)

// Unread is the weight of the node's bodies that no site has asked for.
func (r *Replicator) Unread() int { return r.bodies.waiting() }

// OccupyOldEncoders takes all of them until free is called.
func (r *Replicator) OccupyOldEncoders() (free func()) {
	var taken int64
	for r.oldEncoders.TryAcquire(1) {
		taken++
	}
	return func() { r.oldEncoders.Release(taken) }
}

// OccupyOpeners takes all of them until free is called.
func (r *Replicator) OccupyOpeners() (free func()) {
	free, _ = r.Mux.Memory.Line(budget.Opening).Acquire(context.Background(), "", budget.Opening.Most())
	return free
}

// UseEncoders has the node run only those of zstd.
func (r *Replicator) UseEncoders(encoders []zstandard.Encoder) { r.givenEncoders.Store(&encoders) }

// OldEncodersAwaited reports whether work is queueing for them.
func (r *Replicator) OldEncodersAwaited() bool { return !r.oldEncoders.TryAcquire(0) }

// Cut returns the segments in which a site would ask for those items of a diff.
func Cut(items []manifest.Item) (segments []segment.Segment) {
	var cut diffCutter
	var wants []want
	for _, item := range items {
		wants = append(wants, cut.add(item, false)...)
	}
	for _, w := range append(wants, cut.end()...) {
		segments = append(segments, w.Segment)
	}
	return segments
}

// ServePlan answers as if another site had asked for the manifest of a snapshot with that root.
func (r *Replicator) ServePlan(ctx context.Context, id record.ID, root chunk.Name) error {
	_, err := r.servePlan(ctx, &planRequest{Snapshot: id, Root: root, From: root})
	return err
}

// Export answers as if another site had asked for one chunk of a snapshot.
func (r *Replicator) Export(ctx context.Context, id record.ID, name chunk.Name) error {
	_, err := r.export(ctx, &segmentRequest{Snapshot: &id, Segment: &segment.Segment{Names: []chunk.Name{name}}})
	return err
}

// PlanChains answers as if another site had asked for the manifests of snapshots, each in a chain of its own. It returns the nodes that the plan names.
func (r *Replicator) PlanChains(ctx context.Context, ids ...record.ID) (nodes []chunk.Name, _ error) {
	var chains []schedule.Chain
	for _, id := range ids {
		chains = append(chains, schedule.Chain{Snapshots: []record.ID{id}})
	}
	page, err := r.servePlan(ctx, &planRequest{Chains: &chains})
	if err != nil {
		return nil, err
	}
	for _, w := range page.Wants {
		nodes = append(nodes, w.Segment.Names...)
	}
	return nodes, nil
}

// ExportOfBatch is Export for a batch of that snapshot and others.
func (r *Replicator) ExportOfBatch(ctx context.Context, id record.ID, others []record.ID, name chunk.Name) error {
	_, err := r.export(ctx, &segmentRequest{Snapshot: &id, Others: others, Segment: &segment.Segment{Names: []chunk.Name{name}}})
	return err
}

// Ahead returns the pending snapshots that a new leader would let go before history.
func (r *Replicator) Ahead() (ids []record.ID) {
	for _, s := range r.allPending() {
		if s.Ahead {
			ids = append(ids, s.ID)
		}
	}
	return ids
}

// Parked returns how many snapshots the leader has found no holder for.
func (r *Replicator) Parked() int {
	d := r.director.Load()
	if d == nil {
		return 0
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	return len(slices.Collect(d.queue.Parked()))
}

// LeaveToUnpack keeps a call that is a fetch from staging its segment itself.
func LeaveToUnpack(call rpc.Request) {
	if order, ok := call.Body.(*fetchOrder); ok {
		order.Run = nil
	}
}

// HasStaged reports whether a call that has succeeded has added a segment to an open pack.
func HasStaged(call rpc.Request) bool {
	return call.Path == doUnpack.Path || call.Path == doFetch.Path && call.Reply().(*fetchResult).Unpacked
}

// Asked returns what a call from another site asks for, if it is for a plan or a segment. It is the same if the call is sent again.
func Asked(call rpc.Request) (what string, ok bool) {
	switch req := call.Body.(type) {
	case *planRequest:
		return fmt.Sprint(*req), true
	case *segmentRequest:
		return fmt.Sprint(req.ID, req.Segment), true
	}
	return "", false
}

// OfBatch reports whether a call from another site asks for the plan or a segment of a batch.
func OfBatch(call rpc.Request) bool {
	switch req := call.Body.(type) {
	case *planRequest:
		return req.Chains != nil
	case *segmentRequest:
		return req.Others != nil
	}
	return false
}

// Brought reports whether a call within a site, which has succeeded, has brought a plan or a segment over a link.
func Brought(call rpc.Request) (plan, segment bool) {
	switch result := call.Reply().(type) {
	case *planResult:
		plan = result.Failure == nil
	case *fetchResult:
		segment = result.Moved > 0
	}
	return plan, segment
}

// AllowPushes overrules a leader that takes its links for slow, if the request is its order to fetch.
func AllowPushes(request any) {
	if o, ok := request.(*fetchOrder); ok {
		o.From.PushRate, o.Effort = 1e9, segment.Quick
	}
}

// CompleteFromRemains has the leader fetch a tree as it does the remains of a damaged snapshot.
func (r *Replicator) CompleteFromRemains(root chunk.Name, site string) error {
	_, err := r.director.Load().completeFromRemains(root, []string{site}, 0)
	return err
}

// Meter returns what tells the bytes that this node has received in its present term as leader, even after that. It is nil if there is none.
func (r *Replicator) Meter(site string) func() int64 {
	d := r.director.Load()
	if d == nil {
		return nil
	}
	return func() int64 {
		d.mu.Lock()
		defer d.mu.Unlock()
		return d.meter(site).total
	}
}

// FullPause is how often a site tries a segment that has been refused although there seems to be room.
const FullPause = fullPause

// PinPrefix begins the keys of the leaders' pins.
const PinPrefix = pinPrefix

// Unbounded tells for each pending snapshot whether the estimate of the night's end distrusts its cost.
func (r *Replicator) Unbounded() (each []bool) {
	for _, s := range r.allPending() {
		each = append(each, s.Unbounded)
	}
	return each
}

// HadLongQueue has the leader remember that its links ended the last night.
func (r *Replicator) HadLongQueue() {
	d := r.director.Load()
	d.mu.Lock()
	defer d.mu.Unlock()
	d.effort.bound.note(time.Now(), longQueue, 0)
}

// EffortAsked returns that of a call from another site, if it is for a segment.
func EffortAsked(call rpc.Request) (segment.Effort, bool) {
	if req, ok := call.Body.(*segmentRequest); ok {
		return req.Effort, true
	}
	return 0, false
}

// AsksByID reports whether a call from another site asks for a segment by its ID alone.
func AsksByID(call rpc.Request) bool {
	req, ok := call.Body.(*segmentRequest)
	return ok && req.ID != nil
}

func (r *Replicator) allPending() (pending []schedule.Snapshot) {
	r.Group.Look(func(state kv.Reader) {
		pending = (&director{Replicator: r}).describe(state, r.Catalog.Snapshots.Pending(state, 0))
	})
	return pending
}

// SetWindow replaces schedule.Window. The replicator must not run yet.
func (r *Replicator) SetWindow(size int) { r.window = size }

// Holds counts those of some snapshots that the leader's scheduler holds.
func (r *Replicator) Holds(ids []record.ID) (held int) {
	if d := r.director.Load(); d != nil {
		d.mu.Lock()
		defer d.mu.Unlock()
		for _, id := range ids {
			if d.queue.Has(id) {
				held++
			}
		}
	}
	return held
}

// HasReadAll reports whether the leader has counted the pending snapshots of every dataset.
func (r *Replicator) HasReadAll() bool {
	d := r.director.Load()
	d.mu.Lock()
	defer d.mu.Unlock()
	return !d.queue.Unread
}

// Remember indexes a backup's blocks, as its upload to this node would.
func (r *Replicator) Remember(backup record.Key, blocks []block.Block) { r.remember(backup, blocks) }

// SpendSeeks leaves the node none for found bases for a while.
func (r *Replicator) SpendSeeks(while time.Duration) {
	r.finder.mu.Lock()
	defer r.finder.mu.Unlock()
	r.finder.spent, r.finder.at = mostSeeks+while.Seconds()*seeksPerSecond, time.Now()
}

// AsOldRelease takes from a request for a segment what release 0.5 does not send.
func AsOldRelease(call rpc.Request) {
	if req, ok := call.Body.(*segmentRequest); ok {
		req.TakesFound = false
	}
}

// Remains answers as if another site that has those records had asked for a chunk by name.
func (r *Replicator) Remains(ctx context.Context, name chunk.Name, have record.Vector) error {
	_, err := r.serveRemains(ctx, &remainsRequest{[]chunk.Name{name}, have})
	return err
}
