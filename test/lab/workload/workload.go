// Package workload makes a fleet of hosts on disk and changes it night after
// night. The same seed gives the same bytes on the same machine.
//
// The data is real where it can be: the machine's own source trees and documents,
// SQLite databases, and programs that the Go toolchain links afresh each night.
// Text that has to be made up compresses worse than real text.
package workload

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
)

// MaxScale is the largest scale. At 100, a mixed fleet holds about 180 GB of unique data.
const MaxScale = 100

// Config chooses a workload.
type Config struct {
	Kind   string // one of Kinds
	Seed   uint64
	Scale  float64 // 1 is the standard size
	Sites  int
	Dir    string   // an absolute path, where the hosts' folders go
	Corpus []string // folders to take real files from; the Go toolchain and /usr if empty
	// Without is the share of the halvard workload's archives that is left out, to fit smaller disks.
	Without float64
	// History is how many nights only fill the store. The real-night workload writes less noise in them.
	History int
	// Cache is an absolute path, where the packed workloads keep what they make.
	// SecondTools is a folder with other versions of gzip, xz and zstd, for some of their hosts.
	Cache, SecondTools string
	// Only, if set, says which hosts get their files. The others' are on other machines.
	Only func(hosts []Host, index int) bool `json:"-"`
}

// Check reports what is wrong with the kind or the scale.
func (c Config) Check() error {
	if _, ok := fleets()[c.Kind]; !ok {
		return fmt.Errorf("no workload is called %q: choose one of %s", c.Kind, strings.Join(Kinds(), ", "))
	}
	if !(c.Scale > 0 && c.Scale <= MaxScale) {
		return fmt.Errorf("the scale must be above 0 and at most %d, not %g", MaxScale, c.Scale)
	}
	if !(c.Without >= 0 && c.Without <= 1) {
		return fmt.Errorf("the share to leave out must be from 0 to 1, not %g", c.Without)
	}
	return nil
}

// Kinds returns the names of the workloads.
func Kinds() []string { return slices.Sorted(maps.Keys(fleets())) }

// Host is a machine to back up.
type Host struct {
	Name       string
	Site       int // where it backs up tonight
	Dir        string
	Image      string // of a virtual machine: a qcow2 file outside Dir, with the bytes of its only file, DiskName
	Slow       bool   // it is among those that upload slowly in a real night
	Noise      int64  // the bytes of noise that it writes in a real night, which are nearly all that the night sends
	HugeFolder bool   // it has a folder with a very great number of files
}

// Change is a file whose content is new tonight. A file that was only renamed is none.
type Change struct {
	Site int
	Path string
	Old  string // a copy of the version that it replaces, under whatever name; empty if there is none
}

// Workload is a fleet. It has no files until the first call of Next.
type Workload struct {
	Hosts    []Host
	Parallel int // how many hosts back up at once

	cfg   Config
	rng   *rand.Rand
	parts []placed
	next  int // the number of the coming night
}

// A part is one kind of data on a host.
type part interface {
	// plan returns the tasks that bring the part to this night. Parts are planned
	// one at a time, so they may draw from what they share; tasks run in parallel.
	plan(n night) []task
}

type task func(ctx context.Context, e *editor) error

type placed struct {
	part
	host Host
}

// A night is numbered from 0, the night on which the hosts first appear.
type night int

func (n night) date() time.Time { return time.Date(2026, time.March, 1+int(n), 0, 0, 0, 0, time.UTC) }

// New lays out a fleet.
func New(ctx context.Context, cfg Config) (*Workload, error) {
	if err := cfg.Check(); err != nil {
		return nil, err
	}
	w := &Workload{cfg: cfg, rng: rand.New(rand.NewPCG(cfg.Seed, 0))}
	fleet := fleets()[cfg.Kind]
	corpus, err := loadCorpus(ctx, cfg.Corpus, fleet.largestFile, w.rng)
	if err != nil {
		return nil, err
	}
	l := &layout{Workload: w, corpus: corpus}
	fleet.lay(l)
	for _, check := range l.checks {
		if err := check(ctx); err != nil {
			return nil, err
		}
	}
	w.narrow()
	if w.Parallel == 0 {
		w.Parallel = len(w.Hosts)
	}
	return w, nil
}

// siteOf returns where a host is tonight, which differs from where it was laid out after a failover.
func (w *Workload) siteOf(h Host) int {
	if i := slices.IndexFunc(w.Hosts, func(now Host) bool { return now.Name == h.Name }); i >= 0 {
		return w.Hosts[i].Site
	}
	return h.Site
}

// Next makes the changes of the coming night and returns them. The copies of
// old versions last until the next call.
func (w *Workload) Next(ctx context.Context) ([]Change, error) {
	attic := filepath.Join(w.cfg.Dir, "old")
	if err := os.RemoveAll(attic); err != nil {
		return nil, err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(2 * runtime.GOMAXPROCS(0))
	var editors []*editor
	for _, p := range w.parts {
		for _, do := range p.plan(night(w.next)) {
			e := &editor{
				rng:   rand.New(rand.NewPCG(w.rng.Uint64(), 0)),
				site:  w.siteOf(p.host),
				attic: filepath.Join(attic, fmt.Sprint(len(editors))),
			}
			if !w.has(p.host) {
				continue
			}
			editors = append(editors, e)
			group.Go(func() error {
				if err := ctx.Err(); err != nil {
					return err
				}
				return do(ctx, e)
			})
		}
	}
	if err := group.Wait(); err != nil {
		return nil, fmt.Errorf("generate night %d: %w", w.next, err)
	}
	w.next++
	var changes []Change
	for _, e := range editors {
		changes = append(changes, e.changes...)
	}
	return changes, nil
}
