//go:build linux

// Package ci tests the scripts in .ci.
package ci

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
)

// The first two steps end only if they run at the same time.
const steps = `#!/bin/sh
case $1 in
writer) echo hello >"$CI_LOGS/pipe" ;;
reader) cat "$CI_LOGS/pipe" ;;
broken) printf 'the reason\nthe last line\n'; exit 255 ;;
killed) kill -9 $$ ;;
esac
`

func sideBySide(t *testing.T, jobs string, names ...string) (string, error) {
	t.Helper()
	dir := t.TempDir()
	program := filepath.Join(dir, "steps")
	if err := os.WriteFile(program, []byte(steps), 0o700); err != nil {
		t.Fatal(err)
	}
	if err := syscall.Mkfifo(filepath.Join(dir, "pipe"), 0o600); err != nil {
		t.Fatal(err)
	}
	script, err := os.ReadFile("../../.ci/side-by-side") // Reading it tells go test when a cached result is stale.
	if err != nil {
		t.Fatal(err)
	}
	run := exec.CommandContext(t.Context(), "bash", append([]string{"-c", string(script), "side-by-side", jobs, program}, names...)...)
	run.Env = append(os.Environ(), "CI_LOGS="+dir)
	out, err := run.CombinedOutput()
	return string(out), err
}

func TestStepsRunSideBySide(t *testing.T) {
	if out, err := sideBySide(t, "2", "writer", "reader"); err != nil || !strings.Contains(out, "hello") {
		t.Errorf("it ended with %v:\n%s", err, out)
	}
}

func TestAFailedStepFailsTheRunAndStopsNoOther(t *testing.T) {
	out, err := sideBySide(t, "1", "broken", "killed", "fine")
	if err == nil {
		t.Errorf("it passed:\n%s", out)
	}
	for _, want := range []string{"fine passed", "the reason", "FAILED: broken", "FAILED: killed"} {
		if !strings.Contains(out, want) {
			t.Errorf("it does not say %q:\n%s", want, out)
		}
	}
}
