// Package latest is the rule for which snapshot "latest" means, at a running site and on its disks.
package latest

import (
	"cmp"
	"slices"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

// maxTrashed bounds the expired snapshots that a Choice names.
const maxTrashed = 256

// Choice holds the newest snapshots that match a request, by their state.
type Choice struct {
	Among *api.Lists
	// StandsIn is catalog.Snapshots.StandsIn.
	StandsIn func(record.ID) bool

	Listed, Pending *catalog.Entry
	Trashed         []*catalog.Entry
}

// Later goes by cause and effect, and never by the clock. Anything is later than nil.
func Later(e, other *catalog.Entry) bool {
	return other == nil || cmp.Or(e.Snapshot.Compare(&other.Snapshot), e.ID.Compare(other.ID)) > 0
}

// Consider takes a dataset's snapshots newest first. It reports whether one matches and can be restored, so that none older can win.
// An expired one stands in only for a later match that the site lacks, so it is never taken for the latest.
func (c *Choice) Consider(e *catalog.Entry) bool {
	switch {
	case !c.Among.Matches(&e.Snapshot) || slices.Contains(c.Among.Except, e.ID):
	case e.Expired && (Later(e, c.Pending) || !c.StandsIn(e.ID)):
		if Later(e, c.Listed) && len(c.Trashed) < maxTrashed {
			c.Trashed = append(c.Trashed, e)
		}
	case !e.Listed:
		if Later(e, c.Pending) {
			c.Pending = e
		}
	default:
		if Later(e, c.Listed) {
			c.Listed = e
		}
		return true
	}
	return false
}
