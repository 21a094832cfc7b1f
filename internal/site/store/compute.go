package store

import (
	"runtime"
	"sync"

	"golang.org/x/sync/errgroup"
)

// Origin says where blocks were backed up.
type Origin bool

// The origins: this site's own hosts, and other sites.
const (
	Here Origin = false
	Afar Origin = true
)

// MuchWork is the plain bytes from which compressing or expanding them waits its turn.
const MuchWork = 256 << 10

// afarEvery says how often work from Afar gets a processor that work from Here also waits for.
const afarEvery = 8

// processors hands out turns at long computations. Work on the site's own backups
// goes first: hosts, links and every other site wait for it, while what has come
// from Afar is safe elsewhere, and can fill the time in which those do their part.
type processors struct {
	count int

	mu   sync.Mutex
	busy int
	// here and afar are the calls that wait, in order.
	here, afar []chan struct{}
	// passed counts the turns that have gone to here since one went to afar.
	passed int
}

// newProcessors leaves some of the node's processors to the calls that only pass
// bytes on. Those keep the links and disks busy, and would otherwise wait behind
// compression at each of their many steps.
func newProcessors() *processors {
	all := runtime.GOMAXPROCS(0)
	return &processors{count: max(all/2, all-3, 1)}
}

// enter returns a channel that is closed once it is the caller's turn.
func (p *processors) enter(from Origin) <-chan struct{} {
	p.mu.Lock()
	defer p.mu.Unlock()
	turn := make(chan struct{})
	switch {
	case p.busy < p.count:
		p.busy++
		close(turn)
	case from == Here:
		p.here = append(p.here, turn)
	default:
		p.afar = append(p.afar, turn)
	}
	return turn
}

func (p *processors) leave() {
	p.mu.Lock()
	defer p.mu.Unlock()
	switch {
	case len(p.here) > 0 && (len(p.afar) == 0 || p.passed < afarEvery-1):
		close(p.here[0])
		p.here, p.passed = p.here[1:], p.passed+1
	case len(p.afar) > 0:
		close(p.afar[0])
		p.afar, p.passed = p.afar[1:], 0
	default:
		p.busy--
	}
}

// Compute runs work, which compresses, expands or patches about that many bytes,
// once a processor is free for it. It must wait for nothing else.
func (s *Store) Compute(from Origin, bytes int, work func()) {
	if bytes >= MuchWork {
		<-s.processors.enter(from)
		defer s.processors.leave()
	}
	work()
}

// inParallel runs work for each number below n, which come to that many bytes, on a few processors.
func (s *Store) inParallel(from Origin, n, bytes int, work func(i int) error) error {
	workers := min(n, s.processors.count, 4)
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

// plainSize returns the size of the chunks that are wanted of frames.
func plainSize(frames []*frame) (bytes int) {
	for _, f := range frames {
		for _, w := range f.wants {
			bytes += int(w.Size)
		}
	}
	return bytes
}
