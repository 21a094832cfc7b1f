package rebuild

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/meshvault/meshvault/test/lab/spindle"
)

// Report is what one rebuild took.
type Report struct {
	Nodes    int   `json:"nodes"`
	Slow     int   `json:"slow"`
	Lost     int64 `json:"lost_bytes"`
	MeanPack int64 `json:"mean_pack_bytes"`
	// Seconds is the time until the site was healthy. Rate is Lost over that, times Slow.
	Seconds    float64      `json:"seconds"`
	Rate       float64      `json:"mb_per_s"`
	CPU        float64      `json:"node_cpu_s"`
	PeakMemory int64        `json:"node_peak_bytes"`
	Spindles   spindle.Work `json:"spindles"`
	// Each is that by node, of which Working have a spindle during the rebuild.
	Each    []spindle.Work `json:"each_spindle"`
	Working int            `json:"working_spindles"`
	// Loads is the share of each second, times Slow, for which the mean spindle worked.
	Loads []float64 `json:"loads"`
	// Busiest is how long the busiest spindle would have worked at full speed.
	Busiest float64 `json:"busiest_s"`
	Before  Backups `json:"backups_before,omitzero"`
	// Down is with the node dead, before its rebuild.
	Down     Backups `json:"backups_down,omitzero"`
	During   Backups `json:"backups_during,omitzero"`
	Restores int     `json:"restores"`
}

// Backups is how many backups there were in some period, and how many seconds they took.
type Backups struct {
	Count   int     `json:"count"`
	Mean    float64 `json:"mean_s"`
	Slowest float64 `json:"slowest_s"`
	// Load is the share of the period for which the mean spindle worked, for them or for the rebuild.
	Load float64 `json:"spindle_load"`
}

func (b *Backups) add(seconds float64) {
	b.Count++
	b.Mean, b.Slowest = b.Mean+(seconds-b.Mean)/float64(b.Count), max(b.Slowest, seconds)
}

func (r *Report) busiest() spindle.Work {
	return slices.MaxFunc(r.Each, func(a, b spindle.Work) int { return cmp.Compare(a.Time(), b.Time()) })
}

// account says how some spindles, which did w together, spent the rebuild's time.
func (r *Report) account(w spindle.Work, spindles int) string {
	share := func(part spindle.Work) float64 {
		return 100 * part.Time().Seconds() * float64(r.Slow) / float64(spindles) / r.Seconds
	}
	return fmt.Sprintf("%.0f%% reading, %.0f%% seeking to read, %.0f%% writing, %.0f%% seeking to write or flushing, %.0f%% idle",
		share(spindle.Work{Read: w.Read}), share(spindle.Work{Reads: w.Reads}),
		share(spindle.Work{Written: w.Written}), share(spindle.Work{Writes: w.Writes, Flushes: w.Flushes}), 100-share(w))
}

func (r *Report) String() string {
	var b strings.Builder
	w := r.Spindles
	fmt.Fprintf(&b, "rebuild    %.0f MB/s on %d nodes: %d MB in %.1f s at 1/%d of the spindles' speed, from packs of %.1f MB\n",
		r.Rate, r.Nodes, r.Lost/1e6, r.Seconds, r.Slow, float64(r.MeanPack)/1e6)
	fmt.Fprintf(&b, "spindles   %d reads of %d MB, %d writes of %d MB and %d flushes: %.1f s in all, and %.2f s for the busiest\n",
		w.Reads, w.Read/1e6, w.Writes, w.Written/1e6, w.Flushes, w.Time().Seconds(), r.Busiest)
	fmt.Fprintf(&b, "  mean     %s\n  busiest  %s\n  in time  %.2f\n", r.account(w, r.Working), r.account(r.busiest(), 1), r.Loads)
	fmt.Fprintf(&b, "nodes      %.1f s of CPU, and at most %d MB of memory\n", r.CPU, r.PeakMemory/1e6)
	if r.During.Count > 0 {
		for i, p := range []Backups{r.Before, r.Down, r.During} {
			fmt.Fprintf(&b, "%-10s %d backups took %.2f s on average (%.2fx) and %.2f s at most, with the spindles %.0f%% busy\n",
				[]string{"all up", "one down", "rebuilding"}[i], p.Count, p.Mean, p.Mean/r.Before.Mean, p.Slowest, 100*p.Load)
		}
	}
	fmt.Fprintf(&b, "restores   all %d are right\n", r.Restores)
	return b.String()
}
