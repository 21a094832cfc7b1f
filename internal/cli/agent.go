package cli

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/config"
	"github.com/meshvault/meshvault/internal/host/agent"
	"github.com/meshvault/meshvault/internal/trust"
	"github.com/meshvault/meshvault/internal/version"
	"github.com/meshvault/meshvault/internal/wait"
)

const defaultHooks = "/etc/meshvault/hooks"

func agentCommand(a *app) *cobra.Command {
	var hooks string
	cmd := &cobra.Command{
		Use:   "agent [--hooks DIR]",
		Short: "Run this host's central jobs, until it is told to stop",
		Long: `Fetch this host's jobs from a site, and run each when it is due or asked for. See "meshvault job".

The agent connects out, and keeps its jobs under XDG_STATE_HOME, so they go on while no site
answers. A job can name the programs in the folder of hooks, and can run nothing else.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := refuseEmpty(cmd.Flags(), "hooks"); err != nil {
				return err
			}
			return a.runAgent(cmd.Context(), hooks)
		},
	}
	cmd.Flags().StringVar(&hooks, "hooks", defaultHooks, "the `folder` of the programs that jobs may name")
	return cmd
}

func (a *app) runAgent(ctx context.Context, hooks string) error {
	profile, err := a.profile()
	if err != nil {
		return err
	}
	id := profile.Credentials.Identity()
	if id.Role != trust.Host {
		return fmt.Errorf("an agent needs a host's profile, and this is that of %s: make one with \"meshvault host add\" or \"meshvault enrol\"", id)
	}
	_, unknownSite := profile.Choose(a.siteName)
	dir, noDir := agentDir(profile)
	self, noProgram := os.Executable()
	hooks, noHooks := filepath.Abs(hooks)
	if err := errors.Join(unknownSite, noDir, noProgram, noHooks); err != nil {
		return err
	}
	release, err := agent.Claim(dir, a.profilePath)
	if err != nil {
		return err
	}
	defer release()
	becomeSmall()
	var renewing sync.WaitGroup
	defer renewing.Wait()
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	renewing.Go(func() { a.keepRenewing(ctx) })
	renewing.Go(func() {
		for wait.Sleep(ctx, profileEvery) {
			if _, err := a.afresh().profileFor(dir); errors.Is(err, errOtherHost) {
				stop(err)
			}
		}
	})
	command := []string{self, agentRunName, "--profile=" + a.profilePath, "--site=" + a.siteName, "--hooks=" + hooks, "--state=" + dir}
	runs := agent.Processes{Command: command, Dir: dir, Stderr: a.stderr}
	agent.Run(ctx, agent.Config{
		Profile: func() (*config.Profile, error) { return a.afresh().profileFor(dir) },
		Site:    a.siteName, Dir: dir, Version: version.Current().Version,
		Backup: runs.Backup, Settle: runs.Settle,
		Ready:  func() { _ = a.result(map[string]string{"ready": id.Name}, "the agent of %s is ready", id.Name) },
		Printf: a.messages.Printf,
	})
	if err := context.Cause(ctx); errors.Is(err, errOtherHost) {
		return err
	}
	return nil
}

// profileEvery is how often an agent makes sure that its profile is still that of its host.
const profileEvery = 10 * time.Second

var errOtherHost = errors.New("the profile is now that of another host, so the agent must start again")

// profileFor returns the profile, if it is of the host whose agent has its state in dir.
func (a *app) profileFor(dir string) (*config.Profile, error) {
	profile, err := a.profile()
	if err != nil {
		return nil, err
	}
	if own, err := agentDir(profile); err == nil && own != dir {
		return nil, errOtherHost
	}
	return profile, nil
}

// becomeSmall suits a process that waits, and whose work is in others.
func becomeSmall() {
	runtime.GOMAXPROCS(1)
	debug.SetGCPercent(25)
}

// afresh returns an app that has yet to read the profile.
func (a *app) afresh() *app {
	return &app{profilePath: a.profilePath, siteName: a.siteName, stdout: io.Discard, stderr: a.stderr, messages: a.messages, purpose: a.purpose}
}

// keepRenewing renews the credential of a host whose jobs seldom run, as each backup does.
func (a *app) keepRenewing(ctx context.Context) {
	for wait.Sleep(ctx, 6*time.Hour) {
		own := a.afresh()
		if profile, err := own.profile(); err == nil && time.Until(profile.Credentials.Identity().Expires) < api.HostLifetime-api.HostRenewal {
			if err := own.renew(ctx); err != nil {
				a.messages.Printf("warning: renewing this host's credential failed: %v", err)
			}
		}
		own.close()
	}
}

// agentDir returns the folder for the state of a host's agent.
func agentDir(profile *config.Profile) (string, error) {
	root := os.Getenv("XDG_STATE_HOME")
	if root == "" {
		home, err := os.UserHomeDir()
		if err != nil {
			return "", fmt.Errorf("the agent needs a folder for its state; set XDG_STATE_HOME: %w", err)
		}
		root = filepath.Join(home, ".local", "state")
	}
	sum := sha256.Sum256(append(profile.Credentials.RootPEM(), profile.Credentials.Identity().Name...))
	return filepath.Abs(filepath.Join(root, "meshvault", fmt.Sprintf("agent-%x", sum[:8])))
}
