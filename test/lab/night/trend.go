package night

import (
	"fmt"
	"strings"
)

// periods is into how many parts a trend divides the nights, so that sixty nights give parts with one patch day each.
const periods = 6

// Trend says how the figures changed over the measured nights.
type Trend struct {
	Periods []Period `json:"periods"`
	// LateOverEarly divides the last period's means by the second's, since a policy
	// is still filling up in the first. With only two periods it divides by the first's.
	LateOverEarly map[string]float64 `json:"late_over_early"`
}

// Period holds the means of some successive nights.
type Period struct {
	First int                `json:"first_night"`
	Last  int                `json:"last_night"`
	Means map[string]float64 `json:"means"`
}

type figure struct {
	name  string
	value float64
}

// figures returns what a trend follows, of those that the run measures.
func (r *Report) figures() []figure {
	all := []figure{
		{"last_s", r.Last}, {"last_commit_s", r.LastCommit}, {"node_cpu_s", r.NodeCPU}, {"host_cpu_s", r.HostCPU}, {"wan_mb", mb(r.WANBytes)},
	}
	spindles := func(prefix string, w *SpindleWork) {
		if w != nil {
			all = append(all, figure{prefix + "ops", float64(w.Reads + w.Writes + w.Flushes)}, figure{prefix + "read_mb", mb(w.Read)},
				figure{prefix + "written_mb", mb(w.Written)}, figure{prefix + "s", w.Time().Seconds()})
		}
	}
	spindles("spindle_", r.DiskReport.Night)
	if r.Day != nil {
		all = append(all, figure{"day_node_cpu_s", r.Day.NodeCPU}, figure{"day_freed_mb", mb(r.Day.Freed)}, figure{"day_copied_mb", mb(r.Day.Copied)})
		spindles("day_spindle_", r.Day.Spindles)
	}
	if r.Live > 0 {
		all = append(all, figure{"new_chunk_mb", mb(r.New)}, figure{"live_mb", mb(r.Live)},
			figure{"stored_over_live", r.StoredOverLive}, figure{"snapshots", float64(r.Snapshots)})
	}
	return all
}

func mb(n int64) float64 { return float64(n) / 1e6 }

// trendOf returns nil for a single night.
func trendOf(nights []*Report) *Trend {
	count := min(periods, len(nights))
	if count < 2 {
		return nil
	}
	t := &Trend{LateOverEarly: map[string]float64{}}
	for i := range count {
		part := nights[i*len(nights)/count : (i+1)*len(nights)/count]
		p := Period{First: part[0].Night, Last: part[len(part)-1].Night, Means: map[string]float64{}}
		for _, night := range part {
			for _, f := range night.figures() {
				p.Means[f.name] += f.value
			}
		}
		for name, sum := range p.Means {
			p.Means[name] = round(sum / float64(len(part)))
		}
		t.Periods = append(t.Periods, p)
	}
	for name, early := range t.early().Means {
		if early > 0 {
			t.LateOverEarly[name] = round(t.Periods[count-1].Means[name] / early)
		}
	}
	return t
}

func (t *Trend) early() Period { return t.Periods[min(1, len(t.Periods)-2)] }

func (p Period) String() string {
	if p.First == p.Last {
		return fmt.Sprint(p.First)
	}
	return fmt.Sprintf("%d-%d", p.First, p.Last)
}

// table has a row for each of these figures, and a column for each period.
func (t *Trend) table(figures []figure) string {
	var b strings.Builder
	fmt.Fprintf(&b, "%-24s", "mean of nights")
	for _, p := range t.Periods {
		fmt.Fprintf(&b, "%10s", p)
	}
	fmt.Fprintf(&b, "   %s over %s\n", t.Periods[len(t.Periods)-1], t.early())
	for _, f := range figures {
		fmt.Fprintf(&b, "  %-22s", f.name)
		for _, p := range t.Periods {
			fmt.Fprintf(&b, "%10.2f", p.Means[f.name])
		}
		if ratio, ok := t.LateOverEarly[f.name]; ok {
			fmt.Fprintf(&b, "   %.2f", ratio)
		}
		b.WriteByte('\n')
	}
	return b.String()
}
