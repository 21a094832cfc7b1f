package retention

import (
	"slices"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

// defaultPolicy is for the restore points of buckets that no other policy covers. Their programs
// delete old backups themselves, and would otherwise never free any space.
var defaultPolicy = &policy{
	Policy: api.Policy{Name: "the default for buckets", Hosts: []string{"*"}, Datasets: []string{record.PointsDataset("*")}, Within: map[api.Period]string{api.Last: "7d"}},
	within: map[api.Period]span{api.Last: {days: 7}},
}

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
	if len(covering) > 1 {
		return slices.DeleteFunc(covering, func(p *policy) bool { return p == defaultPolicy })
	}
	return covering
}
