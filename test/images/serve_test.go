//go:build linux

package images

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/meshvault/meshvault/internal/nbd"
	"github.com/meshvault/meshvault/test/harness"
	"github.com/meshvault/meshvault/test/lab/mesh"
	"github.com/meshvault/meshvault/test/lab/proc"
)

// savedDisk is a file that a host has backed up to every site.
type savedDisk struct {
	site *mesh.Site
	// env makes a command that host's.
	env      []string
	id, path string
	// log has the output of the last command that untilReady started.
	log string
}

// newHostEnv returns the environment of a new host.
func newHostEnv(t *testing.T, site *mesh.Site, name string) []string {
	t.Helper()
	profile := filepath.Join(t.TempDir(), "profile")
	harness.Exits(t, 0, site, nil, "host", "add", name, "--out", profile)
	return []string{"MESHVAULT_PROFILE=" + profile}
}

func saveDisk(t *testing.T, site *mesh.Site, env []string, path string) *savedDisk {
	t.Helper()
	return &savedDisk{site, env, ask[struct{ ID string }](t, site, env, "backup", path, "--dataset", filepath.Base(path), "--wait-for", "all").ID, path, ""}
}

// sparseDisk makes a file of 48 MiB, which has 16 MiB of random bytes in two stretches.
func sparseDisk(t *testing.T, seed byte) string {
	t.Helper()
	f, err := os.Create(filepath.Join(t.TempDir(), fmt.Sprint("disk", seed)))
	harness.Check(t, err)
	defer f.Close()
	random, data := rand.NewChaCha8([32]byte{seed}), make([]byte, 8<<20)
	for _, offset := range []int64{0, 25 << 20} {
		_, _ = random.Read(data)
		_, err = f.WriteAt(data, offset)
		harness.Check(t, err)
	}
	harness.Check(t, f.Truncate(48<<20))
	return f.Name()
}

func (d *savedDisk) name() string { return d.id + ":" + d.path }

// serve starts `image serve` with every site, and returns once it says that it is ready.
func (d *savedDisk) serve(t *testing.T, socket string, args ...string) (_ *proc.Process, uri string) {
	t.Helper()
	return d.untilReady(t, append([]string{"image", "serve", d.name(), "--socket", socket}, args...)...), nbd.SocketURI(socket, "")
}

func (d *savedDisk) untilReady(t *testing.T, args ...string) *proc.Process {
	t.Helper()
	log, err := os.CreateTemp(t.TempDir(), "log")
	harness.Check(t, err)
	defer log.Close()
	d.log = log.Name()
	cmd := d.site.Command(d.env, args...)
	cmd.Stdout, cmd.Stderr = log, log
	p, err := d.site.Place.Start(cmd)
	harness.Check(t, err)
	t.Cleanup(func() {
		p.Signal(syscall.SIGTERM)
		<-p.Done()
		t.Logf("%s", contentOf(t, log.Name()))
	})
	harness.Eventually(t, "ready", func() bool {
		if !p.Running() {
			t.Fatalf("%q has ended", args)
		}
		return bytes.Contains(contentOf(t, log.Name()), []byte("ready:"))
	})
	return p
}

// refuses runs a command that must fail, and say why.
func (d *savedDisk) refuses(t *testing.T, why string, args ...string) {
	t.Helper()
	if r := harness.Exits(t, 1, d.site, d.env, args...); !strings.Contains(string(r.Stderr)+string(r.Stdout), why) {
		t.Errorf("%q does not say %q: %s", args, why, r.Stderr)
	}
}

func contentOf(t *testing.T, path string) []byte {
	t.Helper()
	data, err := os.ReadFile(path)
	harness.Check(t, err)
	return data
}

func sameRawDisks(t *testing.T, a, b string) {
	t.Helper()
	tool(t, "qemu-img", "compare", "-f", "raw", "-F", "raw", a, b)
}

// scribble makes the same writes to each disk, and flushes them.
func scribble(t *testing.T, disks ...string) {
	t.Helper()
	for _, disk := range disks {
		tool(t, "qemu-io", "-f", "raw", "-c", "write -P 7 1001 70000", "-c", "write -P 8 20M 4k", "-c", "write -z -u 2000003 1M", "-c", "flush", disk)
	}
}

func TestASavedDisk(t *testing.T) {
	t.Parallel()
	need(t, "qemu-img", "qemu-io", "qemu-nbd", "nbdinfo", "nbdcopy")
	site := harness.Start(t, mesh.Config{Sites: 1, Trash: "0s"}).Sites[0]
	d := saveDisk(t, site, newHostEnv(t, site, "hypervisor"), sparseDisk(t, 1))
	t.Run("is served to other programs", d.testClients)
	t.Run("keeps writes in its overlay", d.testOverlay)
	t.Run("outlasts its snapshot", d.testPin)
	t.Run("boots and moves", d.testGuest)
	t.Run("is not spoilt by a damaged image", d.testDamagedImages)
	t.Run("mends a cut compressed image", d.testCutCompressedImages)
	t.Run("overwrites no other format", d.testOtherFormats)
	t.Run("is restored to files", d.testRestoreToFiles)
	t.Run("is restored to an export", d.testRestoreToExport)
	t.Run("is restored to a device", d.testRestoreToDevice)
	t.Run("gives up one file", d.testOneFile)
}

func (d *savedDisk) testClients(t *testing.T) {
	socket := filepath.Join(shortDir(t), "s")
	server, uri := d.serve(t, socket)
	sameRawDisks(t, d.path, uri)
	if !bytes.Equal(tool(t, "nbdcopy", uri, "-"), contentOf(t, d.path)) {
		t.Error("nbdcopy got other bytes")
	}
	var totals []struct{ Size, Type int }
	harness.Check(t, json.Unmarshal(tool(t, "nbdinfo", "--map", "--totals", "--json", uri), &totals))
	if got, want := fmt.Sprint(totals), fmt.Sprintf("[{%d 0} {%d 3}]", 16<<20, 32<<20); got != want {
		t.Errorf("the data and holes are %s, not %s", got, want)
	}
	tool(t, "nbdinfo", "--list", uri)
	tool(t, "nbdinfo", "--is", "read-only", uri)
	if info, err := os.Stat(socket); err != nil || info.Mode().Perm()&0o077 != 0 {
		t.Errorf("others may use the socket: %v, %v", info, err)
	}
	d.refuses(t, "in use", "image", "serve", d.name(), "--socket", socket)
	d.refuses(t, "in use", "image", "serve", d.name(), "--socket", d.path)
	d.refuses(t, "name a file", "image", "serve", d.id, "--socket", socket+"2")
	stranger := savedDisk{site: d.site, env: newHostEnv(t, d.site, "stranger")}
	stranger.refuses(t, "does not list", "image", "serve", d.name(), "--socket", socket+"2")
	server.Signal(syscall.SIGINT)
	harness.Check(t, server.Wait())
	if _, err := os.Stat(socket); err == nil {
		t.Error("the socket is left")
	}
}

func (d *savedDisk) testOverlay(t *testing.T) {
	dir, model := shortDir(t), sparseDisk(t, 1)
	socket, overlay := filepath.Join(dir, "s"), filepath.Join(dir, "overlay")
	server, uri := d.serve(t, socket, "--overlay", overlay)
	scribble(t, model, uri)
	d.refuses(t, "in use", "image", "serve", d.name(), "--socket", socket+"2", "--overlay", overlay)
	server.Kill()

	other := saveDisk(t, d.site, d.env, d.path)
	d.refuses(t, d.name(), "image", "serve", other.name(), "--socket", socket, "--overlay", overlay)
	d.refuses(t, "something else", "image", "serve", d.name(), "--socket", socket, "--overlay", model)
	d.serve(t, socket, "--overlay", overlay)
	sameRawDisks(t, model, uri)
	tool(t, "nbdcopy", uri, filepath.Join(dir, "copy")) // which goes by the map of holes
	sameRawDisks(t, model, filepath.Join(dir, "copy"))
	_, uri = d.serve(t, socket+"2")
	sameRawDisks(t, d.path, uri)
}

func (d *savedDisk) testPin(t *testing.T) {
	served, idle := saveDisk(t, d.site, d.env, sparseDisk(t, 2)), saveDisk(t, d.site, d.env, sparseDisk(t, 3))
	_, uri := served.serve(t, filepath.Join(shortDir(t), "s"))
	harness.Exits(t, 0, d.site, nil, "forget", served.id, idle.id)
	harness.Eventually(t, "the other snapshot to be freed", func() bool {
		harness.Exits(t, 0, d.site, nil, "gc")
		return bytes.Contains(harness.Run(t, d.site, d.env, "ls", idle.id).Stderr, []byte("does not list"))
	})
	sameRawDisks(t, served.path, uri)
}

func TestAServedDiskOutlivesNodesAndSites(t *testing.T) {
	t.Parallel()
	m := harness.Start(t, mesh.Config{Sites: 2})
	a := m.Sites[0]
	d := saveDisk(t, a, newHostEnv(t, a, "hypervisor"), sparseDisk(t, 1))
	_, uri := d.serve(t, filepath.Join(shortDir(t), "s"))
	c, err := nbd.Dial(t.Context(), uri)
	harness.Check(t, err)
	want, offset := contentOf(t, d.path), 0
	// Each read is of a chunk that no other has fetched.
	read := func(when string) {
		got := make([]byte, 4096)
		if _, err := c.ReadAt(got, int64(offset)); err != nil || !bytes.Equal(got, want[offset:][:len(got)]) {
			t.Errorf("a wrong read %s: %v", when, err)
		}
		offset += 3 << 19
	}
	read("at first")
	harness.Kill(harness.Leader(t, a))
	read("without a node")
	for _, n := range a.Nodes {
		n.Pause()
	}
	read("while the site hangs")
	harness.Kill(m.Nodes()...)
	done := make(chan struct{})
	go func() {
		defer close(done)
		read("that began while every site was down")
	}()
	harness.Eventually(t, "every site to be given up", func() bool { return bytes.Contains(contentOf(t, d.log), []byte("reads wait")) })
	for _, n := range a.Nodes {
		harness.Check(t, n.Start())
	}
	<-done
}

func TestAKilledServersSnapshotGetsAWholeTrashPeriod(t *testing.T) {
	t.Parallel()
	site := harness.Start(t, mesh.Config{Sites: 1}).Sites[0]
	d := saveDisk(t, site, newHostEnv(t, site, "hypervisor"), sparseDisk(t, 1))
	server, _ := d.serve(t, filepath.Join(shortDir(t), "s"))
	harness.Exits(t, 0, site, nil, "forget", d.id)
	kept := func() bool { return bytes.Contains(harness.Run(t, site, nil, "trash").Stdout, []byte("last served")) }
	harness.Eventually(t, "the site to count the period from the server's last word", kept)
	if server.Kill(); !kept() {
		t.Error("that ended with the server")
	}
}
