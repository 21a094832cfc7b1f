package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/meshvault/meshvault/test/lab/checker"
	"github.com/meshvault/meshvault/test/lab/drill"
	"github.com/meshvault/meshvault/test/lab/links"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

// drillOptions are the flags of drill.
type drillOptions struct {
	*options
	drill.Config
	sites, nodes  int
	disks, racks  int
	with, without []string
	running       drill.Running
}

func newDrill(o *options) *cobra.Command {
	d := &drillOptions{options: o}
	cmd := &cobra.Command{
		Use:   "drill",
		Short: "Put a mesh under load and faults, and check the record against every promise",
		Long: "Put a mesh under load and faults, and check the record against every promise.\n\n" +
			"Operations: " + strings.Join(drill.Operations(), ", ") + "\nFaults: " + strings.Join(faultNames(false), ", ") +
			"\nOnly when named: " + strings.Join(optIn(), ", "),
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return d.run(cmd.Context()) },
	}
	f := cmd.Flags()
	f.DurationVar(&d.Duration, "duration", time.Minute, "how long the load and the faults last")
	f.DurationVar(&d.Settle, "settle", 2*time.Minute, "how long a site may take to heal, and the sites to agree")
	f.IntVar(&d.sites, "sites", 4, "number of sites")
	f.IntVar(&d.nodes, "nodes", 3, "number of nodes at each site")
	f.IntVar(&d.disks, "disks", 0, "number of --disk folders of each node")
	f.IntVar(&d.racks, "racks", 0, "number of racks at each site, of at most two nodes each")
	f.IntVar(&d.Hosts, "hosts", 4, "number of hosts, each with two datasets and an operator")
	f.StringSliceVar(&d.Operations, "ops", []string{"all"}, "operations besides backing up and listing, or all, or none")
	f.StringSliceVar(&d.Faults, "faults", []string{"default"}, "kinds of fault, or default, all or none")
	f.StringSliceVar(&d.with, "with", nil, "operations and kinds of fault to add, of those that run only when named")
	f.StringSliceVar(&d.without, "without", nil, "operations and kinds of fault to leave out")
	f.StringVar(&d.Next, "next", "", "the program that --with upgrade installs; by default it only restarts the nodes")
	f.StringVar(&d.running.Profile, "profile", "", "drill the running mesh of this administrator's profile, with no faults")
	f.StringSliceVar(&d.running.Sites, "site", nil, "with --profile: the sites to use")
	f.BoolVar(&d.running.Outages, "outages", false, "with --profile: faults from outside may take out more than one node of a site")
	cmd.MarkFlagsRequiredTogether("profile", "site")
	for _, own := range []string{"faults", "sites", "nodes", "disks", "racks"} {
		cmd.MarkFlagsMutuallyExclusive("profile", own)
	}
	cmd.AddCommand(newCatchUp(o), &cobra.Command{
		Use:   "check HISTORY",
		Short: "Check a recorded history again",
		Args:  cobra.ExactArgs(1),
		RunE:  func(_ *cobra.Command, args []string) error { return d.recheck(args[0]) },
	})
	return cmd
}

func faultNames(optIn bool) (names []string) {
	for _, f := range drill.Faults() {
		if f.OptIn == optIn && !f.Simulated {
			names = append(names, f.Name)
		}
	}
	return names
}

func optIn() []string {
	return slices.Concat(drill.OptInOperations(), []string{drill.Agents, drill.Archives, drill.Failures, drill.Images, drill.Locks, drill.Placement, drill.Buckets}, faultNames(true))
}

func (d *drillOptions) validate() error {
	if d.Duration <= 0 || d.Settle <= 0 || d.Hosts < 1 || d.sites < 1 || d.sites > links.MaxSites || d.nodes < 3 {
		return fmt.Errorf("a drill needs a positive --duration and --settle, a host, 1 to %d sites, and 3 nodes or more at each", links.MaxSites)
	}
	if d.disks < 0 || d.racks != 0 && (d.racks < 3 || d.nodes > 2*d.racks) {
		return errors.New("a drill needs --disks of 0 or more, and with --racks at least three, of at most two nodes each")
	}
	if d.running.Profile != "" && slices.ContainsFunc(d.with, func(name string) bool { return name != "churn" }) {
		return errors.New("a drill of a running mesh changes none of its settings, so --with can only add churn")
	}
	return cmp.Or(
		among("--ops", d.Operations, append(drill.Operations(), "all", "none")),
		among("--faults", d.Faults, append(faultNames(false), "default", "all", "none")),
		among("--with", d.with, optIn()),
		among("--without", d.without, append(drill.Operations(), faultNames(false)...)),
	)
}

func among(flag string, given, known []string) error {
	for _, name := range given {
		if !slices.Contains(known, name) {
			return fmt.Errorf("%s has no %q: choose from %s", flag, name, strings.Join(known, ", "))
		}
	}
	return nil
}

func (d *drillOptions) run(ctx context.Context) (err error) {
	if err := d.validate(); err != nil {
		return err
	}
	if slices.Contains(d.Operations, "all") {
		d.Operations = drill.Operations()
	}
	d.Operations = slices.DeleteFunc(append(d.Operations, d.with...), func(name string) bool { return slices.Contains(d.without, name) })
	d.Seed, d.Progress = d.seed, os.Stderr
	d.Evidence = d.logs
	if d.logs == "" {
		if err := os.MkdirAll(cmp.Or(d.work, os.TempDir()), 0o750); err != nil {
			return err
		}
		if d.Evidence, err = os.MkdirTemp(d.work, fmt.Sprintf("meshvault-drill-%d-", d.seed)); err != nil {
			return err
		}
	}
	fmt.Fprintln(os.Stderr, "seed", d.seed)

	var result drill.Result
	body := func(lab mesh.Config) (err error) {
		if d.running.Profile != "" {
			d.running.Program, d.running.Env, d.running.Dir = d.program, d.env, lab.Dir
			result, err = drill.RunAgainst(ctx, d.Config, d.running)
		} else if d.Faults, err = d.chooseFaults(lab); err == nil {
			lab.Nodes, lab.Disks, lab.Racks = d.nodes, d.disks, d.racks
			result, err = drill.Run(ctx, d.Config, lab)
		}
		return err
	}
	d.loopback = d.loopback || d.running.Profile != ""
	network := links.Config{Topology: links.Standard(d.sites)}
	if err = d.inLab(network, body); errors.Is(err, links.ErrNoPrivilege) {
		fmt.Fprintf(os.Stderr, "using loopback: %v\n", err)
		d.loopback = true
		err = d.inLab(network, body)
	}

	switch entries, _ := os.ReadDir(d.Evidence); {
	case d.logs != "" || len(entries) > 0 && (err != nil || result.Violations > 0):
		fmt.Fprintln(os.Stderr, "the history and the nodes' logs are in", d.Evidence)
	default:
		err = errors.Join(err, os.RemoveAll(d.Evidence))
	}
	if err != nil && result.Violations == 0 {
		return err
	}
	return errors.Join(err, d.report(result))
}

// chooseFaults resolves the flags. A fault that this machine can't cause is an
// error if it was named, and is otherwise left out with a notice.
func (d *drillOptions) chooseFaults(lab mesh.Config) (names []string, err error) {
	for _, f := range drill.Faults() {
		named := slices.Contains(d.Faults, f.Name) || slices.Contains(d.with, f.Name)
		implied := slices.Contains(d.Faults, "all") && !f.OptIn || slices.Contains(d.Faults, "default") && !f.Extra && !f.OptIn
		if !named && !implied || f.Simulated || slices.Contains(d.without, f.Name) {
			continue
		}
		var lacks string
		switch {
		case f.Peers && d.sites < 2:
			lacks = "a second site"
		case f.Disks && d.disks < 2:
			lacks = "--disks 2 or more"
		case f.Racks && d.racks == 0:
			lacks = "--racks"
		case d.nodes < f.Nodes:
			lacks = fmt.Sprintf("--nodes %d or more", f.Nodes)
		case (f.Links || f.Lossy) && lab.Network == nil:
			lacks = "shaped links, and so root"
		case f.Mount && !drill.CanMount(lab.Dir):
			lacks = "the right to mount a tmpfs"
		case f.Power && !drill.CanCutPower(lab.Dir):
			lacks = "root, loop devices and mkfs.ext4"
		default:
			names = append(names, f.Name)
			continue
		}
		if named {
			return nil, fmt.Errorf("the fault %s needs %s", f.Name, lacks)
		}
		if !f.Disks && !f.Racks {
			fmt.Fprintf(os.Stderr, "leaving out %s, which needs %s\n", f.Name, lacks)
		}
	}
	return names, nil
}

func (d *drillOptions) recheck(name string) error {
	file, err := os.Open(name)
	if err != nil {
		return err
	}
	defer file.Close()
	history, err := checker.Read(file)
	if err != nil {
		return err
	}
	return d.report(drill.Judge(history))
}

func (d *drillOptions) report(result drill.Result) error {
	if err := d.print(result); err != nil || result.Violations == 0 {
		return err
	}
	return fmt.Errorf("%d violations with seed %d", result.Violations, result.Seed)
}
