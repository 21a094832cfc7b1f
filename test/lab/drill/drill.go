// Package drill puts a mesh under load and faults, records every request and
// reply, and has the checker judge the record. It uses the product only through
// its command line, its processes and its data folders.
package drill

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/meshvault/meshvault/test/lab/checker"
	"github.com/meshvault/meshvault/test/lab/mesh"
	"github.com/meshvault/meshvault/test/lab/proc"
)

// Config describes a drill.
type Config struct {
	// Seed fixes the data, and the choices of every host, operator and source
	// of faults. It can't fix how they interleave.
	Seed     uint64
	Duration time.Duration // of the load; healing and verifying come on top
	// Settle is how long a site may take to heal, and the sites to agree.
	Settle     time.Duration
	Hosts      int      // each with two datasets
	Operations []string // from Operations and OptInOperations; backups and listings always run
	Faults     []string // from Faults
	// Next is the program that the fault "upgrade" installs.
	Next string
	// Evidence is the folder for the history and the listings of trees.
	Evidence string
	Progress io.Writer
	// Simulator is nil for a drill of real processes.
	Simulator Simulator
	// Began is where the history's clock starts. If it is zero, that is once the mesh is up.
	Began time.Time
	Mix
}

// Mix varies a drill's load. Its zero value is the usual one.
type Mix struct {
	// Slowness stretches the pauses between the moves of hosts and operators. Zero is as 1.
	Slowness int
	// Small keeps files to a few chunks, and the restores at the end to a few.
	Small bool
	// Moves, unless it is empty, holds each move of the operators as often as it is to be made.
	Moves []string
	// Trash, unless it is empty, holds the trash periods that are dealt to the sites.
	Trash []time.Duration
	// OldestCopy, unless it is zero, is how far a disk may go back in time.
	OldestCopy time.Duration
	// KeepLast, unless it is zero, is how many snapshots the retention policy keeps.
	KeepLast int
	// Disturbers is how many of a Simulator's disturbances a site may have at once. Zero is as 1.
	Disturbers int
	// Unaudited leaves out a Simulator's audits.
	Unaudited bool
	// Bucket has every site write to one bucket too. It needs a Simulator.
	Bucket bool
	// AcceptLoss has operators keep trying to accept a loss of that bucket's keys. No fault may lose any.
	AcceptLoss bool
	// Roaming has every host's backup choose its own site.
	Roaming bool
	// LoneCopies lets a placement rule ask for a single copy. No fault may then damage a site's data beyond its parity.
	LoneCopies bool
}

// trash is the trash period of a drill's own mesh: long enough to undelete in,
// and short enough for collection to race with everything else.
const trash = 3 * time.Second

func (m Mix) trashAt(site int) string { return m.Trash[site%len(m.Trash)].String() }

// Run starts a mesh and drills it. The error is for a drill that could not be
// carried out: what the product does wrong is in the Result.
func Run(ctx context.Context, cfg Config, lab mesh.Config) (Result, error) {
	if len(cfg.Trash) == 0 {
		cfg.Trash = []time.Duration{trash}
	}
	lab.TrashAt, lab.LogDir = cfg.trashAt, cfg.Evidence
	if slices.Contains(cfg.Faults, addSite) {
		lab.Unborn = 1
	}
	lab.Lossy = slices.ContainsFunc(Faults(), func(f Fault) bool { return f.Lossy && slices.Contains(cfg.Faults, f.Name) })
	m, err := mesh.Start(ctx, lab)
	if err != nil {
		return Result{}, err
	}
	defer m.Close()
	c := &client{command: m.Sites[0].Command, prefix: "host"}
	for _, site := range m.Sites {
		c.sites = append(c.sites, site.Name)
		c.places = append(c.places, site.Place)
	}
	return record(ctx, cfg, c, lab.Dir, new(slices.Min(cfg.Trash)), func(ctx context.Context, w *workload) error {
		s := newSaboteur(w, m, lab.Network)
		if w.does("policy") && cfg.Seed%2 == 1 { // Even seeds test the floor, and odd ones the policy alone.
			w.do(ctx, request{Event: checker.Event{Kind: checker.FloorOff, Site: c.sites[0]}, args: []string{"policy", "floor", "--host", "*", "--off", "--kit", m.Kit}})
		}
		bucket, err := w.loadBucket(ctx, m)
		if err != nil {
			return err
		}
		repositories, err := w.openRepositories(ctx, m)
		if err != nil {
			return err
		}
		agents, err := w.startAgents(ctx, len(m.Sites)-lab.Unborn)
		defer agents.stop()
		if err != nil {
			return err
		}
		if err := w.run(ctx, slices.Concat(agents.actors(), s.lanes(), bucket.actors(), repositories.actors(), w.archivists(m.Kit), w.placers(m.Kit))...); err != nil {
			return err
		}
		if err := s.finish(ctx); err != nil {
			return err
		}
		agents.verify(ctx)
		bucket.check(ctx)
		if err := w.verify(ctx, true); err != nil {
			return err
		}
		each(repositories, func(r *repository) { r.verify(ctx) })
		return errors.Join(s.reclaim(ctx, append(repositories, s.buckets...)), s.checkAlive(m.Nodes()...))
	})
}

// Running is a mesh that somebody else runs.
type Running struct {
	Program string   // the meshvault program
	Profile string   // an administrator's
	Sites   []string // the names of those to use
	Env     []string // KEY=value for every command
	Dir     string   // for the hosts' data
	// Outages says that faults from outside may take out more than one node of
	// a site during the load, so that requests may fail.
	Outages bool
}

// outsideFault stands in the history for whatever others do to a running mesh.
const outsideFault = "outside"

// RunAgainst runs the load and the checks on a running mesh, and causes no
// faults. Its hosts have new names, and it leaves all others alone.
func RunAgainst(ctx context.Context, cfg Config, mesh Running) (Result, error) {
	c := &client{sites: mesh.Sites, prefix: fmt.Sprintf("drill-%08x", rand.Uint32())}
	c.command = func(env []string, args ...string) *exec.Cmd {
		cmd := exec.Command(mesh.Program, args...)
		cmd.Env = append(append(os.Environ(), "MESHVAULT_PROFILE="+mesh.Profile, "XDG_CACHE_HOME="+filepath.Join(mesh.Dir, "cache")), mesh.Env...)
		cmd.Env = append(cmd.Env, env...)
		return cmd
	}
	for _, site := range mesh.Sites {
		c.places = append(c.places, proc.Here())
		if _, err := proc.Here().Succeed(ctx, c.command(nil, "status", "--site", site)); err != nil {
			return Result{}, err
		}
	}
	cfg.Faults = nil
	return record(ctx, cfg, c, mesh.Dir, nil, func(ctx context.Context, w *workload) error {
		outside := checker.Event{Kind: checker.Fault, Fault: outsideFault}
		if mesh.Outages {
			outside.Effect = checker.SiteDown
		}
		c.history.Begin(&outside)
		if err := w.run(ctx); err != nil {
			return err
		}
		if err := c.endFault(ctx, &outside, cfg.Settle, c.sites...); err != nil {
			return err
		}
		return w.verify(ctx, false)
	})
}

// errBroken ends a drill whose history already shows a violation after which
// going on would only add noise.
var errBroken = errors.New("the mesh is broken")

// record runs a drill's body with a new history, and judges that.
func record(ctx context.Context, cfg Config, c *client, dir string, trash *time.Duration, body func(context.Context, *workload) error) (Result, error) {
	c.trees = filepath.Join(cfg.Evidence, "trees")
	c.scratch = filepath.Join(dir, "restored")
	if err := errors.Join(os.MkdirAll(c.trees, 0o750), os.MkdirAll(c.scratch, 0o750)); err != nil {
		return Result{}, err
	}
	file, err := os.Create(filepath.Join(cfg.Evidence, "history.jsonl"))
	if err != nil {
		return Result{}, err
	}
	c.history = checker.NewRecorder(file, checker.Header{Seed: cfg.Seed, Began: cfg.Began, Sites: c.sites, Trash: trash})
	ctx, c.abort = context.WithCancelCause(ctx)
	defer c.abort(nil)

	err = body(ctx, &workload{Config: cfg, client: c, dir: filepath.Join(dir, "hosts")})
	if ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	result := Judge(c.history.History())
	if result.Violations > 0 {
		defer os.WriteFile(filepath.Join(cfg.Evidence, "violations.txt"), result.all, 0o600) //nolint:errcheck // The history has them too.
	}
	if errors.Is(err, errBroken) && result.Violations > 0 {
		err = nil
	}
	return result, errors.Join(err, c.history.Err(), file.Close())
}

// Each source of choices has its own stream of the seed, so that timing
// doesn't change what it chooses.
const (
	hostStreams = iota << 32
	operatorStreams
	faultStreams
	poolStreams
	deckStream
	sampleStream
	collectorStreams
	churnStreams
	newcomerStream
	disturbanceStreams
	regretStream
	courierStream
	bucketStreams
	repositoryStreams
	objectStreams
	diskStreams
	agentStreams
	placementStreams
)

func (c Config) stream(n int) *rand.Rand { return rand.New(rand.NewPCG(c.Seed, uint64(n))) }

func pick[T any](rng *rand.Rand, from []T) T { return from[rng.IntN(len(from))] }

func oneIn(rng *rand.Rand, n int) bool { return rng.IntN(n) == 0 }

func between(rng *rand.Rand, lo, hi time.Duration) time.Duration {
	return lo + time.Duration(rng.Int64N(int64(hi-lo)))
}

// sleep waits, and reports whether ctx is still live.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err() == nil
}

// each calls f for all items at once, and waits for them.
func each[T any](items []T, f func(T)) {
	var wg sync.WaitGroup
	for _, item := range items {
		wg.Go(func() { f(item) })
	}
	wg.Wait()
}
