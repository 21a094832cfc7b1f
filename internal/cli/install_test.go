//go:build unix

package cli_test

import (
	"bufio"
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/meshvault/meshvault/internal/cli"
)

const asProgram = "MESHVAULT_TEST_AS_PROGRAM"

// TestMain lets the test binary stand in for meshvault.
func TestMain(m *testing.M) {
	if os.Getenv(asProgram) != "" {
		os.Exit(cli.Main())
	}
	os.Exit(m.Run())
}

// expect runs a command line, and checks its exit code and part of its output.
func expect(t *testing.T, code int, text string, args ...string) {
	t.Helper()
	var out bytes.Buffer
	if got := cli.Run(t.Context(), args, strings.NewReader(""), &out, &out); got != code || !strings.Contains(out.String(), text) {
		t.Fatalf("%q exited with %d and wrote %q; want %d and %q", args, got, &out, code, text)
	}
}

// up starts a mesh, and returns once it has said that it is ready.
func up(t *testing.T, args ...string) *exec.Cmd {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), os.Args[0], append([]string{"up"}, args...)...)
	cmd.Env = append(os.Environ(), asProgram+"=1")
	cmd.Stderr = os.Stderr
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	stdout, err := cmd.StdoutPipe()
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = cmd.Wait() })
	if line, err := bufio.NewReader(stdout).ReadString('\n'); !strings.Contains(line, "ready") {
		t.Fatalf("up wrote %q, %v", line, err)
	}
	return cmd
}

func TestUpStopsItsNodesAndReopensItsData(t *testing.T) {
	dir := t.TempDir()
	t.Setenv("MESHVAULT_PROFILE", filepath.Join(dir, "admin.profile"))
	t.Setenv("XDG_CACHE_HOME", t.TempDir())

	first := up(t, "--dir", dir, "--sites", "1")
	expect(t, 0, `"healthy":true`, "status", "--json")
	expect(t, 0, `"id"`, "backup", "install_test.go", "--host", "web", "--json")
	expect(t, 1, "another terminal", "up", "--dir", dir)
	if err := first.Process.Signal(syscall.SIGINT); err != nil {
		t.Fatal(err)
	}
	if err := first.Wait(); err != nil {
		t.Fatal(err)
	}
	expect(t, 10, "unreachable", "snapshots")

	expect(t, 1, "holds a mesh of 1 site", "up", "--dir", dir, "--sites", "2")
	up(t, "--dir", dir)
	expect(t, 0, "install_test.go", "snapshots")
}

func TestMistakesGetAClearError(t *testing.T) {
	t.Setenv("MESHVAULT_PROFILE", "")
	dir := t.TempDir()
	mesh, kit := filepath.Join(dir, "mesh.toml"), filepath.Join(dir, "kit")
	if err := os.WriteFile(mesh, []byte("[[site]]\nname = 'a'\nnodes = ['a:1', 'a:2', 'a:3']"), 0o600); err != nil {
		t.Fatal(err)
	}
	expect(t, 0, "admin.profile", "init", mesh, "--out", kit)
	profile := filepath.Join(kit, "admin.profile")

	expect(t, 1, "exists already", "init", mesh, "--out", kit)
	expect(t, 1, "usage: meshvault init", "init", "--out", kit)
	expect(t, 1, "unknown command", "host", "ad", "web")
	expect(t, 1, "MESHVAULT_PROFILE", "snapshots")
	expect(t, 1, "pass --profile", "snapshots", "-r", dir)
	expect(t, 1, "meshvault policy set", "forget", "--keep-last=3")
	expect(t, 1, "see meshvault forget --help", "forget", "--nonsense")
	expect(t, 1, "gc", "prune")
	expect(t, 1, "no ID or date", "ls", "2027-01-31 18:00", "--profile", profile)
	expect(t, 1, "not a profile", "snapshots", "--profile", mesh)
	expect(t, 1, `no site "b\x1b"; it has a`, "--site", "b\x1b", "snapshots", "--profile", profile)
	expect(t, 1, "exists already", "host", "add", "web", "--profile", profile, "--out", profile)
	expect(t, 1, "at least 3 nodes", "up", "--dir", filepath.Join(dir, "small"), "--nodes", "2")
}
