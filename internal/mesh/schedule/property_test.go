package schedule

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"
)

// recount fails unless every running total equals the sum over the jobs.
func recount(t *rapid.T, s *Scheduler[int]) {
	var all tally
	for _, j := range s.jobs {
		if j.via == nil {
			all[j.band] += j.Size
		}
	}
	if all != s.waiting {
		t.Fatalf("%v wait, and %v are counted", all, s.waiting)
	}
	for _, l := range s.links {
		var waiting, load tally
		owed, flying := int64(0), 0
		for _, j := range s.jobs {
			if j.via == l {
				load[j.flight.band] += j.flight.size
				flying++
			}
			if slices.Contains(j.holders, l.Site) {
				if owed += int64(j.Size); j.via == nil {
					waiting[j.band] += j.Size
				}
			}
		}
		if waiting != l.waiting || load != l.load || owed != l.owed || flying != len(l.flying) {
			t.Fatalf("link %s counts %v waiting, %v in %d flying and %d owed; it has %v, %v in %d, and %d",
				l.Site, l.waiting, l.load, len(l.flying), l.owed, waiting, load, flying, owed)
		}
		if p := l.Patience(); len(l.flying) <= 4 && (p <= 0 || p > time.Hour) {
			t.Fatalf("link %s would wait %v for one of %d segments", l.Site, p, len(l.flying))
		}
	}
}

func TestTalliesHoldAndEveryHeldJobStarts(t *testing.T) {
	keys, sites := rapid.IntRange(0, 11), rapid.SampledFrom([]string{"a", "b", "c"})
	anyBand, sizes := rapid.SampledFrom([]Band{Urgent, Fresh, Newest, Backlog}), rapid.SampledFrom([]int{0, 1, 300, 64 << 10, segment})
	caps := rapid.SampledFrom([]float64{0, 1e5, 1e7})
	rapid.Check(t, func(t *rapid.T) {
		s, now, flows := New[int](1), epoch, []*Flow{{}, {Yield: Exact()}, {Depth: 3}}
		held, flying := map[int][]string{}, map[int]bool{} // by key; held has every job
		next := func() bool {
			key, site, ok := s.Next(now)
			if ok && (flying[key] || !slices.Contains(held[key], site) || now.Before(s.Link(site).restUntil)) {
				t.Fatalf("job %d started from %s, which it must not", key, site)
			}
			if ok {
				flying[key] = true
			}
			return ok
		}
		forget := func(key int) { delete(held, key); delete(flying, key) }
		t.Repeat(map[string]func(*rapid.T){
			"": func(t *rapid.T) { recount(t, s) },
			"add": func(t *rapid.T) {
				key := keys.Draw(t, "key")
				s.Add(now, key, sizes.Draw(t, "size"), anyBand.Draw(t, "band"), rapid.SampledFrom(flows).Draw(t, "flow"))
				held[key] = slices.Clip(held[key])
			},
			"held": func(t *rapid.T) {
				site := sites.Draw(t, "site")
				for key := range keys.Draw(t, "below") {
					if s.Held(key, site); s.jobs[key] != nil {
						held[key] = append(held[key], site)
					}
				}
			},
			"coming":  func(t *rapid.T) { s.Coming(keys.Draw(t, "key"), sites.Draw(t, "site")) },
			"promote": func(t *rapid.T) { s.Promote(keys.Draw(t, "key"), anyBand.Draw(t, "band")) },
			"next":    func(*rapid.T) { next() },
			"done": func(t *rapid.T) {
				for key := range keys.Draw(t, "below") {
					if s.Done(now, key, sizes.Draw(t, "moved")); flying[key] {
						forget(key)
					}
				}
			},
			"retry":  func(t *rapid.T) { key := keys.Draw(t, "key"); s.Retry(key); delete(flying, key) },
			"remove": func(t *rapid.T) { key := keys.Draw(t, "key"); s.Remove(key); forget(key) },
			"wait": func(t *rapid.T) {
				now = now.Add(time.Duration(rapid.IntRange(1, 5000).Draw(t, "ms")) * time.Millisecond)
			},
			"tune": func(t *rapid.T) {
				l := s.Link(sites.Draw(t, "site"))
				l.SetTrip(time.Duration(rapid.IntRange(0, 300).Draw(t, "trip")) * time.Millisecond)
				l.Rest(now.Add(time.Second))
				l.Cap(caps.Draw(t, "link cap"))
				s.Cap(caps.Draw(t, "site cap"))
			},
		})
		for range 1000 {
			for now = now.Add(time.Second); next(); {
				recount(t, s)
			}
			for key := range flying {
				s.Done(now, key, segment)
				forget(key)
			}
		}
		if len(s.aside) > 0 {
			t.Fatalf("%d flows still have jobs aside", len(s.aside))
		}
		for key, holders := range held {
			if len(holders) > 0 {
				t.Fatalf("job %d never started", key)
			}
		}
	})
}
