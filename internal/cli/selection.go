package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/host/choose"
	"github.com/meshvault/meshvault/internal/text"
)

const selectionHelp = `With no ID, --host PATTERN selects the snapshots that "meshvault snapshots" lists with the same
--host, --dataset, --tag, --path, --machine, --before and --latest.`

// addLatest adds the flag that narrows a selection to the newest snapshots.
func (n *snapshotFilter) addLatest() {
	n.set.UintVar(&n.last, "latest", 0, "only the newest `n` of each dataset, or of each clone")
}

// selects reports whether the flags are to say which snapshots are meant, since the arguments name none.
func (n *snapshotFilter) selects(args []string) (bool, error) {
	switch {
	case n.set.Changed("latest") && (n.last == 0 || len(args) > 0):
		return false, errors.New("--latest takes a number above 0, and no ID")
	case len(args) > 0:
		return false, nil
	case n.hostName == "":
		return false, errors.New(`name the snapshots by their IDs, or select them with --host, such as --host 'web-*' --latest 1`)
	}
	return true, nil
}

// selection returns the snapshots that the flags select, and the site that has listed them. With coming it has all that the site knows of.
func (n *snapshotFilter) selection(ctx context.Context, coming bool) (found choose.Selection, at *client.Site, _ error) {
	req, err := n.latestRequest()
	if err != nil {
		return found, nil, err
	}
	err = n.preferComplete(func(site *client.Site, complete bool) (err error) {
		var others api.Others
		how := n.readable(&others)
		at, how.complete = site, complete
		how.anywhere, how.coming = how.anywhere || coming, coming
		if n.ends && n.last > 0 { // Otherwise an older snapshot would be ended in place of one that the site lacks.
			how.anywhere, how.coming = true, true
		}
		if found, err = n.selectAt(ctx, site, req, how); err == nil && others.Stay {
			return fmt.Errorf("%w; leave out --site to select those too", leftOut(site.Name, others))
		} else if len(others.Sites) > 0 {
			n.warn(leftOut(site.Name, others))
		}
		if err == nil && how.coming && !coming {
			return n.refuseAbsent(site, found)
		}
		return err
	})
	if err == nil && len(found.Sure)+len(found.Undecided) == 0 {
		err = errors.New("no snapshot matches: see `meshvault snapshots`")
	}
	return found, at, err
}

// selectAt returns the snapshots at a site that match req and --latest.
func (n *snapshotFilter) selectAt(ctx context.Context, site *client.Site, req api.LatestRequest, how listing) (choose.Selection, error) {
	found, err := n.list(ctx, site, req, how)
	if err != nil || n.last == 0 || n.ends || n.offline != nil {
		return found.Newest(n.last), err
	}
	found, passed := found.NewestInReach(n.last, n.outOfReach(ctx, site))
	if len(passed) > 0 {
		n.messages.Printf("warning: no site in reach has %s, such as %s, so --latest also takes the newest that are in reach, if any",
			describeSelection(passed), passed[0].ID.Short())
	}
	return found, context.Cause(ctx)
}

// outOfReach returns the test for a snapshot that a site lacks, and whose listers are all silent or rebuilding. It asks each of those once.
func (a *app) outOfReach(ctx context.Context, site *client.Site) func(api.SnapshotInfo) bool {
	serves, others := map[string]bool{}, slices.Clone(site.Others)
	others = append(others, a.restOfMesh(append(slices.Clone(others), site))...)
	return func(info api.SnapshotInfo) bool {
		if slices.Contains(info.Sites, site.Name) {
			return false
		}
		return !slices.ContainsFunc(others, func(other *client.Site) bool {
			if !slices.Contains(info.Sites, other.Name) {
				return false
			}
			if _, asked := serves[other.Name]; !asked {
				caveat, err := client.Call(ctx, other, api.Completeness, &api.CompletenessRequest{Placed: true})
				serves[other.Name] = err == nil && caveat.Rebuilding == ""
			}
			return serves[other.Name]
		})
	}
}

// refuseAbsent fails if --latest has selected a snapshot that the site has yet to fetch, or that a site which the user has chosen does not keep.
func (a *app) refuseAbsent(site *client.Site, found choose.Selection) error {
	for _, info := range found.All() {
		if !slices.Contains(info.Sites, site.Name) && (!info.Elsewhere || a.siteName != "") {
			return fmt.Errorf("--latest means snapshot %s of %s/%s, which site %s lacks. Nothing has been done: name it by its ID, "+
				"or use a --site that has it (%s)", info.ID.Short(), info.Snapshot.Host, info.Snapshot.Dataset, site.Name, strings.Join(info.Sites, ", "))
		}
	}
	return nil
}

// describeSelection counts a selection's snapshots and hosts.
func describeSelection(list []api.SnapshotInfo) string {
	var hosts []string
	for i := range list {
		hosts = append(hosts, list[i].Snapshot.Host)
	}
	slices.Sort(hosts)
	return text.Count(len(list), "snapshot") + " of " + nameHosts(slices.Compact(hosts), false)
}

// errUnconfirmed stops a command that would do something to many, and that can't be undone.
func errUnconfirmed(what string) error {
	return fmt.Errorf("this would %s. Nothing has been done: add --yes to go ahead", what)
}
