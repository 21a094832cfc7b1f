package fleet

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/admin/jobs"
	"github.com/meshvault/meshvault/internal/clock"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/timetable"
)

// placesLife is how long an order of the hosts is used. One that it lacks is new, and so goes first.
const placesLife = 10 * time.Minute

// places has each host's turn in each of its jobs.
type places struct {
	mu     sync.Mutex
	book   *jobs.Book
	made   time.Time
	byHost map[string]map[string]timetable.Place
}

// placesOf returns a map that nobody changes.
func (s *Service) placesOf(book *jobs.Book, host string) map[string]timetable.Place {
	p := &s.places
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(book.Names()) > 0 && (p.book != book && p.book != s.current() || time.Since(p.made) > placesLife) {
		p.book, p.byHost = s.current(), nil
		usual := map[string]uint64{}
		s.Group.Look(func(r kv.Reader) {
			for _, u := range s.Usage.Measure(s.Catalog, r, clock.Now(), nil) {
				usual[u.Host] = cmp.Or(u.UsualBytes, u.AddedBytes)
			}
		})
		hosts := s.hostsWith(func(string) bool { return true })
		mostFirst(hosts, usual)
		p.byHost, p.made = placesIn(p.book, hosts), time.Now()
	}
	return p.byHost[host]
}

// mostFirst puts the hosts with the most to send first, and before them those that have yet to send anything.
func mostFirst(hosts []string, usual map[string]uint64) {
	size := func(host string) uint64 {
		if bytes, known := usual[host]; known {
			return bytes
		}
		return ^uint64(0)
	}
	slices.SortStableFunc(hosts, func(a, b string) int { return cmp.Compare(size(b), size(a)) })
}

func placesIn(book *jobs.Book, hosts []string) map[string]map[string]timetable.Place {
	byHost := make(map[string]map[string]timetable.Place, len(hosts))
	for _, name := range book.Names() {
		members := slices.DeleteFunc(slices.Clone(hosts), func(host string) bool {
			j := book.Job(host, name)
			return j == nil || j.Period() == 0
		})
		for rank, host := range members {
			if byHost[host] == nil {
				byHost[host] = map[string]timetable.Place{}
			}
			byHost[host][name] = timetable.Place{Rank: rank, Hosts: len(members)}
		}
	}
	return byHost
}
