// Package mount shows snapshots as a read-only file system, through FUSE:
//
//	ids/ID                       any unique prefix of the ID will do
//	snapshots/TIME, latest
//	hosts/HOST/TIME, latest
//	datasets/HOST/DATASET/TIME, latest
//	tags/TAG/TIME, latest
package mount

import (
	"context"
	"iter"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/record"
)

// Config says what to mount, and where.
type Config struct {
	Dir string
	// Snapshots lists what to show. It is called again as the list ages.
	Snapshots func(context.Context) iter.Seq2[api.SnapshotInfo, error]
	// Resolve fails unless exactly one snapshot that the site knows has an ID with the prefix.
	Resolve func(ctx context.Context, prefix string) error
	// Latest returns the newest snapshot at any site.
	Latest func(context.Context, *Scope) (*api.SnapshotInfo, error)
	Source func(record.ID) chunk.Source
	// AllowOther lets other users in, as far as the recorded permissions do.
	AllowOther bool
	// Ready is called once the files can be read, and Warn when one could not.
	Ready func()
	Warn  func(error)
}

// Scope says which snapshots a folder shows. What is empty matches all.
type Scope struct{ Host, Dataset, Tag string }
