package sim

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// spread describes some durations.
func spread(all []time.Duration) string {
	if len(all) == 0 {
		return "never"
	}
	slices.Sort(all)
	at := func(percent int) time.Duration { return all[(len(all)-1)*percent/100].Round(time.Second) }
	return fmt.Sprintf("p50 %v, p99 %v, longest %v", at(50), at(99), at(100))
}

// toCarry returns how long the most remote site's links need for so many bytes.
func (f *fleet) toCarry(bytes int) time.Duration {
	return time.Duration(float64(bytes)/f.inflow(remoteSite)) * time.Second
}

func (f *fleet) report() string {
	var b strings.Builder
	needed := 0
	for night := range f.Nights.Nights {
		var delays, ends []time.Duration
		bytes, remote := 0, 0
		for _, s := range f.saved {
			if s.night != night || slices.Contains(s.listed[:], time.Time{}) {
				continue
			}
			last := slices.MaxFunc(s.listed[:], time.Time.Compare)
			delays, ends = append(delays, last.Sub(s.at)), append(ends, last.Sub(f.dusk)-time.Duration(night)*f.Day)
			bytes += s.bytes
			if s.origin != remoteSite {
				remote += s.bytes
			}
		}
		needed += remote
		fmt.Fprintf(&b, "night %d: %d backups with %d new bytes, for which the links need %v; the last is everywhere after %v; from commit to everywhere: %s\n",
			night+1, len(delays), bytes, f.toCarry(remote), slices.Max(append(ends, 0)).Round(time.Second), spread(delays))
	}
	if f.Away > 0 {
		f.reportReturn(&b, f.dusk.Add(time.Duration(f.Away+1)*f.Day))
	}
	var carried int64
	for from := range remoteSite {
		carried += f.network.Carried(from, remoteSite)
	}
	fmt.Fprintf(&b, "the most remote site received %.2f bytes for each that it lacked; the slowest backup took %v; listings are seen up to %v late\n",
		float64(carried)/float64(needed), f.slowest.Round(time.Millisecond), f.Window/polls)
	return b.String()
}

// reportReturn says how the site that was away caught up.
func (f *fleet) reportReturn(b *strings.Builder, returned time.Time) {
	var backlog []time.Duration
	// current holds, for each host, when the site first had its last night from before the return, or a later one.
	current, bytes := map[int]time.Duration{}, 0
	for _, s := range f.saved {
		delay := s.listed[remoteSite].Sub(returned)
		if s.listed[remoteSite].IsZero() {
			continue
		}
		if f.away(s.night) {
			backlog = append(backlog, delay)
			bytes += s.bytes
		}
		if first, ok := current[s.host]; s.night >= f.Away && (!ok || delay < first) {
			current[s.host] = delay
		}
	}
	fmt.Fprintf(b, "after the return, the links need %v for the backlog; a host is current after: %s; the backlog is listed after: %s\n",
		f.toCarry(bytes), spread(slices.Collect(maps.Values(current))), spread(backlog))
}
