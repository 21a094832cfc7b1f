// Package cli is the meshvault command line, with a file for each command.
package cli

import (
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/meshvault/meshvault/internal/cli/exit"
	"github.com/meshvault/meshvault/internal/cli/jobs"
	"github.com/meshvault/meshvault/internal/cli/ui"
	"github.com/meshvault/meshvault/internal/host/script"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/version"
)

// The headings in help.
const (
	groupBackups = "backups"
	groupOperate = "operate"
	groupAccess  = "access"
	groupInstall = "install"
)

// commands lists every command under its heading.
func commands(a *app) map[string][]*cobra.Command {
	return map[string][]*cobra.Command{
		groupBackups: {
			backupCommand(a),
			agentCommand(a),
			a.alsoOffline(snapshotsCommand(a)),
			a.alsoOffline(restoreCommand(a)),
			restoreHostsCommand(a),
			a.alsoOffline(lsCommand(a)),
			a.alsoOffline(findCommand(a)),
			a.alsoOffline(diffCommand(a)),
			a.alsoOffline(dumpCommand(a)),
			a.alsoOffline(mountCommand(a)),
			a.alsoOffline(imageCommand(a)),
			bucketCommand(a),
			a.alsoOffline(archiveCommand(a)),
		},
		groupOperate: {
			jobCommand(a),
			runsCommand(a),
			reportCommand(a),
			consoleCommand(a),
			expectCommand(a),
			statusCommand(a),
			usageCommand(a),
			quotaCommand(a),
			a.alsoOffline(checkCommand(a)),
			testRestoreCommand(a),
			gcCommand(a),
			nodeCommand(a),
			diskCommand(a),
			forgetCommand(a),
			undeleteCommand(a),
			holdCommand(a),
			lockCommand(a),
			a.alsoOffline(trashCommand(a)),
			policyCommand(a),
			placementCommand(a),
			siteCommand(a),
			hurryCommand(a),
			limitCommand(a),
			seedCommand(a),
		},
		groupAccess: {
			hostCommand(a),
			tokenCommand(a),
			enrolCommand(a),
			operatorCommand(a),
			credentialCommand(a),
			auditCommand(a),
		},
		groupInstall: {
			initCommand(a),
			serveCommand(a),
			upCommand(a),
			kitCommand(a),
			versionCommand(a),
			guardCommand(a),
			agentRunCommand(a),
		},
	}
}

// Main runs the program with the process's arguments, streams and signals, and
// returns its exit code.
func Main() int {
	if len(os.Args) > 1 && os.Args[1] == jobs.LeaderName {
		code, err := script.Lead(os.Args[2:])
		if err != nil {
			fmt.Fprintln(os.Stderr, "meshvault:", err)
		}
		return code
	}
	ending := []os.Signal{os.Interrupt, syscall.SIGTERM}
	if !signal.Ignored(syscall.SIGHUP) { // as nohup has it
		ending = append(ending, syscall.SIGHUP)
	}
	ctx, stop := context.WithCancelCause(context.Background())
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, ending...)
	go interruptOn(signals, stop, func() {
		signal.Ignore(syscall.SIGHUP) // So does the command after a backup.
		signal.Stop(signals)          // Any other second signal kills.
	})
	// A reader that leaves, as head does, must not kill a backup or a node. Ignoring
	// the signal would make the commands that a backup runs ignore it too.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	defer stop(nil)
	return Run(ctx, os.Args[1:], os.Stdin, os.Stdout, os.Stderr)
}

// Run runs one command line and returns its exit code.
func Run(ctx context.Context, args []string, stdin io.Reader, stdout, stderr io.Writer) int {
	a := &app{stdin: stdin, stdout: stdout, stderr: stderr, messages: ui.NewMessages(stderr)}
	defer a.close()
	root := rootCommand(a)
	root.SetArgs(append([]string{}, args...)) // Given nil, cobra reads os.Args.
	root.SetIn(stdin)
	root.SetOut(stdout)
	root.SetErr(stderr)
	var err error
	if a.line, err = readCommandLine(root, args); err == nil {
		err = root.ExecuteContext(ctx)
	}
	code := exit.Code(ctx, err)
	switch {
	case code == exit.Interrupted:
		a.messages.Error(afterInterruption(err))
	case err != nil && code != exit.ReaderLeft:
		a.messages.Error(err)
	}
	a.renewIfDue(ctx, err)
	a.settle(ctx)
	return code
}

func rootCommand(a *app) *cobra.Command {
	root := &cobra.Command{
		Use:   "meshvault",
		Short: "Back up at any site, restore at every site",
		Long: `Meshvault is a deduplicating backup store that runs at several sites as equal peers.

Exit codes: 0 done; 1 failed; 3 saved, but something is missing from it; 4 saved, but
the wait for other sites ran out; 10 no site reachable; 12 not allowed; 130 interrupted.`,
		Version:       version.Current().Version,
		SilenceErrors: true,
		SilenceUsage:  true,
		PersistentPreRunE: func(cmd *cobra.Command, _ []string) error {
			a.purpose = rpc.Purpose{Command: cmd.Name(), Run: rand.Text()}
			return refuseRemoteFolders(cmd)
		},
	}
	root.SetFlagErrorFunc(explainFlagError)
	flags := root.PersistentFlags()
	flags.StringVar(&a.profilePath, "profile", "", "the `file` with your credentials and sites (default $MESHVAULT_PROFILE)")
	flags.StringVar(&a.siteName, "site", "", "talk only to the site with this `name`, instead of the first that answers")
	flags.BoolVar(&a.json, "json", false, "write JSON to standard output")
	_ = root.RegisterFlagCompletionFunc("site", a.completeSite) // The flag exists.

	root.AddGroup(
		&cobra.Group{ID: groupBackups, Title: "Back up and restore:"},
		&cobra.Group{ID: groupOperate, Title: "Operate:"},
		&cobra.Group{ID: groupAccess, Title: "Grant access:"},
		&cobra.Group{ID: groupInstall, Title: "Install:"},
	)
	for group, list := range commands(a) {
		for _, cmd := range list {
			cmd.GroupID = group
			explainUsage(cmd)
			root.AddCommand(cmd)
		}
	}
	return root
}

// explainUsage makes wrong arguments show the right ones, and makes a mistyped
// subcommand fail, where cobra would print help and exit 0.
func explainUsage(cmd *cobra.Command) {
	if !cmd.Runnable() {
		cmd.Args = cobra.NoArgs
		cmd.RunE = func(cmd *cobra.Command, _ []string) error { return cmd.Help() }
	}
	if check := cmd.Args; check != nil {
		cmd.Args = func(cmd *cobra.Command, args []string) error {
			if err := check(cmd, args); err != nil {
				return fmt.Errorf("%w\nusage: %s", err, cmd.UseLine())
			}
			return nil
		}
	}
	for _, sub := range cmd.Commands() {
		explainUsage(sub)
	}
}

// require marks flags that a command can't do without.
func require(cmd *cobra.Command, flags ...string) {
	for _, flag := range flags {
		if err := cmd.MarkFlagRequired(flag); err != nil {
			panic(err)
		}
	}
}
