//go:build linux

package images

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/host/disk/inuse"
	"github.com/meshvault/meshvault/test/harness"
	"github.com/meshvault/meshvault/test/lab/mesh"
	"github.com/meshvault/meshvault/test/lab/proc"
)

func TestMain(m *testing.M) { harness.Main(m) }

// need skips the test unless the programs are installed.
func need(t *testing.T, programs ...string) {
	t.Helper()
	if err := proc.Require(programs...); err != nil {
		t.Skip(err)
	}
}

// shortDir is t.TempDir with a path that leaves room for a socket's name.
func shortDir(t *testing.T) string {
	t.Helper()
	dir, err := os.MkdirTemp("", "img")
	harness.Check(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(dir) })
	return dir
}

// tool runs a program that must succeed, and returns its output.
func tool(t *testing.T, program string, args ...string) []byte {
	t.Helper()
	result, err := proc.Here().Succeed(t.Context(), exec.Command(program, args...))
	harness.Check(t, err)
	return result.Stdout
}

// daemon runs a program until the test ends, and returns once it has taken a connection on a socket.
func daemon(t *testing.T, socket string, cmd *exec.Cmd) *proc.Process {
	t.Helper()
	var complaints bytes.Buffer
	cmd.Stderr = &complaints
	p, err := proc.Here().Start(cmd)
	harness.Check(t, err)
	t.Cleanup(p.Kill)
	harness.Eventually(t, socket, func() bool {
		if !p.Running() {
			t.Fatalf("%q has ended: %s", cmd.Args, &complaints)
		}
		conn, err := net.Dial("unix", socket)
		return err == nil && conn.Close() == nil
	})
	return p
}

// ask runs a command that must succeed at a site, and decodes its last line.
func ask[T any](t *testing.T, site *mesh.Site, env []string, args ...string) (answer T) {
	t.Helper()
	harness.Check(t, json.Unmarshal(harness.Exits(t, 0, site, env, args...).LastLine(), &answer))
	return answer
}

// loopDevice attaches one until the test ends. The last of losetup's arguments is its file.
func loopDevice(t *testing.T, args ...string) string {
	t.Helper()
	out, err := exec.Command("losetup", append([]string{"--find", "--show"}, args...)...).Output()
	if err != nil {
		t.Skip("it needs a loop device:", err)
	}
	device := strings.TrimSpace(string(out))
	t.Cleanup(func() { harness.Check(t, exec.Command("losetup", "--detach", device).Run()) })
	// Another test's losetup may have been given the same free device, and then has it open for a moment.
	for strings.Contains(fmt.Sprint(inuse.Check(device)), `("losetup")`) {
		time.Sleep(10 * time.Millisecond)
	}
	return device
}
