package drill

import (
	"context"
	"fmt"
	"time"

	"github.com/meshvault/meshvault/test/lab/checker"
)

// sever cuts links for long enough that sites expire, collect and commit apart.
func (l *lane) sever(ctx context.Context, e checker.Event, cut func()) error {
	return l.take(ctx, step{
		Event:  e,
		hold:   between(l.rng, 2*time.Second, min(15*time.Second, 3*time.Second+l.Duration/4)),
		strike: func() error { cut(); return nil },
		undo:   func() error { l.network.Heal(); return nil },
	})
}

func linkCut(format string, args ...any) checker.Event {
	return checker.Event{Effect: checker.LinkCut, Target: fmt.Sprintf(format, args...)}
}

func (l *lane) cut(ctx context.Context) error {
	p := l.rng.Perm(len(l.sites))
	return l.sever(ctx, linkCut("%s and %s", l.sites[p[0]], l.sites[p[1]]), func() { l.network.Cut(p[0], p[1]) })
}

// cutOneWay loses what one site sends to one other, or to several.
func (l *lane) cutOneWay(ctx context.Context) error {
	p := l.rng.Perm(len(l.sites))
	from, to := p[0], p[1:2+l.rng.IntN(len(p)-1)]
	return l.sever(ctx, linkCut("%s to %v", l.sites[from], l.names(to)), func() {
		for _, site := range to {
			l.network.CutOneWay(from, site)
		}
	})
}

func (l *lane) isolate(ctx context.Context) error {
	site := l.rng.IntN(len(l.sites))
	return l.sever(ctx, checker.Event{Effect: checker.Isolated, Site: l.sites[site]}, func() { l.network.Partition(site) })
}

func (l *lane) split(ctx context.Context) error {
	side := l.rng.Perm(len(l.sites))[:len(l.sites)/2]
	return l.sever(ctx, linkCut("%v from the rest", l.names(side)), func() { l.network.Partition(side...) })
}

func (l *lane) names(sites []int) (names []string) {
	for _, site := range sites {
		names = append(names, l.sites[site])
	}
	return names
}
