//go:build !race

package realnight

import (
	"bytes"
	"go/build"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/meshvault/meshvault/test/lab/night"
	"github.com/meshvault/meshvault/test/lab/proc"
	"github.com/meshvault/meshvault/test/sim/overlay"
)

// The nodes' housekeeping is slowed as in nine hours. If a timeout is not slowed with its heartbeat, they warn.
func TestATinyRealNightRunsWithoutAWarning(t *testing.T) {
	if err := proc.Require("zstd"); err != nil {
		t.Skip(err)
	}
	program := filepath.Join(t.TempDir(), "play")
	cfg := NewConfig(t.Output())
	cfg.Stretch = Stretch(night.RealLength)
	if err := overlay.BuildNight(t.Context(), program, "", cfg.Stretch); err != nil {
		t.Fatal(err)
	}
	cfg.Nodes, cfg.Nights, cfg.Competitors, cfg.Verify, cfg.Logs = 4, 1, 8, "all", filepath.Join(t.TempDir(), "logs")
	cfg.Workload.Seed, cfg.Workload.Scale, cfg.Workload.Corpus = 1, 0.01, []string{filepath.Join(build.Default.GOROOT, "src")}
	if err := cfg.MakeReal(6*time.Minute, cfg.Nodes); err != nil {
		t.Fatal(err)
	}
	var r *night.Report
	if err := Run(t.Context(), program, cfg, func(got *night.Report) error { r = got; return nil }); err != nil {
		t.Fatal(err)
	}
	// Each host is restored at four sites, from its newest snapshot and its oldest.
	if r.Restores != 8*len(r.Hosts) || r.SentBound < 200 || r.Last < r.SentBound || r.CompetitorShare < 0.5 || r.Night != 2 ||
		r.SpindleBound <= 0 || r.DiskReport.Night.Reads == 0 || r.Breakdown.Sites[3].Receiving < 0.1 {
		t.Errorf("implausible report:\n%s", r)
	}
	logs, err := filepath.Glob(filepath.Join(cfg.Logs, "*.log"))
	if err != nil || len(logs) != 4*cfg.Nodes {
		t.Fatalf("%d logs were kept (%v)", len(logs), err)
	}
	for _, name := range logs {
		log, err := os.ReadFile(name)
		if err != nil || bytes.Contains(log, []byte("level=WARN")) || bytes.Contains(log, []byte("level=ERROR")) {
			t.Errorf("%s (%v):\n%s", filepath.Base(name), err, log)
		}
	}
}
