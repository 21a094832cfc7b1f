package cli

import (
	"cmp"
	"context"
	"fmt"
	"path"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/glob"
	"github.com/meshvault/meshvault/internal/host/choose"
	"github.com/meshvault/meshvault/internal/host/failover"
	"github.com/meshvault/meshvault/internal/host/localpath"
)

// snapshotFilter holds the flags that say which snapshots a command considers.
type snapshotFilter struct {
	// buckets includes the snapshots of buckets in a list.
	buckets bool
	// ends says that the command ends snapshots or their holds. Then --before a date leaves out that day,
	// and --latest takes no snapshot in place of a newer one.
	ends bool

	*app
	hostName, dataset, machine, before string
	tags, paths                        []string
	last                               uint
	set                                *pflag.FlagSet
}

func newSnapshotFilter(a *app, cmd *cobra.Command) *snapshotFilter {
	flags := cmd.Flags()
	n := &snapshotFilter{app: a, set: flags}
	flags.StringVarP(&n.hostName, "host", "H", "", "only snapshots of the hosts that match this `pattern`")
	flags.StringVar(&n.dataset, "dataset", "", "only snapshots of the datasets that match this `pattern`")
	flags.StringVar(&n.machine, "machine", "", "only snapshots that the machine with this `ID` made, for a host that was cloned")
	flags.StringArrayVar(&n.tags, "tag", nil, "only snapshots with all of these `tags`, separated by commas; repeat it for alternatives")
	flags.StringArrayVar(&n.paths, "path", nil, "only snapshots for which this `path` was a source; may be repeated")
	flags.StringVar(&n.before, "before", "", "only snapshots made by this local `time`"+`, as in "2027-01-31 18:00"`)
	return n
}

// amongDatasets returns the request for a host and a dataset, each a name, a pattern or empty.
func amongDatasets(host, dataset string) (api.LatestRequest, error) {
	req := api.LatestRequest{Host: host, Dataset: dataset}
	if glob.HasMeta(host) {
		req.Host, req.HostPattern = "", host
	}
	if glob.HasMeta(dataset) {
		req.Dataset, req.DatasetPattern = "", dataset
	}
	return req, cmp.Or(glob.Check(cmp.Or(host, "*")), glob.Check(cmp.Or(dataset, "*")))
}

// latestRequest returns the flags as a request.
func (n *snapshotFilter) latestRequest() (req api.LatestRequest, err error) {
	if req, err = amongDatasets(n.hostName, n.dataset); err != nil {
		return req, err
	}
	if err = refuseEmpty(n.set, "host", "dataset", "before", "machine"); err != nil {
		return req, err
	}
	if n.machine != "" {
		if req.Machine, err = record.ParseMachine(n.machine); err != nil {
			return req, fmt.Errorf("--machine: %w", err)
		}
	}
	req.Tags = n.tags
	for _, given := range n.paths {
		if given == "" {
			return req, errEmpty("path")
		}
		if !path.IsAbs(given) {
			given, _ = localpath.Abs(given) // Without a working folder it matches nothing.
		}
		req.Paths = append(req.Paths, path.Clean(given))
	}
	if n.before != "" {
		if req.Before, err = choose.ParseTime(n.before, true); err != nil {
			return req, err
		}
	}
	req.Host, err = n.host(req.Host)
	return req, err
}

// listing says how a site is to list its snapshots.
type listing struct {
	// complete has a site that is rebuilding refuse, and anywhere has it include what only other sites list.
	complete, anywhere bool
	// coming has it include those in a mesh without placement rules too.
	// nameComing has it name their sites in others instead.
	coming, nameComing bool
	// others, unless nil, is set to what the list leaves out.
	others *api.Others
}

// list returns the snapshots at a site that match req. Those of a bucket match only if req names their dataset, or n.buckets is set.
func (n *snapshotFilter) list(ctx context.Context, site *client.Site, req api.LatestRequest, how listing) (choose.Selection, error) {
	ask := api.SnapshotsRequest{
		Host: req.Host, Dataset: req.Dataset, Paths: req.Paths, Buckets: n.buckets, Complete: how.complete, Anywhere: how.anywhere,
		Coming: how.coming, NameComing: how.nameComing,
	}
	if len(req.Paths) > 0 && req.Host != "" && n.offline == nil && failover.RecallFence(n.loaded, req.Host).Check(site.Name) != nil {
		ask.Paths = nil // They only save the site some sending.
	}
	if how.others != nil {
		ask.OthersAmong = &api.LatestRequest{HostPattern: req.HostPattern, Dataset: req.Dataset, DatasetPattern: req.DatasetPattern}
	}
	listers := func(info *api.SnapshotInfo) []*client.Site { return n.listersFirst(site, info) }
	chosen, err := choose.Select(ctx, req, site.SnapshotsBeside(ctx, ask, cmp.Or(how.others, new(api.Others))), listers)
	if err == nil && site.ListedUnsettled() {
		n.messages.Printf("warning: the disks of site %s take no writes, so its newest snapshots may not be confirmed; "+
			"they can be restored, but would be lost with its data folders", site.Name)
	}
	return chosen, err
}
