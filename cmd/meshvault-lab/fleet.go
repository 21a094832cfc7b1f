package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/meshvault/meshvault/test/lab/fleet"
	"github.com/meshvault/meshvault/test/lab/links"
	"github.com/meshvault/meshvault/test/lab/mesh"
	"github.com/meshvault/meshvault/test/lab/proc"
	"github.com/meshvault/meshvault/test/lab/workload"
)

type fleetCommand struct {
	*options
	machine  fleet.Machine
	workload workload.Config
	night    int
	together bool
}

func newFleet(o *options) *cobra.Command {
	c := &fleetCommand{options: o}
	cmd := &cobra.Command{
		Use:   "fleet",
		Short: "Play a workload's hosts against a running mesh, from several machines",
		Long:  "Each step but report writes what it saw to standard output. Append that to a file on each machine, and give all files to report.",
	}
	m, f := &c.machine, cmd.PersistentFlags()
	f.StringVar(&m.Profile, "profile", os.Getenv("MESHVAULT_PROFILE"), "an administrator's profile")
	f.StringSliceVar(&m.Sites, "sites", []string{"hamburg", "newark", "santos", "singapore"}, "all sites, in the order of the standard mesh")
	f.StringVar(&m.Site, "site", "hamburg", "this machine's site")
	f.IntVar(&m.Part, "part", 0, "this machine's number among those at its site, from 0")
	f.IntVar(&m.Parts, "parts", 1, "how many machines play the site's hosts")
	f.StringVar(&m.Dir, "dir", "fleet", "the `folder` for this machine's hosts")
	f.IntVar(&m.AtOnce, "at-once", 16, "backups or restores at a time")

	create := c.step("make", "Change this machine's hosts for their next night", func(ctx context.Context) error {
		c.workload.Seed = c.seed
		return m.Make(ctx, c.workload)
	})
	create.Flags().StringVar(&c.workload.Kind, "workload", "halvard", "one of "+strings.Join(workload.Kinds(), ", "))
	create.Flags().Float64Var(&c.workload.Scale, "scale", 1, "size of the workload")
	create.Flags().Float64Var(&c.workload.Without, "without", 0, "leave this `share` of the halvard workload's first archives out, to fit smaller disks")
	create.Flags().StringSliceVar(&c.workload.Corpus, "corpus", nil, "take real files from these `folders`, which must be equal on all machines")
	forget := c.step("forget", "Forget a night's snapshots", func(ctx context.Context) error { return m.Forget(ctx, c.night) })
	restore := c.step("restore", "Restore this machine's part of a night at its site, and compare it", c.restore)
	restore.Flags().BoolVar(&c.together, "together", false, "restore all before comparing any, which gives a true rate and takes more room")
	for _, step := range []*cobra.Command{forget, restore} {
		step.Flags().IntVar(&c.night, "night", 0, "the night's number, from 0")
		_ = step.MarkFlagRequired("night") // The flag exists.
	}
	cmd.AddCommand(create, forget, restore,
		c.step("backup", "Back up this machine's hosts", m.Backup),
		c.step("watch", "Record what the site lists, until interrupted", m.Watch),
		&cobra.Command{Use: "report FILE...", Short: "Judge the records of all machines", Args: cobra.MinimumNArgs(1), RunE: c.report},
	)
	return cmd
}

func (c *fleetCommand) step(name, short string, do func(context.Context) error) *cobra.Command {
	return &cobra.Command{Use: name, Short: short, Args: cobra.NoArgs, RunE: func(cmd *cobra.Command, _ []string) (err error) {
		m := &c.machine
		switch {
		case m.Profile == "":
			return errors.New("name an administrator's profile with --profile")
		case !slices.Contains(m.Sites, m.Site) || len(m.Sites) > links.MaxSites:
			return fmt.Errorf("--sites must name at most %d sites, and %q among them", links.MaxSites, m.Site)
		case m.Part < 0 || m.Part >= m.Parts || m.AtOnce < 1:
			return errors.New("--part must be from 0 to one less than --parts, and --at-once at least 1")
		}
		if m.Program, err = mesh.FindProgram(c.program); err != nil {
			return err
		}
		if m.Dir, err = filepath.Abs(m.Dir); err != nil {
			return err
		}
		m.Record = cmd.OutOrStdout()
		return do(cmd.Context())
	}}
}

func (c *fleetCommand) restore(ctx context.Context) error {
	scratch, remove, err := proc.Scratch(c.work, c.keep)
	if err != nil {
		return err
	}
	return errors.Join(c.machine.Restore(ctx, c.night, scratch, c.together), remove())
}

func (c *fleetCommand) report(_ *cobra.Command, files []string) error {
	if len(c.machine.Sites) > links.MaxSites {
		return fmt.Errorf("--sites must name at most %d sites", links.MaxSites)
	}
	var events []fleet.Event
	for _, name := range files {
		file, err := os.Open(name)
		for lines := json.NewDecoder(file); err == nil; {
			var e fleet.Event
			if err = lines.Decode(&e); err == nil {
				events = append(events, e)
			}
		}
		file.Close()
		if !errors.Is(err, io.EOF) {
			return fmt.Errorf("read %s: %w", name, err)
		}
	}
	summary := fleet.Summarize(c.machine.Sites, events)
	if err := c.print(summary); err != nil || len(summary.Failures) == 0 {
		return err
	}
	return errors.New("the records have failures")
}
