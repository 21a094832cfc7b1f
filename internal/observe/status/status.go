// Package status puts together the answer to `meshvault status`. It describes the
// site's nodes itself, and each other part of a node adds a Section.
package status

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/zstandard"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
)

const (
	// patience outlasts an election. It is what a call to another node is given.
	patience = 2 * time.Second
	// lagLimit is how many log entries a node may be behind and count as caught up.
	// It covers what a busy site commits between two probes.
	lagLimit = 20_000
)

// Section adds one part's view to a status, with any problems, warnings and
// reasons not to stop a node. It runs only on a node that is up to date, and bounds its own waits.
type Section func(context.Context, *api.SiteStatus) error

// Reporter answers for one node.
type Reporter struct {
	Site string
	// Version is that of this node's program.
	Version  string
	Group    *consensus.Group
	Client   *rpc.Client
	Sections []Section

	mux *rpc.Mux
}

// Serve answers api.Status on mux.
func (r *Reporter) Serve(mux *rpc.Mux) {
	askVersion.Handle(mux, func(context.Context, *rpc.Empty) (*string, error) { return &r.Version, nil })
	askMemory.Handle(mux, func(context.Context, *rpc.Empty) (*api.MemoryStatus, error) { return r.memory(), nil })
	askDropped.Handle(mux, func(context.Context, *rpc.Empty) (*[]string, error) { return new(zstandard.DroppedPrograms()), nil })
	r.mux = mux
	askRefusal.Handle(mux, r.refusal)
	api.Status.Handle(mux, r.answer)
}

func (r *Reporter) answer(ctx context.Context, req *api.StatusRequest) (*api.SiteStatus, error) {
	_, led := r.Group.Leader()
	switch superseded := r.mux.Superseded.Load(); {
	case req.Machines == api.PresentMachines && superseded:
		return nil, rpc.Errorf(rpc.Retired, "only old machines of site %s answer", r.Site)
	case req.Machines == api.OldMachines && !superseded && led:
		return nil, rpc.Errorf(rpc.Retired, "no machine of site %s at this profile's addresses has stood down", r.Site)
	}
	if leader, ok := r.Group.LeaderElsewhere(); ok && !req.Local && r.Group.Blocked() != "" {
		ctx, cancel := context.WithTimeout(ctx, 2*patience)
		defer cancel()
		if s, err := api.Status.Call(ctx, r.Client, leader, &api.StatusRequest{Local: true}); err == nil {
			if judged, err := r.vetAt(ctx, leader); judged {
				return s.For(rpc.Caller(ctx)), cmp.Or(err, r.mux.Vet(rpc.Caller(ctx)))
			}
		}
	}
	return r.ForCaller(ctx)
}

// ForCaller is Report for the operator in ctx, whose credential it checks. It needs Serve.
func (r *Reporter) ForCaller(ctx context.Context) (*api.SiteStatus, error) {
	s := r.Report(ctx)
	return s.For(rpc.Caller(ctx)), r.vet(ctx, s)
}

// Report describes the site as this node sees it. Whatever it cannot find out
// counts as a problem, so a site is never called healthy for lack of news.
func (r *Reporter) Report(ctx context.Context) *api.SiteStatus {
	s := &api.SiteStatus{
		Site: r.Site, AnsweredBy: r.Group.Self().Name,
		Problems: []string{}, StopRisks: []string{}, Warnings: []string{}, Nodes: []api.NodeStatus{}, Peers: []api.PeerStatus{},
	}
	sections := r.Sections
	if err := r.findLeader(ctx, s); err != nil {
		s.Problem("%v", err)
		s.StopRisk("the site is not serving")
		sections = nil
	}
	r.describeNodes(s)
	r.askNodes(ctx, s)
	for _, section := range sections {
		if err := section(ctx, s); err != nil {
			s.Problem("part of the status is missing: %v", err)
			s.StopRisk("part of the status is missing")
		}
	}
	s.Healthy, s.SafeToStop = len(s.Problems) == 0, len(s.StopRisks) == 0
	return s
}

func (r *Reporter) findLeader(ctx context.Context, s *api.SiteStatus) error {
	err := r.Group.CatchUp(ctx)
	if leader, ok := r.Group.Leader(); ok && err == nil {
		s.Leader = leader.Name
		return nil
	}
	if why := r.Group.Blocked(); why != "" {
		return fmt.Errorf("%s: %s", s.AnsweredBy, why)
	}
	return fmt.Errorf("%s: it hears its leader, but has not caught up in %v; it is overloaded, or cut off one way", s.AnsweredBy, consensus.BusyPatience)
}

func (r *Reporter) describeNodes(s *api.SiteStatus) {
	for _, m := range r.Group.Members() {
		if s.Leader == "" {
			m.Addr = r.Group.Whereabouts(m)
		}
		applied, answers := r.Group.Progress(m)
		n := api.NodeStatus{
			Name: m.Name, Addr: m.Addr, State: api.NodeUp, Voter: m.Voter, Draining: m.Draining,
			ID: fmt.Sprintf("%016x", m.ID), Applied: applied,
		}
		switch {
		case !answers:
			n.State = api.NodeDown
		case s.Leader == "":
			n.State = api.NodeWaiting
		case !r.Group.IsCurrent(m) || applied+lagLimit < r.Group.Applied():
			n.State = api.NodeCatchingUp
		}
		if why := r.Group.Impaired(m); why != "" {
			s.Problem("%s is impaired: %s", n.Name, why)
		} else if why := r.Group.Stalled(m); why != "" {
			s.Problem("%s cannot serve: %s", n.Name, why)
		} else if n.State != api.NodeUp && n.State != api.NodeWaiting {
			s.Problem("%s is %s", n.Name, n.State)
		}
		if names := r.Group.Unreached(m); len(names) > 0 {
			s.Problem("%s cannot call %s; check the firewalls and routes between them", n.Name, strings.Join(names, ", "))
		} else if names := r.Group.Lossy(m); len(names) > 0 {
			s.Warn("%s keeps losing packets to %s; check the network between them, and its MTU", n.Name, strings.Join(names, ", "))
		}
		s.Nodes = append(s.Nodes, n)
	}
	if old := r.Group.OldMachines(); len(old) > 0 {
		s.Warn("old machines from before the site's rebuild are running as %s, and may have backups that no site has; "+
			`if they belong to the site, give them their new folders, and otherwise see "Old machines" in docs/disaster.md`, strings.Join(old, ", "))
	}
	if s.Leader == "" {
		return
	}
	if why := r.Group.LeftOut(); why != "" {
		s.Problem("%s", why)
	}
	spare, full := r.Group.Margin()
	if spare < 1 {
		s.StopRisk("one voter fewer would leave the site without a majority")
	}
	if !full && len(s.Problems) == 0 {
		s.Problem("the site is still choosing its voters")
	}
}
