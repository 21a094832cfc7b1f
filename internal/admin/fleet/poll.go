package fleet

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/meshvault/meshvault/internal/admin/jobs"
	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/clock"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/trust"
	"github.com/meshvault/meshvault/internal/wait"
)

// poll touches neither the Raft log nor the disk while there is no news.
func (s *Service) poll(ctx context.Context, req *api.PollRequest) (*api.PollResponse, error) {
	if err := checkPoll(req); err != nil {
		return nil, err
	}
	s.hideNames(rpc.Caller(ctx).Name, req.Runs)
	wait.Wake(s.polled)
	name, greets := rpc.Caller(ctx).Name, req.Hold <= 0 && !req.Leaving
	asker := jobs.Agent{Host: name, TakesUnions: req.TakesUnions, Ago: s.agoFrom(clock.Now())}
	if greets { // A new host's first answer must have its jobs.
		if err := s.catchUp(ctx); err != nil {
			return nil, err
		}
		s.current()
		s.recallAsks()
	}
	p, unpark := s.board.park(name, req)
	defer func() { unpark(ctx.Err() != nil) }()
	over := time.NewTimer(min(req.Hold, api.LongestPoll))
	defer over.Stop()
	for last, holding := req.Hold <= 0, false; ; {
		if refusal := s.refusal.Load(); refusal != nil {
			return nil, *refusal
		}
		level := s.level.Load()
		book, asks, replaced := s.board.waiting(name, p)
		if replaced || req.Leaving {
			return &api.PollResponse{}, nil
		}
		due := asksFor(book, name, req, asks)
		room := min(len(due), api.MaxAsks-len(req.Asks))
		resp := &api.PollResponse{}
		for _, a := range due[:room] {
			resp.Asks = append(resp.Asks, a.Ask)
		}
		if held := due[room:]; len(held) > 0 && !holding {
			holding = true
			s.board.holdBack(name, p, held)
			over.Reset(min(req.Hold, heldBackPoll))
		}
		asker.Held = s.counted(book, level, name, req.Jobs)
		if resp.Changed, resp.Dropped = book.News(asker); last || len(resp.Changed)+len(resp.Dropped)+len(resp.Asks) > 0 {
			s.board.handOut(p, resp.Asks)
			return resp, s.complete(ctx, book, req, resp)
		}
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-over.C:
			last = true
		case <-p.wake:
		}
	}
}

// hideNames takes the messages out of a fenced host's runs, which any site may ask for.
func (s *Service) hideNames(host string, runs []api.AgentRun) {
	for i := range runs {
		if runs[i].Message != "" {
			s.Group.Look(func(r kv.Reader) {
				if catalog.Fenced(r, host) {
					runs[i].Message = api.FencedMessage
				}
			})
		}
	}
}

// catchUp refuses at a node that is behind, and a caller whose revocation the node had missed.
func (s *Service) catchUp(ctx context.Context) error {
	if !s.Group.KeepsUp() || s.Group.CatchUp(ctx) != nil {
		return rpc.Errorf(rpc.Unavailable, "%s cannot serve: %s", s.Group.Self().Name, s.Group.Blocked())
	}
	return s.Mux.Vet(rpc.Caller(ctx))
}

// complete adds to an answer what is no reason to end a poll early.
func (s *Service) complete(ctx context.Context, book *jobs.Book, req *api.PollRequest, resp *api.PollResponse) error {
	resp.Places, resp.Hold = s.placesOf(book, rpc.Caller(ctx).Name), s.board.hold()
	resp.Notices = s.noticesFor(req.Shunned)
	if req.Hold > 0 && len(resp.Changed) > 0 {
		return s.catchUp(ctx)
	} else if req.Hold > 0 {
		return nil
	}
	for _, m := range s.Group.Current() {
		resp.Nodes = append(resp.Nodes, m.Addr)
	}
	s.Group.Look(func(r kv.Reader) { resp.Sites = s.Catalog.Mesh.Addresses(r) })
	return nil
}

// noticesFor returns those of the revoked nodes that an agent does not yet shun.
func (s *Service) noticesFor(shunned []trust.Fingerprint) []trust.Notice {
	return slices.DeleteFunc(slices.Clone(*s.notices.Load()), func(n trust.Notice) bool { return slices.Contains(shunned, n.Node) })
}

// asksFor holds back an ask until the change that its operator made before it has come too.
func asksFor(book *jobs.Book, name string, req *api.PollRequest, waiting []ask) (due []ask) {
	seen := map[record.Key]bool{}
	for _, key := range req.Asks {
		seen[key] = true
	}
	for _, a := range waiting {
		live := time.Since(a.at) <= api.AskLife && (a.hosts == nil || a.hosts.Match(name))
		if live && !seen[a.Key] && book.Revision(a.Job) >= a.revision && book.Job(name, a.Job) != nil {
			seen[a.Key], due = true, append(due, a)
		}
	}
	return due
}

// checkPoll bounds what a node keeps of a poll.
func checkPoll(req *api.PollRequest) error {
	if len(req.Runs) > api.MaxAgentRuns || len(req.Asks) > api.MaxAsks || len(req.Jobs) > 2*api.MaxJobPatterns {
		return rpc.Errorf(rpc.Invalid, "the poll tells of too many jobs or runs")
	}
	for i := range req.Runs {
		r := &req.Runs[i]
		known := slices.Contains([]api.RunState{api.RunRunning, api.RunSaved, api.RunPartial, api.RunFailed}, r.State)
		if !known || trust.CheckName(r.Job) != nil || len(r.Asks)+len(r.Queued) > 2*api.MaxAsks {
			return rpc.Errorf(rpc.Invalid, "the poll has a malformed run of %.80q", r.Job)
		}
		r.Message = api.FailureMessage(string(r.Message))
	}
	return nil
}

func shortVersion(version string) string {
	return strings.ToValidUTF8(fmt.Sprintf("%.64s", version), "?")
}

// runJob posts an ask at every node.
func (s *Service) runJob(ctx context.Context, req *api.RunJobRequest) (*api.RunJobResponse, error) {
	if err := checkPatterns(req.Hosts...); err != nil {
		return nil, err
	}
	book, chosen := s.current(), jobs.Compile(req.Hosts...)
	if !slices.Contains(book.Names(), req.Job) {
		return nil, jobs.ErrNoSuchJob(req.Job)
	}
	hosts := s.hostsWith(func(host string) bool { return chosen.Match(host) && book.Job(host, req.Job) != nil })
	if len(hosts) == 0 {
		return nil, rpc.Errorf(rpc.NotFound, "job %s covers no enrolled host that matches %s: see `meshvault job list` and `meshvault host list`",
			req.Job, strings.Join(req.Hosts, " or "))
	}
	heard := s.askMesh(ctx, inquiry{Hosts: req.Hosts, Ask: req.Ask, Revision: book.Revision(req.Job), Post: true})
	latest := heard.latest()
	absent := slices.DeleteFunc(slices.Clone(hosts), func(host string) bool { return latest[host].connected() })
	return &api.RunJobResponse{Hosts: hosts, Absent: absent, Unheard: heard.Unheard}, nil
}
