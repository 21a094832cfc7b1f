package night

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/meshvault/meshvault/test/lab/demand"
	"github.com/meshvault/meshvault/test/lab/links"
)

// Conditions make the links less than steady and empty.
type Conditions struct {
	// EarlierRate and EarlierDelay multiply the standard mesh's rates and round trips on the earlier nights. Zero is one.
	EarlierRate, EarlierDelay float64
	// Competitors is how many CUBIC flows share each link into the last site.
	Competitors int
	// SlowLink is empty, or two sites and the factor by which the rate between them falls for the
	// measured nights, as in 0-3=0.025. Zero cuts the link.
	SlowLink string
	// Spread is the time over which the hosts of a measured night start.
	Spread time.Duration
	// LargestFirst starts the hosts of a real night in the order that a site gives its agents, and not at random.
	LargestFirst bool
}

func (c Conditions) check(shaped bool) error {
	switch {
	case c.EarlierRate < 0 || c.EarlierDelay < 0 || c.Competitors < 0 || c.Spread < 0:
		return errors.New("--earlier-rate, --earlier-delay, --spread and --cubic can't be negative")
	case (c.Competitors > 0 || c.SlowLink != "") && !shaped:
		return errors.New("--cubic and --slow-link need shaped links, so they can't work with --loopback")
	}
	return nil
}

func (c Conditions) slowLink(sites int) (a, b int, factor float64, err error) {
	if c.SlowLink == "" {
		return 0, 0, 1, nil
	}
	if _, err := fmt.Sscanf(c.SlowLink+"\n", "%d-%d=%g\n", &a, &b, &factor); err != nil || a == b || min(a, b) < 0 || max(a, b) >= sites || !(factor >= 0) {
		return 0, 0, 0, fmt.Errorf("--slow-link can't be %q: give two sites below %d and a factor, as in 0-1=0.025", c.SlowLink, sites)
	}
	return a, b, factor, nil
}

// shapeMeasured gives the links the shapes of the measured nights.
func (r *run) shapeMeasured() error {
	a, b, factor, err := r.slowLink(len(r.Links))
	if err != nil {
		return err
	}
	r.Links = r.Links.With(func(from, to int, s *links.Shape) {
		if from == a && to == b || from == b && to == a {
			s.Mbit = max(s.Mbit*factor, 0.01) // A link that is cut adds next to nothing to the bounds.
		}
	})
	if factor == 0 && r.network != nil {
		r.network.Cut(a, b)
	}
	return r.reshape(r.Links)
}

func (c Conditions) shapeEarlier(s *links.Shape) {
	s.Mbit *= cmp.Or(c.EarlierRate, 1)
	s.RoundTrip = time.Duration(float64(s.RoundTrip) * cmp.Or(c.EarlierDelay, 1))
}

// compete starts the competitors, if there are any.
func (r *run) compete(ctx context.Context) (stop func(), err error) {
	if r.Competitors == 0 {
		return func() {}, nil
	}
	last := len(r.Links) - 1
	stops, errs := make([]func(), last), make([]error, last)
	var starting sync.WaitGroup
	for from := range last {
		starting.Go(func() { stops[from], errs[from] = r.network.Compete(ctx, from, last, r.Competitors) })
	}
	starting.Wait()
	stop = sync.OnceFunc(func() {
		for _, stop := range stops {
			if stop != nil {
				stop()
			}
		}
	})
	if err := errors.Join(errs...); err != nil {
		stop()
		return nil, err
	}
	return stop, nil
}

// ownShare returns the links with the rates that a night may claim: half of those that have competitors.
func (r *run) ownShare() links.Topology {
	return r.Links.With(func(_, to int, s *links.Shape) {
		if r.Competitors > 0 && to == len(r.Links)-1 {
			s.Mbit /= 2
		}
	})
}

// competitorShare returns the part of their links' rate that the competitors have had in some time.
func (r *run) competitorShare(traffic [][]links.Counters, took time.Duration) float64 {
	if r.Competitors == 0 {
		return 0
	}
	last := demand.Sites(1) << (len(r.Links) - 1)
	received := demand.SumInto(last, traffic, func(c links.Counters) int64 { return c.Other })
	return round(float64(received) / demand.SumInto(last, r.Links, links.Shape.BytesPerSecond) / took.Seconds())
}
