package catalog

import (
	"strings"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/follow"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/internal/table"
)

func prefixes(tables ...table.Table) (all []string) {
	for _, t := range tables {
		all = append(all, string(t.Key()))
	}
	return all
}

// DatasetChanges follows each dataset's snapshots and their verdicts. An Entry's fields about
// other sites also depend on the members and their acknowledgements, which it does not follow.
var DatasetChanges = &follow.Topic[DatasetName]{
	Prefixes: prefixes(table.DatasetIndex, table.Snapshots, table.Verdicts),
	Subject: func(r kv.Reader, key string) (DatasetName, bool) {
		if table.Table(key[1]) == table.DatasetIndex { // Only this key names the dataset of a snapshot that is freed.
			return datasetOf([]byte(key)), true
		}
		return loadDataset(r, table.LastID([]byte(key)))
	},
}

// SnapshotChanges follows each snapshot's Outline.
var SnapshotChanges = &follow.Topic[record.ID]{
	Prefixes: prefixes(table.Snapshots),
	Subject:  func(_ kv.Reader, key string) (record.ID, bool) { return table.LastID([]byte(key)), true },
}

// CostChanges follows each host's Costs.
var CostChanges = &follow.Topic[string]{Prefixes: prefixes(table.Costs), Subject: hostOfRow}

// FreedCostChanges follows each host's FreedCostsOf, and which of its keys the catalog has.
var FreedCostChanges = &follow.Topic[string]{Prefixes: prefixes(table.FreedCostIndex, table.DatasetIndex), Subject: hostOfRow}

func hostOfRow(_ kv.Reader, key string) (string, bool) {
	host, _, ok := strings.Cut(key[2:], "\x00")
	return host, ok
}

// MemberChanges follows which sites are members.
var MemberChanges = &follow.Topic[struct{}]{
	Prefixes: prefixes(table.Sites, table.HeardSites),
	Subject:  func(kv.Reader, string) (struct{}, bool) { return struct{}{}, true },
}
