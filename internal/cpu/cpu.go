// Package cpu schedules a node's long computations, so that its own hosts' backups go
// before those of other sites, and the calls that only pass bytes on wait for neither.
package cpu

import (
	"runtime"
	"sync"

	"golang.org/x/sync/errgroup"
)

// Origin says where blocks were backed up.
type Origin bool

// The origins: this site's own hosts, and other sites. Upkeep ranks with those.
const (
	Local  Origin = false
	Remote Origin = true
)

func (o Origin) String() string {
	if o == Local {
		return "local"
	}
	return "remote"
}

// MuchWork is the plain bytes from which compressing or expanding them waits its turn.
const MuchWork = 256 << 10

// remoteEvery says how often Remote work gets a processor that Local work also waits for.
const remoteEvery = 8

// Scheduler hands out turns at long computations. Work on the site's own backups
// goes first: hosts, links and every other site wait for it, while what has come
// from other sites is safe elsewhere, and can fill the time in which those do their part.
type Scheduler struct {
	count int

	mu   sync.Mutex
	busy int
	// local and remote are the calls that wait, in order.
	local, remote []chan struct{}
	// passed counts the turns that have gone to local since one went to remote.
	passed int
}

// NewScheduler leaves some of the node's processors to the calls that only pass
// bytes on. Those keep the links and disks busy, and would otherwise wait behind
// compression at each of their many steps.
func NewScheduler() *Scheduler {
	all := runtime.GOMAXPROCS(0)
	return &Scheduler{count: max(all/2, all-3, 1)}
}

// enter returns a channel that is closed once it is the caller's turn.
func (s *Scheduler) enter(from Origin) <-chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	turn := make(chan struct{})
	switch {
	case s.busy < s.count:
		s.busy++
		close(turn)
	case from == Local:
		s.local = append(s.local, turn)
	default:
		s.remote = append(s.remote, turn)
	}
	return turn
}

func (s *Scheduler) leave() {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case len(s.local) > 0 && (len(s.remote) == 0 || s.passed < remoteEvery-1):
		close(s.local[0])
		s.local, s.passed = s.local[1:], s.passed+1
	case len(s.remote) > 0:
		close(s.remote[0])
		s.remote, s.passed = s.remote[1:], 0
	default:
		s.busy--
	}
}

// Compute runs work, which compresses, expands or patches about that many bytes,
// once a processor is free for it. It must wait for nothing else.
func (s *Scheduler) Compute(from Origin, bytes int, work func()) {
	if bytes >= MuchWork {
		<-s.enter(from)
		defer s.leave()
	}
	work()
}

// InParallel runs work for each number below n, which come to that many bytes, on a few processors.
func (s *Scheduler) InParallel(from Origin, n, bytes int, work func(i int) error) error {
	workers := min(n, s.count, 4)
	share := func(w int) (err error) {
		s.Compute(from, bytes/workers, func() {
			for i := w; i < n && err == nil; i += workers {
				err = work(i)
			}
		})
		return err
	}
	if workers == 1 {
		return share(0)
	}
	var g errgroup.Group
	for w := range workers {
		g.Go(func() error { return share(w) })
	}
	return g.Wait()
}
