package index

import (
	"bytes"
	"context"
	"sync"

	"github.com/meshvault/meshvault/internal/format/fields"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/roster"
)

// maxWaitingBytes of updates may wait for a node before more are dropped.
const maxWaitingBytes = 1 << 20

var updateMethod = rpc.Method[updateRequest, rpc.Empty]{Path: "/index/offer", Allow: rpc.SiteNodes, MaxBytes: 16<<20 + 2*maxWaitingBytes}

// updateRequest has updates of those sizes back to back as its bulk.
type updateRequest struct {
	rpc.Bulk
	Sizes []uint32
}

// outbox has an entry for each node to which updates are on their way. The next ones wait there and share
// a call, since a call to each node for each pack would be most of a large site's traffic.
type outbox struct {
	mu      sync.Mutex
	waiting map[uint64]waitingUpdates
}

type waitingUpdates struct {
	updateRequest
	bytes int
}

// Send hands an Update to a node in the background, until ctx ends. A failure only costs that node a read.
func (x *Index) Send(ctx context.Context, n *roster.Node, update []byte) {
	if !x.outbox.add(n.ID, update) {
		return
	}
	go func() {
		for req := x.outbox.take(n.ID); req != nil; req = x.outbox.take(n.ID) {
			bound, cancel := n.Bind(ctx)
			_, err := updateMethod.Call(bound, x.Client, n.Addr, req)
			if cancel(); err != nil { // The next update may know the node better.
				x.outbox.drop(n.ID)
				return
			}
		}
	}()
}

// add reports whether the caller must send the node's updates.
func (o *outbox) add(node uint64, update []byte) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.waiting == nil {
		o.waiting = map[uint64]waitingUpdates{}
	}
	w, sending := o.waiting[node]
	if w.bytes < maxWaitingBytes {
		w.Parts, w.Sizes, w.bytes = append(w.Parts, update), append(w.Sizes, uint32(len(update))), w.bytes+len(update)
		o.waiting[node] = w
	}
	return !sending
}

// take returns what waits for a node. If that is nil, the caller's turn as its sender has ended.
func (o *outbox) take(node uint64) *updateRequest {
	o.mu.Lock()
	defer o.mu.Unlock()
	w := o.waiting[node]
	if w.bytes == 0 {
		delete(o.waiting, node)
		return nil
	}
	o.waiting[node] = waitingUpdates{}
	return &w.updateRequest
}

// drop ends the caller's turn as a node's sender, and loses what waits.
func (o *outbox) drop(node uint64) {
	o.mu.Lock()
	defer o.mu.Unlock()
	delete(o.waiting, node)
}

func (x *Index) receive(_ context.Context, req *updateRequest) (*rpc.Empty, error) {
	r := &fields.Reader{Rest: req.Bytes()}
	for _, size := range req.Sizes {
		if update := r.Take(uint64(size)); !r.Bad {
			x.Accept(bytes.Clone(update))
		}
	}
	return nil, nil
}
