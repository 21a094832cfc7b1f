// Package disk treats a saved file as a disk: it serves it over NBD, and restores it in place.
package disk

import (
	"context"
	"fmt"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/host/browse"
	"github.com/meshvault/meshvault/internal/host/fetch"
)

// Image is a file in a snapshot.
type Image struct {
	Snapshot record.ID
	// Root is the top of the snapshot's manifest, below which Entry is at Path.
	Root  chunk.Name
	Path  string
	Entry *manifest.Entry
}

// open returns a reader that keeps about cached bytes.
func (i Image) open(ctx context.Context, src chunk.Source, cached int) (*browse.File, error) {
	switch e := i.Entry; {
	case e.Omitted != "":
		return nil, fmt.Errorf("%s was not backed up: %s", i.Path, e.Omitted)
	case e.Type != manifest.File:
		return nil, fmt.Errorf("%s is a %s; name a file as SNAPSHOT:PATH, which ls --recursive shows", i.Path, e.Type)
	case e.Carried != nil:
		return nil, fmt.Errorf("%s: %s; name the snapshot of that time", i.Path, browse.DescribeCarry(e.Carried))
	}
	return browse.OpenFile(ctx, fetch.NewCache(cached).Over(ctx, src), i.Path, i.Entry, new(browse.Window)), nil
}
