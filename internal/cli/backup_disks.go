package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/cli/jobs"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/host/backup"
	"github.com/meshvault/meshvault/internal/host/failover"
	"github.com/meshvault/meshvault/internal/host/image"
	"github.com/meshvault/meshvault/internal/host/localpath"
	"github.com/meshvault/meshvault/internal/host/qemu"
)

const guardName = "guard-qemu"

// diskFlags name the disks of a virtual machine.
type diskFlags struct {
	nbd, qcow2, as                 string
	checkpoint, base, changedSince string
	machine                        qemu.Machine
	set                            *pflag.FlagSet
}

func (f *diskFlags) register(set *pflag.FlagSet) {
	f.set = set
	set.StringVar(&f.qcow2, "qcow2", "", "save the disk in this `file` of a stopped machine")
	set.StringVar(&f.machine.Monitor, "qemu", "", "save the disks of the running QEMU that has this QMP `socket`, reading only what has changed")
	set.StringVar(&f.machine.Domain, "libvirt", "", "save the disks and the definition of this libvirt `domain`, reading only what has changed")
	set.StringSliceVar(&f.machine.Disks, "qemu-disk", nil, "with --qemu or --libvirt, save the disks with these `names` (default: all that can be written)")
	set.StringVar(&f.machine.Server, "qemu-nbd", "", "with --qemu, the `socket` of the NBD server that it already runs")
	set.StringVar(&f.machine.Agent, "guest-agent", "", "with --qemu, freeze the guest through this `socket` (default: the one that QEMU has for its agent)")
	set.StringVar(&f.machine.Scratch, "scratch", "/var/tmp", "with --qemu or --libvirt, keep in this `folder` what the guest overwrites during the backup")
	set.StringVar(&f.nbd, "nbd", "", "save the NBD export at this `URI`, such as nbd+unix:///?socket=FILE")
	set.StringVar(&f.as, "as", "", "the `path` in the snapshot of the disk, or of the folder for a machine's disks")
	set.StringVar(&f.checkpoint, "checkpoint", "", "with --nbd, record the `name` of the bitmap that starts now")
	set.StringVar(&f.base, "base", "", "with --nbd, the `ID` of the snapshot that recorded --changed-since")
	set.StringVar(&f.changedSince, "changed-since", "", "with --nbd and --base, read only around what the bitmap of this `name` marks")
}

func (f *diskFlags) hasMachine() bool { return f.machine.Monitor+f.machine.Domain != "" }
func (f *diskFlags) hasDisks() bool   { return f.nbd+f.qcow2 != "" || f.hasMachine() }

// checkDisks refuses flags that don't go together, or with the other sources.
func (f *diskFlags) checkDisks(others []backup.Source) error {
	switch m := f.machine; {
	case len(others) > 0 && (f.nbd != "" || f.hasDisks() && others[0].Stream != nil):
		return errors.New("no disk can be saved with a command's output, and only --qcow2, --qemu and --libvirt go with paths")
	case min(len(f.nbd), 1)+min(len(f.qcow2), 1)+min(len(m.Monitor), 1)+min(len(m.Domain), 1) > 1:
		return errors.New("give only one of --nbd, --qcow2, --qemu and --libvirt")
	case f.nbd == "" && f.checkpoint+f.base+f.changedSince != "":
		return errors.New("--checkpoint, --base and --changed-since go with --nbd")
	case !f.hasMachine() && len(m.Disks) > 0:
		return errors.New("--qemu-disk goes with --qemu or --libvirt")
	case m.Monitor == "" && m.Server+m.Agent != "":
		return errors.New("--qemu-nbd and --guest-agent go with --qemu")
	case f.as != "" && !f.hasDisks():
		return errors.New("--as goes with --nbd, --qcow2, --qemu or --libvirt; for files, use --map-path")
	case f.nbd != "" && f.as == "":
		return errors.New("--nbd needs --as, the disk's path in the snapshot")
	}
	if err := record.CheckNote(f.checkpoint); err != nil {
		return fmt.Errorf("--checkpoint: %w", err)
	}
	return refuseEmpty(f.set, "qcow2", "qemu", "libvirt", "nbd")
}

// storedPath returns the path in the snapshot of the disk, or of the folder for a machine's disks.
func (f *diskFlags) storedPath() (string, error) {
	as := f.as
	if as == "" && f.qcow2 != "" {
		file, err := localpath.Abs(f.qcow2)
		if err != nil {
			return "", err
		}
		as = qemu.RawName(file)
	}
	return path.Join("/", filepath.ToSlash(as)), nil
}

func (f *diskFlags) openDisks(ctx context.Context, job qemu.Job) (*image.View, error) {
	stored, err := f.storedPath()
	if err != nil {
		return nil, err
	}
	if f.nbd != "" {
		return image.OpenNBD(ctx, image.NBD{URI: f.nbd, Path: stored, Checkpoint: f.checkpoint, Base: f.base, ChangedSince: f.changedSince})
	}
	if f.qcow2 != "" {
		file, err := localpath.Abs(f.qcow2)
		if err != nil {
			return nil, err
		}
		return qemu.OpenFile(ctx, file, stored)
	}
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	open := qemu.OpenMachine
	if f.machine.Domain != "" {
		open = qemu.OpenDomain
	}
	return open(ctx, job, f.machine, stored, []string{self, guardName})
}

// lastSavedWithout is for a qemu.Job. Once a call has failed it says no, and the next backup asks again.
func (a *app) lastSavedWithout(ctx context.Context, host, dataset string, fence *failover.Fence) func(stored, other string) bool {
	failed := false
	return func(stored, other string) bool {
		if failed = failed || a.atSite(func(site *client.Site) error { return fence.Ask(ctx, site) }) != nil; failed || fence.Known().Fenced {
			return false // A fenced host's records list no disks.
		}
		last, err := call(ctx, a, api.FindLatest, &api.LatestRequest{Host: host, Dataset: dataset, Paths: []string{stored}})
		failed = err != nil
		return !failed && last.Listed != nil && !api.Encloses(&last.Listed.Snapshot, other)
	}
}

// backupDisks lets go of the disks before any wait for other sites.
func (a *app) backupDisks(ctx context.Context, flags *backupFlags, options backup.Options, started time.Time) (*savedBackup, error) {
	view, err := flags.openDisks(ctx, qemu.Job{
		Host: options.Host, Dataset: options.Dataset, DryRun: options.DryRun,
		LastSavedWithout: a.lastSavedWithout(ctx, options.Host, options.Dataset, options.Fence), Notify: a.messages.Printf,
	})
	if err != nil {
		return nil, jobs.WithCause(api.CauseImage, fmt.Errorf("nothing was saved: %w", err))
	}
	options.Checkpoint, options.Started = view.Checkpoint, cmp.Or(options.Started, started)
	for _, disk := range slices.Concat(view.Disks, view.Omitted) {
		options.Sources = append(options.Sources, backup.Source{As: disk.Path, Disk: disk})
	}
	for stored, file := range view.Files {
		options.Sources = append(options.Sources, backup.Source{Path: file, As: stored})
	}
	var id record.ID
	saved, err := a.runBackup(ctx, flags, options, started)
	if err == nil && saved.Snapshot != nil {
		id = saved.Snapshot.ID
	}
	if err := view.Close(id); err != nil {
		a.warn(fmt.Errorf("the next backup will finish cleaning up: %w", err))
	}
	return saved, err
}

// guardCommand is the process that cleans up after a backup of a running QEMU that was killed.
func guardCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use: guardName, Hidden: true, Args: cobra.NoArgs,
		Short: "Clean up after backup --qemu or --libvirt, which starts this itself",
		RunE:  func(cmd *cobra.Command, _ []string) error { return qemu.Guard(cmd.Context(), a.stdin) },
	}
}
