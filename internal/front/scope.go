package front

import (
	"context"
	"iter"
	"slices"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/trust"
)

// withinScope are the only calls that an operator with a scope may make, so that a new call is closed to them until it is listed.
// Each either names no host, or leaves out those that its caller does not see, by trust.Identity.Sees.
var withinScope = []string{
	rpc.Ping.Path, rpc.EndRun.Path, api.Ping.Path, api.Completeness.Path, api.Status.Path, api.Nights.Path, api.ConsoleLink.Path,
	api.Snapshots.Path, api.Resolve.Path, api.FindLatest.Path, api.ListJobs.Path, api.Trash.Path, api.Hurry.Path,
	api.Renew.Path, api.End.Path, api.Read.Path, api.Prepare.Path, api.Ahead.Path, api.Search.Path,
	api.ListBuckets.Path, api.BucketPoints.Path,
	api.Report.Path, api.Evidence.Path, api.Usage.Path, api.ListHosts.Path, api.ListRuns.Path, api.CentralJobs.Path,
}

func checkScope(caller trust.Identity, path string) error {
	if caller.Scoped() && !slices.Contains(withinScope, path) {
		return rpc.Errorf(rpc.Denied, "%s is confined to the hosts %s, and this is about the whole mesh", caller, caller.Scope)
	}
	return nil
}

// datasets is catalog.Snapshots.Datasets for the hosts that the caller sees.
func (f *front) datasets(ctx context.Context, r kv.Reader, after catalog.DatasetName) iter.Seq[catalog.DatasetName] {
	caller := rpc.Caller(ctx)
	return func(yield func(catalog.DatasetName) bool) {
		for name := range f.Catalog.Snapshots.Datasets(r, after) {
			if (!caller.Scoped() || caller.Sees(name.Host)) && !yield(name) { // A host's callers stop at the first name of another.
				return
			}
		}
	}
}

// lister is catalog.Snapshots.Visible or its like.
type lister = func(r kv.Reader, host, dataset string, cursor []byte) iter.Seq[catalog.Entry]

// inScope calls list. For an operator with a scope it reads only that one's hosts.
func (f *front) inScope(ctx context.Context, r kv.Reader, list lister, host, dataset string, cursor []byte) iter.Seq[catalog.Entry] {
	if host != "" || !rpc.Caller(ctx).Scoped() {
		return list(r, host, dataset, cursor)
	}
	return func(yield func(catalog.Entry) bool) {
		for name := range f.datasets(ctx, r, catalog.DatasetName{}) {
			if dataset != "" && name.Dataset != dataset {
				continue
			}
			for e := range list(r, name.Host, name.Dataset, cursor) {
				if !yield(e) {
					return
				}
			}
		}
	}
}
