//go:build linux

package known

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"testing/fstest"
)

func TestRunFailsUnlessEveryScriptGivesTheExpectedVerdict(t *testing.T) {
	if _, err := exec.LookPath("python3"); err != nil {
		t.Skip(err)
	}
	runner, err := os.ReadFile("run")
	if err != nil {
		t.Fatal(err)
	}
	const wrong, right = "echo WRONG: lost; exit 1", "echo RIGHT: kept"
	for _, c := range []struct {
		name, option, first, second string
		passes                      bool
	}{
		{"every bug shows", "--expect-wrong", wrong, wrong, true},
		{"a bug does not show", "--expect-wrong", wrong, right, false},
		{"a set-up fails", "--expect-wrong", wrong, "echo SETUP FAILED: no disk; exit 2", false},
		{"a script ends without a verdict", "--expect-wrong", wrong, "exit 1", false},
		{"every control is right", "--control", right, right, true},
		{"a control is wrong", "--control", right, wrong, false},
	} {
		t.Run(c.name, func(t *testing.T) {
			dir := t.TempDir()
			if err := os.CopyFS(dir, fstest.MapFS{
				"run": {Data: runner}, "part/first-bug.sh": {Data: []byte(c.first)}, "part/second-bug.sh": {Data: []byte(c.second)},
			}); err != nil {
				t.Fatal(err)
			}
			run := exec.CommandContext(t.Context(), "python3", filepath.Join(dir, "run"), c.option)
			run.Env = append(os.Environ(), "MESHVAULT=unused")
			out, err := run.CombinedOutput()
			if blamed := strings.HasSuffix(string(out), ": part/second-bug\n"); (err == nil) != c.passes || blamed == c.passes {
				t.Errorf("run ended with %v:\n%s", err, out)
			}
		})
	}
}
