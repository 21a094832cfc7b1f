//go:build linux

// Image-speed times reads of a saved disk, as a host, from a site of six nodes with a spindle each.
// It needs root, fio, nbdcopy, and 6 GB under TMPDIR.
//
//	go run ./test/image-speed --meshvault FILE [--terabyte]
package main

import (
	"bufio"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"github.com/meshvault/meshvault/test/lab/mesh"
	"github.com/meshvault/meshvault/test/lab/proc"
	"github.com/meshvault/meshvault/test/lab/spindle"
)

// A node with so small a spindle keeps next to nothing on flash.
const imageBytes, spindleBytes = 1 << 30, 1 << 30

func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

type bench struct {
	ctx          context.Context
	site         *mesh.Site
	program, dir string
}

func main() {
	program := flag.String("meshvault", "meshvault", "the program to measure")
	terabyte := flag.Bool("terabyte", false, "time only the first reads of a 1 TiB image")
	mountOnly := flag.Bool("mount-only", false, "leave out image serve, which earlier releases lack")
	flag.Parse()
	dir, remove, err := proc.Scratch("", false)
	check(err)
	defer func() { check(remove()) }()
	b := bench{ctx: context.Background(), program: must(mesh.FindProgram(*program)), dir: dir}
	m := must(mesh.Start(b.ctx, mesh.Config{Program: b.program, Dir: dir, Sites: 1, Nodes: 6, Spindles: "shards", SpindleSize: spindleBytes}))
	defer m.Close()
	b.site = m.Sites[0]
	check(b.site.Ask(b.ctx, nil, "host", "add", "hypervisor", "--out", b.profile()))
	b.shell("mkdir mnt")
	if *terabyte {
		b.firstReads(*mountOnly)
	} else {
		b.rates(*mountOnly)
	}
}

func (b bench) profile() string { return filepath.Join(b.dir, "host.profile") }

// command is a script in which $M is the program.
func (b bench) command(script string) *exec.Cmd {
	cmd := exec.CommandContext(b.ctx, "bash", "-eo", "pipefail", "-c", script)
	cmd.Dir, cmd.Stderr = b.dir, os.Stderr
	cmd.Env = append(os.Environ(), "M="+b.program, "MESHVAULT_PROFILE="+b.profile(), "XDG_CACHE_HOME="+b.dir)
	return cmd
}

func (b bench) shell(script string) []byte { return must(b.command(script).Output()) }

// during runs do beside a new server, which has nothing in its cache. It returns the server's CPU time.
func (b bench) during(server string, do func()) time.Duration {
	cmd := b.command("exec $M " + server)
	out := must(cmd.StdoutPipe())
	check(cmd.Start())
	func() {
		defer func() {
			check(cmd.Process.Signal(syscall.SIGTERM))
			check(cmd.Wait())
		}()
		must(bufio.NewReader(out).ReadString('\n'))
		do()
	}()
	return (cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()).Round(time.Millisecond)
}

// work returns what the spindles and the nodes' processors have done so far.
func (b bench) work() (disks spindle.Work, cpu time.Duration) {
	for _, n := range b.site.Nodes {
		disks, cpu = disks.Plus(1, n.Spindle.Work()), cpu+n.Usage().CPU
	}
	return disks, cpu
}

// chill waits until the shards are on the spindles, empties every cache of the site, and slows its spindles down.
func (b bench) chill() {
	for before := int64(-1 << 30); ; time.Sleep(5 * time.Second) {
		disks, _ := b.work()
		if disks.Written < before+1<<20 {
			break
		}
		before = disks.Written
	}
	for _, n := range b.site.Nodes {
		n.Stop()
		check(n.Start())
		check(b.site.WaitHealthy(b.ctx))
	}
	for _, n := range b.site.Nodes {
		check(n.Spindle.Chill())
		n.Spindle.Pace(true)
	}
}

// reader is a server, with how to copy its disk, how fio reads it, and how that stops after 48 reads.
type reader struct{ name, server, whole, drain, fio, few string }

func readers(id string, mountOnly bool) []reader {
	file, uri := "mnt/ids/"+id+"/disk", "'nbd+unix:///?socket=nbd'"
	all := []reader{
		{"mount", "mount mnt", "cat " + file, "dd status=none bs=1M of=/dev/null if=" + file, "--ioengine=psync --numjobs=16 --filename=" + file, "--io_size=12k"},
		{"serve", "image serve --socket nbd " + id + ":/disk", "nbdcopy " + uri + " -", "nbdcopy --connections=1 " + uri + " null:", "--ioengine=nbd --iodepth=16 --uri=" + uri, "--io_size=192k"},
	}
	if mountOnly {
		return all[:1]
	}
	return all
}

func (b bench) rates(mountOnly bool) {
	var saved struct{ ID string }
	check(json.Unmarshal(b.shell(fmt.Sprint("head -c ", imageBytes, " /dev/urandom | tee disk | $M backup --json --stdin --stdin-filename disk | tail -1")), &saved))
	rate := func(script string) float64 {
		began := time.Now()
		b.shell(script)
		return imageBytes / 1e6 / time.Since(began).Seconds()
	}
	all, dump := readers(saved.ID, mountOnly), "$M dump "+saved.ID+" /disk "
	for _, r := range all {
		b.during(r.server, func() { b.shell(r.whole + " | cmp - disk") })
	}
	for range 5 {
		fmt.Printf("in sequence: dump %.0f MB/s, into a pipe %.0f", rate(dump+">/dev/null"), rate(dump+"| cat >/dev/null"))
		for _, r := range all {
			fmt.Printf(" (CPU %v)", b.during(r.server, func() { fmt.Printf(", %s %.0f", r.name, rate(r.drain)) }))
		}
		fmt.Println()
	}
	for range 3 {
		for _, r := range all {
			b.random("warm", r, "--runtime=3")
		}
	}
	for _, r := range all {
		b.chill()
		b.random("cold", r, r.few) // More would soon have all of so small an image in the nodes' memory.
	}
}

func (b bench) random(state string, r reader, limit string) {
	disks, cpu := b.work()
	own := b.during(r.server, func() {
		b.shell(fmt.Sprint("fio --name=r --readonly --rw=randread --bs=4k --randrepeat=0 --group_reporting --output-format=terse --output=fio.out ", limit, " ", r.fio, " >/dev/null"))
	})
	var reads, milliseconds int64
	must(fmt.Sscan(string(b.shell(`awk -F';' 'NF > 9 {print $6/4, $9}' fio.out`)), &reads, &milliseconds))
	disksAfter, cpuAfter := b.work()
	disks = disksAfter.Plus(-1, disks)
	fmt.Printf("random, %s: %s %d a second; each takes %v of CPU at the host and %v at the site, %.2f seeks and %d KiB\n", state, r.name, 1000*reads/milliseconds,
		own/time.Duration(reads), (cpuAfter-cpu)/time.Duration(reads), float64(disks.Reads)/float64(reads), disks.Read/reads>>10)
}
