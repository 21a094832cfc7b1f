//go:build linux

package main

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/pack"
	"github.com/meshvault/meshvault/internal/miniature"
	"github.com/meshvault/meshvault/internal/site/stripe"
)

const (
	// memoryLimit is what a node may hold resident besides its cache.
	memoryLimit = 2e9

	// Upkeep is priced for a site that takes fullNight new chunks a night, on spindles that need seek seconds for an operation.
	fullNight, spindles = 50e6, 24
	seek, spindleRate   = 0.008, 200e6
)

// report describes a night and the day after it at the first site. Counts of chunks include manifest nodes.
type report struct {
	Night int `json:"night"`
	// Seconds has the times of the night, the day, and what the operator did.
	Seconds   map[string]float64 `json:"seconds"`
	CommitP50 float64            `json:"commit_p50_s"`
	CommitP99 float64            `json:"commit_p99_s"`
	Resent    int                `json:"resent_backups"`
	Failed    int                `json:"failed_backups"`
	Restored  int                `json:"restored_chunks"`

	// DayCPU is all that the nodes used, of which NightCPU was during the backups.
	NightCPU  float64 `json:"night_cpu_s"`
	DayCPU    float64 `json:"day_cpu_s"`
	HostCPU   float64 `json:"host_cpu_s"`
	SecondCPU float64 `json:"second_site_cpu_s"`
	// PeakMemory and Disk are those of the nodes that use most.
	PeakMemory uint64           `json:"peak_memory_bytes"`
	Disk       map[string]int64 `json:"disk_bytes"`

	Snapshots int64  `json:"snapshots"`
	Packs     uint64 `json:"packs"`
	Stored    uint64 `json:"stored_chunks"`
	// Live is what the policy keeps, by the hosts' own count.
	Live int64 `json:"live_chunks"`
	// Uploaded is what the site has confirmed to hosts. The next figures come from the nodes, and lack the last seconds of one that is killed.
	Uploaded     int64   `json:"uploaded_chunks"`
	Ingested     float64 `json:"ingested_chunks"`
	Copied       float64 `json:"copied_chunks"`
	Freed        float64 `json:"freed_chunks"`
	DroppedPacks float64 `json:"dropped_packs"`
	// These are the hours that the day's upkeep would take, were it after a fullNight. A site with flash pays only SweepHours.
	SweepHours    float64 `json:"sweep_spindle_h"`
	MetadataHours float64 `json:"metadata_spindle_h"`

	Counters   counters        `json:"counters"`
	Collection *api.Collection `json:"last_collection,omitempty"`
	Problems   []string        `json:"problems,omitempty"`
	Violations []string        `json:"violations,omitempty"`
}

func (r *report) violate(err error) {
	if err != nil {
		r.Violations = append(r.Violations, err.Error())
	}
}

func (r *report) addTallies(tallies []tally, mayFail bool) {
	commits := histogram{}
	for _, t := range tallies {
		for class, count := range t.Commits {
			commits[class] += count
		}
		r.Resent, r.Failed, r.Live = r.Resent+t.Resent, r.Failed+t.Failed, r.Live+t.Live
		r.Uploaded += t.Uploaded
		r.NightCPU, r.HostCPU = r.NightCPU+t.NodeCPU, r.HostCPU+t.HostCPU
		if t.Recovery > 0 {
			r.Seconds["restart to commit"] = max(r.Seconds["restart to commit"], t.Recovery)
		}
		if t.Failed > 0 && !mayFail {
			r.violate(fmt.Errorf("a backup failed: %s", t.LastError))
		}
	}
	r.CommitP50, r.CommitP99 = commits.quantile(0.5), commits.quantile(0.99)
}

// quantile returns seconds.
func (h histogram) quantile(share float64) float64 {
	all, seen := 0, 0
	for _, count := range h {
		all += count
	}
	for _, class := range slices.Sorted(maps.Keys(h)) {
		if seen += h[class]; float64(seen) >= share*float64(all) {
			return math.Pow(histogramStep, float64(class))
		}
	}
	return 0
}

// addReadings takes those of all machines, of which the first site has the first nodes.
func (r *report) addReadings(readings []reading, nodes int, cache int64) {
	r.Counters, r.Disk = counters{}, map[string]int64{}
	for i, node := range readings {
		r.PeakMemory = max(r.PeakMemory, node.PeakMemory)
		if i >= nodes {
			r.SecondCPU += node.CPU
			continue
		}
		r.DayCPU += node.CPU
		r.Seconds["metrics"] = max(r.Seconds["metrics"], node.Scrape)
		for name, value := range node.Counters {
			r.Counters[name] += value
		}
		for folder, size := range node.Disk {
			r.Disk[folder] = max(r.Disk[folder], size)
		}
	}
	if r.PeakMemory > memoryLimit+uint64(cache) {
		r.violate(fmt.Errorf("a node held %d MB", r.PeakMemory/1e6))
	}
}

// addStatus must follow addReadings.
func (r *report) addStatus(before api.StorageStatus, status *api.SiteStatus, nodes int) {
	c := r.Counters
	r.Snapshots, r.Packs, r.Stored = status.Snapshots.Listed, status.Storage.Packs, status.Storage.Chunks
	r.Collection, r.Problems = status.Collection, status.Problems
	r.Ingested = c["requests chunks_written data"] + c["requests chunks_written metadata"]
	r.Copied = c["upkeep chunks_written data"] + c["upkeep chunks_written metadata"]
	// The machines write a few notes between their readings and the status.
	r.Freed = max(float64(before.Chunks)+r.Ingested-float64(r.Stored), 0)
	r.DroppedPacks = max(float64(before.Packs)+c["requests packs_written"]+c["upkeep packs_written"]-float64(r.Packs), 0)

	// Real packs have the widest code. Each of their shards costs an operation to read, to write and to drop.
	const width = pack.MaxData + pack.MaxSpares
	operations := c["upkeep shard_reads data"]*pack.MaxData/float64(stripe.DataShards(nodes)) + (c["upkeep packs_written"]+r.DroppedPacks)*width
	chunks := c["upkeep shard_read_bytes data"]/miniature.FrameSize + c["upkeep chunks_written data"]*width/pack.MaxData
	hours := func(operations, bytes float64) float64 {
		return (operations*seek + bytes/spindleRate) / spindles / 3600 * fullNight / max(r.Ingested, 1)
	}
	r.SweepHours = hours(operations, chunks*miniature.RealChunkSize)
	r.MetadataHours = hours(c["upkeep shard_reads metadata"], c["upkeep shard_read_bytes metadata"])
}

func (r *report) String() string {
	var s strings.Builder
	ingested, c := max(r.Ingested, 1), r.Counters
	fmt.Fprintf(&s, "night %d: %.0f new chunks; commit p50 %.0f ms, p99 %.0f ms; %d backups resent, %d failed; %d chunks restored equal\n",
		r.Night, r.Ingested, 1e3*r.CommitP50, 1e3*r.CommitP99, r.Resent, r.Failed, r.Restored)
	fmt.Fprintf(&s, "  store:   %d snapshots, %d packs, %d chunks, stored/live %.3f\n", r.Snapshots, r.Packs, r.Stored, float64(r.Stored)/float64(r.Live))
	fmt.Fprintf(&s, "  seconds: %s\n", itemize(r.Seconds, "%s %.2f", 1))
	fmt.Fprintf(&s, "  CPU:     nodes %.1f s in the night (%.1f µs a chunk), %.1f s in all; hosts %.1f s; second site %.1f s\n",
		r.NightCPU, 1e6*r.NightCPU/ingested, r.DayCPU, r.HostCPU, r.SecondCPU)
	fmt.Fprintf(&s, "  node MB: memory %d, %s\n", r.PeakMemory/1e6, itemize(r.Disk, "%s %.0f", 1e6))
	if last := r.Collection; last != nil {
		fmt.Fprintf(&s, "  upkeep:  freed/new %.2f, copied/new %.2f, %.0f packs dropped, %.0f reads of data, %.0f of metadata (%.0f MB); the last collection took %.1f s %s\n",
			r.Freed/ingested, r.Copied/ingested, r.DroppedPacks, c["upkeep shard_reads data"], c["upkeep shard_reads metadata"], c["upkeep shard_read_bytes metadata"]/1e6, last.Seconds, last.Problem)
		fmt.Fprintf(&s, "  priced:  sweep %.2f h, metadata %.2f h, on %d spindles after a full night\n", r.SweepHours, r.MetadataHours, spindles)
	}
	for _, problem := range r.Problems {
		fmt.Fprintf(&s, "  problem: %s\n", problem)
	}
	for _, violation := range r.Violations {
		fmt.Fprintf(&s, "  WRONG:   %s\n", violation)
	}
	return s.String()
}

func itemize[N int64 | float64](values map[string]N, format string, unit float64) string {
	var items []string
	for _, name := range slices.Sorted(maps.Keys(values)) {
		items = append(items, fmt.Sprintf(format, name, float64(values[name])/unit))
	}
	return strings.Join(items, ", ")
}
