// Restore-wan times restores by a host whose own site is lost, on the standard links, and compares each with its source.
// It needs root. See docs/dev/lab.md.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/meshvault/meshvault/test/lab/links"
	"github.com/meshvault/meshvault/test/lab/measure"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

const sites = 4

type bench struct {
	programs, work, cases string
	home, rounds, hosts   int
	size                  int64
	seed                  uint64

	network *links.Network
	mesh    *mesh.Mesh
}

func main() {
	var b bench
	flag.StringVar(&b.programs, "meshvault", "./meshvault", "programs, with commas: the first runs the nodes, and all take turns to restore")
	flag.StringVar(&b.work, "work", "/dev/shm", "folder for the nodes, the source and the targets")
	flag.StringVar(&b.cases, "cases", "home,lost,silent,shifted,hosts", "what to time, with commas")
	flag.IntVar(&b.home, "home", 3, "the site at which the host stands, from 0")
	flag.IntVar(&b.rounds, "rounds", 1, "restores by each program")
	flag.IntVar(&b.hosts, "hosts", 6, "equal hosts")
	flag.Int64Var(&b.size, "size", 400, "megabytes of noise on each host")
	flag.Uint64Var(&b.seed, "seed", 1, "seed of the data")
	flag.Parse()
	if err := measure.Run(b.run, "restore-wan-", &b.work); err != nil {
		log.Fatal(err)
	}
}

func (b *bench) path(names ...string) string {
	return filepath.Join(b.work, filepath.Join(names...))
}

func (b *bench) run(ctx context.Context) (err error) {
	programs := strings.Split(b.programs, ",")
	if b.network, err = links.New(links.Config{Topology: links.Standard(sites), Seed: b.seed}); err != nil {
		return err
	}
	defer b.network.Close()
	if b.mesh, err = mesh.Start(ctx, mesh.Config{Program: programs[0], Dir: b.work, Network: b.network}); err != nil {
		return err
	}
	defer b.mesh.Close()
	if err := b.fill(ctx); err != nil {
		return err
	}
	for name := range strings.SplitSeq(b.cases, ",") {
		for range b.rounds {
			for _, program := range programs {
				if err := b.time(ctx, name, program); err != nil {
					return fmt.Errorf("%s by %s: %w", name, program, err)
				}
			}
		}
	}
	return nil
}

// writeSource writes the hosts' one file into a folder, after a prefix.
func (b *bench) writeSource(dir, prefix string) error {
	if err := os.MkdirAll(dir, 0o750); err != nil {
		return err
	}
	f, err := os.Create(filepath.Join(dir, "large"))
	if err != nil {
		return err
	}
	noise := io.LimitReader(rand.NewChaCha8([32]byte{byte(b.seed)}), b.size*1e6)
	_, err = io.Copy(f, io.MultiReader(strings.NewReader(prefix), noise))
	return errors.Join(err, f.Close())
}

func (b *bench) fill(ctx context.Context) error {
	err := b.writeSource(b.path("source"), "")
	for i := 0; i < b.hosts && err == nil; i++ {
		err = b.mesh.Sites[0].Ask(ctx, nil, "backup", b.path("source"), "--host", fmt.Sprint("host", i), "--dataset", "all", "--wait-for", "all")
	}
	return err
}

// time runs one case. In all but "home" the host's own site is dead, and in "silent" the quickest link is cut after two seconds.
func (b *bench) time(ctx context.Context, name, program string) (err error) {
	home, target := b.mesh.Sites[b.home], b.path("target")
	args, copies := []string{"restore", "latest:" + b.path("source"), "--host", "host0", "--target", target}, []string{target}
	var rate, best float64
	quickest := 0
	for from, shapes := range links.Standard(sites) {
		if r := shapes[b.home].BytesPerSecond(); from != b.home {
			if rate += r; r > best {
				best, quickest = r, from
			}
		}
	}
	for _, n := range home.Nodes {
		if name != "home" {
			n.Kill()
		}
	}
	switch name {
	case "home", "lost":
	case "silent":
		defer b.network.Heal()
		defer time.AfterFunc(2*time.Second, func() { b.network.Cut(b.home, quickest) }).Stop()
	case "shifted":
		err = b.writeSource(target, "x")
	case "hosts":
		args, copies = []string{"restore-hosts", "*", "--target", target}, nil
		for i := range b.hosts {
			copies = append(copies, filepath.Join(target, fmt.Sprint("host", i), "all", b.path("source")))
		}
	default:
		err = errors.New("no such case")
	}
	path, missing := mesh.FindProgram(program)
	if err := errors.Join(err, missing); err != nil {
		return err
	}
	// GNU time is there since the peak memory of a direct child includes its parent's.
	cmd := exec.CommandContext(ctx, "time", append([]string{"--format", "%M", "--output", "/dev/stdout", path}, args...)...)
	cmd.Env = home.Command(nil).Env
	before, began := b.network.Counters(), time.Now()
	result, err := home.Place.Succeed(ctx, cmd)
	if err != nil {
		return err
	}
	took, carried := time.Since(began).Seconds(), ""
	for from, counters := range b.network.Counters() {
		if from != b.home {
			carried += fmt.Sprintf(" %.1f", float64(counters[b.home].Since(before[from][b.home]).Bytes)/1e6)
		}
	}
	fmt.Printf("%s by %s: %.2f s, %.2f times one copy over all links; MB by link:%s; peak %s kB\n",
		name, program, took, took*rate/float64(b.size*1e6), carried, result.LastLine())
	for _, dir := range copies {
		if out, err := exec.CommandContext(ctx, "cmp", b.path("source", "large"), filepath.Join(dir, "large")).CombinedOutput(); err != nil {
			return fmt.Errorf("%w: %s", err, out)
		}
	}
	return os.RemoveAll(target)
}
