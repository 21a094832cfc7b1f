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

func TestRunNamesEachScriptThatLacksTheExpectedVerdict(t *testing.T) {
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
		passes, blames              bool
	}{
		{"every bug shows", "--report", wrong, wrong, true, false},
		{"a bug does not show", "--report", wrong, right, true, true},
		{"a bug's set-up fails", "--report", wrong, "echo SETUP FAILED: no disk; exit 2", true, true},
		{"every script is right", "--jobs=1", right, right, true, false},
		{"a bug is back", "--jobs=1", right, wrong, false, true},
		{"a set-up fails", "--jobs=1", right, "echo SETUP FAILED: no disk; exit 2", false, true},
		{"a script ends without a verdict", "--jobs=1", right, "exit 0", false, true},
		{"every control is right", "--control", right, right, true, false},
		{"a control is wrong", "--control", right, wrong, false, true},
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
			if blamed := strings.HasSuffix(string(out), ": part/second-bug\n"); (err == nil) != c.passes || blamed != c.blames {
				t.Errorf("run ended with %v:\n%s", err, out)
			}
		})
	}
}
