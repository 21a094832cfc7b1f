package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/cli/exit"
	"github.com/meshvault/meshvault/internal/cli/ui"
	"github.com/meshvault/meshvault/internal/glob"
	"github.com/meshvault/meshvault/internal/host/failover"
	"github.com/meshvault/meshvault/internal/text"
	"github.com/meshvault/meshvault/internal/trust"
)

// renewTimeout bounds how long renewal may delay the end of another command.
const renewTimeout = 15 * time.Second

func credentialCommand(a *app) *cobra.Command {
	return groupCommand("credential", "Show, list, renew, export and revoke credentials",
		exportCommand(a),
		credentialShowCommand(a), credentialListCommand(a), credentialRenewCommand(a), credentialRevokeCommand(a))
}

// holder is an identity as --json shows it.
type holder struct {
	Role    trust.Role        `json:"role"`
	Name    string            `json:"name"`
	Site    string            `json:"site"`
	Key     trust.Fingerprint `json:"key"`
	Expires time.Time         `json:"expires"`
	Scope   string            `json:"scope,omitempty"`
}

func holderOf(id trust.Identity) holder {
	return holder{id.Role, id.Name, id.Site, id.Key, id.Expires, id.Scope}
}

func describeHolder(id trust.Identity) string {
	words := fmt.Sprintf("%s, key %s, expires %s", id, id.Key, expiry(id.Expires))
	if id.Scoped() {
		words += ", only for the hosts " + id.Scope
	}
	return words
}

func credentialShowCommand(a *app) *cobra.Command {
	var root bool
	cmd := &cobra.Command{
		Use:   "show",
		Short: "Say whose profile this is, without contacting a site",
		Args:  cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			profile, err := a.profile()
			if err != nil {
				return err
			}
			if root {
				_, err := a.stdout.Write(profile.Credentials.RootPEM())
				return err
			}
			id := profile.Credentials.Identity()
			return a.result(holderOf(id), "%s", describeHolder(id))
		},
	}
	cmd.Flags().BoolVar(&root, "root", false, "print the mesh's root certificate instead, for a browser or a monitor")
	return cmd
}

func expiry(t time.Time) string {
	if t.IsZero() || t.UTC().Year() >= 9999 {
		return "never"
	}
	return text.Time(t)
}

func credentialListCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "list [ROLE [NAME]]",
		Short: "List the credentials of the mesh, and who issued each",
		Args:  cobra.MaximumNArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			role, name, err := roleAndName(args)
			if err != nil {
				return err
			}
			var all []api.Credential
			for req := (api.CredentialsRequest{Role: role, Name: name}); ; {
				page, err := ask(cmd.Context(), a, api.Credentials, &req)
				if err != nil {
					return err
				}
				all = append(all, page.Credentials...)
				if req.After = page.Next; req.After == "" {
					return printCredentials(a, all)
				}
			}
		},
	}
}

func roleAndName(args []string) (role trust.Role, name string, err error) {
	if len(args) > 1 {
		name, err = args[1], trust.CheckName(args[1])
	}
	if len(args) > 0 {
		if role = trust.Role(args[0]); !role.Valid() && role != trust.BucketKey {
			err = fmt.Errorf("%q is not a role: they are host, bucket-key, token, viewer, restorer, admin and node", role)
		}
	}
	return role, name, err
}

func printCredentials(a *app, list []api.Credential) error {
	if a.json {
		return a.printJSON(append([]api.Credential{}, list...))
	}
	table := ui.NewTable(a.stdout, "ROLE", "NAME", "KEY", "SITE", "EXPIRES", "STATE", "ISSUED BY")
	for _, c := range list {
		if c.Scope != "" && c.Role.MayHaveScope() {
			c.Name += " (" + c.Scope + ")"
		}
		table.Row(c.Role, c.Name, c.Key, cmp.Or(c.Site, "all"), expiry(c.Expires), c.State, issuer(c))
	}
	return table.Flush()
}

func issuer(c api.Credential) string {
	switch {
	case c.IssuedBy != nil:
		return c.IssuedBy.Who
	case c.Role == trust.Node || c.Role == trust.Admin && c.Site == "":
		return "recovery kit"
	}
	return "unknown"
}

func credentialRevokeCommand(a *app) *cobra.Command {
	var req api.RevokeRequest
	var yes bool
	cmd := &cobra.Command{
		Use:   "revoke {ROLE NAME | host PATTERN... | --key KEY}",
		Short: "End a credential for good, at every site",
		Long: `End every credential that the site knows by this role and name, or the one with
this key. Each other site refuses it once it hears of this, so during a partition,
run the command on both sides. A host's bucket keys end with it. Its snapshots and
buckets are kept. With a pattern of hosts, it only says how many match, until you add --yes.

Revoking an administrator also ends the operators and tokens that they issued, and
all that those issued in turn. Hosts go on backing up unless you add --enrolled.

Revoking a node also ends every credential that it signed. Do it only for a node
that was stolen; one that is merely gone needs only "meshvault node remove".`,
		Args: func(cmd *cobra.Command, args []string) error {
			if manyHosts(args) {
				return nil
			}
			return cobra.MaximumNArgs(2)(cmd, args)
		},
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			if manyHosts(args) {
				if req.Key != "" {
					return errors.New("--key names one credential, and so goes with no pattern")
				}
				return a.revokeMatching(cmd.Context(), args[1:], yes)
			}
			if req.Role, req.Name, err = roleAndName(args); err != nil {
				return err
			}
			resp, err := call(cmd.Context(), a, api.Revoke, &req)
			if err != nil {
				return err
			}
			if len(resp.Revoked) > 0 && resp.Revoked[0].Role == "" {
				a.messages.Printf("No site is known to have issued that key. It is revoked all the same; check that you typed it right.")
			}
			if resp.Kept > 0 {
				a.messages.Printf("Still valid: %s that it issued. To revoke all that it issued, run this with --enrolled.", text.Count(resp.Kept, "credential"))
			}
			return cmp.Or(printCredentials(a, resp.Revoked), a.giveNotice(cmd.Context(), req, resp.Revoked))
		},
	}
	cmd.Flags().StringVar((*string)(&req.Key), "key", "", "the credential's `key`, as \"credential list\" or \"audit\" shows it")
	cmd.Flags().BoolVar(&req.Enrolled, "enrolled", false, "also revoke the hosts that the token or administrator enrolled")
	cmd.Flags().BoolVar(&req.Only, "only", false, "keep all that the administrator issued")
	cmd.Flags().BoolVar(&yes, "yes", false, "revoke the hosts that the patterns match")
	return cmd
}

// giveNotice repeats a request with this administrator's signed word for each node that it has revoked, which the sites pass on to hosts.
func (a *app) giveNotice(ctx context.Context, req api.RevokeRequest, revoked []api.Credential) error {
	for _, c := range revoked {
		if c.Role != trust.Node && c.Role != "" { // A bare key may be a node's.
			continue
		}
		notice, err := a.loaded.Credentials.SignNotice(c.Key)
		if err != nil {
			return err
		}
		req.Notice = &notice
		if resp, err := call(ctx, a, api.Revoke, &req); err != nil {
			return fmt.Errorf("it is revoked, but hosts will not hear of that until you repeat this command: %w", err)
		} else if !resp.Noticed && c.Role == trust.Node {
			a.messages.Printf("warning: hosts will hear that %s is revoked only if you repeat this once all of the site's nodes are upgraded", c.Name)
		}
	}
	return nil
}

func manyHosts(args []string) bool {
	return len(args) > 1 && args[0] == string(trust.Host) && (len(args) > 2 || glob.HasMeta(args[1]))
}

func (a *app) revokeMatching(ctx context.Context, patterns []string, yes bool) error {
	hosts, err := a.hostsMatching(ctx, patterns)
	if err != nil {
		return err
	}
	if !yes && slices.ContainsFunc(patterns, glob.HasMeta) {
		return errUnconfirmed("revoke " + nameHosts(hosts, false))
	}
	revoked, err := a.revokeHosts(ctx, hosts)
	if err != nil {
		return err
	}
	return printCredentials(a, revoked)
}

func credentialRenewCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "renew",
		Short: "Renew a host's profile now, as every command does once a month",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := a.renew(cmd.Context()); err != nil {
				return err
			}
			return reportGrant(a, a.loaded, a.profilePath, "Renewed")
		},
	}
}

// renew extends the host's credential, and brings its list of sites up to date.
func (a *app) renew(ctx context.Context) error {
	old, err := a.profile()
	if err != nil {
		return err
	}
	if old.Credentials.Identity().Role != trust.Host {
		return errors.New("only a host's profile renews itself; ask an administrator for a new one")
	}
	key := old.Credentials.Key()
	public, err := key.Public()
	if err != nil {
		return err
	}
	resp, err := call(ctx, a, api.Extend, &api.ExtendRequest{PublicKey: public})
	if err != nil {
		return err
	}
	if a.loaded, err = adopt(old, key, resp, ""); err != nil {
		return err
	}
	return a.loaded.Save(a.profilePath)
}

// renewIfDue follows a command that reached a site. It can't change its result.
// A host that has heard of a new site renews early, so that its profile has that site whatever becomes of its cache.
func (a *app) renewIfDue(ctx context.Context, result error) {
	grown := false
	for _, site := range a.opened {
		grown = failover.RememberSites(a.loaded, site.Mesh()) || grown
	}
	if len(a.clients) == 0 || a.loaded == nil || ctx.Err() != nil || errors.Is(result, client.ErrUnreachable) || exit.Code(ctx, result) == exit.Denied {
		return
	}
	id := a.loaded.Credentials.Identity()
	if due := time.Until(id.Expires) < api.HostLifetime-api.HostRenewal; id.Role == trust.Host && (due || grown) {
		ctx, cancel := context.WithTimeout(ctx, renewTimeout)
		defer cancel()
		if err := a.renew(ctx); err != nil && due {
			a.messages.Printf("warning: this host's credential expires on %s, and renewing it failed: %v", text.Time(id.Expires), err)
		}
	}
}
