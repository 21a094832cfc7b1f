package retention

import (
	"slices"

	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

// covering returns the policies that cover a dataset. If the versions
// of one disagree on whether it does, there are none, and so all stays.
func (p *planner) covering(name catalog.DatasetName) []*policy {
	covering := slices.DeleteFunc(slices.Clone(p.policies), func(p *policy) bool { return !p.covers(name) })
	for _, one := range covering {
		if slices.Contains(p.removed, one.Name) ||
			slices.ContainsFunc(p.policies, func(other *policy) bool { return other.Name == one.Name && !other.covers(name) }) {
			return nil
		}
	}
	return covering
}
