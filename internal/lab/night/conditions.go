package night

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"meshvault/internal/lab/links"
)

// Conditions make the links less than steady and empty.
type Conditions struct {
	// EarlierRate and EarlierDelay multiply the standard mesh's rates and round trips on the earlier nights. Zero is one.
	EarlierRate, EarlierDelay float64
	// Competitors is how many CUBIC flows share each link into the last site.
	Competitors int
}

func (c Conditions) check(shaped bool) error {
	switch {
	case c.EarlierRate < 0 || c.EarlierDelay < 0 || c.Competitors < 0:
		return errors.New("--earlier-rate, --earlier-delay and --cubic can't be negative")
	case c.Competitors > 0 && !shaped:
		return errors.New("--cubic needs shaped links, so it can't work with --loopback")
	}
	return nil
}

func (c Conditions) shapeEarlier(s *links.Shape) {
	s.Mbit *= cmp.Or(c.EarlierRate, 1)
	s.RoundTrip = time.Duration(float64(s.RoundTrip) * cmp.Or(c.EarlierDelay, 1))
}

// compete starts the competitors, and returns a function that stops them and reports
// the share of their links that they have had since.
func (r *run) compete(ctx context.Context) (stop func() float64, err error) {
	last := len(r.Links) - 1
	flows, errs, began := make([]*links.Competitors, last), make([]error, last), time.Now()
	var starting sync.WaitGroup
	for from := range last {
		starting.Go(func() { flows[from], errs[from] = r.network.Compete(ctx, from, last, r.Competitors) })
	}
	starting.Wait()
	stop = func() float64 {
		var received, capacity float64
		for from, f := range flows {
			if f != nil {
				received += float64(f.Received())
				capacity += r.Links[from][last].BytesPerSecond() * time.Since(began).Seconds()
				f.Stop()
			}
		}
		return round(received / max(capacity, 1))
	}
	if err := errors.Join(errs...); err != nil {
		stop()
		return nil, err
	}
	return stop, nil
}
