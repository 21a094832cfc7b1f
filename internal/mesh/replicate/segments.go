package replicate

import (
	"context"
	"time"

	"github.com/meshvault/meshvault/internal/format/segment"
	"github.com/meshvault/meshvault/internal/mesh/schedule"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/store"
	"github.com/meshvault/meshvault/internal/wait"
)

const (
	// unpackingPerNode bounds the segments that have arrived and wait for processors
	// or disks, which is how slow ones hold back the links.
	unpackingPerNode = 48
	// deltasTogether is how many segments of deltas in a row go to one node: about a pack of their chunks.
	deltasTogether = 4
	// fullPause is how long a full site waits before it fetches again.
	fullPause = 5 * time.Second
)

// startFetch needs the director's mutex.
func (d *director) startFetch(f schedule.Fetch) {
	t := f.Transfer
	a := &attempt{run: store.RunID(t.Backup), node: d.unpacker(f), from: d.queue.Link(f.From.Site), ended: make(chan struct{})}
	a.backlog = f.Backlog
	ready := f.From.Ready && d.holders.atHand(time.Now(), f.ID)
	order := &fetchOrder{
		want: want{f.Segment.Segment, f.Size}, From: source{Site: f.From.Site, Node: f.From.Node, Ready: ready, Turn: f.Failures},
		Offered: f.Offered, Plain: f.Plain, Old: f.Backlog, After: d.Group.Committed(), Patience: f.Patience, Awaits: true,
	}
	a.onStalledLink = d.queue.Link(f.From.Site).Stalled(time.Now())
	order.Unneeded, order.Drop = d.claims.claim(a, t, order.Segment.Names), d.holders.takeUnwanted(a.node.ID)
	if t.IsErrand() {
		order.Unneeded = nil // The others may find no room.
	} else if !d.full {
		order.Run = new(d.runOf(f))
	}
	if f.Inline {
		order.Body = f.Body
	} else if f.From.Node == "" && !f.Offered {
		order.Snapshot, order.Others = new(t.ID), oneOfEachHost(t.Batch)
	}
	d.noteWork(time.Now()) // The work may have come since the last tick.
	if !f.Unopened {
		order.Effort = d.effort.on(f.From.Site)
	}
	order.From.Ticket, order.From.PushRate = ticket(f.Ticket), d.pushRate(f.From.Site)
	lookUp, alone := d.joinLookup(f, order), d.full
	d.carry(f, func(ctx context.Context) {
		began := time.Now()
		lookUp(ctx)
		d.fetchSegment(ctx, f, a, order, began, alone)
	})
}

// carry runs a fetch, with a context that ends if it is recalled. It needs the director's mutex.
func (d *director) carry(f schedule.Fetch, fetch func(context.Context)) {
	ctx, recall := context.WithCancel(d.ctx)
	d.fetches[f.Segment] = recall
	d.wg.Go(func() {
		defer wait.Wake(d.wake)
		defer recall()
		fetch(ctx)
	})
}

// runOf needs the director's mutex.
func (d *director) runOf(f schedule.Fetch) store.Run {
	if f.Transfer.IsErrand() { // It belongs to no backup, and each segment is flushed by itself.
		return store.Run{ID: store.RunID(f.ID[:])}
	}
	return store.Run{ID: store.RunID(f.Transfer.Backup), Position: f.Run<<8 + uint64(f.Part), Admitted: f.Transfer.IsAdmitted(), Leave: d.leave}
}

// unpacker returns the node that should store a segment. Whole chunks are many bytes and little work, so
// they stay at the node that takes them off the link. Deltas are the opposite, and are spread over the nodes.
func (d *director) unpacker(f schedule.Fetch) consensus.Member {
	laborious := len(f.Segment.Segment.Bases) > 0 || f.Segment.Segment.MayOpen() || d.effort.level >= segment.Strong && compressible(f.Segment.Segment, f.Size)
	if p := d.Peers.get(f.From.Site); p != nil && !laborious && !f.Inline && f.Failures == 0 {
		return d.gateway(p, 0)
	}
	return d.anyNode(int(f.Transfer.Backup[0]) + int(f.Run%(1<<30)) + f.Part/deltasTogether + f.Failures)
}

// fetchSegment has a node fetch the segment and add it to an open pack. The link is free,
// and other sites may ask for the segment, as soon as its bytes have arrived. alone says that the site was full when it began.
func (d *director) fetchSegment(ctx context.Context, f schedule.Fetch, a *attempt, order *fetchOrder, began time.Time, alone bool) {
	result, err := consensus.CallMember(ctx, d.Group, d.Client, a.node, doFetch, order)
	if err == nil && result.Failure != nil {
		err = result.Failure
	}
	fetched, took := err == nil, time.Since(began)
	d.mu.Lock()
	delete(d.fetches, f.Segment)
	if fetched && result.Preparing {
		defer d.mu.Unlock()
		d.claims.end(a)
		d.queue.Postpone(time.Now(), f.Segment)
		return
	}
	d.countUnpacking(f, 1)
	errand := f.Transfer.IsErrand()
	wasFull, origin, run := d.full && !f.Transfer.IsAdmitted(), f.Transfer.Origin(), d.runOf(f)
	if fetched {
		note := d.queue.Fetched
		if result.Opened || result.OnFound {
			note = d.queue.FetchedOpened
		}
		note(time.Now(), f.Segment, result.Moved, max(took-result.OnLink, 0))
		if f.Ticket != 0 && !result.Needed {
			d.pushWasted = time.Now()
		}
		d.queue.Link(f.From.Site).Crossed(result.Moved, result.OnLink)
		d.meter(f.From.Site).total += int64(result.Moved)
		d.noteFetch(time.Now(), f, result, took)
	}
	d.mu.Unlock()

	brought := fetched && result.Unpack != nil
	if brought {
		wait.Wake(d.wake)
		if result.Relayable {
			d.announce(origin, announcements{Held: []holding{{ID: f.ID, Node: a.node.Addr}}})
		}
	}
	if brought && !result.Unpacked {
		result.Unpack.Run, result.Unpack.Flush, result.Unpack.Old = run, wasFull || errand, f.Backlog
		_, err = consensus.CallMember(d.ctx, d.Group, d.Client, a.node, doUnpack, result.Unpack)
	}
	if err != nil {
		d.Log.Debug("a segment failed", "from", f.From.Site, "node", a.node.Name, "recalled", ctx.Err() != nil, "error", err)
	} else {
		d.Log.Debug("carried a segment", "backup", a.run, "from", f.From.Site, "node", a.node.Name, "offered", f.Offered, "inline", f.Inline, "pushed", f.Ticket != 0,
			"expected", f.Size, "moved", result.Moved, "opened", result.Opened, "recoded", result.Recoded, "on_found", result.OnFound, "fetch", took, "on_link", result.OnLink, "unpack", time.Since(began)-took)
	}
	full := rpc.CodeOf(err) == rpc.Full
	relieved := brought && !result.Unpacked && wasFull && err == nil && d.hasRoom()
	d.mu.Lock()
	if full {
		d.noteFull(alone)
	} else if relieved {
		d.fullness = fullness{}
	}
	d.mu.Unlock()
	if full && (!alone || d.hasRoom()) { // Otherwise the site is closed until it has room.
		wait.Sleep(d.ctx, fullPause)
	}

	d.mu.Lock()
	defer d.mu.Unlock()
	d.countUnpacking(f, -1)
	if brought && err == nil && !errand {
		d.claims.staged(a)
		if result.Relayable {
			d.holders.note(time.Now(), f.ID, f.From.Site, a.node.ID)
		}
		if f.Offered {
			f.Transfer.Node = a.node.ID
		}
	} else {
		d.claims.end(a)
	}
	if err == nil || full {
		d.queue.Stored(f.Segment)
	} else {
		d.queue.Retry(time.Now(), f.Segment)
	}
}

func (d *director) countUnpacking(f schedule.Fetch, sign int) {
	if d.unpacking += sign; f.Backlog {
		d.unpackingOld += sign
	}
}
