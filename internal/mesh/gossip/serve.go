package gossip

import (
	"context"
	"errors"
	"time"

	"github.com/meshvault/meshvault/internal/clock"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
)

var exchangeMethod = rpc.Method[Request, Reply]{Path: "/gossip/v1", Allow: rpc.MeshNodes, MaxBytes: 8 << 20}

// A record that depends on one which has not arrived waits for it: it is
// usually in an earlier request, or on its way from a third site. It waits for
// grace at a time while other records keep coming, and for maxGrace after the
// last of those that it needs. So a long queue of requests is never sent twice.
const (
	grace    = 250 * time.Millisecond
	maxGrace = time.Second
)

func (g *Gossip) serve(ctx context.Context, request *Request) (*Reply, error) {
	if err := g.mayAnswer(); err != nil {
		return nil, err
	}
	reply, err := g.takeInTime(ctx, request)
	if err != nil {
		return nil, err
	}
	_, led := g.config.Group.Leader()
	reply.Now, reply.NoLeader, reply.Unreadable = clock.Now().Unix(), !led, !g.Readable()
	reply.Uncatalogued = g.config.Uncatalogued != nil && g.config.Uncatalogued()
	g.config.Group.Look(func(r kv.Reader) {
		Answer(r, request, reply)
		reply.Unsealed, reply.Ran = g.Unsealed(r), uint32(g.config.Catalog.Trash.Elapsed(r)/time.Second)
	})
	g.awaitDisks(ctx, reply.Pulled)
	return reply, ctx.Err()
}

// Unsealed counts the site's buckets that have confirmed writes of which no record tells yet. Those are at no other site.
func (g *Gossip) Unsealed(r kv.Reader) int {
	if g.config.Unsealed == nil {
		return 0
	}
	return g.config.Unsealed(r)
}

// patienceFor returns a little less than a sender waits for the reply to so many bytes.
func patienceFor(bytes int) time.Duration {
	return replyTimeout*4/5 + time.Duration(bytes)*time.Second/slowRate
}

// tooSlow is the error of a batch that the site has not applied in time.
type tooSlow struct{ error }

func (e tooSlow) Unwrap() error { return e.error }

// takeInTime is take, but reports the batch as not taken just before its sender would give up.
// A site that is only slow to apply its log would otherwise count as out of contact.
func (g *Gossip) takeInTime(ctx context.Context, request *Request) (*Reply, error) {
	ahead := min(max(request.BytesAhead, 0), maxWidth*maxBytesInFlight)
	timed, cancel := context.WithTimeout(ctx, patienceFor(ahead+sizeOf(request.Batch.Steps)))
	defer cancel()
	reply, err := g.take(timed, rpc.Caller(ctx).Site, request)
	late := err != nil && timed.Err() != nil || errors.As(err, new(tooSlow))
	if late && g.config.Group.Blocked() == "" { // Otherwise another node may do better.
		return &Reply{}, nil
	}
	return reply, err
}

// take proposes each part of a request's batch as soon as the site holds what it depends on.
func (g *Gossip) take(ctx context.Context, from string, request *Request) (*Reply, error) {
	intake := NewIntake(g.config.Catalog.Mesh, request.Batch)
	switch steps := request.Batch.Steps; {
	case len(steps) > 0 && g.staysPaused(ctx):
		return intake.Reply(), nil
	case workOf(steps) > freshBytes:
		return g.takeBacklog(ctx, from, request)
	}
	return g.takeWith(ctx, intake, func() bool { return g.backlogs.moves(from) }, g.receiveFresh)
}

// takeWith calls receive whenever a part is ready. It waits for as long as the sender's earlier batches move.
func (g *Gossip) takeWith(
	ctx context.Context, intake *Intake, moves func() bool, receive func(context.Context, *Intake) (problem string, err error),
) (*Reply, error) {
	patience, giveUp := time.NewTimer(grace), time.NewTimer(maxGrace)
	defer patience.Stop()
	defer giveUp.Stop()
	for version, short := uint64(0), uint64(0); ; {
		changed, moved, ready := g.config.Group.Changed(), false, false
		g.config.Group.Look(func(r kv.Reader) {
			if now := ledger.Version(r); now != version {
				version, moved, ready = now, true, intake.Ready(r)
			}
		})
		if ready {
			if problem, err := receive(ctx, intake); err != nil || problem != "" {
				return &Reply{Problem: problem}, err
			}
			version = 0
			continue
		}
		if !intake.Blocked() {
			return intake.Reply(), nil
		}
		if moved {
			patience.Reset(grace)
		}
		if intake.short != short {
			short = intake.short
			giveUp.Reset(maxGrace)
		}
		select {
		case <-changed:
			continue
		case <-patience.C:
			if g.receiving.Load() > 0 || moves() || g.config.Group.Committed() > g.config.Group.Applied() { // Records may be coming.
				patience.Reset(grace)
				continue
			}
		case <-giveUp.C:
			if moves() {
				giveUp.Reset(maxGrace)
				continue
			}
		case <-ctx.Done():
		}
		return intake.Reply(), nil
	}
}

// receiveFresh proposes all that is ready in one entry. It returns why a record was refused, if one was.
func (g *Gossip) receiveFresh(ctx context.Context, intake *Intake) (problem string, err error) {
	var part *ledger.Batch
	if g.config.Group.Look(func(r kv.Reader) { part = intake.Next(r) }); part == nil {
		return "", nil
	}
	stored, problem, err := g.receive(ctx, intake, part)
	intake.Stored += stored
	return problem, err
}

// receive proposes a part of a batch, and returns how many of its records were new.
func (g *Gossip) receive(ctx context.Context, intake *Intake, part *ledger.Batch) (stored int, problem string, err error) {
	if err := g.learn(ctx, intake.Forgotten); err != nil {
		return 0, "", err
	}
	g.receiving.Add(1)
	defer g.receiving.Add(-1)
	result, err := g.commands.receive.Propose(ctx, g.config.Group, &receipt{Batch: *part, Verified: part.Verified})
	if err != nil {
		return 0, "", err
	}
	return result.stored, result.problem, nil
}

// sizeOf returns the bytes of some steps' records.
func sizeOf(steps []ledger.Step) (size int) {
	for _, step := range steps {
		size += len(step.Record)
	}
	return size
}

func workOf(steps []ledger.Step) (work int) {
	for i := range steps {
		work += steps[i].Work()
	}
	return work
}
