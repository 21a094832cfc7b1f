// Package fleet is the sites' end of central jobs. It holds the agents' polls, and answers operators about jobs, runs and hosts.
//
//   - An agent polls one node, which alone knows what runs there. That is in memory, and the next poll brings it all again.
//   - A request to run a job goes to every node of every site, since the agent may be at any, and waits there for [api.AskLife].
//     Each site also stores it, for a node that restarts meanwhile.
//   - A question about runs or hosts goes to every node too. Saved runs come from the catalog, and failed ones from the site that was told.
package fleet

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/meshvault/meshvault/internal/admin/access"
	"github.com/meshvault/meshvault/internal/admin/jobs"
	"github.com/meshvault/meshvault/internal/admin/usage"
	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/clock"
	"github.com/meshvault/meshvault/internal/mesh/gossip"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/follow"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/rebuild"
	"github.com/meshvault/meshvault/internal/trust"
	"github.com/meshvault/meshvault/internal/wait"
)

const (
	// followPause is the least time between two looks at the jobs, while agents poll this node.
	followPause = 200 * time.Millisecond
	// blockedPatience keeps an election from sending every agent away.
	blockedPatience = 5 * time.Second
	// upkeepEvery is how often a node stores and forgets what it has heard of hosts.
	upkeepEvery = 30 * time.Second
)

// Config is what a node gives its part.
type Config struct {
	Catalog *catalog.Catalog
	// Group must know Commands, and those of package jobs.
	Group  *consensus.Group
	Gossip *gossip.Gossip
	Usage  *usage.Fleet
	Mux    *rpc.Mux
	// Client is for calls inside the site.
	Client      *rpc.Client
	Credentials *trust.Credentials
}

// Service is one node's part.
type Service struct {
	Config
	board  board
	places places
	// refusal says why agents must poll elsewhere, or is nil.
	refusal atomic.Pointer[error]
	// polled wakes Run when there is a first agent to follow the jobs for.
	polled chan struct{}
	// level is a time at which no site had a record that this node lacks now. behind wakes the loop that finds a later one.
	level  atomic.Pointer[time.Time]
	behind chan struct{}
	// clocksAhead has how far each other site's clock was ahead of this one's. needsClocks wakes the loop that renews it.
	clocksAhead atomic.Pointer[map[string]time.Duration]
	needsClocks chan struct{}
	// notices are those of all revoked nodes, as of a moment ago.
	notices atomic.Pointer[[]trust.Notice]

	mu       sync.Mutex
	book     *jobs.Book
	mark     follow.Mark
	enrolled access.Enrolled
	// clients are for calls to other sites, by name.
	clients map[string]*rpc.Client
}

// New serves the calls on config.Mux.
func New(config Config) *Service {
	s := &Service{Config: config, polled: make(chan struct{}, 1), behind: make(chan struct{}, 1), clients: map[string]*rpc.Client{}}
	s.board.init()
	s.notices.Store(new([]trust.Notice))
	s.clocksAhead.Store(new(map[string]time.Duration))
	s.needsClocks = make(chan struct{}, 1)
	api.Poll.Handle(s.Mux, s.poll)
	api.SetJob.Handle(s.Mux, gossip.Changing(s.Gossip, gossip.WithCatalog(s.Gossip, func(ctx context.Context, req *api.SetJobRequest) (*rpc.Empty, error) {
		return s.edit(ctx, jobs.Set, req.CentralJob)
	})))
	for action, m := range map[jobs.Action]rpc.Method[api.JobName, rpc.Empty]{jobs.Pause: api.PauseJob, jobs.Resume: api.ResumeJob, jobs.Remove: api.RemoveJob} {
		m.Handle(s.Mux, gossip.Changing(s.Gossip, gossip.WithCatalog(s.Gossip, func(ctx context.Context, req *api.JobName) (*rpc.Empty, error) {
			return s.edit(ctx, action, api.CentralJob{Name: req.Name})
		})))
	}
	api.CentralJobs.Handle(s.Mux, s.Jobs)
	api.MatchHosts.Handle(s.Mux, s.matchHosts)
	api.RunJob.Handle(s.Mux, gossip.WithCatalog(s.Gossip, s.runJob))
	api.ListRuns.Handle(s.Mux, s.Runs)
	api.ListHosts.Handle(s.Mux, s.Hosts)
	inquire.Handle(s.Mux, s.answer)
	inquireNode.Handle(s.Mux, s.answerAlone)
	return s
}

func (s *Service) edit(ctx context.Context, action jobs.Action, job api.CentralJob) (*rpc.Empty, error) {
	edit := &jobs.Edit{Action: action, Time: clock.Now().UTC(), Try: gossip.TryOf(ctx)}
	s.Group.Look(func(r kv.Reader) { edit.Job = jobs.Seal(s.Catalog, r, job) })
	return jobs.Command(s.Catalog).Propose(ctx, s.Group, edit)
}

// current returns the jobs as this node has them now, and tells the polls if they have changed.
func (s *Service) current() *jobs.Book {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.Group.Look(func(r kv.Reader) {
		if jobs.Changes.Moved(r, &s.mark) || s.book == nil {
			s.book = jobs.Load(s.Catalog, r)
			s.board.setBook(s.book)
		}
	})
	return s.book
}

// hostsWith returns the enrolled hosts that pass a test, in order. Those that are revoked pass none.
func (s *Service) hostsWith(test func(host string) bool) (hosts []string) {
	s.eachEnrolled(func(host string, active bool) {
		if active && test(host) {
			hosts = append(hosts, host)
		}
	})
	slices.Sort(hosts)
	return hosts
}

func (s *Service) eachEnrolled(visit func(host string, active bool)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.Group.Look(func(r kv.Reader) {
		for host, active := range s.enrolled.Hosts(access.Register{Catalog: s.Catalog}, r) {
			visit(host, active)
		}
	})
}

// Jobs serves api.CentralJobs.
func (s *Service) Jobs(ctx context.Context, req *api.CentralJobsRequest) (*[]api.CentralJob, error) {
	host, err := ownHost(ctx, req.Host)
	if err != nil {
		return nil, err
	} else if caller := rpc.Caller(ctx); caller.Scoped() {
		return s.jobsOf(s.hostsWith(func(name string) bool { return caller.Sees(name) && (host == "" || name == host) })), nil
	} else if host == "" {
		return new(s.current().All()), nil
	}
	all := s.current().Of(host)
	for i := 0; i < len(all) && rpc.Caller(ctx).Role == trust.Host; i++ {
		all[i].Hosts = []string{host}
	}
	return &all, nil
}

// jobsOf returns the jobs of some hosts, as if they named no others.
func (s *Service) jobsOf(hosts []string) *[]api.CentralJob {
	book, all := s.current(), []api.CentralJob{}
	for _, host := range hosts {
		for _, job := range book.Of(host) {
			i := slices.IndexFunc(all, func(other api.CentralJob) bool { return other.Name == job.Name })
			if i < 0 {
				job.Hosts = nil
				i, all = len(all), append(all, job)
			}
			all[i].Hosts = append(all[i].Hosts, host)
		}
	}
	return &all
}

// ownHost returns what a call asks about. A host may name only itself, and means itself if it names none.
func ownHost(ctx context.Context, hosts string) (string, error) {
	switch caller := rpc.Caller(ctx); {
	case caller.Role == trust.Host && hosts != "" && hosts != caller.Name:
		return "", rpc.Errorf(rpc.Denied, "%s may not ask about %.80q", caller, hosts)
	case caller.Role == trust.Host:
		return caller.Name, nil
	case hosts == "":
		return "", nil
	}
	return hosts, checkPatterns(hosts)
}

func checkPatterns(patterns ...string) error {
	if err := api.CheckHostPatterns(patterns...); err != nil {
		return rpc.Errorf(rpc.Invalid, "%w", err)
	}
	return nil
}

func (s *Service) matchHosts(_ context.Context, patterns *[]string) (*[]string, error) {
	if err := checkPatterns(*patterns...); err != nil {
		return nil, err
	}
	return new(s.hostsWith(jobs.Compile(*patterns...).Match)), nil
}

// Run does the node's background work until ctx ends.
func (s *Service) Run(ctx context.Context) {
	defer s.closeClients()
	var upkeep sync.WaitGroup
	defer upkeep.Wait()
	upkeep.Go(func() { s.drawLevel(ctx) })
	upkeep.Go(func() { s.followClocks(ctx) })
	upkeep.Go(func() {
		for wait.Sleep(ctx, upkeepEvery) {
			s.keepSightings(ctx)
			s.Group.Look(s.board.forget)
		}
	})
	select {
	case <-ctx.Done():
	case <-s.polled:
		s.follow(ctx)
	}
}

// follow wakes the polls when the jobs change, and sends the agents away while this node can't learn of that.
func (s *Service) follow(ctx context.Context) {
	for served := time.Now(); ; {
		changed := s.Group.Changed()
		s.current()
		var refusal error
		if why := s.Group.Blocked(); why == "" {
			served = time.Now()
		} else if time.Since(served) > blockedPatience {
			refusal = rpc.Errorf(rpc.Unavailable, "%s cannot serve: %s", s.Group.Self().Name, why)
		}
		s.Group.Look(func(r kv.Reader) {
			s.notices.Store(new(access.Notices(r, nil)))
			if s.Catalog.Mesh.LeftBehind(r) {
				refusal = rpc.Errorf(rpc.Retired, "site %s is retired", s.Catalog.Site)
			} else if rebuild.IsReplaying(r) {
				refusal = rpc.Errorf(rpc.Rebuilding, "site %s is rebuilding, and does not know the jobs yet", s.Catalog.Site)
			}
		})
		if refusal == nil {
			s.refusal.Store(nil)
		} else if s.refusal.Swap(&refusal) == nil {
			s.board.wakeAll()
		}
		if !wait.Sleep(ctx, followPause) || !wait.Nap(ctx, time.Second, changed) {
			return
		}
	}
}
