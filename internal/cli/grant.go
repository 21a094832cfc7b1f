package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/cli/exit"
	"github.com/meshvault/meshvault/internal/config"
	"github.com/meshvault/meshvault/internal/text"
	"github.com/meshvault/meshvault/internal/trust"
)

func hostCommand(a *app) *cobra.Command {
	req := api.IssueRequest{Role: trust.Host}
	add := grantCommand(a, "add NAME --out FILE", "Write a profile for a host", &req, 0)
	add.Long = `Write a profile with which a host can back up, and restore its own snapshots, at
every site. It renews itself as long as it is used. With --site, that site comes first.

A new profile for an old name gives access to that host's snapshots. The old profile
stays valid. To end it, run "meshvault credential revoke host NAME" first, or revoke it
afterwards with --key, since the name then covers the new profile too.`
	return groupCommand("host", "Give a host its credential, list the hosts, and retire them", add, hostListCommand(a), hostRetireCommand(a))
}

func tokenCommand(a *app) *cobra.Command {
	req := api.IssueRequest{Role: trust.Token}
	add := grantCommand(a, "add NAME --out FILE", "Write a token with which new hosts enrol themselves", &req, 7*24*time.Hour)
	add.Long = `Write a token for an unattended roll-out. Until it expires, any number of hosts can
run "meshvault enrol --profile FILE --out PROFILE", at any site. It can't read or
write backups, and can't take the name of a host that the site knows.

With --reenrol it is for the day after an attack. It lists the hosts that match --hosts and are
revoked now, enrols each of those once and no other, and lasts a day at most. Whoever has it can
read their backups, so hand it only to clean machines.`
	add.Flags().BoolVar(&req.Again, "reenrol", false, "let the revoked hosts enrol again, and no new ones")
	add.PreRun = func(cmd *cobra.Command, _ []string) {
		if req.Again && !cmd.Flags().Changed("valid") {
			req.Lifetime = api.AgainLifetime
		}
	}
	add.Flags().StringVar(&req.Scope, "hosts", "*", "the `pattern` of the names that it may enrol")
	return groupCommand("token", "Let hosts enrol themselves", add)
}

func operatorCommand(a *app) *cobra.Command {
	var req api.IssueRequest
	add := grantCommand(a, "add NAME --role ROLE --out FILE", "Write a profile for a person", &req, api.HostLifetime)
	add.Long = `Write a profile for a person. The roles are:

  viewer     sees snapshots, status and the audit log, but no file or file name
  restorer   also restores any host's files, at any site
  admin      also changes things, at the site named by --site only; what it forgets
             there, and its policies, take effect at every site

With --hosts, a viewer or restorer sees only those hosts, by any command and in the console.
A profile that is written again over the same person's keeps its scope, unless you give --hosts.

"meshvault kit admin" makes an administrator of every site.`
	add.Example = `  meshvault operator add desk --role restorer --hosts 'files-*' 'print-*' --out desk.profile`
	hosts := add.Flags().StringArray("hosts", nil, "confine a viewer or restorer to the hosts that match this `pattern`, and any that follow it")
	add.Args = func(cmd *cobra.Command, args []string) error {
		if len(*hosts) == 0 {
			return cobra.ExactArgs(1)(cmd, args)
		}
		return cobra.MinimumNArgs(1)(cmd, args)
	}
	add.Flags().StringVar((*string)(&req.Role), "role", "", "viewer, restorer or admin")
	require(add, "role")
	add.PreRunE = func(cmd *cobra.Command, args []string) error {
		if !slices.Contains([]trust.Role{trust.Viewer, trust.Restorer, trust.Admin}, req.Role) {
			return errors.New("--role must be viewer, restorer or admin")
		}
		if patterns := slices.Concat(*hosts, args[1:]); len(patterns) == 0 {
			if old, same := profileOf(cmd.Flag("out").Value.String(), req.Role, args[0]); same {
				req.Scope = old.Credentials.Identity().Scope
			}
		} else if !req.Role.MayHaveScope() {
			return errors.New("an administrator can't be given a scope: --hosts is for a viewer or a restorer")
		} else if err := api.CheckHostPatterns(patterns...); err != nil {
			return err
		} else if !slices.Contains(patterns, "*") {
			req.Scope = strings.Join(patterns, " ")
		}
		if req.Role == trust.Admin && a.siteName == "" {
			return errors.New("name the administrator's site with --site, or make one for every site with: meshvault kit admin")
		}
		return nil
	}
	return groupCommand("operator", "Give a person a credential", add)
}

func enrolCommand(a *app) *cobra.Command {
	req := api.IssueRequest{Role: trust.Host}
	cmd := grantCommand(a, "enrol [NAME] --profile TOKEN --out FILE", "Trade a token for this host's own profile", &req, 0)
	cmd.Long = `Trade a token for this host's own profile. NAME is the machine's host name unless
given. The key is made here and never leaves. If FILE is this host's profile
already, nothing changes, so a provisioning script can run this every time.`
	cmd.Aliases = []string{"enroll"}
	cmd.Args = cobra.MaximumNArgs(1)
	grant := cmd.RunE
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if len(args) == 0 {
			name, err := os.Hostname()
			if err != nil {
				return err
			}
			args = []string{name}
		}
		out := cmd.Flag("out").Value.String()
		if old, ok := profileOf(out, trust.Host, args[0]); ok {
			// A script may have deleted the token after its first run.
			if token, err := a.profile(); err != nil || sameMesh(token, old) && !replaces(token, old) {
				return reportGrant(a, old, out, "Kept")
			}
		}
		return grant(cmd, args)
	}
	return cmd
}

// replaces reports whether a token is one that enrols hosts again, and has not written the profile.
func replaces(token, old *config.Profile) bool {
	id := token.Credentials.Identity()
	return id.Scope == trust.Listed && old.Credentials.Identity().Token != id.Key
}

func groupCommand(name, short string, subcommands ...*cobra.Command) *cobra.Command {
	cmd := &cobra.Command{Use: name, Short: short}
	cmd.AddCommand(subcommands...)
	return cmd
}

// grantCommand asks for the credential that req describes, and writes its
// profile. Unless lifetime is zero, it is the default of a flag.
func grantCommand(a *app, use, short string, req *api.IssueRequest, lifetime time.Duration) *cobra.Command {
	var out string
	cmd := &cobra.Command{
		Use:   use,
		Short: short,
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			req.Name = args[0]
			profile, err := grant(cmd.Context(), a, req, out)
			if err != nil {
				return err
			}
			return reportGrant(a, profile, out, "Wrote")
		},
	}
	cmd.Flags().StringVar(&out, "out", "", "the `file` to write")
	require(cmd, "out")
	req.Lifetime = lifetime
	if lifetime != 0 {
		cmd.Flags().Var((*config.Duration)(&req.Lifetime), "valid", "how long it is valid")
	}
	return cmd
}

func grant(ctx context.Context, a *app, req *api.IssueRequest, out string) (*config.Profile, error) {
	own, err := a.profile()
	if err != nil {
		return nil, err
	}
	if err := errors.Join(trust.CheckName(req.Name), checkReplaceable(out, req.Role, req.Name)); err != nil {
		return nil, err
	}
	if old, err := config.LoadProfile(out); err == nil && !sameMesh(own, old) {
		return nil, fmt.Errorf("%s is a profile of another mesh; choose another name for --out, or remove it", out)
	}
	// A token gives out a name once. So the key is on disk before it is sent, and
	// an attempt that was cut short can be repeated.
	keyPath := out + ".key"
	key, err := config.LoadOrMakeKey(keyPath)
	if err != nil {
		return nil, err
	}
	if req.PublicKey, err = key.Public(); err != nil {
		return nil, err
	}
	req.Now = time.Now()
	resp, err := call(ctx, a, api.Issue, req)
	if err != nil {
		if own.Credentials.Identity().Role != trust.Token || exit.Code(ctx, err) == exit.Denied {
			_ = os.Remove(keyPath) // It was never of use.
		}
		return nil, err
	}
	if resp.Others > 0 {
		a.messages.Printf("%s %s also has %s; see meshvault credential list %[1]s %[2]s", req.Role, req.Name, text.Count(resp.Others, "older credential"))
	}
	if len(resp.Hosts) > 0 {
		a.messages.Printf("This token opens the backups of %s", nameHosts(resp.Hosts, true))
	}
	profile, err := adopt(own, key, resp, a.siteName)
	if err != nil {
		return nil, err
	}
	if err := profile.Save(out); err != nil {
		return nil, err
	}
	return profile, os.Remove(keyPath)
}

// profileOf returns the profile at path, if it is that of the given holder.
func profileOf(path string, role trust.Role, name string) (*config.Profile, bool) {
	profile, err := config.LoadProfile(path)
	if err != nil {
		return nil, false
	}
	id := profile.Credentials.Identity()
	return profile, id.Role == role && id.Name == name && id.Site != ""
}

func sameMesh(a, b *config.Profile) bool {
	return bytes.Equal(a.Credentials.RootPEM(), b.Credentials.RootPEM())
}

// checkReplaceable keeps a slip of the finger from destroying another profile.
func checkReplaceable(path string, role trust.Role, name string) error {
	info, err := os.Stat(path)
	switch {
	case path == "":
		return errors.New("--out needs a file's name")
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	case info.Mode().IsRegular():
		if _, same := profileOf(path, role, name); same || info.Size() == 0 {
			return nil
		}
	}
	return fmt.Errorf("%s exists already; choose another name for --out, or remove it", path)
}

// adopt makes a profile from a site's answer. It keeps the old profile's sites
// and their order, except that first moves up, adds those that are new and drops those that are retired.
func adopt(old *config.Profile, key trust.Key, resp *api.IssueResponse, first string) (*config.Profile, error) {
	credentials, err := old.Credentials.Adopt(key, resp.Chain)
	if err != nil {
		return nil, fmt.Errorf("the site sent an unusable credential: %w", err)
	}
	profile := &config.Profile{Credentials: credentials, Sites: slices.Clone(old.Sites)}
	for _, site := range resp.Sites {
		if !site.Retired {
			profile.Learn(config.Site{Name: site.Name, Nodes: site.Nodes})
		}
	}
	for _, site := range resp.Sites {
		if site.Retired && len(profile.Sites) > 1 {
			profile.Sites = slices.DeleteFunc(profile.Sites, func(s config.Site) bool { return s.Name == site.Name })
		}
	}
	profile.Prefer(first)
	return profile, nil
}

func reportGrant(a *app, profile *config.Profile, path, verb string) error {
	id := profile.Credentials.Identity()
	return a.result(struct {
		holder
		Profile string `json:"profile"`
	}{holderOf(id), path}, "%s %s: %s", verb, path, describeHolder(id))
}
