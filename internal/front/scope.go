package front

import (
	"context"
	"iter"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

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
