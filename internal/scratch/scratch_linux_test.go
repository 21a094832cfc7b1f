package scratch

import (
	"context"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/meshvault/meshvault/internal/sample"
)

func TestATableThatCannotGrowEndsTheCommand(t *testing.T) {
	const asChild = "SCRATCH_TEST_FOLDER"
	if dir := os.Getenv(asChild); dir != "" {
		db, err := Open(dir)
		if err == nil {
			err = syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Cur: 100_000, Max: 100_000})
		}
		for i := 0; err == nil && i < 2000; i++ {
			err = db.Set(sample.Noise(i, 16), sample.Noise(i, 50_000), pebble.NoSync)
		}
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	child := exec.CommandContext(ctx, os.Args[0], "-test.run", t.Name())
	child.Env = append(os.Environ(), asChild+"="+t.TempDir())
	out, err := child.CombinedOutput()
	if child.ProcessState.ExitCode() != 1 || !strings.Contains(string(out), advice) {
		t.Errorf("%v: %.1000s", err, out)
	}
}
