package replicate

import (
	"log/slog"
	"sync/atomic"
	"time"
)

// servedEvery spaces out the log's lines about the backlogs that a node serves.
const servedEvery = 30 * time.Second

// served counts what other sites have asked of this node for their backlogs, since it started.
// Sites that ask for a segment at about the same time share its encoding, so there should be fewer of those.
type served struct {
	plans, segments, encodings atomic.Int64
	// logged is when the counts last were, and requests their sum then.
	logged   time.Time
	requests int64
}

func (s *served) report(log *slog.Logger, now time.Time) {
	plans, segments := s.plans.Load(), s.segments.Load()
	if plans+segments > s.requests && now.Sub(s.logged) >= servedEvery {
		s.logged, s.requests = now, plans+segments
		log.Info("serving a backlog", "plans", plans, "segments", segments, "encodings", s.encodings.Load())
	}
}
