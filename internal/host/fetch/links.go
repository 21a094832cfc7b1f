package fetch

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/rpc"
)

// Links knows how busy and how quick the links to the sites are. Restores that run at once share one.
// The zero value is ready.
type Links struct {
	mu    sync.Mutex
	known map[*client.Site]*link
}

// link is the way to one site.
type link struct {
	// distance returns the round trip to a distant site, and zero for the host's own. It is known once the site has answered.
	distance func() (roundTrip time.Duration, known bool)
	// greet makes the first contact with the site.
	greet func(context.Context)

	// Links.mu guards the rest. flying counts the requests on their way.
	flying int
	// stalled says that one has become overdue, and none has ended since.
	stalled bool
	// pace is by how much each request on the link has lately delayed the next. It is zero until one has ended.
	pace time.Duration
	// greeted is when greet was last called.
	greeted time.Time
}

const (
	// firstPace is assumed for a link that has carried nothing. It is a megabyte at about 100 Mbit/s, since new connections start slowly.
	firstPace = 80 * time.Millisecond
	// Each request that ends has a weight of one in paceMemory in its link's pace.
	paceMemory = 6
)

func (ls *Links) to(sites []*client.Site) []*link {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	if ls.known == nil {
		ls.known = map[*client.Site]*link{}
	}
	links := make([]*link, len(sites))
	for i, site := range sites {
		if ls.known[site] == nil {
			ls.known[site] = linkTo(site)
		}
		links[i] = ls.known[site]
	}
	return links
}

func linkTo(site *client.Site) *link {
	return &link{
		distance: func() (time.Duration, bool) { return site.Distance(), !site.LastServed().IsZero() },
		greet: func(ctx context.Context) {
			_, _ = client.Call(ctx, site, api.Ping, &rpc.Empty{}) // A site that does not answer stays unknown.
		},
	}
}

// Greet contacts the other sites if the first is distant, so that they are ready for a Stripe. It reads nothing and doesn't wait.
func (ls *Links) Greet(ctx context.Context, sites []*client.Site) {
	if sites[0].Distant() {
		for _, site := range sites {
			site.Widen(ctx, Width)
		}
		links := ls.to(sites)
		ls.mu.Lock()
		defer ls.mu.Unlock()
		greetAll(ctx, links)
	}
}

// greetAll contacts the sites that have never answered, unless that was tried lately. It needs Links.mu.
func greetAll(ctx context.Context, links []*link) {
	for _, l := range links {
		if _, known := l.distance(); !known && time.Since(l.greeted) > reviveAfter {
			l.greeted = time.Now()
			go l.greet(context.WithoutCancel(ctx)) // Later restores count on it, and the call has its own limit.
		}
	}
}

// expected returns how long a further request would take.
func (l *link) expected(roundTrip time.Duration) time.Duration {
	return roundTrip + time.Duration(l.flying+1)*cmp.Or(l.pace, firstPace)
}

// learn takes the time beyond a round trip of a request that was one of so many on the link.
func (l *link) learn(took time.Duration, among int) {
	pace := max(took/time.Duration(among), time.Microsecond)
	l.pace = cmp.Or(l.pace, pace)
	l.pace += (pace - l.pace) / paceMemory
}
