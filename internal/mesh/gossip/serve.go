package gossip

import (
	"context"
	"time"

	"github.com/meshvault/meshvault/internal/clock"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/members"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/rebuild"
	"github.com/meshvault/meshvault/internal/wait"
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

// A batch of over freshBytes is part of a backlog, which is bulk work. Its items are those of ledger.Step.Work.
const freshBytes = 8 << 10

var backlog = &consensus.Bulk{Least: freshBytes, Most: 128 << 10}

// A site that is rebuilt after a loss fetches nothing until it has read the history, and is not done until it has read the newest records.
// So it takes each batch whole, although its commits then wait for some tens of milliseconds. Where processors are short, a turn takes about as long for a small part.
var replay = &consensus.Bulk{Least: 2 * backlog.Most, Most: 2 * backlog.Most}

func (g *Gossip) serve(ctx context.Context, request *Request) (*Reply, error) {
	if err := g.mayAnswer(); err != nil {
		return nil, err
	}
	reply, err := g.takeInTime(ctx, request.Batch)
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

// takeInTime is take, but reports the batch as not taken just before its sender would give up.
// A site that is only slow to apply its log would otherwise count as out of contact.
func (g *Gossip) takeInTime(ctx context.Context, batch ledger.Batch) (*Reply, error) {
	patience := replyTimeout*4/5 + time.Duration(sizeOf(batch.Steps))*time.Second/slowRate
	timed, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	reply, err := g.take(timed, rpc.Caller(ctx).Site, batch)
	if err != nil && timed.Err() != nil && g.config.Group.Blocked() == "" { // Otherwise another node may do better.
		return &Reply{}, nil
	}
	return reply, err
}

// take proposes each part of a batch as soon as the site holds what it depends on.
func (g *Gossip) take(ctx context.Context, from string, batch ledger.Batch) (*Reply, error) {
	intake := NewIntake(g.config.Catalog.Mesh, batch)
	if len(batch.Steps) > 0 && g.staysPaused(ctx) {
		return intake.Reply(), nil
	}
	if workOf(batch.Steps) <= freshBytes {
		return g.takeWith(ctx, intake, g.receiveFresh)
	}
	intake.trails = func() bool { return g.trailers.has(from) }
	g.tally.note(func(t *taken) { t.batches, t.offered = t.batches+1, t.offered+len(batch.Steps) })
	yields := true
	reply, err := g.takeWith(ctx, intake, func(ctx context.Context, intake *Intake) (string, error) {
		if yields && intake.trails() {
			wait.Sleep(ctx, headStart)
		}
		yields = false
		return g.receiveBacklog(ctx, intake)
	})
	if err == nil && reply.Taken {
		g.trailers.note(from, reply.Redundant)
	} else {
		g.tally.note(func(t *taken) { t.refused++ })
	}
	return reply, err
}

func (g *Gossip) takeWith(ctx context.Context, intake *Intake, receive func(context.Context, *Intake) (string, error)) (*Reply, error) {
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
			if g.receiving.Load() > 0 { // Records are coming, however slowly.
				patience.Reset(grace)
				continue
			}
		case <-giveUp.C:
		case <-ctx.Done():
		}
		return intake.Reply(), nil
	}
}

// receiveFresh proposes all that is ready in one entry. It returns why a record was refused, if one was.
func (g *Gossip) receiveFresh(ctx context.Context, intake *Intake) (problem string, err error) {
	_, problem, err = g.receivePart(ctx, intake)
	return problem, err
}

// receiveBacklog is receiveFresh as bulk work. Several sites may be sending the same records. Their
// batches take turns, or each would bring a few of them, and every sender would yield to the others.
func (g *Gossip) receiveBacklog(ctx context.Context, intake *Intake) (problem string, err error) {
	g.receiving.Add(1)
	defer g.receiving.Add(-1)
	if err := g.backlogTurn.Acquire(ctx, 1); err != nil {
		return "", err
	}
	defer g.backlogTurn.Release(1)
	kind := backlog
	g.config.Group.Look(func(r kv.Reader) {
		if rebuild.IsAfterLoss(r) {
			kind = replay
		}
	})
	for size := 1; size > 0 && problem == "" && err == nil; {
		var spent consensus.Spent
		before := intake.Stored
		spent, err = kind.TimedStep(ctx, g.config.Group, func(ctx context.Context, most int) (_ int, err error) {
			intake.Most = most
			size, problem, err = g.receivePart(ctx, intake)
			return size, err
		})
		g.tally.note(func(t *taken) { t.Add(spent); t.stored += intake.Stored - before })
	}
	return problem, err
}

// receivePart proposes the next part of a batch, if one is ready, and returns its work.
func (g *Gossip) receivePart(ctx context.Context, intake *Intake) (size int, problem string, err error) {
	var part *ledger.Batch
	if g.config.Group.Look(func(r kv.Reader) { part = intake.Next(r) }); part == nil {
		return 0, "", nil
	}
	if err := g.learn(ctx, intake.Forgotten); err != nil {
		return 0, "", err
	}
	g.receiving.Add(1)
	defer g.receiving.Add(-1)
	result, err := g.commands.receive.Propose(ctx, g.config.Group, &receipt{Batch: *part, Verified: part.Verified})
	if err != nil {
		return 0, "", err
	}
	intake.Stored += result.stored
	return workOf(part.Steps), result.problem, nil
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

// Intake is a batch on its way into the receiver's catalog. It does no I/O.
type Intake struct {
	// Forgotten, unless nil, must be learnt before the batch that Next returned is received.
	Forgotten *rebuild.Summary
	// Stored counts the records that proved to be new when they were received.
	Stored int
	// Most, unless it is zero, is the work after which Next ends a part.
	Most int

	mesh members.Mesh
	// rest is what has not been handed out. misdirected means that it is meant for another log.
	rest        ledger.Batch
	misdirected bool
	fresh       map[string]bool
	// short is how many records the first of rest was last seen to wait for.
	short uint64
	// offered is the length of the whole batch, and verified says that its signatures were checked while it waited.
	offered  int
	verified bool
	// trails reports whether the batch will probably prove to be redundant.
	trails func() bool
}

// NewIntake starts on a batch.
func NewIntake(mesh members.Mesh, batch ledger.Batch) *Intake {
	return &Intake{mesh: mesh, rest: batch, fresh: map[string]bool{}, offered: len(batch.Steps), trails: func() bool { return false }}
}

// verifyAhead is how few records a batch must wait for to have its signatures checked meanwhile. One that
// is further back may be refused for lack of time and sent again, or its records may come from another site.
const verifyAhead = 2048

// Ready reports whether the site holds all that the next step must come after.
func (in *Intake) Ready(r kv.Reader) bool {
	if in.misdirected = ledger.Now(r).Log != in.rest.To; !in.Blocked() {
		return false
	}
	if in.short = ledger.Short(r, in.rest.Steps[0].After); in.short > 0 && in.short <= verifyAhead && !in.verified && !in.trails() {
		ledger.Verify(members.KeyOf, r, in.rest.Steps)
		in.verified = true
	}
	return in.short == 0
}

// Next returns the records to receive now, or nil if there are none.
func (in *Intake) Next(r kv.Reader) (part *ledger.Batch) {
	for part == nil && in.Ready(r) {
		part = in.nextPart(r)
	}
	return part
}

// nextPart takes at least the first step, which must be ready. It returns nil if the site has all that it took.
func (in *Intake) nextPart(r kv.Reader) *ledger.Batch {
	end := 0
	for size := 0; end < len(in.rest.Steps) && (in.Most == 0 || size < in.Most); end++ {
		size += in.rest.Steps[end].Work()
	}
	sifted := ledger.Sift(members.KeyOf, r, in.rest.Steps[:end])
	in.Forgotten = rebuild.Forgotten(in.mesh, r, sifted)
	for site, fresh := range sifted.Authors {
		in.fresh[site] = in.fresh[site] || fresh
	}
	in.rest.Steps = in.rest.Steps[end-len(sifted.Blocked):]
	if sifted.Ready == nil {
		return nil
	}
	return &ledger.Batch{To: in.rest.To, Steps: sifted.Ready, Verified: sifted.Verified}
}

// Blocked reports whether Next may return more once other records have arrived.
func (in *Intake) Blocked() bool { return !in.misdirected && len(in.rest.Steps) > 0 }

// Reply says what became of the batch.
func (in *Intake) Reply() *Reply {
	reply := &Reply{Taken: !in.misdirected && len(in.rest.Steps) == 0}
	reply.Redundant = reply.Taken && 2*in.Stored < in.offered
	for site, fresh := range in.fresh {
		if !fresh {
			reply.Known = append(reply.Known, site)
		}
	}
	return reply
}
