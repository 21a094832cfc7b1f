//go:build linux

package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"maps"
	"math"
	"os"
	"slices"
	"strings"

	"github.com/meshvault/meshvault/test/lab/links"
)

// finishedShare of a phase's entries of the log must be applied for a node to have finished. The log never quite rests.
const finishedShare = 0.99

// timeline has a run's events in the order of their times. Those of machines and sites are by name.
type timeline struct {
	phases          []event
	machines, sites map[string][]event
}

// tableCommand says where the time of a mesh that is apart has gone.
func tableCommand(out io.Writer, flags *flag.FlagSet, args []string) error {
	from := flags.Float64("from", 0, "in place of the phases, describe the time from these Unix `seconds`")
	to := flags.Float64("to", math.Inf(1), "until these Unix `seconds`")
	if err := flags.Parse(args); err != nil {
		return err
	}
	t, err := readTimeline(flags.Args())
	if err != nil {
		return err
	}
	if len(t.sites) == 0 {
		return errors.New("table needs a kit's timeline.jsonl, and the nodes' samples")
	}
	if *from > 0 {
		t.phases = []event{{At: *to, Phase: &phase{Name: "span", Began: *from}}}
	}
	var text strings.Builder
	for _, e := range t.phases {
		t.describe(&text, e.Phase, e.At)
	}
	_, err = io.WriteString(out, text.String())
	return err
}

func readTimeline(files []string) (*timeline, error) {
	var events []event
	for _, name := range files {
		text, err := os.ReadFile(name)
		if err != nil {
			return nil, err
		}
		for line := range strings.Lines(string(text)) {
			var e event
			if err := json.Unmarshal([]byte(line), &e); err != nil {
				return nil, fmt.Errorf("%s: %w", name, err)
			}
			events = append(events, e)
		}
	}
	slices.SortStableFunc(events, func(a, b event) int { return cmp.Compare(a.At, b.At) })
	t := &timeline{machines: map[string][]event{}, sites: map[string][]event{}}
	for _, e := range events {
		switch {
		case e.Machine != nil:
			t.machines[e.Machine.Name] = append(t.machines[e.Machine.Name], e)
		case e.Site != nil:
			t.sites[e.Site.Name] = append(t.sites[e.Site.Name], e)
		case e.Phase != nil:
			t.phases = append(t.phases, e)
		}
	}
	return t, nil
}

// during returns the events of a span, and the nearest one on each side.
func during(events []event, from, to float64) []event {
	after := func(at float64) int {
		i, _ := slices.BinarySearchFunc(events, at, func(e event, at float64) int { return cmp.Compare(e.At, at) })
		return i
	}
	return events[max(after(from)-1, 0):min(after(to)+1, len(events))]
}

func (t *timeline) describe(text *strings.Builder, p *phase, end float64) {
	fmt.Fprintf(text, "%s: %.0f s from %.0f\n", p.Name, end-p.Began, p.Began)
	if len(p.Committed) > 0 {
		fmt.Fprintf(text, "  half, 90%% and all of the hosts had committed after %.1f s; a commit's p50 and p99 were %.2f s\n", p.Committed, p.Commits)
	}
	finished := t.finished(p.Began, end)
	if len(finished) == 0 {
		return
	}
	nodes := slices.Sorted(maps.Keys(finished))
	slices.SortStableFunc(nodes, func(a, b string) int { return cmp.Compare(finished[a], finished[b]) })
	half, most, last := nodes[(len(nodes)-1)/2], nodes[(len(nodes)*9-1)/10], nodes[len(nodes)-1]
	fmt.Fprintf(text, "  half, 90%% and all of the nodes had finished after [%.0f %.0f %.0f] s, and the last was %s\n", finished[half], finished[most], finished[last], last)
	end = p.Began + finished[most]
	for site, name := range siteNames[:writingSites] {
		fmt.Fprintf(text, "  %-9s %s\n            %s\n", name, t.shares(name, p.Began, end), t.waits(site, p.Began, end))
	}
	fmt.Fprintf(text, "  %-9s %s\n", hostsMachine, t.shares(hostsMachine, p.Began, end))
}

// finished returns the seconds after which each node had applied a span's entries.
func (t *timeline) finished(from, to float64) map[string]float64 {
	seconds := map[string]float64{}
	for _, all := range t.sites {
		samples := during(all, from, to)
		position := func(e event) float64 { return float64(slices.Max(slices.Collect(maps.Values(e.Site.Applied)))) }
		first, last := position(samples[0]), position(samples[len(samples)-1])
		for node := range samples[0].Site.Applied {
			later := during(all, from, math.Inf(1))
			i := slices.IndexFunc(later, func(e event) bool { return float64(e.Site.Applied[node]) >= first+finishedShare*(last-first) })
			if seconds[node] = math.Inf(1); i >= 0 {
				seconds[node] = max(later[i].At-from, 0)
			}
		}
	}
	return seconds
}

// shares says what the processors of the machines whose names begin alike did during a span.
func (t *timeline) shares(prefix string, from, to float64) string {
	var all machineSample
	var busiest string
	var mostBusy float64
	for name, events := range t.machines {
		if !strings.HasPrefix(name, prefix) {
			continue
		}
		var one machineSample
		samples := during(events, from, to)
		for i := 1; i < len(samples); i++ {
			one.gain(samples[i-1].Machine, samples[i].Machine)
			all.gain(samples[i-1].Machine, samples[i].Machine)
		}
		if busy := (one.Busy + one.Stolen) / one.total(); busy > mostBusy {
			busiest, mostBusy = name, busy
		}
	}
	percent := func(seconds float64) float64 { return 100 * seconds / all.total() }
	return fmt.Sprintf("own work %.0f%% (%.0f s), network and other programs %.0f%%, disk %.0f%%, stolen %.0f%%, idle %.0f%%; busiest %s, %.0f%%; sent %.0f MB; most memory %.0f MB; elections %d",
		percent(all.Own), all.Own, percent(max(all.Busy-all.Own, 0)), percent(all.Disk), percent(all.Stolen), percent(all.Idle),
		busiest, 100*mostBusy, float64(all.Sent)/1e6, float64(all.Memory)/1e6, all.Elections)
}

func (s *machineSample) total() float64 { return s.Busy + s.Disk + s.Stolen + s.Idle }

// gain adds what happened between two samples. A restart sets the process's counters back.
func (s *machineSample) gain(before, after *machineSample) {
	s.Own += max(after.Own-before.Own, 0)
	s.Busy += after.Busy - before.Busy
	s.Disk += after.Disk - before.Disk
	s.Stolen += after.Stolen - before.Stolen
	s.Idle += after.Idle - before.Idle
	s.Sent += after.Sent - min(before.Sent, after.Sent)
	s.Memory = max(s.Memory, after.Memory)
	s.Elections += max(after.Elections-before.Elections, 0)
}

// waits says what a site had to wait for during a span. Its links count as full from four fifths of the standard mesh's rates.
func (t *timeline) waits(site int, from, to float64) string {
	rate := 0.0
	for peer, shapes := range links.Standard(writingSites) {
		if peer != site {
			rate += shapes[site].Mbit * 1e6 / 8
		}
	}
	samples := during(t.sites[siteNames[site]], from, to)
	if len(samples) < 2 {
		return "no samples"
	}
	var bytes, full, records, copies, hosts float64
	before := samples[0].Site.Fetched
	for i := 1; i < len(samples); i++ {
		s, seconds, came := samples[i].Site, samples[i].At-samples[i-1].At, 0.0
		if s.Fetched > 0 { // A status lacks it if the leader was slow to answer.
			came, before = float64(max(s.Fetched-cmp.Or(before, s.Fetched), 0)), s.Fetched
		}
		switch bytes += came; {
		case came >= 0.8*rate*seconds:
			full += seconds
		case s.Unread > fewRecords:
			records += seconds
		case s.Pending > 0:
			copies += seconds
		default:
			hosts += seconds
		}
	}
	first, last := samples[0], samples[len(samples)-1]
	percent := 100 / (last.At - first.At)
	return fmt.Sprintf("links full %.0f%%, else records due %.0f%%, else copies due %.0f%%, nothing due %.0f%%; fetched %.0f MB, which take the links %.0f s; gained %d chunks, %d packs and %d snapshots; led by %s",
		full*percent, records*percent, copies*percent, hosts*percent, bytes/1e6, bytes/rate,
		int64(last.Site.Chunks-first.Site.Chunks), int64(last.Site.Packs-first.Site.Packs), last.Site.Listed-first.Site.Listed, last.Site.Leader)
}
