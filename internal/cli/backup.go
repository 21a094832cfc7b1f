package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/cli/exit"
	"github.com/meshvault/meshvault/internal/cli/jobs"
	"github.com/meshvault/meshvault/internal/config"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/host/backup"
	"github.com/meshvault/meshvault/internal/host/failover"
	"github.com/meshvault/meshvault/internal/host/filter"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/text"
)

func backupCommand(a *app) *cobra.Command {
	var flags backupFlags
	cmd := &cobra.Command{
		Use:   "backup [flags] PATH...",
		Short: "Save files, a device or a command's output as a new snapshot",
		Long: `Save files, a device or a command's output as a new snapshot.

The backup goes to the first site in the profile that answers and has room, and is saved
once that site confirms it. The sites then copy it among themselves. Only what has changed
is sent, and a backup that was interrupted resumes when it is run again. A site that must
first repair the host's old data is tried last.`,
		Example: `  meshvault backup /etc /home --exclude '*.tmp'
  meshvault backup --config /etc/meshvault/backup.toml --wait-for 2
  meshvault backup --dataset db --stdin-from-command --stdin-filename db.sql -- pg_dump shop
  meshvault backup --dataset web-1 --qemu /run/web-1/backup.qmp`,
		Args: cobra.ArbitraryArgs,
		RunE: func(cmd *cobra.Command, args []string) error {
			if flags.config == "" && len(flags.jobs) > 0 {
				return errors.New("--job chooses among the jobs of a --config file")
			}
			if flags.config == "" {
				return a.runOf(&backupJob{backupFlags: flags, Job: jobs.Job{Args: args}}).Do(cmd.Context())
			}
			loaded, err := a.loadJobs(&flags, cmd.InheritedFlags(), args)
			if err != nil {
				all := &backupJob{backupFlags: backupFlags{host: flags.host, config: flags.config, date: flags.date, dryRun: flags.dryRun}}
				// The error may quote the file, whose scripts may hold passwords.
				a.reportFailure(cmd.Context(), all, jobs.WithCause(api.CauseConfig, fmt.Errorf("the jobs in %s could not be read", flags.config)))
				return err
			}
			return a.runJobs(cmd.Context(), loaded)
		},
	}
	flags.register(cmd.Flags())
	return cmd
}

// savedBackup is a backup that a site has confirmed, or a dry run.
type savedBackup struct {
	*backup.Result
	// sites has the one that confirmed it first.
	sites []*client.Site
	took  time.Duration
}

func (a *app) backup(ctx context.Context, job *backupJob, args []string) (*savedBackup, error) {
	flags, started := &job.backupFlags, time.Now()
	options, err := flags.options(a, args)
	if err != nil {
		return nil, jobs.WithCause(api.CauseConfig, err)
	}
	options.Profile, options.Fence = a.loaded, failover.RecallFence(a.loaded, options.Host)
	options.Recipe, options.Config, options.Patterns = job.recipeOfSuccess(), job.configNote(), job.patternsNote()
	if flags.central {
		options.Wildcards = filter.Wildcards(job.Paths)
	}
	var firstOmitted atomic.Pointer[backup.Event]
	options.Notify = func(e backup.Event) {
		if e.Kind == backup.Omitted {
			firstOmitted.CompareAndSwap(nil, new(e))
		}
		a.backupEvent(e, flags)
	}
	if flags.hasDisks() {
		return a.backupDisks(ctx, flags, options, started)
	}
	saved, err := a.runBackup(ctx, flags, options, started)
	if e := firstOmitted.Load(); e != nil && errors.Is(err, backup.ErrNothingRead) { // A site is told only the error.
		err = fmt.Errorf("%w (%s: %s)", err, e.Path, e.Text)
	}
	return saved, err
}

func (a *app) runBackup(ctx context.Context, flags *backupFlags, options backup.Options, started time.Time) (*savedBackup, error) {
	options.Progress = cmp.Or(flags.progress, new(atomic.Pointer[backup.Counts]))
	job, err := backup.Prepare(options)
	if err != nil {
		return nil, jobs.WithCause(api.CauseSource, err)
	}
	defer job.Close()
	profile, err := a.profile()
	if err != nil {
		return nil, err
	}
	boundMemory()
	job.Cores = backup.RationCores()
	defer job.Cores.Restore()

	stop := func() {}
	if !flags.quiet {
		stop = a.messages.Progress(func() string { return backupProgress(options.Progress.Load(), started) })
	}
	var result *backup.Result
	var tried []*client.Site
	runner := a.failover(rpc.Full)
	runner.Sites = func() ([]*client.Site, error) {
		return a.sitesBut(func(site config.Site) bool {
			return job.Fence.Check(site.Name) != nil || job.Streams() && failover.HadNoRoom(profile, site.Name)
		})
	}
	saving := client.LeavingOnlyFor(ctx, func(site string) bool { return !job.Spent() && job.Fence.Check(site) == nil })
	runner.RetryFor = time.Duration(flags.retryFor)
	err = runner.Run(ctx, func(sites []*client.Site) (err error) {
		site := sites[0]
		tried = sites
		result, err = job.Run(saving, site)
		if rpc.CodeOf(err) == rpc.Full {
			err = fmt.Errorf("%s: %w", site.Name, err)
			if job.Spent() {
				failover.RememberNoRoom(profile, site.Name)
			}
		}
		if job.Spent() && (errors.Is(err, client.ErrUnreachable) || rpc.CodeOf(err) == rpc.Full || rpc.CodeOf(err) == rpc.Retired) {
			return failover.FinalError{Err: fmt.Errorf("%w; a stream can't be read twice, so run the backup again", err)}
		}
		return err
	})
	stop()
	switch {
	case failover.IsOutside(err) && a.siteName != "":
		return nil, exit.With(exit.Denied, err)
	case failover.IsOutside(err):
		return nil, fmt.Errorf("no site inside the fence answers, and %w", err)
	case err != nil:
		return nil, err
	}
	return &savedBackup{result, tried, time.Since(started)}, nil
}

// concludeBackup waits for other sites if it is asked to, and tells the outcome.
func (a *app) concludeBackup(ctx context.Context, result *savedBackup, flags *backupFlags) error {
	const manyFiles = 100
	if n := result.Renumbered.Load(); n >= manyFiles && n > result.Files.Load()/2 && !flags.force && !flags.ignoreInode {
		a.messages.Printf("%s had new inode numbers, and were read in vain; if this file system renumbers them, pass --ignore-inode", text.Count(n, "file"))
	}
	if info := result.Snapshot; info != nil {
		if result.sites[0].AwaitVerdict(ctx, info); info.Verdict.Pending() {
			a.messages.Printf("the snapshot is saved, but has not yet been compared with the one before")
		}
	}
	summary := summarize(result.Result, result.took)
	var outcome error
	if info := result.Snapshot; info != nil && flags.waitFor.set {
		if outcome = a.awaitSites(ctx, result.sites, info, flags); errors.Is(outcome, client.ErrSnapshotGone) {
			return outcome
		}
		summary.Sites = info.Sites
	}
	a.nameBusyFolders(result.BusyFolders, flags)
	if err := exit.UnlessReaderLeft(a.printBackup(summary, result.Snapshot, flags.quiet)); err != nil {
		return err
	}
	if summary.Omitted > 0 {
		// A partial snapshot needs attention even when the wait ran out, which mends itself.
		partial := errors.New("the snapshot is partial: " + record.WhyPartial(summary.Omitted, result.Gaps()))
		return exit.With(exit.Partial, errors.Join(partial, outcome))
	}
	return outcome
}

// awaitSites waits for --wait-for, and updates info.Sites.
func (a *app) awaitSites(ctx context.Context, sites []*client.Site, info *api.SnapshotInfo, flags *backupFlags) error {
	if limit := time.Duration(flags.waitTimeout); limit > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeoutCause(ctx, limit, fmt.Errorf("%s has passed", limit))
		defer cancel()
	}
	defer a.messages.Progress(func() string { return "saved as " + info.ID.Short() + "; waiting for other sites" })()
	listed, err := sites[0].Await(ctx, info, flags.waitFor.sites, sites[1:]...)
	if errors.Is(err, client.ErrSnapshotGone) || errors.Is(err, client.ErrSnapshotForgotten) {
		return exit.With(exit.Failed, fmt.Errorf("%w; run the backup again", err))
	}
	if len(listed) > 0 {
		info.Sites = listed
	}
	if rpc.CodeOf(err) == rpc.Elsewhere {
		return exit.With(exit.Failed, fmt.Errorf("snapshot %s is saved, but %w", info.ID.Short(), err))
	}
	if err != nil {
		return exit.With(exit.WaitRanOut, fmt.Errorf("snapshot %s is saved, but is known to be only at %s: %w", info.ID.Short(), strings.Join(info.Sites, ", "), err))
	}
	return nil
}

func (a *app) backupEvent(e backup.Event, flags *backupFlags) {
	switch e.Kind {
	case backup.Omitted:
		a.messages.Printf("not saved: %s: %s", e.Path, e.Text)
	case backup.Changed:
		a.messages.Printf("changed while it was read: %s", e.Path)
	case backup.Notice:
		a.messages.Printf("%s", strings.Join(slices.DeleteFunc([]string{e.Path, e.Text}, func(s string) bool { return s == "" }), ": "))
	default:
		if flags.verbose {
			words := [...]string{backup.New: "new", backup.Modified: "modified", backup.Excluded: "excluded", backup.Vanished: "vanished"}
			why := ""
			if e.Text != "" {
				why = "  (" + e.Text + ")"
			}
			a.messages.Printf("%-8s  %s%s", words[e.Kind], e.Path, why)
		}
	}
}

// nameBusyFolders says why a snapshot is busy. That is usual on a live server, so --quiet leaves it out.
func (a *app) nameBusyFolders(folders []string, flags *backupFlags) {
	const shown = 5
	if len(folders) == 0 || flags.quiet {
		return
	}
	if len(folders) > shown && !flags.verbose {
		folders = append(folders[:shown:shown], "and more, which --verbose lists")
	}
	a.messages.Printf("the snapshot is busy, and may lack a file that kept moving, since these folders never rested: %s", strings.Join(folders, ", "))
}

func backupProgress(c *backup.Counts, started time.Time) string {
	elapsed := time.Since(started).Round(time.Second)
	if c == nil {
		return fmt.Sprintf("[%s] connecting", elapsed)
	}
	return fmt.Sprintf("[%s] %s, %s; read %s, sent %s", elapsed,
		text.Count(c.Files.Load(), "file"), text.Bytes(c.Bytes.Load()), text.Bytes(c.Read.Load()), text.Bytes(c.Sent.Load()))
}

// backupSummary is the result of a backup with --json. A dry run has no snapshot.
type backupSummary struct {
	*snapshotJSON
	DryRun bool `json:"dry_run"`

	Files          uint64  `json:"files"`
	FilesNew       uint64  `json:"files_new"`
	FilesModified  uint64  `json:"files_modified"`
	FilesUnchanged uint64  `json:"files_unchanged"`
	FilesCarried   uint64  `json:"files_carried"`
	Folders        uint64  `json:"folders"`
	Omitted        uint64  `json:"omitted"`
	Changed        uint64  `json:"changed"`
	Vanished       uint64  `json:"vanished"`
	Displaced      uint64  `json:"displaced"`
	Bytes          uint64  `json:"bytes"`
	BytesRead      uint64  `json:"bytes_read"`
	BytesAdded     uint64  `json:"bytes_added"`
	BytesSent      uint64  `json:"bytes_sent"`
	Seconds        float64 `json:"seconds"`

	BusyFolders []text.JSONPath `json:"busy_folders,omitempty"`
}

func summarize(r *backup.Result, took time.Duration) *backupSummary {
	s := &backupSummary{
		DryRun: r.Snapshot == nil, Files: r.Files.Load(), Folders: r.Folders.Load(),
		FilesNew: r.New.Load(), FilesModified: r.Modified.Load(), FilesUnchanged: r.Unchanged.Load(), FilesCarried: r.Carried.Load(),
		Omitted: r.Omitted.Load(), Changed: r.Changed.Load(), Vanished: r.Vanished.Load(),
		Bytes: r.Bytes.Load(), BytesRead: r.Read.Load(), BytesAdded: r.Added.Load(), BytesSent: r.Sent.Load(),
		Displaced: r.Displaced.Load(), Seconds: took.Seconds(),
	}
	for _, folder := range r.BusyFolders {
		s.BusyFolders = append(s.BusyFolders, text.NewJSONPath(folder))
	}
	if r.Snapshot != nil {
		s.snapshotJSON = describeSnapshot(r.Snapshot)
	}
	return s
}

func (a *app) printBackup(s *backupSummary, info *api.SnapshotInfo, quiet bool) error {
	if s.Files <= 1 && s.Bytes == 0 {
		a.messages.Printf("warning: this snapshot holds no data; is every source mounted?")
	} else if info != nil && info.Verdict.Shrunken() {
		a.messages.Printf("warning: this snapshot is far smaller than the one before; is every source mounted?")
	}
	if info != nil && info.Verdict.Rewritten() {
		a.messages.Printf("warning: nearly all of the last good snapshot's content has been rewritten, as by ransomware; policies keep that snapshot")
	}
	if info != nil && info.Verdict.Suspect() {
		a.messages.Printf("warning: much of the last good snapshot's content has suddenly been replaced; policies keep that snapshot")
	}
	if a.json {
		return a.printJSON(s)
	}
	if quiet {
		return nil
	}
	more := ""
	if s.FilesCarried > 0 {
		more = fmt.Sprintf(", %d carried forward", s.FilesCarried)
	}
	if s.Displaced > 0 {
		more += fmt.Sprintf("; also %d displaced", s.Displaced)
	}
	err := a.printf("%s, %s: %d new, %d modified, %d unchanged%s", text.Count(s.Files, "file"), text.Bytes(s.Bytes), s.FilesNew, s.FilesModified, s.FilesUnchanged, more)
	if info == nil {
		return errors.Join(err, a.printf("dry run: would add %s before compression", text.Bytes(s.BytesAdded)))
	}
	return errors.Join(err,
		a.printf("added %s, sent as %s, in %s", text.Bytes(s.BytesAdded), text.Bytes(s.BytesSent), text.Elapsed(time.Duration(s.Seconds*float64(time.Second)))),
		a.printf("snapshot %s saved at %s", info.ID.Short(), strings.Join(info.Sites, ", ")))
}
