package client

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/text"
)

// A site is silent if no byte has come from any of its nodes for Timing.Silence while calls waited. Two things look alike, and are ruled out:
//
//   - A crowd keeps handshakes waiting. But its nodes accept connections, and send heartbeats for each request that has got through.
//   - This host's own line may be full or down. But then no other site answers either.
//
// See journal/failed-nodes-and-clients.md.

// quiet is a time in which nothing has come from the site. Site.mu guards it.
type quiet struct {
	since time.Time
	// noted is when a call was last found waiting.
	noted time.Time
	// sent says that a request has gone unanswered on an open connection.
	sent bool
	// witnessed is when another site was first found to have answered meanwhile.
	witnessed time.Time
}

func (q *quiet) reason(accepts bool) error {
	detail := "it takes no connection"
	if accepts {
		detail = "its nodes take connections but seem paused"
	}
	return fmt.Errorf("nothing has come from it for %s, and %s", text.Elapsed(time.Since(q.since).Round(time.Second)), detail)
}

// latest returns the latest of a time that the client has for each node. The caller holds s.mu.
func (s *Site) latest(of func(addr string) time.Time) (last time.Time) {
	for _, n := range s.nodes {
		if at := of(n.addr); at.After(last) {
			last = at
		}
	}
	return last
}

// isQuiet tells a waiting call whether s.quiet still lasts. It also ends if no call has asked for long. The caller holds s.mu.
func (s *Site) isQuiet() bool {
	if time.Since(s.quiet.noted) > s.Timing.Silence+s.allowance() || s.latest(s.rpc.Heard).After(s.quiet.since) {
		return false
	}
	s.quiet.noted = time.Now()
	return true
}

// takesNoConnection reports whether the site is quiet, and has accepted none meanwhile. The caller holds s.mu.
func (s *Site) takesNoConnection() bool {
	return s.isQuiet() && !s.latest(s.rpc.Accepted).After(s.quiet.since)
}

// noteUnanswered notes that an attempt which began at that time has stalled or failed.
func (s *Site) noteUnanswered(began time.Time, sent bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.isQuiet() {
		s.quiet = quiet{since: slices.MaxFunc([]time.Time{began, s.latest(s.rpc.Heard)}, time.Time.Compare)}
	}
	s.quiet.noted, s.quiet.sent = time.Now(), s.quiet.sent || sent
}

// seemsSilent reports whether half of the time has passed in which the site may be quiet. It then pings all nodes, since some may be well.
func (s *Site) seemsSilent() (since time.Time, limit time.Duration, seems bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.isQuiet() {
		return since, 0, false
	}
	since, limit = s.quiet.since, s.Timing.Silence+s.allowance()
	if time.Since(since) < limit/2 || !s.quiet.sent && !s.takesNoConnection() {
		return since, 0, false
	}
	for _, n := range s.nodes {
		s.ping(n)
	}
	return since, limit, true
}

// silent returns an error if the site is. A call that is in trouble asks often.
func (s *Site) silent(ctx context.Context) error {
	since, limit, seems := s.seemsSilent()
	if !seems || !slices.ContainsFunc(able(ctx, s.Others), func(other *Site) bool { return other.servedSince(since.Add(limit / 2)) }) {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.isQuiet() || !s.quiet.since.Equal(since) {
		return nil
	}
	if s.quiet.witnessed.IsZero() {
		s.quiet.witnessed = time.Now()
	}
	// If this host's line has only just come back, the site needs a moment to answer too.
	if time.Since(since) < limit || time.Since(s.quiet.witnessed) < limit/4 {
		return nil
	}
	return s.quiet.reason(!s.takesNoConnection())
}

// servedSince reports whether a node has served a call, or said that it could, after that time. If not, it pings one more node.
func (s *Site) servedSince(since time.Time) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.lastReady.After(since) {
		return true
	}
	if time.Since(s.lastAsked) > s.Timing.Stall/2 {
		s.lastAsked, s.turn = time.Now(), s.turn+1
		s.ping(s.nodes[s.turn%len(s.nodes)])
	}
	return false
}
