//go:build linux

package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"strings"
	"time"

	"github.com/meshvault/meshvault/test/lab/proc"
)

// act is one thing that happens to a mesh.
type act struct {
	name string
	play func(*mesh, context.Context) error
	// shortDays has the nodes live at the mesh's speed. Otherwise they keep real time, and so hardly ever collect.
	shortDays bool
	// duringCut says that the act needs a cut. The others can't have one.
	duringCut bool
	// duringBacklog says that the act begins before the sites have caught up.
	duringBacklog bool
	// signals says that the act signals nodes, which it can't if they are apart.
	signals bool
}

var acts = []act{
	fillAct,
	{name: "night", play: (*mesh).ordinaryDay, shortDays: true},
	{name: "cut", play: (*mesh).cutOff, shortDays: true},
	{name: "return", play: (*mesh).bringBack, shortDays: true, duringCut: true},
	{name: "drain", play: (*mesh).drain, duringBacklog: true},
	{name: "check", play: (*mesh).check},
	{name: "elections", play: (*mesh).age, signals: true},
	{name: "expire", play: (*mesh).expireMany},
	{name: "join", play: (*mesh).join, signals: true},
}

func (s *settings) addCommon(flags *flag.FlagSet) {
	flags.IntVar(&s.atOnce, "at-once", 100, "the most backups that a site has at a time")
	flags.DurationVar(&s.within, "within", forever, "begin no night of the fill after this long, and keep only as many snapshots as there are by then")
	flags.StringVar(&s.program, "program", "", "another commit's build of this `program`, for the nodes and the commands")
}

func measureCommand(ctx context.Context, out io.Writer, flags *flag.FlagSet, args []string) error {
	s := &settings{}
	s.addCommon(flags)
	flags.StringVar(&s.kit, "kit", "", "the `folder` of a stopped mesh, which the run changes")
	from := flags.String("from", "", "first copy the stopped mesh in this `folder` to --kit, which must be new")
	names := flags.String("acts", "night,cut,return,expire,join,elections", "what to play, in order")
	flags.Float64Var(&s.speed, "speed", 500, "the `multiple` of the real rate at which nights of 9 hours and days of 24 pass")
	flags.DurationVar(&s.limit, "limit", 30*time.Minute, "give up each wait whose length is a figure after this long")
	flags.IntVar(&s.cutNights, "cut", 12, "the `nights` of the cut")
	flags.IntVar(&s.mostDays, "days", 20, "the most days to play after the return; 0 plays only its night")
	flags.BoolVar(&s.capped, "capped", true, "after the return, cap the far site's links so that a night's data takes all night")
	flags.IntVar(&s.elections, "elections", 2000, "elections, of all writing sites together")
	flags.IntVar(&s.oldNights, "expire", 12, "the `nights` to expire at once")
	if err := flags.Parse(args); err != nil {
		return err
	}
	if s.kit == "" || !(s.speed >= 1 && s.speed <= 1e6) || s.limit <= 0 || min(s.atOnce, s.cutNights, s.mostDays+1, s.elections, s.oldNights) < 1 {
		return errors.New("measure needs --kit, a --speed from 1 to a million, and positive counts and times")
	}
	var chosen []act
	for name := range strings.SplitSeq(*names, ",") {
		i := slices.IndexFunc(acts, func(a act) bool { return a.name == name })
		if i < 0 {
			return fmt.Errorf("there is no act %q; --help lists them", name)
		}
		chosen = append(chosen, acts[i])
	}
	if *from != "" {
		if err := copyKit(ctx, *from, s.kit); err != nil {
			return err
		}
	}
	return runMesh(ctx, out, s, func(ctx context.Context, m *mesh) error {
		for _, a := range chosen {
			if err := m.perform(ctx, a); err != nil {
				return err
			}
		}
		return nil
	})
}

func copyKit(ctx context.Context, from, to string) error {
	if _, err := loadPlan(from); err != nil {
		return err
	}
	if err := os.Mkdir(to, 0o700); err != nil {
		return fmt.Errorf("with --from, --kit must be new: %w", err)
	}
	_, err := proc.Here().Succeed(ctx, exec.Command("cp", "--archive", "--no-target-directory", "--", from, to)) // It keeps the holes of shard files.
	return err
}

// perform plays an act, and notes the figures that every act has.
func (m *mesh) perform(ctx context.Context, a act) (err error) {
	defer func() {
		if err != nil {
			err = fmt.Errorf("%s: %w", a.name, err)
		}
	}()
	if m.Cut != a.duringCut {
		return errors.New("the act return must follow the act cut, and no other may")
	}
	if m.Apart && a.signals {
		return errors.New("that act needs all nodes on this machine")
	}
	day := realDay
	if a.shortDays {
		day = m.scaled(realDay)
	}
	m.figures.act = a.name
	if err := m.start(ctx, day); err != nil {
		return err
	}
	if m.Nights > 0 && !a.duringBacklog {
		if err := m.settle(ctx); err != nil {
			return err
		}
	}
	if a.shortDays && !m.ShortDays && !m.Apart {
		if err := m.collect(ctx); err != nil {
			return err
		}
	}
	m.ShortDays = a.shortDays
	var before [len(siteNames)]int
	for site := range m.nodes {
		before[site] = m.electionsAt(site)
	}
	m.peakMemory()
	began, nodeCPU, ownCPU := time.Now(), m.cpu(), cpuOf(os.Getpid())
	if err := a.play(m, ctx); err != nil {
		return err
	}
	if m.figures.note("all_s", time.Since(began).Seconds()); m.Apart { // The command table has the nodes' figures.
		m.log(event{Phase: &phase{Name: a.name, Began: unixSeconds(began)}})
		return m.saveFolders()
	}
	changes := make([]int, len(m.nodes))
	for site := range m.nodes {
		changes[site] = m.electionsAt(site) - before[site]
	}
	m.figures.note("leader_changes", float64(sum(changes)))
	m.figures.note("leader_changes_far", float64(changes[farSite]))
	m.figures.note("peak_memory_mb", float64(m.peakMemory())/1e6)
	m.figures.note("node_cpu_s", m.cpu()-nodeCPU)
	m.figures.note("own_cpu_s", cpuOf(os.Getpid())-ownCPU)
	return nil
}

// collect runs gc at every site, which ends the protection of what transfers have stored. That was
// dated by real days, so it would outlast many short ones, and no site would free anything meanwhile.
func (m *mesh) collect(ctx context.Context) error {
	took, err := m.collectEverywhere(ctx)
	m.figures.note("gc_before_s", took.Seconds())
	return err
}

// cpu returns the seconds that all nodes have computed for.
func (m *mesh) cpu() (seconds float64) {
	for _, n := range slices.Concat(m.nodes...) {
		seconds += n.cpu()
	}
	return seconds
}

// peakMemory returns the most that a running node has held since the last call.
func (m *mesh) peakMemory() (bytes uint64) {
	for _, n := range slices.Concat(m.nodes...) {
		bytes = max(bytes, n.takePeak())
	}
	return bytes
}
