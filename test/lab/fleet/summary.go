package fleet

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/meshvault/meshvault/test/lab/demand"
	"github.com/meshvault/meshvault/test/lab/links"
)

// Summary is what the records of all machines say together.
type Summary struct {
	Sites    []string   `json:"sites"`
	Nights   []Night    `json:"nights"`
	Restores []Restores `json:"restores"`
	// Failures has each step that failed, and each confirmed snapshot that
	// was not forgotten and that a watched site did not list in the end.
	Failures []string `json:"failures"`
}

// Night has a night's figures. Times are seconds from the start of its first backup.
type Night struct {
	Night      int       `json:"night"`
	Start      time.Time `json:"start"`
	Snapshots  int       `json:"snapshots"`
	FailedOver int       `json:"failed_over"`
	Bytes      int64     `json:"bytes"`
	Sent       int64     `json:"sent_bytes"` // from hosts to their sites
	LastCommit float64   `json:"last_commit_s"`
	Listed     []float64 `json:"listed_s"` // when each site listed the last snapshot, or -1 if it was not seen to
	Bound      float64   `json:"bound_s"`  // on the standard mesh
	// Lacked is the patch bytes that each site needed from the others.
	Lacked []int64 `json:"lacked_bytes"`
}

// Restores describes the equal restores of one night at one site.
type Restores struct {
	Site    string  `json:"site"`
	Night   int     `json:"night"`
	Count   int     `json:"count"`
	Bytes   int64   `json:"bytes"`
	Seconds float64 `json:"seconds"` // from the first start to the last end
}

type copyAt struct{ site, id string }

// Summarize judges the events of all machines.
func Summarize(sites []string, events []Event) *Summary {
	s := &Summary{Sites: sites}
	slices.SortStableFunc(events, func(a, b Event) int { return a.End.Compare(b.End) })
	first, lists, watched, forgotten := map[copyAt]time.Time{}, map[copyAt]bool{}, map[string]bool{}, map[string]bool{}
	saved, restored, needed := map[int][]Event{}, map[Restores][]Event{}, map[int]demand.Demand{}
	for _, e := range events {
		at := copyAt{e.Site, e.ID}
		switch {
		case e.Error != "":
			s.Failures = append(s.Failures, fmt.Sprintf("night %d, %s at %s, not %s: %s", e.Night, e.Host, e.Site, e.Kind, e.Error))
		case e.Kind == Made && e.Demand != nil:
			needed[e.Night] = needed[e.Night].Plus(*e.Demand)
		case e.Kind == Saved:
			saved[e.Night] = append(saved[e.Night], e)
		case e.Kind == Restored:
			key := Restores{Site: e.Site, Night: e.Night}
			restored[key] = append(restored[key], e)
		case e.Kind == Forgot:
			forgotten[e.ID] = true
		case e.Kind == Listed:
			first[at], lists[at], watched[e.Site] = cmp.Or(first[at], e.End), true, true
		case e.Kind == Unlisted:
			lists[at] = false
		}
	}
	for _, number := range slices.Sorted(maps.Keys(saved)) {
		s.Nights = append(s.Nights, summarizeNight(sites, saved[number], needed[number], first))
		for _, e := range saved[number] {
			for _, site := range sites {
				if watched[site] && !lists[copyAt{site, e.ID}] && !forgotten[e.ID] {
					s.Failures = append(s.Failures, fmt.Sprintf("night %d, %s: %s does not list %s", number, e.Host, site, e.ID))
				}
			}
		}
	}
	for r, all := range restored {
		r.Count, r.Seconds = len(all), all[len(all)-1].End.Sub(start(all)).Seconds()
		for _, e := range all {
			r.Bytes += e.Bytes
		}
		s.Restores = append(s.Restores, r)
	}
	slices.SortFunc(s.Restores, func(a, b Restores) int { return cmp.Or(a.Night-b.Night, cmp.Compare(a.Site, b.Site)) })
	return s
}

func start(events []Event) time.Time {
	return slices.MinFunc(events, func(a, b Event) int { return a.Start.Compare(b.Start) }).Start
}

func summarizeNight(sites []string, saved []Event, needed demand.Demand, listed map[copyAt]time.Time) Night {
	n := Night{
		Night: saved[0].Night, Start: start(saved), Snapshots: len(saved), Bound: needed.Bound(links.Standard(len(sites))),
		Listed: make([]float64, len(sites)), Lacked: make([]int64, len(sites)),
	}
	for _, e := range saved {
		n.Bytes, n.Sent, n.LastCommit = n.Bytes+e.Bytes, n.Sent+e.Sent, e.End.Sub(n.Start).Seconds()
		if e.Site != e.Home {
			n.FailedOver++
		}
	}
	for i, site := range sites {
		n.Lacked[i] = needed.Outside(1 << i)
		for _, e := range saved {
			at, seen := listed[copyAt{site, e.ID}]
			if !seen {
				n.Listed[i] = -1
				break
			}
			n.Listed[i] = max(n.Listed[i], at.Sub(n.Start).Seconds())
		}
	}
	return n
}

// String returns the summary for a terminal.
func (s *Summary) String() string {
	var b strings.Builder
	gb := func(n int64) float64 { return float64(n) / 1e9 }
	fmt.Fprintf(&b, "night  start (UTC)  snapshots  failed over  logical GB  sent GB  committed s  bound s  listed s at %s\n", strings.Join(s.Sites, ", "))
	for _, n := range s.Nights {
		fmt.Fprintf(&b, "%5d  %-11s  %9d  %11d  %10.1f  %7.2f  %11.1f  %7.1f  %.1f\n", n.Night, n.Start.UTC().Format("15:04:05.0"),
			n.Snapshots, n.FailedOver, gb(n.Bytes), gb(n.Sent), n.LastCommit, n.Bound, n.Listed)
	}
	for _, r := range s.Restores {
		fmt.Fprintf(&b, "night %d at %s: %d equal restores, %.1f GB in %.1f s\n", r.Night, r.Site, r.Count, gb(r.Bytes), r.Seconds)
	}
	for _, failure := range s.Failures[:min(20, len(s.Failures))] {
		fmt.Fprintln(&b, failure)
	}
	fmt.Fprintf(&b, "%d failures\n", len(s.Failures))
	return b.String()
}
