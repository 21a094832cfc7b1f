package expiry

import (
	"context"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/gossip"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/formats"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/members"
	"github.com/meshvault/meshvault/internal/wait"
)

const (
	// A site has ageCallTime to answer one call. After agePatience without an answer, the snapshots come back.
	ageCallTime, agePatience = 20 * time.Second, 10 * time.Minute
	// agePause is the least time between two looks for questions.
	agePause = time.Second
	// driftParts allows for one site's clock to run faster than another's, by one part in so many.
	driftParts = 1000
)

// agesRequest asks a site for the age of some snapshots, and of the start of a locking policy.
type agesRequest struct {
	Snapshots []record.ID
	Start     record.Dot
}

// ages has the least age of each snapshot, and the greatest that the start can have. Each is zero if the site can't tell.
type ages struct {
	Snapshots []time.Duration
	Start     time.Duration
}

var (
	askAges    = rpc.Method[agesRequest, ages]{Path: "/expiry/ages", Allow: rpc.MeshNodes, MaxBytes: 1 << 20}
	leaderAges = rpc.Method[agesRequest, ages]{Path: "/v1/expiry/ages", Allow: rpc.SiteNodes, MaxBytes: 1 << 20}
)

func (e *Expiry) serveAges(ctx context.Context, req *agesRequest) (*ages, error) {
	return consensus.CallLeader(ctx, e.config.Group, e.config.Client, leaderAges, req)
}

func (e *Expiry) serveLeaderAges(_ context.Context, req *agesRequest) (reply *ages, err error) {
	reply = &ages{}
	e.config.Group.Look(func(r kv.Reader) {
		now, notLeading := e.config.Clock.Now()
		err = notLeading
		for _, id := range req.Snapshots {
			reply.Snapshots = append(reply.Snapshots, e.config.Catalog.Trash.LeastAge(r, id, now.Running, now.Clock))
		}
		// The running time leaves out elections and stops, so only the leader that has counted all of it knows that it is complete.
		if ran, date := catalog.LockStart(r, req.Start); e.config.Clock.HasCountedSince(ran) {
			reply.Start = max(0, now.Running-ran, now.Clock.Sub(date)) // Only the dates show that all its machines were suspended.
		}
	})
	return reply, err
}

// answerAges finds out, until ctx ends, which expired snapshots a locking policy brings back.
func (e *Expiry) answerAges(ctx context.Context) {
	for {
		changed := e.config.Group.Changed()
		var questions []catalog.AgeQuestion
		e.config.Group.Look(func(r kv.Reader) { questions = e.config.Catalog.Lives.AgeQuestions(r) })
		for _, q := range questions {
			if _, err := e.commands.answerAges.Propose(ctx, e.config.Group, e.compareAges(ctx, q)); err != nil && ctx.Err() == nil {
				e.config.Log.Warn("a locking policy's work will be tried again", "error", err)
			}
		}
		if !wait.Sleep(ctx, agePause) || len(questions) == 0 && !wait.Nap(ctx, time.Hour, changed) {
			return
		}
	}
}

// compareAges asks for the snapshots' ages first, so that the time between the two calls counts against them.
func (e *Expiry) compareAges(ctx context.Context, q catalog.AgeQuestion) *catalog.AgeAnswer {
	least := e.agesAt(ctx, q.Origin, &agesRequest{Snapshots: q.Snapshots}).Snapshots
	most := e.agesAt(ctx, q.Author, &agesRequest{Start: q.Start}).Start
	answer := &catalog.AgeAnswer{Start: q.Start}
	for i, id := range q.Snapshots {
		if most > 0 && i < len(least) && least[i] > most+most/driftParts {
			answer.Older = append(answer.Older, id)
		} else {
			answer.Others = append(answer.Others, id)
		}
	}
	if len(answer.Others) > 0 && q.Author != "" { // It may have had the proof, and have dropped it with the policy since.
		e.catchUp(ctx, []string{q.Author})
	}
	return answer
}

// agesAt returns a site's answer, or zero if it gives none.
func (e *Expiry) agesAt(ctx context.Context, site string, req *agesRequest) ages {
	ctx, cancel := context.WithTimeout(ctx, agePatience)
	defer cancel()
	for e.mayAnswer(site) {
		reply, err := e.askAges(ctx, site, req)
		if err == nil {
			return *reply
		}
		if !wait.Sleep(ctx, agePause) {
			break
		}
	}
	return ages{}
}

func (e *Expiry) askAges(ctx context.Context, site string, req *agesRequest) (*ages, error) {
	if site == e.config.Catalog.Site {
		return e.serveLeaderAges(ctx, req)
	}
	ctx, cancel := context.WithTimeout(ctx, ageCallTime)
	defer cancel()
	return gossip.Ask(ctx, e.config.Gossip, site, askAges, req)
}

// mayAnswer reports whether a site is this one, or a member that has askAges.
func (e *Expiry) mayAnswer(site string) (may bool) {
	e.config.Group.Look(func(r kv.Reader) { may = !members.Retired(r)[site] && formats.Of(r, site) >= 7 })
	return may || site == e.config.Catalog.Site
}
