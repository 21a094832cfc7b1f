package store

import (
	"runtime"

	"golang.org/x/sync/errgroup"
)

// muchWork is the plain bytes from which compressing or expanding them waits its turn.
const muchWork = 256 << 10

// newProcessors leaves some of the node's processors to the calls that only pass
// bytes on. Those keep the links and disks busy, and would otherwise wait behind
// compression at each of their many steps.
func newProcessors() chan struct{} {
	all := runtime.GOMAXPROCS(0)
	return make(chan struct{}, max(all/2, all-3, 1))
}

// Compute runs work, which compresses, expands or patches about that many bytes,
// once a processor is free for it. It must wait for nothing else.
func (s *Store) Compute(bytes int, work func()) {
	if bytes >= muchWork {
		s.processors <- struct{}{}
		defer func() { <-s.processors }()
	}
	work()
}

// inParallel runs work for each number below n, which come to that many bytes, on a few processors.
func (s *Store) inParallel(n, bytes int, work func(i int) error) error {
	workers := min(n, cap(s.processors), 4)
	share := func(w int) (err error) {
		s.Compute(bytes/workers, func() {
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
