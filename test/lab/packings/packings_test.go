package packings

import (
	"errors"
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

func TestALogIsChargedOnlyWhatItAddsToItsDataFiles(t *testing.T) {
	chosen, err := Options{Only: []string{"wal", "data-tar-zstd"}}.choose()
	if err != nil || len(chosen) != 3 {
		t.Fatalf("chose %d packings: %v", len(chosen), err)
	}
	r := Report{Rows: []Row{
		{Name: "data", Cost: Cost{WANBytes: 5}, PatchBytes: 4},
		{Name: "data-tar-zstd", Cost: Cost{WANBytes: 38}},
		{Name: "wal", Cost: Cost{WANBytes: 36}, PatchBytes: 7},
	}}
	r.relate(chosen)
	for i, want := range [][3]int64{{5, 5, 4}, {38, 5, 4}, {31, 31, 3}} {
		if row := r.Rows[i]; [3]int64{row.WANBytes, row.PlainWANBytes, row.PatchBytes} != want {
			t.Errorf("%+v, want the bytes %d", row, want)
		}
	}
}

func TestTheLinksCountAPackingAndItsPlainContent(t *testing.T) {
	if err := proc.Require("zstd"); err != nil {
		t.Skip(err)
	}
	program := filepath.Join(t.TempDir(), "meshvault")
	if output, err := exec.Command("go", "build", "-o", program, "github.com/meshvault/meshvault/cmd/meshvault").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	o := Options{Only: []string{"logs-zstd"}, Mbit: 20, Jobs: 2, Timeout: 5 * time.Minute, Progress: io.Discard}
	o.Workload = workload.Config{Seed: 1, Scale: 0.2, Cache: t.TempDir(), Corpus: []string{filepath.Join(build.Default.GOROOT, "src")}}
	r, err := Run(t.Context(), o, func(shape links.Config, run func(mesh.Config) error) error {
		network, err := links.New(shape)
		if err != nil {
			return err
		}
		defer network.Close()
		return run(mesh.Config{Program: program, Dir: t.TempDir(), Network: network})
	})
	if errors.Is(err, links.ErrNoPrivilege) {
		t.Skip(err)
	} else if err != nil {
		t.Fatal(err)
	}
	// Each has a new log, which no coder brings to half of what zstd needs.
	for _, row := range r.Rows {
		if len(r.Rows) != 2 || row.PatchBytes == 0 || row.WANBytes < row.PatchBytes/2 || row.PlainWANBytes != r.Rows[0].WANBytes || row.ChangedBytes == 0 {
			t.Fatalf("implausible report:\n%s", r)
		}
	}
}
