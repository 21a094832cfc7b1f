package report

import (
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

// bucketPatience is how far behind a site may be before that is a finding. A busy bucket always has a write on its way.
const bucketPatience = 15 * time.Minute

// bucket judges a bucket like a dataset of the same name, whose last backup is its last change.
func (j *judge) bucket(b api.Bucket) api.DatasetReport {
	row := api.DatasetReport{
		Host: b.Host, Dataset: b.Name, Bucket: true, Time: b.Changed, LastBackup: b.Changed,
		Files: uint64(b.Objects), Bytes: uint64(b.Bytes), Revoked: j.revoked(b.Host),
	}
	share := j.placed.Of(b.Host)
	keepers, ruled, stuck, keepingUp := share.Keepers, len(share.Rules) > 0, false, 0
	for _, site := range keepers {
		away := slices.Contains(j.Away, site)
		switch lag := b.Behind[site]; {
		case site == b.MissingAt || lag > bucketPatience.Seconds() || lag > 0 && (away || b.Objects > 0 && !j.listsObjects(b, site)):
			stuck = stuck || away || slices.Contains(j.Full, site) || lag > copyPatience.Seconds()
		case away:
			row.Away = append(row.Away, site)
		default:
			if keepingUp++; lag == 0 {
				row.Sites = append(row.Sites, site)
			}
		}
	}
	expected := j.expected.of(b.Host, b.Name)
	inReach := func(site string) bool { return !slices.Contains(j.Away, site) }
	holds := map[api.Finding]bool{
		api.Nowhere:       slices.ContainsFunc(b.Awaited, func(sites []string) bool { return len(sites) == 0 }),
		api.OutOfReach:    slices.ContainsFunc(b.Awaited, func(sites []string) bool { return len(sites) > 0 && !slices.ContainsFunc(sites, inReach) }),
		api.Clash:         b.Clashes > 0,
		api.Late:          !expected.Never && j.now.Sub(b.Changed).Abs() > expected.Within,
		api.OneSite:       keepingUp == 1 && len(keepers) > 1,
		api.MissingCopies: (keepingUp > 1 || keepingUp == 0 && ruled) && stuck,
		api.TooFewKeepers: ruled && !share.Enough(),
		api.Misplaced: j.Misplaced[catalog.DatasetName{Host: b.Host, Dataset: record.SealsDataset(b.Name)}] ||
			j.Misplaced[catalog.DatasetName{Host: b.Host, Dataset: record.PointsDataset(b.Name)}],
	}
	row.Findings = slices.DeleteFunc(api.Findings(), func(f api.Finding) bool { return !holds[f] })
	return row
}
