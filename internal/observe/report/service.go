package report

import (
	"context"
	"sync"
	"time"

	"meshvault/internal/api"
	"meshvault/internal/clock"
	"meshvault/internal/mesh/catalog"
	"meshvault/internal/mesh/gossip"
	"meshvault/internal/observe/status"
	"meshvault/internal/rpc"
	"meshvault/internal/site/consensus"
	"meshvault/internal/site/kv"
	"meshvault/internal/trust"
)

// Config is what a node's report is made from.
type Config struct {
	Catalog *catalog.Catalog
	// Group must know Commands.
	Group       *consensus.Group
	Gossip      *gossip.Gossip
	Status      *status.Reporter
	Mux         *rpc.Mux
	Credentials *trust.Credentials
	// StoredBytes returns the site's compressed data, before coding.
	StoredBytes func() uint64
}

// Service is one node's view of the hosts and the sites.
type Service struct {
	Config

	// mu is held while a survey is made, so that many readers cost one.
	mu     sync.Mutex
	survey *api.HostSurvey
	begun  time.Time // when survey's state was read
}

// Commands returns what the Raft group must know to apply.
func Commands(cat *catalog.Catalog) []consensus.AnyCommand {
	return []consensus.AnyCommand{expectCommand(cat), sampleCommand}
}

// New serves the report on config.Mux.
func New(config Config) *Service {
	s := &Service{Config: config}
	api.Report.Handle(s.Mux, gossip.WithCatalog(s.Gossip, s.report))
	api.Expect.Handle(s.Mux, func(ctx context.Context, e *api.Expectation) (*rpc.Empty, error) {
		return expectCommand(s.Catalog).Propose(ctx, s.Group, e)
	})
	api.Expectations.Handle(s.Mux, func(ctx context.Context, _ *rpc.Empty) (all *[]api.Expectation, err error) {
		if _, err = s.Group.Barrier(ctx); err == nil {
			s.Group.Look(func(r kv.Reader) { all = new([]api.Expectation(loadExpectations(s.Catalog, r))) })
		}
		return all, err
	})
	askStatus.Handle(s.Mux, func(ctx context.Context, _ *rpc.Empty) (*api.SiteStatus, error) { return s.Status.Report(ctx), nil })
	return s
}

// Hosts returns a survey of this node's state as it was at most maxAge before
// the call. Callers share it, and must not change it.
func (s *Service) Hosts(maxAge time.Duration) *api.HostSurvey {
	oldest := time.Now().Add(-maxAge)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.survey == nil || s.begun.Before(oldest) {
		s.begun = time.Now()
		s.Group.Look(func(r kv.Reader) { s.survey = Survey(s.Catalog, r, clock.Now().UTC()) })
	}
	return s.survey
}

func (s *Service) report(ctx context.Context, req *api.ReportRequest) (*api.ReportResponse, error) {
	resp := s.Report(ctx, 0)
	if !req.All {
		resp.Datasets = Troubled(&resp.HostSurvey)
	}
	return resp, nil
}

// Report surveys the hosts, as Hosts does, while it asks the sites how they are.
func (s *Service) Report(ctx context.Context, maxAge time.Duration) *api.ReportResponse {
	resp := &api.ReportResponse{Site: s.Catalog.Site}
	var asking sync.WaitGroup
	asking.Go(func() { resp.Sites = s.sites(ctx) })
	resp.HostSurvey = *s.Hosts(maxAge)
	asking.Wait()
	return resp
}
