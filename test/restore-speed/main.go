// Restore-speed times restores from one site on loopback, and compares each with its source.
// It prints a line for the first backups and for each restore. See docs/dev/lab.md.
package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/meshvault/meshvault/test/lab/measure"
	"github.com/meshvault/meshvault/test/lab/mesh"
	"github.com/meshvault/meshvault/test/lab/night"
	"github.com/meshvault/meshvault/test/lab/proc"
	"github.com/meshvault/meshvault/test/lab/spindle"
)

// windowsExpire is how long nodes keep in memory what they have read from their spindles.
const windowsExpire = 7 * time.Second

type bench struct {
	programs, work, target, profiles, kind string
	nodes, hosts, size, nights, rounds     int
	restoring, slow                        int
	seed                                   uint64
	spindles, restic, borg                 bool

	site *mesh.Site
}

func main() {
	var b bench
	flag.StringVar(&b.programs, "meshvault", "./meshvault", "programs, with commas: the first fills the store, and all take turns to restore")
	flag.StringVar(&b.work, "work", "/dev/shm", "folder for the nodes and the sources")
	flag.StringVar(&b.target, "target", "/dev/shm", "folder for what is restored")
	flag.StringVar(&b.profiles, "profiles", "", "folder for the nodes' profiles of the last step")
	flag.StringVar(&b.kind, "kind", "half", "what a host has: one file of `noise`, one that is `half` text, or `small` files of 2 kB")
	flag.IntVar(&b.nodes, "nodes", 12, "nodes of the site")
	flag.IntVar(&b.hosts, "hosts", 1, "hosts, which all work at once")
	flag.IntVar(&b.restoring, "restoring", 0, "hosts that restore, if not all")
	flag.IntVar(&b.slow, "slow", 1, "times as long that the spindles take, so that a few hosts queue like many")
	flag.IntVar(&b.size, "size", 2000, "megabytes of each host")
	flag.IntVar(&b.nights, "nights", 0, "later backups, each with 0.3% of the chunks or files changed")
	flag.IntVar(&b.rounds, "rounds", 3, "restores by each program")
	flag.Uint64Var(&b.seed, "seed", 1, "seed of the data")
	flag.BoolVar(&b.spindles, "spindles", false, "keep the shards on cold spindles, with 24 MiB of flash")
	flag.BoolVar(&b.restic, "restic", false, "time restic too, on the first host's files")
	flag.BoolVar(&b.borg, "borg", false, "time borg 1.x likewise")
	flag.Parse()
	if err := measure.Run(b.run, "restore-speed-", &b.work, &b.target); err != nil {
		log.Fatal(err)
	}
}

func (b *bench) run(ctx context.Context) (err error) {
	programs := strings.Split(b.programs, ",")
	if err := b.link(programs[0]); err != nil {
		return err
	}
	cfg := mesh.Config{Program: b.path("meshvault"), Dir: b.work, Sites: 1, Nodes: b.nodes, Env: []string{"MESHVAULT_PPROF=" + b.profiles}}
	if b.spindles {
		cfg.Spindles, cfg.SpindleSize = "shards", 64<<30
	}
	m, err := mesh.Start(ctx, cfg)
	if err != nil {
		return err
	}
	defer m.Close()
	b.site = m.Sites[0]
	if err := b.fill(ctx); err != nil {
		return err
	}
	b.hosts = min(b.hosts, cmp.Or(b.restoring, b.hosts))
	for range b.rounds {
		for _, program := range programs {
			if len(programs) > 1 {
				if err := b.restart(ctx, program); err != nil {
					return err
				}
			}
			if err := b.restore(ctx, program); err != nil {
				return err
			}
		}
	}
	return b.timePeers(ctx)
}

func (b *bench) path(name string) string { return filepath.Join(b.work, name) }

// link decides which program runs from now on.
func (b *bench) link(program string) error {
	path, err := mesh.FindProgram(program)
	return errors.Join(err, os.RemoveAll(b.path("meshvault")), os.Symlink(path, b.path("meshvault")))
}

func (b *bench) restart(ctx context.Context, program string) error {
	if err := errors.Join(b.eachNode(func(n *mesh.Node) error { n.Stop(); return nil }), b.link(program)); err != nil {
		return err
	}
	return errors.Join(b.eachNode(func(n *mesh.Node) error { return n.Start() }), b.site.WaitHealthy(ctx))
}

func (b *bench) eachNode(do func(*mesh.Node) error) error {
	var group errgroup.Group
	for _, n := range b.site.Nodes {
		group.Go(func() error { return do(n) })
	}
	return group.Wait()
}

func (b *bench) eachHost(do func(host string) error) error {
	var group errgroup.Group
	for i := range b.hosts {
		group.Go(func() error { return do(fmt.Sprint("host", i)) })
	}
	return group.Wait()
}

func (b *bench) fill(ctx context.Context) error {
	text, err := loadText()
	if err != nil {
		return err
	}
	for i := range b.nights + 1 {
		if b.spindles {
			if err := b.eachNode(func(n *mesh.Node) error { return night.LimitFlash(n, 24) }); err != nil {
				return err
			}
		}
		if err := b.eachHost(func(host string) error { return b.write(host, i, text) }); err != nil {
			return err
		}
		figures, err := b.measure(ctx, func(host string) []string { return []string{"backup", "--host", host, b.path(host)} })
		if err != nil {
			return err
		} else if i == 0 {
			fmt.Println("backup:", figures)
		}
	}
	return nil
}

func (b *bench) restore(ctx context.Context, program string) error {
	if b.spindles {
		time.Sleep(windowsExpire)
		if err := b.eachNode(func(n *mesh.Node) error {
			n.Spindle.Crawl(b.slow)
			defer n.Spindle.Pace(true)
			return n.Spindle.Chill()
		}); err != nil {
			return err
		}
	}
	figures, err := b.measure(ctx, func(host string) []string {
		return []string{"restore", "--host", host, "latest:" + b.path(host), "--target", filepath.Join(b.target, host)}
	})
	if err != nil {
		return err
	}
	fmt.Printf("restore by %s: %s\n", program, figures)
	return b.eachHost(b.compareAndRemove)
}

// measure runs a command for every host at once, and describes what that took.
func (b *bench) measure(ctx context.Context, args func(host string) []string) (string, error) {
	var nodeCPU, hostCPU, busiest time.Duration
	before := map[*mesh.Node]spindle.Work{}
	for _, n := range b.site.Nodes {
		if b.profiles != "" {
			n.Signal(syscall.SIGUSR1)
		}
		n.ResetPeakMemory()
		if nodeCPU -= n.Usage().CPU; b.spindles {
			before[n] = n.Spindle.Work()
		}
	}
	var mu sync.Mutex
	var hostMemory, nodeMemory int64
	began := time.Now()
	err := b.eachHost(func(host string) error {
		result, err := b.runHost(ctx, args(host))
		mu.Lock()
		defer mu.Unlock()
		hostCPU, hostMemory = hostCPU+result.Usage.CPU, max(hostMemory, result.Usage.PeakMemory)
		return errors.Join(err, result.Err())
	})
	took, gigabytes := time.Since(began).Seconds(), float64(b.hosts*b.size)/1000
	var all spindle.Work
	for _, n := range b.site.Nodes {
		if nodeCPU, nodeMemory = nodeCPU+n.Usage().CPU, max(nodeMemory, n.Usage().PeakMemory); b.spindles {
			work := n.Spindle.Work().Plus(-1, before[n])
			all, busiest = all.Plus(1, work), max(busiest, work.Time())
			n.Spindle.Pace(false)
		}
	}
	if b.profiles != "" {
		_ = b.eachNode(func(n *mesh.Node) error { n.Signal(syscall.SIGUSR2); time.Sleep(time.Second); return nil })
	}
	return fmt.Sprintf("%.2f s, %.0f MB/s; CPU s/GB: nodes %.2f, hosts %.2f; MB: node %d, host %d; %d reads of %d MB, busiest spindle %.2f s",
		took, 1000*gigabytes/took, nodeCPU.Seconds()/gigabytes, hostCPU.Seconds()/gigabytes, nodeMemory/1e6, hostMemory/1e6, all.Reads, all.Read/1e6, busiest.Seconds()), err
}

// runHost runs a command under GNU time, since the peak memory of a direct child includes its parent's.
func (b *bench) runHost(ctx context.Context, args []string) (proc.Result, error) {
	plain := b.site.Command(nil, append([]string{"--json"}, args...)...)
	cmd := exec.CommandContext(ctx, "time", append([]string{"--format", "%M", "--output", "/dev/stdout", plain.Path}, plain.Args[1:]...)...)
	cmd.Env = plain.Env
	result, err := b.site.Place.Run(ctx, cmd)
	if err == nil {
		result.Usage.PeakMemory, err = strconv.ParseInt(string(result.LastLine()), 10, 64)
		result.Usage.PeakMemory <<= 10
	}
	return result, err
}
