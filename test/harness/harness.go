//go:build linux

// Package harness gives the tests of the whole program a mesh of real
// processes, and fails the test when a step goes wrong.
package harness

import (
	"cmp"
	"context"
	"os"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/cli"
	"github.com/meshvault/meshvault/test/lab/mesh"
	"github.com/meshvault/meshvault/test/lab/proc"
)

const (
	// asProgram is set for every process that a test starts.
	asProgram = "MESHVAULT_TEST_AS_PROGRAM"
	// Patience bounds a wait or a command. It is long, for the sake of busy machines.
	Patience = 2 * time.Minute
)

// Main is the TestMain of a package that calls Start. The test binary stands in
// for meshvault, so that go test knows when a cached result is stale.
func Main(m interface{ Run() int }) {
	if os.Getenv(asProgram) != "" {
		os.Exit(cli.Main())
	}
	if err := os.Setenv(asProgram, "1"); err != nil {
		panic(err)
	}
	os.Exit(m.Run())
}

// Check fails the test on an error.
func Check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// Start runs a mesh until the test ends. A node that crashes fails the test,
// and a test that fails shows the end of each log. Config.Program and Dir may be empty.
// It first waits until the machine has room for the nodes.
func Start(t testing.TB, config mesh.Config) *mesh.Mesh {
	t.Helper()
	self, err := os.Executable()
	Check(t, err)
	config.Program = cmp.Or(config.Program, self)
	if config.Dir == "" {
		config.Dir = t.TempDir()
	}
	awaitTurn(t, config)
	m, err := mesh.Start(t.Context(), config)
	Check(t, err)
	t.Cleanup(func() {
		if err := m.Crashed(); err != nil {
			t.Error(err)
		}
		m.Close()
		if !t.Failed() {
			return
		}
		for _, n := range m.Nodes() {
			log, _ := os.ReadFile(n.LogFile) // It may never have started.
			t.Logf("the end of %s's log:\n%s", n.Name, log[max(0, len(log)-2000):])
		}
	})
	return m
}

// Run runs a command at a site, with env added to its environment.
func Run(t testing.TB, site *mesh.Site, env []string, args ...string) proc.Result {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), Patience)
	defer cancel()
	result, err := site.Run(ctx, env, args...)
	Check(t, err)
	return result
}

// Exits runs a command that must end with the given code.
func Exits(t testing.TB, code int, site *mesh.Site, env []string, args ...string) proc.Result {
	t.Helper()
	result := Run(t, site, env, args...)
	if result.Exit != code {
		t.Fatalf("%q exited with %d, not %d: %s", args, result.Exit, code, result.Stderr)
	}
	return result
}

// Eventually waits until done returns true.
func Eventually(t testing.TB, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(Patience); !done(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting for %s", what)
		}
	}
}

// Leader returns the node that leads a site.
func Leader(t testing.TB, site *mesh.Site) *mesh.Node {
	t.Helper()
	leader, err := site.Leader(t.Context())
	Check(t, err)
	return leader
}

// Kill kills the nodes so that none outlives another.
func Kill(nodes ...*mesh.Node) {
	for _, n := range nodes {
		n.Pause()
	}
	for _, n := range nodes {
		n.Kill()
	}
}

// Heal starts a site's stopped nodes, and waits until it is healthy.
func Heal(t testing.TB, site *mesh.Site) {
	t.Helper()
	for _, n := range site.Nodes {
		Check(t, n.Start())
	}
	ctx, cancel := context.WithTimeout(t.Context(), Patience)
	defer cancel()
	Check(t, site.WaitHealthy(ctx))
}
