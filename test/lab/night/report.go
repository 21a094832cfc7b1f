package night

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/meshvault/meshvault/test/lab/links"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

// Report holds a night's figures, which docs/dev/lab.md defines. Times are seconds from the common start.
type Report struct {
	Tool     string  `json:"tool"`
	Workload string  `json:"workload"`
	Seed     uint64  `json:"seed"`
	Scale    float64 `json:"scale"`
	Night    int     `json:"night"`
	// Started places the times in the nodes' logs.
	Started time.Time `json:"started"`

	Last            float64 `json:"last_s"`
	P50             float64 `json:"p50_s"`
	P99             float64 `json:"p99_s"`
	FirstOffsiteP99 float64 `json:"first_offsite_p99_s"`
	LastCommit      float64 `json:"last_commit_s"`
	CommitP50       float64 `json:"commit_p50_s"`
	Bound           float64 `json:"bound_s"`
	SentBound       float64 `json:"sent_bound_s"`

	WANBytes   int64 `json:"wan_bytes"`
	WANPerCopy int64 `json:"wan_bytes_per_copy"`
	PatchBytes int64 `json:"patch_bytes"`
	NewBytes   int64 `json:"changed_file_bytes"`

	NodeCPU        float64 `json:"node_cpu_s"`
	HostCPU        float64 `json:"host_cpu_s"`
	ShaperCPU      float64 `json:"shaper_cpu_s"`
	WatchCPU       float64 `json:"watch_cpu_s"`
	PeakNodeMemory int64   `json:"peak_node_memory_bytes"`
	DiskWritten    int64   `json:"disk_written_bytes"`
	Stored         int64   `json:"stored_bytes"`
	Restores       int     `json:"restores"`

	Drained       float64 `json:"backlog_s,omitempty"`
	BacklogBound  float64 `json:"backlog_bound_s,omitempty"`
	Killed        string  `json:"killed,omitempty"`
	KilledAt      float64 `json:"killed_at_s,omitempty"`
	RunningAtKill int     `json:"backups_running_at_kill,omitempty"`
	Background    float64 `json:"background_s,omitempty"`
	// CompetitorShare is the part of their links' rate that the CUBIC flows got.
	CompetitorShare float64 `json:"cubic_share,omitempty"`

	// SpindleBound and Breakdown are those of a real night.
	SpindleBound float64    `json:"spindle_bound_s,omitempty"`
	Breakdown    *Breakdown `json:"breakdown,omitempty"`

	DiskReport
	Holdings
	Day *Day `json:"day,omitempty"`
	// Trend is set on the last of several nights.
	Trend *Trend `json:"trend,omitempty"`

	// FasterThan is the last_s of other tools on the same night, divided by this one's.
	FasterThan map[string]float64 `json:"faster_than,omitempty"`

	Links []Link `json:"links,omitempty"`
	Hosts []Host `json:"hosts"` // the slowest first
}

// Link is one direction of a link.
type Link struct {
	From string  `json:"from"`
	To   string  `json:"to"`
	Mbit float64 `json:"mbit"`
	links.Counters
	Utilisation float64 `json:"utilisation"`
	Timeline    []int   `json:"timeline"` // percent of the rate, in each tenth of a second, or 500th of a real night
}

// Host is the course of one host's snapshot.
type Host struct {
	Name   string    `json:"name"`
	Site   string    `json:"site"`
	Commit float64   `json:"commit_s"`
	Listed []float64 `json:"listed_s"` // by site
}

func (h Host) last() float64 { return slices.Max(h.Listed) }

func seconds(d time.Duration) float64 { return round(d.Seconds()) }

func round(x float64) float64 { return math.Round(x*1000) / 1000 }

// percentile returns the smallest value that the given share of values doesn't exceed.
func percentile(values []float64, share float64) float64 {
	return slices.Sorted(slices.Values(values))[int(math.Ceil(share*float64(len(values))))-1]
}

func (r *Report) fillTimes(race *race) {
	var commits, offsite, everywhere []float64
	var cpu time.Duration
	r.Started = race.start
	for _, res := range race.results {
		origin := res.snapshot.Host.Site
		h := Host{Name: res.snapshot.Host.Name, Site: mesh.SiteName(origin), Commit: seconds(res.listed[origin])}
		for _, at := range res.listed {
			h.Listed = append(h.Listed, seconds(at))
		}
		r.Hosts = append(r.Hosts, h)
		commits, everywhere = append(commits, h.Commit), append(everywhere, h.last())
		offsite = append(offsite, seconds(slices.Min(res.copies())))
		cpu += res.snapshot.Usage.CPU
		r.DiskWritten += res.snapshot.Usage.Written
	}
	slices.SortStableFunc(r.Hosts, func(a, b Host) int { return cmp.Compare(b.last(), a.last()) })
	r.Last, r.P50, r.P99 = slices.Max(everywhere), percentile(everywhere, 0.5), percentile(everywhere, 0.99)
	r.FirstOffsiteP99, r.HostCPU = percentile(offsite, 0.99), seconds(cpu)
	r.LastCommit, r.CommitP50 = slices.Max(commits), percentile(commits, 0.5)
}

// CompareWith notes how much faster this night was than another tool's.
func (r *Report) CompareWith(other *Report) {
	if r.FasterThan == nil {
		r.FasterThan = map[string]float64{}
	}
	r.FasterThan[other.Tool] = round(other.Last / r.Last)
}

// String returns the report for a terminal.
func (r *Report) String() string {
	var b strings.Builder
	line := func(label, format string, args ...any) {
		fmt.Fprintf(&b, "  %-13s"+format+"\n", append([]any{label}, args...)...)
	}
	fmt.Fprintf(&b, "%s, %s, night %d (seed %d, scale %g, %d hosts)\n", r.Tool, r.Workload, r.Night, r.Seed, r.Scale, len(r.Hosts))
	line("everywhere", "last %.2f s, p50 %.2f s, p99 %.2f s", r.Last, r.P50, r.P99)
	line("off site", "p99 %.2f s", r.FirstOffsiteP99)
	line("committed", "last %.2f s, p50 %.2f s", r.LastCommit, r.CommitP50)
	line("sent", "%.1f MB, bound %.2f s (%d bytes a snapshot and site)", mb(r.WANBytes), r.SentBound, r.WANPerCopy)
	line("zstd needs", "%.1f MB, bound %.2f s, for %.0f MB of changed files", mb(r.PatchBytes), r.Bound, mb(r.NewBytes))
	line("CPU", "nodes %.1f s, hosts %.1f s, shaper %.1f s, watching %.1f s", r.NodeCPU, r.HostCPU, r.ShaperCPU, r.WatchCPU)
	line("disks", "%.0f MB written, %.0f MB more stored", mb(r.DiskWritten), mb(r.Stored))
	r.DiskReport.print(line)
	if r.Day != nil {
		line("day", "nodes' CPU %.1f s; collection freed %.1f MB and copied %.1f MB", r.Day.NodeCPU, mb(r.Day.Freed), mb(r.Day.Copied))
		r.Day.Spindles.print("  spindles", line)
	}
	if r.Live > 0 {
		line("hosts", "%.0f MB, of which %.2f%% is in new chunks", mb(r.Logical), 100*float64(r.New)/float64(r.Logical))
		line("a site holds", "%.0f MB, or %.2f times what its %d snapshots need", mb(r.Held), r.StoredOverLive, r.Snapshots)
	}
	if r.PeakNodeMemory > 0 {
		line("memory", "%.0f MB at the largest node", mb(r.PeakNodeMemory))
	}
	if r.Drained > 0 {
		line("backlog", "drained after %.2f s, bound %.2f s", r.Drained, r.BacklogBound)
	}
	if r.Killed != "" {
		line("killed", "%s at %.2f s, with %d backups unfinished", r.Killed, r.KilledAt, r.RunningAtKill)
	}
	if r.Background > 0 {
		line("background", "ended after %.2f s", r.Background)
	}
	if r.CompetitorShare > 0 {
		line("CUBIC flows", "had %.0f%% of their links", 100*r.CompetitorShare)
	}
	if r.Restores > 0 {
		line("restores", "%d, all equal to their sources", r.Restores)
	}
	for _, other := range slices.Sorted(maps.Keys(r.FasterThan)) {
		line("speed", "%.2f times that of %s", r.FasterThan[other], other)
	}
	for _, h := range r.Hosts[:min(5, len(r.Hosts))] {
		line("slow host", "%-10s at %-9s committed %.2f s, listed %.2f s", h.Name, h.Site, h.Commit, h.Listed)
	}
	for _, l := range r.Links {
		fmt.Fprintf(&b, "  %9s > %-9s %7.1f MB %3.0f%% %6d dropped |%s|\n", l.From, l.To, mb(l.Bytes), 100*l.Utilisation, l.Overflowed, sparkline(l.Timeline))
	}
	if r.Breakdown != nil {
		r.printBreakdown(&b)
	}
	if r.Trend != nil {
		b.WriteString(r.Trend.table(r.figures()))
	}
	return b.String()
}

// sparkline draws percentages in at most 80 columns.
func sparkline(percents []int) string {
	bars := []rune(" ▁▂▃▄▅▆▇█")
	var line []rune
	for column := range slices.Chunk(percents, len(percents)/80+1) {
		sum := 0
		for _, p := range column {
			sum += p
		}
		line = append(line, bars[min(8, int(math.Ceil(float64(sum)/float64(len(column))/12.5)))])
	}
	return string(line)
}
