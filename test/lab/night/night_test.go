package night

import (
	"go/build"
	"io"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/meshvault/meshvault/test/lab/links"
	"github.com/meshvault/meshvault/test/lab/mesh"
	"github.com/meshvault/meshvault/test/lab/proc"
	"github.com/meshvault/meshvault/test/lab/workload"
)

// play runs some nights of a tiny fleet on loopback, and returns their reports.
func play(t *testing.T, o Options, program string) (reports []*Report) {
	t.Helper()
	o.Timeout, o.Verify, o.Links, o.Progress = 5*time.Minute, "one", links.Standard(2), io.Discard
	o.Workload = workload.Config{Kind: "small-hosts", Scale: 0.002, Corpus: []string{filepath.Join(build.Default.GOROOT, "src")}}
	err := Run(t.Context(), o, mesh.Config{Program: program, Dir: t.TempDir(), Sites: 2}, func(report *Report) error {
		reports = append(reports, report)
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return reports
}

func TestPeersCarryNightsOnLoopback(t *testing.T) {
	// Both hosts are restored, from their oldest snapshots too if the tool keeps any.
	for tool, restores := range map[string]int{"rsync": 2, "restic": 4, "borg": 4} {
		t.Run(tool, func(t *testing.T) {
			t.Parallel()
			if err := proc.Require("zstd", "rsync", tool); err != nil {
				t.Skip(err)
			}
			r := play(t, Options{Tool: tool, Nights: 2, KeepLast: 1}, "")[1]
			if r.Restores != restores || r.LastCommit <= 0 || r.Last < r.LastCommit || r.PatchBytes <= 0 || r.Held <= 0 || r.Stored == 0 {
				t.Errorf("implausible report:\n%s", r)
			}
		})
	}
}

func TestAPolicyThinsTheNights(t *testing.T) {
	t.Parallel()
	if err := proc.Require("zstd"); err != nil {
		t.Skip(err)
	}
	program := filepath.Join(t.TempDir(), "meshvault")
	if output, err := exec.Command("go", "build", "-o", program, "github.com/meshvault/meshvault/cmd/meshvault").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	const hosts, nights = 2, 8
	reports := play(t, Options{Tool: "meshvault", Nights: nights, KeepLast: 1}, program)
	last := reports[nights-1]
	if last.Snapshots >= hosts*nights || last.Restores != 2*hosts || last.Day == nil || last.StoredOverLive <= 0 || last.Trend == nil || reports[0].Trend != nil {
		t.Errorf("implausible report:\n%s", last)
	}
}
