package packings

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/meshvault/meshvault/test/lab/workload"
)

// Report has a row for each packing. Every row's restore was equal to its source.
type Report struct {
	Seed  uint64  `json:"seed"`
	Scale float64 `json:"scale"`
	Mbit  float64 `json:"mbit"`
	Rows  []Row   `json:"packings"`
}

// Cost is what a night took.
type Cost struct {
	WANBytes    int64   `json:"wan_bytes"`    // IP bytes in both directions
	SenderCPU   float64 `json:"sender_cpu_s"` // of all the site's nodes, with the backup's arrival
	ReceiverCPU float64 `json:"receiver_cpu_s"`
}

func (c Cost) less(d Cost) Cost {
	return Cost{c.WANBytes - d.WANBytes, round(c.SenderCPU - d.SenderCPU), round(c.ReceiverCPU - d.ReceiverCPU)}
}

// Row is one packing's night. That of one which lies beside another has what it adds to that one's figures, but for Seconds.
type Row struct {
	Name         string `json:"name"`
	MadeBy       string `json:"made_by,omitempty"`
	ChangedBytes int64  `json:"changed_file_bytes"`
	Cost
	Seconds float64 `json:"seconds"` // until the far site lists the snapshot
	// The floors are the WAN bytes of the same content as plain files, and the size of those as `zstd --patch-from`.
	PlainWANBytes int64 `json:"plain_wan_bytes"`
	PatchBytes    int64 `json:"patch_bytes,omitempty"`
}

// relate gives each row its floors. The rows are those of the packings, in which each comes after those that it refers to.
func (r *Report) relate(packings []workload.Packing) {
	named := func(name string) Row {
		return r.Rows[slices.IndexFunc(r.Rows, func(row Row) bool { return row.Name == name })]
	}
	for i, p := range packings {
		row := &r.Rows[i]
		if p.Beside != "" {
			other := named(p.Beside)
			row.Cost, row.ChangedBytes, row.PatchBytes = row.less(other.Cost), row.ChangedBytes-other.ChangedBytes, max(0, row.PatchBytes-other.PatchBytes)
		}
		plain := named(p.Plain)
		row.PlainWANBytes, row.PatchBytes = plain.WANBytes, plain.PatchBytes
	}
}

// String returns the report for a terminal.
func (r *Report) String() string {
	var b strings.Builder
	fmt.Fprintf(&b, "One night between two sites at %g Mbit/s (seed %d, scale %g). Sizes are in MB, and every restore was equal.\n", r.Mbit, r.Seed, r.Scale)
	const format = "%-21s %8s %8s %8s %8s %8s %8s %9s %7s %7s  %s\n"
	fmt.Fprintf(&b, format, "packing", "changed", "WAN", "plain", "x plain", "patch", "x patch", "CPU s out", "in", "seconds", "made by")
	size := func(bytes int64) string { return fmt.Sprintf("%.2f", mb(bytes)) }
	short := func(x float64) string { return fmt.Sprintf("%.1f", x) }
	for _, row := range r.Rows {
		patch, overPatch := "", ""
		if row.PatchBytes > 0 {
			patch, overPatch = size(row.PatchBytes), short(float64(row.WANBytes)/float64(row.PatchBytes))
		}
		fmt.Fprintf(&b, format, row.Name, size(row.ChangedBytes), size(row.WANBytes), size(row.PlainWANBytes), short(float64(row.WANBytes)/float64(row.PlainWANBytes)),
			patch, overPatch, short(row.SenderCPU), short(row.ReceiverCPU), short(row.Seconds), row.MadeBy)
	}
	return b.String()
}

func mb(bytes int64) float64 { return float64(bytes) / 1e6 }

func round(x float64) float64 { return math.Round(x*100) / 100 }
