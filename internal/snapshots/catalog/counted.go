package catalog

import (
	"context"
	"slices"
	"time"
)

// Counted is the set of other sites on whose copies this one may count. Package gossip has the rule.
type Counted map[string]bool

// Confirm asks some sites afresh, and returns those that count.
type Confirm func(ctx context.Context, sites []string, patience time.Duration) Counted

// Any reports whether one of the holders counts.
func (c Counted) Any(holders []string) bool { return c.AnyBesides("", holders) }

// AnyBesides reports whether one of the holders other than site counts.
func (c Counted) AnyBesides(site string, holders []string) bool {
	return slices.ContainsFunc(holders, func(holder string) bool { return holder != site && c[holder] })
}
