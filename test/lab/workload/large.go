package workload

import (
	"context"
	"os"
	"path/filepath"
)

// halvard is, at scale 100, a thousandth of Halvard Freight: 120 GB on 120 hosts,
// to which each night adds over 3 GB that no compression or delta can save.
func halvard(l *layout) {
	for _, h := range l.hosts("archive", 80, 0.2) {
		l.add(h, &spool{media{h.path("scans"), l.size(1120 * mb * h.share * (1 - l.cfg.Without)), l.size(30 * mb * h.share), l.size(5 * mb * h.share), l.fork()}})
	}
	for rank, h := range l.hosts("db", 10, 0.3) {
		l.add(h, &database{
			dir: h.path("db"), bytes: l.size(8 * mb * h.share), churn: 0.025, growth: 0.02, corpus: l.corpus, zip: dumpCompressor(true, rank),
		})
	}
	for _, h := range l.hosts("web", 10, 0.3) {
		l.add(h, &logs{h.path("log"), l.size(4 * mb * h.share), l.corpus})
	}
	for _, h := range l.hosts("dev", 20, 0.5) {
		l.add(h, l.tree(h, 1000*h.share, 0.03))
	}
}

// bulk is 96 equal hosts with 1 GB of incompressible data in all, and as much again each night.
func bulk(l *layout) {
	for _, h := range l.hosts("bulk", 96, 0) {
		size := l.size(1000 * mb * h.share)
		l.add(h, &media{h.path("video"), size, size, size / 4, l.fork()})
	}
}

// archives is 12 unequal hosts with 1 GB of incompressible data in all, which grows by 0.25% a night.
func archives(l *layout) {
	for _, h := range l.hosts("archive", 12, 0.7) {
		l.add(h, &media{h.path("scans"), l.size(1000 * mb * h.share), l.size(2.5 * mb * h.share), l.size(2.5 * mb * h.share), l.fork()})
	}
}

// A spool is media whose nightly files are deleted two nights later, so that expiry frees space.
type spool struct{ media }

func (s *spool) plan(n night) []task {
	tasks := s.media.plan(n)
	if n <= 2 {
		return tasks
	}
	return append(tasks, func(context.Context, *editor) error {
		return os.RemoveAll(filepath.Join(s.dir, (n - 2).date().Format("2006-01-02")))
	})
}
