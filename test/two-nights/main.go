// Two-nights counts the WAN bytes of any data's change, on a slow link between two sites.
//
// Each argument is a folder with the subfolders 0 and 1, which hold one host's files on two nights.
// It gets a new mesh. The second night is restored at the far site, and compared.
package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	"github.com/meshvault/meshvault/test/lab/inventory"
	"github.com/meshvault/meshvault/test/lab/links"
	"github.com/meshvault/meshvault/test/lab/mesh"
	"github.com/meshvault/meshvault/test/lab/proc"
	"github.com/meshvault/meshvault/test/lab/tools"
	"github.com/meshvault/meshvault/test/lab/workload"
)

var (
	program = flag.String("meshvault", "./meshvault", "the meshvault program to run")
	mbit    = flag.Float64("mbit", 20, "the link's rate in the second night")
	queue   = flag.Duration("queue", 9*time.Second, "first keep the slow link busy for this long, as a long night would")
	logs    = flag.String("logs", "", "keep the nodes' logs in this folder")
)

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	for _, dir := range flag.Args() {
		if err := measure(ctx, dir); err != nil {
			fmt.Println(filepath.Base(dir), "FAILED", err)
		}
	}
}

func measure(ctx context.Context, kind string) (err error) {
	network, err := links.New(links.Config{Topology: links.Standard(2), Seed: 1})
	if err != nil {
		return err
	}
	defer network.Close()
	dir, remove, err := proc.Scratch("", false)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, remove()) }()
	cfg := mesh.Config{Program: *program, Sites: 2, Nodes: 3, Network: network, Dir: dir}
	if *logs != "" {
		cfg.LogDir = filepath.Join(*logs, filepath.Base(kind))
	}
	tool, err := tools.Start(ctx, "meshvault", cfg, nil)
	if err != nil {
		return err
	}
	defer tool.Close()
	product := tool.(*tools.Meshvault)
	product.Poll = 400 * time.Millisecond
	send := func(h workload.Host) (tools.Snapshot, error) {
		s, err := tool.Backup(ctx, h)
		if err != nil {
			return s, err
		}
		return s, tool.Await(ctx, s, 1)
	}
	host, other := workload.Host{Name: "host", Dir: filepath.Join(dir, "host")}, workload.Host{Name: "other", Dir: filepath.Join(dir, "other")}
	install := func(night string) error {
		_, err := proc.Here().Succeed(ctx, exec.Command("rsync", "-rlpc", "--delete", filepath.Join(kind, night)+"/", host.Dir))
		return err
	}
	if err := install("0"); err != nil {
		return err
	}
	if _, err := send(host); err != nil {
		return err
	}
	if err := network.Change(func(_, _ int, s *links.Shape) { s.Mbit = *mbit }); err != nil {
		return err
	}
	time.Sleep(1500 * time.Millisecond)
	noise := make([]byte, int(queue.Seconds()**mbit*1e6/8))
	rand.Read(noise)
	if err := cmp.Or(os.Mkdir(other.Dir, 0o700), os.WriteFile(filepath.Join(other.Dir, "noise"), noise, 0o600), install("1")); err != nil {
		return err
	}
	if _, err := send(other); err != nil {
		return err
	}
	time.Sleep(time.Second)
	read := func() (int64, time.Duration) {
		c := network.Counters()
		usage, _ := tool.Usage()
		return c[0][1].Bytes + c[1][0].Bytes, usage.CPU
	}
	bytes, cpu := read()
	began := time.Now()
	snapshot, err := send(host)
	if err := cmp.Or(product.Crashed(), err); err != nil {
		return err
	}
	took := time.Since(began)
	time.Sleep(500 * time.Millisecond)
	bytesAfter, cpuAfter := read()
	restored, err := tool.Restore(ctx, snapshot, 1, filepath.Join(dir, "restored"))
	if err != nil {
		return err
	}
	want, err := inventory.Take(ctx, host.Dir, nil)
	if err != nil {
		return err
	}
	got, err := inventory.Take(ctx, restored, nil)
	if err := cmp.Or(err, want.Compare(got)); err != nil {
		return err
	}
	fmt.Printf("%-22s %8.3f MB %6.1f s %6.1f CPU s\n", filepath.Base(kind), float64(bytesAfter-bytes)/1e6, took.Seconds(), (cpuAfter - cpu).Seconds())
	return nil
}
