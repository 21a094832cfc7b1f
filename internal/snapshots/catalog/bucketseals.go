package catalog

import (
	"iter"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/internal/table"
)

// SealsUpTo yields those of Seals whose Order is at most the given one.
func (bk *Buckets) SealsUpTo(r kv.Reader, host, bucket string, order uint64) iter.Seq[Entry] {
	before, _ := bk.around(r, selection{host, record.SealsDataset(bucket)}.prefix(table.SealIndex), order+1)
	return before
}
