// Package night runs nights of backups through a tool on shaped links, measures
// them, and checks that every site restores every host.
package night

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/meshvault/meshvault/test/lab/links"
	"github.com/meshvault/meshvault/test/lab/mesh"
	"github.com/meshvault/meshvault/test/lab/tools"
	"github.com/meshvault/meshvault/test/lab/workload"
)

// Options describes a run.
type Options struct {
	Tool     string
	Workload workload.Config // Run sets its Dir and Sites
	HostDir  string          // for the hosts' files and the restores; the sites' folder if empty
	Earlier  int             // nights that fill the store first, on the standard mesh
	Nights   int             // measured nights
	Idle     time.Duration   // quiet before each night
	Timeout  time.Duration   // for one night, and again for its restores
	Verify   string          // "all": every host at every site; "one": at one other site; "sample": see toVerify; "none"
	Links    links.Topology  // during the measured nights; its size is the number of sites
	Conditions

	// KeepLast, if not zero, sets a policy that keeps so many snapshots of each host. A Day then follows each night.
	KeepLast int
	// SecondCopy, unless it is empty, has for each site the only other one that keeps its hosts.
	SecondCopy []int
	// Backlog is how many nights the last site is cut off before each measured
	// night. The cut lasts at least CutFor, and heals HealLead before that night starts.
	Backlog          int
	CutFor, HealLead time.Duration
	// Skip is how many nights the hosts change without a backup before each measured night.
	Skip int
	// Kill is "node" or "leader": who is killed, KillAt after the start, or at the peak if that is zero.
	Kill   string
	KillAt time.Duration
	// Down is how many followers of the first site are killed, if more than one. Its hosts may then use other sites. With Racks, they share a rack.
	Down, Racks int
	// Pause has that node stopped with SIGSTOP instead, so that its connections stay open.
	Pause bool
	// Crawl, if not zero, has its spindle take that many times as long instead.
	Crawl int
	// During is "gc" or "scrub", which then run at every site, or "rebuild".
	During    string
	FaultSite int // where a node is killed or rebuilt

	Disks Disks
	// Length is that of a real night, and zero for any other. See MakeReal.
	Length time.Duration
	// Simulation, if set, has the machines in place of this one.
	Simulation Simulation `json:"-"`
	// Profiles, if set, is a folder for the nodes' profiles of the last night.
	Profiles string

	Progress io.Writer `json:"-"`
}

// Check reports options that are unknown or don't fit together.
func (o Options) Check(shaped bool) error {
	stressed := o.Backlog > 0 || o.Kill != "" || o.During != ""
	switch {
	case o.Earlier < 0 || o.Nights < 1 || o.Backlog < 0 || o.Skip < 0 || o.KeepLast < 0:
		return errors.New("--nights must be at least 1, and --earlier, --backlog, --skip and --keep-last can't be negative")
	case o.FaultSite < 0 || o.FaultSite >= len(o.Links):
		return fmt.Errorf("--fault-site must be 0 to %d", len(o.Links)-1)
	case stressed && o.Tool != "meshvault":
		return fmt.Errorf("--backlog, --kill and --during work with meshvault only, not with %s", o.Tool)
	case o.KeepLast > 0 && o.Backlog > 0:
		return errors.New("--keep-last doesn't go with --backlog, whose oldest snapshots must stay to be restored")
	case o.Backlog > 0 && !shaped:
		return errors.New("--backlog cuts links, so it can't work with --loopback")
	case o.Crawl < 0 || o.Crawl > 0 && (o.Kill == "" || o.Pause || o.Disks.Spindles == ""):
		return errors.New("--crawl takes a positive factor, needs --kill and --spindles, and doesn't go with --pause")
	case o.Down > 1 && (o.Kill != "node" || o.Pause || o.Crawl > 0 || o.During != "" || o.FaultSite != 0):
		return errors.New("--down needs --kill node, and doesn't go with --pause, --crawl, --during or --fault-site")
	case o.Disks.ColdFlash && (o.Disks.Spindles != "shards" || o.Tool != "meshvault"):
		return errors.New("--cold-flash needs meshvault and --spindles shards")
	case o.Disks.FlashMiB < 0 || o.Disks.FlashMiB > 0 && o.Disks.Spindles != "shards":
		return errors.New("--flash-size takes a positive size, and needs --spindles shards")
	case o.Disks.Slowdown < 0 || o.Disks.Slowdown > 1 && (o.Disks.Spindles == "" || o.Crawl > 0):
		return errors.New("--spindle-slowdown takes a positive factor, needs --spindles, and doesn't go with --crawl")
	case o.Length > 0 && (o.Tool != "meshvault" || !shaped || len(o.Links) != 4):
		return errors.New("a real night needs meshvault, and four sites on shaped links")
	case o.During == "gc" && o.KeepLast == 0 && o.Earlier < 2:
		return errors.New("--during gc collects the oldest night, so it needs --earlier 2 or more")
	}
	_, _, _, slowLink := o.slowLink(len(o.Links))
	return errors.Join(
		slowLink,
		o.checkPlacement(),
		o.Workload.Check(),
		o.Conditions.check(shaped),
		oneOf("spindles", o.Disks.Spindles, "", "shards", "all"),
		oneOf("tool", o.Tool, tools.Names()...),
		oneOf("verify", o.Verify, "all", "one", "sample", "none"),
		oneOf("kill", o.Kill, "", "node", "leader"),
		oneOf("during", o.During, "", "gc", "scrub", "rebuild"),
	)
}

func oneOf(flag, value string, allowed ...string) error {
	if slices.Contains(allowed, value) {
		return nil
	}
	return fmt.Errorf("--%s can't be %q: choose from %s", flag, value, strings.TrimPrefix(strings.Join(allowed, ", "), ", "))
}

// meshConfig adds what the options need of the sites.
func (o Options) meshConfig(cfg mesh.Config) mesh.Config {
	if o.Simulation == nil {
		cfg.Spindles, cfg.SpindleSize = o.Disks.Spindles, o.Disks.SizeMiB<<20
	}
	if o.Profiles != "" {
		cfg.Env = append(slices.Clip(cfg.Env), "MESHVAULT_PPROF="+o.Profiles)
	}
	if o.KeepLast > 0 {
		cfg.Trash = shortTrash
	}
	if o.During == "gc" {
		cfg.Trash = "0s"
	}
	return cfg
}
