package ledger

import (
	"iter"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/internal/table"
)

// PassedOver counts the records that the site's vector covers, and that it never got.
func PassedOver(r kv.Reader) uint64 {
	s := table.LoadState(r)
	if s.Recent.Kept() {
		return s.Recent.PassedOver
	}
	return passedOver(Heads(r), s.Arrived)
}

func passedOver(heads map[record.Log]Head, arrived uint64) uint64 {
	var covered uint64
	for _, head := range heads {
		covered += head.Seq
	}
	return covered - min(covered, arrived)
}

// After returns a batch of the records that follow a position, by log. It takes fewer if they are large.
func After(r kv.Reader, at record.Dot, batch int) (records []*record.Record) {
	work := 0
	for _, value := range table.Records.Key().AllAfter(r, table.Records.Key().Dot(at)) {
		_, signed := splitRecord(value)
		if decoded, err := signed.Decode(); err == nil {
			records, work = append(records, decoded), work+1+len(signed)/64
		}
		if len(records) == batch || work >= 4*batch {
			break
		}
	}
	return records
}

// Within yields the records of a span that the site holds. The caller may write meanwhile.
func Within(r kv.Reader, span record.Span) iter.Seq2[*record.Record, record.Signed] {
	return func(yield func(*record.Record, record.Signed) bool) {
		if span.From > span.To {
			return
		}
		first, last := table.Records.Key().Log(span.Log).Number(span.From), table.Records.Key().Log(span.Log).Number(span.To)
		for _, row := range table.Take(r.Scan(first, table.After(last)), -1) {
			_, signed := splitRecord(row.Value)
			if decoded, err := signed.Decode(); err == nil && !yield(decoded, signed) {
				return
			}
		}
	}
}
