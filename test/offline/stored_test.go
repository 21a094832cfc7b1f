//go:build linux

package offline

import (
	"archive/zip"
	"bytes"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/meshvault/meshvault/internal/cli"
	"github.com/meshvault/meshvault/test/harness"
)

// The sample has the kit of a mesh that was made for it, and two exports of the output of seq. It must never be made anew.
func TestTheFirstArchiveStillOpens(t *testing.T) {
	sample, err := zip.OpenReader("testdata/archive-1.zip")
	harness.Check(t, err)
	defer sample.Close()
	dir := t.TempDir()
	harness.Check(t, os.CopyFS(dir, sample))
	run := func(args ...string) string {
		var out, messages bytes.Buffer
		code := cli.Run(t.Context(), append(args, "--from", dir+"/archive", "--kit", dir+"/kit"), nil, &out, &messages)
		if code != 0 || strings.Contains(messages.String(), "warning") {
			t.Fatalf("%q exited with %d: %s", args, code, &messages)
		}
		return out.String()
	}
	if out := run("check"); !strings.Contains(out, "Checked 2 snapshots") {
		t.Error(out)
	}
	var want []byte
	for i := range 31_000 {
		want = fmt.Appendln(want, i+1)
	}
	if got := run("dump", "latest", "/numbers"); got != string(want) {
		t.Errorf("dump gave %d other bytes", len(got))
	}
}
