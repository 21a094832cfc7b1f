package fleet

import (
	"context"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/admin/jobs"
	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/wait"
)

// An agent may have a change of a job that this site lacks. Mostly the site is behind. But the change may also have been lost with
// the site that made it, and the host would then for ever run another job than the one that operators see.
// It is lost if this site has since heard all that every other has, and still lacks it.

// levelPatience is how long the other sites may take to answer, and levelPause the least time until they are asked again.
const levelPatience, levelPause = 10 * time.Second, 5 * time.Second

// counted returns an agent's jobs without the revisions that are lost. level must have been read before book.
func (s *Service) counted(book *jobs.Book, level *time.Time, name string, held []api.AgentJob) []api.AgentJob {
	ahead := func(j api.AgentJob) bool { return j.Revision > book.Revision(j.Name) && book.Job(name, j.Name) != nil }
	if !slices.ContainsFunc(held, ahead) {
		return held
	}
	var sum uint64
	rest := slices.DeleteFunc(slices.Clone(held), ahead)
	for _, j := range held {
		sum += j.Revision
	}
	lost := false
	s.board.with(name, func(h *host) {
		if h.ahead != sum {
			h.ahead, h.aheadSince = sum, time.Now()
		}
		lost = level != nil && level.After(h.aheadSince)
	})
	if lost {
		return rest
	}
	wait.Wake(s.behind)
	return held
}

// drawLevel fetches all records of the other sites whenever an agent is ahead of this one.
func (s *Service) drawLevel(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.behind:
		}
		began := time.Now()
		var sites []string
		s.Group.Look(func(r kv.Reader) {
			for _, m := range s.otherSites(r) {
				sites = append(sites, m.Name)
			}
		})
		heard := s.Gossip.Confirm(ctx, sites, levelPatience)
		if _, err := s.Group.Barrier(ctx); err == nil && !slices.ContainsFunc(sites, func(site string) bool { return !heard[site] }) {
			s.current()
			s.level.Store(&began)
			s.board.wakeAll()
		}
		wait.Sleep(ctx, levelPause)
	}
}
