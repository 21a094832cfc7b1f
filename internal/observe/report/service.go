package report

import (
	"cmp"
	"context"
	"iter"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/meshvault/meshvault/internal/admin/usage"
	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/clock"
	"github.com/meshvault/meshvault/internal/mesh/gossip"
	"github.com/meshvault/meshvault/internal/observe/failures"
	"github.com/meshvault/meshvault/internal/observe/status"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/follow"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/rebuild"
)

// Config is what a node's report is made from.
type Config struct {
	Catalog *catalog.Catalog
	// Group must know Commands.
	Group  *consensus.Group
	Gossip *gossip.Gossip
	Status *status.Reporter
	Mux    *rpc.Mux
	// Fleet is the one that the node's usage.Service has, or nil for one of the report's own.
	Fleet *usage.Fleet
	// Unsaved returns what each host's unfinished and freed backups have added.
	Unsaved func(context.Context) (map[string]usage.Unlisted, error)
	// Buckets is census.Census.All, or nil.
	Buckets func(r kv.Reader, host string, now time.Time) iter.Seq[api.Bucket]
	// Failed, unless nil, is told of each failed backup.
	Failed func(context.Context, failures.Report)
	// AwaitVerdicts waits some seconds for the detector.
	AwaitVerdicts func(context.Context)
	// StoredBytes returns the site's compressed data, before coding.
	StoredBytes func() uint64
	// FloorGrowth estimates how much more of that the floor will hold in a year.
	FloorGrowth func(context.Context) (uint64, error)
}

// Service is one node's view of the hosts and the sites.
type Service struct {
	Config

	figures figures
	panel   *gossip.Panel
	// survey is the last that was finished.
	survey atomic.Pointer[survey]
}

// survey is what the sites said of themselves, when asked at a time.
type survey struct {
	Conditions
	asked time.Time
}

// surveyLife is the longest that the sites' answers are used again.
const surveyLife = 10 * time.Second

// Commands returns what the Raft group must know to apply.
func Commands(cat *catalog.Catalog) []consensus.AnyCommand {
	return append(failures.Book{Catalog: cat}.Commands(), expectCommand(cat.Log), sampleCommand)
}

// New serves the report on config.Mux.
func New(config Config) *Service {
	s := &Service{Config: config, figures: figures{cat: config.Catalog, fleet: cmp.Or(config.Fleet, new(usage.Fleet))}}
	s.panel = s.Gossip.NewPanel()
	api.Report.Handle(s.Mux, gossip.WithCatalog(s.Gossip, s.report))
	api.Expect.Handle(s.Mux, gossip.Changing(s.Gossip, func(ctx context.Context, e *api.Expectation) (*rpc.Empty, error) {
		return expectCommand(s.Catalog.Log).Propose(ctx, s.Group, &expecting{*e, gossip.TryOf(ctx)})
	}))
	api.Expectations.Handle(s.Mux, func(ctx context.Context, _ *rpc.Empty) (all *[]api.Expectation, err error) {
		if _, err = s.Group.Barrier(ctx); err == nil {
			s.Group.Look(func(r kv.Reader) { all = new([]api.Expectation(loadExpectations(r))) })
		}
		return all, err
	})
	api.Evidence.Handle(s.Mux, gossip.WithCatalog(s.Gossip, s.evidence))
	api.Nights.Handle(s.Mux, s.nights)
	failures.Book{Catalog: s.Catalog}.Serve(s.Group, s.Mux, func(r kv.Reader, host, dataset string) time.Duration {
		return lateAfter(loadExpectations(r).of(host, dataset))
	}, s.Failed)
	askStatus.Handle(s.Mux, func(ctx context.Context, _ *rpc.Empty) (*api.SiteStatus, error) { return s.Status.Report(ctx), nil })
	return s
}

// Hosts judges the hosts as Report does, by what the sites said of themselves at most maxAge before the call.
func (s *Service) Hosts(ctx context.Context, maxAge time.Duration) *api.HostReport {
	return s.judge(ctx, s.Conditions(ctx, maxAge))
}

// Conditions returns which sites are away or full. It asks them, unless they have just been asked.
func (s *Service) Conditions(ctx context.Context, maxAge time.Duration) Conditions {
	if last := s.survey.Load(); last != nil && time.Since(last.asked) < min(maxAge, surveyLife) {
		return last.Conditions
	}
	_, sites := s.surveySites(ctx)
	return sites
}

// surveySites asks the sites how they are, and finds out whose copies count.
func (s *Service) surveySites(ctx context.Context) ([]api.SiteReport, Conditions) {
	found := survey{asked: time.Now()}
	var reading sync.WaitGroup
	defer reading.Wait()
	reading.Go(s.catchUp) // The answers take a round trip or more, and the hosts are judged next.
	reports := s.askSites(ctx, sitePatience)
	counted := s.counted(ctx, reports)
	found.Misplaced = map[catalog.DatasetName]bool{}
	for _, site := range reports {
		for _, name := range cmp.Or(site.Status, new(api.SiteStatus)).MisplacedIn {
			found.Misplaced[catalog.DatasetName{Host: name[0], Dataset: name[1]}] = true
		}
		switch {
		case !counted[site.Name]:
			found.Away = append(found.Away, site.Name)
		case site.Status.Storage.RefusesCopies:
			found.Full = append(found.Full, site.Name)
		}
	}
	if ctx.Err() == nil { // A caller that gave up has not heard the sites out.
		s.survey.Store(&found)
	}
	return reports, found.Conditions
}

// Sites returns every member's own status, by name.
func (s *Service) Sites(ctx context.Context) []api.SiteReport { return s.askSites(ctx, sitePatience) }

// catchUp reads what the figures lack.
func (s *Service) catchUp() {
	s.Group.Look(func(r kv.Reader) {
		if !rebuild.IsReplaying(r) {
			s.figures.mu.Lock()
			defer s.figures.mu.Unlock()
			s.figures.update(r, clock.Now().UTC(), 0)
		}
	})
}

func (s *Service) judge(ctx context.Context, sites Conditions) (hosts *api.HostReport) {
	ctx, cancel := context.WithTimeout(ctx, nextNodeAfter)
	defer cancel()
	sites.Reader = rpc.Caller(ctx)
	sites.Unsaved, _ = s.Unsaved(ctx) // Without a leader no backup is running.
	s.Group.Look(func(r kv.Reader) {
		if s.Buckets != nil {
			sites.Buckets = slices.Collect(s.Buckets(r, "", clock.Now()))
		}
		hosts = s.figures.judge(r, clock.Now().UTC(), sites)
	})
	return hosts
}

// Run keeps the figures nearly up to date, and does the leader's work whenever this node leads, until ctx ends.
func (s *Service) Run(ctx context.Context) {
	defer s.panel.Close()
	var leading sync.WaitGroup
	defer leading.Wait()
	leading.Go(func() { s.noteSizes(ctx) })
	leading.Go(func() { s.tidyFailures(ctx) })
	follow.InTurns(ctx, func() {
		s.Group.Look(func(r kv.Reader) { s.figures.follow(r, clock.Now().UTC()) })
	})
}

func (s *Service) report(ctx context.Context, req *api.ReportRequest) (*api.ReportResponse, error) {
	var judged sync.WaitGroup
	judged.Go(func() { s.AwaitVerdicts(ctx) })
	resp, retired := s.reportAfter(ctx, judged.Wait), false
	s.Group.Look(func(r kv.Reader) { retired = s.Catalog.Mesh.LeftBehind(r) })
	if retired { // It counts its own copies, and the members do not.
		return nil, rpc.Errorf(rpc.Retired, "site %s is retired, so it can't report on the mesh: ask a member", s.Catalog.Site)
	}
	if !req.All {
		resp.Datasets = Troubled(&resp.HostReport)
	}
	return resp, nil
}

// Report asks the sites how they are, and then judges the hosts.
func (s *Service) Report(ctx context.Context) *api.ReportResponse {
	return s.reportAfter(ctx, func() {})
}

// reportAfter calls await between the two.
func (s *Service) reportAfter(ctx context.Context, await func()) *api.ReportResponse {
	reports, sites := s.surveySites(ctx)
	await()
	resp := &api.ReportResponse{Site: s.Catalog.Site, Sites: reports}
	for i := range resp.Sites {
		site := &resp.Sites[i]
		if site.State = stateOf(site.Status); site.State != api.SiteHealthy {
			resp.TroubledSites++
		}
		site.Status = site.Status.For(rpc.Caller(ctx))
	}
	resp.HostReport = *s.judge(ctx, sites)
	return resp
}

func stateOf(s *api.SiteStatus) api.SiteState {
	switch {
	case s == nil:
		return api.SiteSilent
	case s.Rebuilding:
		return api.SiteRebuilding
	case !s.Healthy:
		return api.SiteUnhealthy
	case s.Storage.Full || s.Storage.RefusesCopies:
		return api.SiteFull
	}
	return api.SiteHealthy
}
