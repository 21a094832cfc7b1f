//go:build linux

package packaged

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/meshvault/meshvault/test/harness"
)

// machine is a container with its own copy of Debian, whose first process is systemd.
type machine struct {
	t    *testing.T
	root string
	// init is the ID of that process.
	init string
}

func command(ctx context.Context, name string, args ...string) (string, error) {
	var stderr bytes.Buffer
	cmd := exec.CommandContext(ctx, name, args...)
	cmd.Stderr = &stderr
	out, err := cmd.Output()
	if err != nil {
		err = fmt.Errorf("%s: %w: %s%s", cmd, err, out, &stderr)
	}
	return strings.TrimSpace(string(out)), err
}

func must(t *testing.T, name string, args ...string) string {
	t.Helper()
	out, err := command(context.WithoutCancel(t.Context()), name, args...) // Clean-ups use it too.
	harness.Check(t, err)
	return out
}

// newNetwork makes a namespace with nothing but loopback, for all machines to share.
func newNetwork(t *testing.T) string {
	name := "meshvault-" + rand.Text()
	must(t, "ip", "netns", "add", name)
	t.Cleanup(func() { must(t, "ip", "netns", "delete", name) })
	must(t, "ip", "-n", name, "link", "set", "lo", "up")
	return "/run/netns/" + name
}

// newControlGroup makes one for a container to divide up, and removes it with all its parts.
func newControlGroup(t *testing.T) string {
	name := "meshvault-" + strings.ToLower(rand.Text()) // It names the host too.
	hierarchy, _, _ := strings.Cut(must(t, "findmnt", "--noheadings", "--types", "cgroup2", "--output", "TARGET"), "\n")
	group := filepath.Join(hierarchy, name)
	harness.Check(t, os.Mkdir(group, 0o755))
	t.Cleanup(func() {
		// Only this container's groups are walked, since those of the others vanish as they shut down.
		must(t, "find", group, "-depth", "-type", "d", "-delete")
		legacy, _ := filepath.Glob("/sys/fs/cgroup/*/" + name) // The pattern is valid.
		for _, twin := range legacy {
			must(t, "find", twin, "-depth", "-type", "d", "-delete")
		}
	})
	return group
}

func boot(t *testing.T, debian, network string) *machine {
	m := &machine{t: t, root: filepath.Join(t.TempDir(), "machine")}
	must(t, "cp", "-a", debian, m.root)
	group := newControlGroup(t)
	container := exec.CommandContext(t.Context(), "sh", "-c", `echo $$ >"$0/cgroup.procs" && exec "$@"`, group,
		"systemd-nspawn", "--boot", "--quiet", "--console=passive", "--register=no", "--keep-unit", "--link-journal=no", "--resolv-conf=off",
		"--system-call-filter=cachestat", // The container has a filter too, and the unit's is the one to be tested.
		"--machine", filepath.Base(group), "--network-namespace-path", network, "--directory", m.root)
	container.Stderr = os.Stderr
	container.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
	container.Cancel = func() error { return container.Process.Signal(syscall.SIGTERM) }
	harness.Check(t, container.Start())
	t.Cleanup(func() { _ = container.Wait() }) // Its error is that it was stopped.
	harness.Eventually(t, "systemd to start", func() bool {
		m.init, _ = command(t.Context(), "pgrep", "--parent", fmt.Sprint(container.Process.Pid), "--exact", "systemd")
		state, _ := m.try("systemctl is-system-running")
		return state == "running" || state == "degraded"
	})
	return m
}

// try runs a script as root.
func (m *machine) try(script string) (string, error) {
	ctx, cancel := context.WithTimeout(m.t.Context(), harness.Patience)
	defer cancel()
	return command(ctx, "nsenter", "--all", "--target", m.init, "env", "-i", "PATH=/usr/sbin:/usr/bin", "HOME=/root",
		"MESHVAULT_PROFILE=/opt/kit/admin.profile", "sh", "-ec", "cd /opt\n"+script)
}

func (m *machine) run(script string) string {
	m.t.Helper()
	out, err := m.try(script)
	if err != nil {
		log, _ := m.try("journalctl --no-pager --lines 30 --unit 'meshvault*'")
		m.t.Fatalf("%v\n%s", err, log)
	}
	return out
}

// take copies a file or folder into /opt, where scripts run.
func (m *machine) take(path string) { must(m.t, "cp", "-a", path, filepath.Join(m.root, "opt")) }
