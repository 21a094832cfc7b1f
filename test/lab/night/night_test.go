package night

import (
	"go/build"
	"io"
	"path/filepath"
	"testing"
	"time"

	"github.com/meshvault/meshvault/test/lab/links"
	"github.com/meshvault/meshvault/test/lab/mesh"
	"github.com/meshvault/meshvault/test/lab/proc"
	"github.com/meshvault/meshvault/test/lab/workload"
)

func TestPeersCarryANightOnLoopback(t *testing.T) {
	for _, tool := range []string{"rsync", "restic", "borg"} {
		t.Run(tool, func(t *testing.T) {
			t.Parallel()
			if err := proc.Require("zstd", "rsync", tool); err != nil {
				t.Skip(err)
			}
			o := Options{
				Tool: tool, Nights: 1, Timeout: 5 * time.Minute, Verify: "one", Links: links.Standard(2), Progress: io.Discard,
				Workload: workload.Config{Kind: "small-hosts", Scale: 0.002, Corpus: []string{filepath.Join(build.Default.GOROOT, "src")}},
			}
			var r *Report
			err := Run(t.Context(), o, mesh.Config{Dir: t.TempDir(), Sites: 2}, func(report *Report) error {
				r = report
				return nil
			})
			if err != nil {
				t.Fatal(err)
			}
			if r.Restores != 2 || r.LastCommit <= 0 || r.Last < r.LastCommit || r.PatchBytes <= 0 || r.Stored <= 0 {
				t.Errorf("implausible report:\n%s", r)
			}
		})
	}
}
